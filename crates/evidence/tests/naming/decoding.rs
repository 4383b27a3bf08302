//! A stage that must decode, below a convicted liar. Here it fails to in each flight's last generation.

use bytes::Bytes;
use rankcast_evidence::{
    Cited, Flaw, Inadmissible, Offence, Proof, ProofFile, Statement, Trail, Unproven, craft::Rewrite,
};
use rankcast_topology::{Format, Sample, Signed};

use crate::{
    desk::{Desk, convicted, names},
    flight::{Act, Flight, is_spoiled},
    grid::Grid,
};

const EDGES: &str = "s>a s>side a>b side>b b>c c>x";

fn grid() -> Grid {
    Grid::new(EDGES).decoding_at("b")
}

const B: usize = 3;

#[test]
fn its_lie_is_proved_with_no_help_from_its_parent() {
    // From format 5 its lie in the last generation would convict it first.
    let grid = Grid::in_format(EDGES, Format::Four).decoding_at("b");
    let (mut desk, mut flight) = (
        Desk::new(&grid, &["a", "b", "c"]),
        Flight::new(&grid, 1, &[("a", Act::Lies(1)), ("b", Act::Lies(1))]),
    );
    let job = flight.job(0);
    desk.audit(&flight, job);
    assert_eq!(desk.convicted(), names(&["b"]));
    let file =
        ProofFile::from_bytes(&ProofFile::new(desk.proofs().remove(0), &grid.plan).to_bytes()).unwrap();
    assert_eq!(file.verify(&[Sample::key("operator").public()]).unwrap().0.offence, Offence::FalseRoot);
}

#[test]
fn when_it_fails_its_parents_lie_shows_and_it_is_not_convicted() {
    let grid = grid();
    let (mut desk, mut flight) = (Desk::new(&grid, &[]), Flight::new(&grid, 1, &[("a", Act::Lies(5))]));
    assert!(!is_spoiled(&flight.job(0)));
    let job = flight.job(2);
    desk.audit(&flight, job);
    assert_eq!(desk.convicted(), names(&["a"]));
    let inputs = &flight.variants[B][0].sent.emission.statement().generations[2].inputs;
    assert_eq!(Vec::from_iter(inputs.iter().map(|input| input.count())), [4, 1], "k is 6");
}

#[test]
fn no_batch_but_the_true_one_counts_against_it() {
    let grid = grid();
    let flight = Flight::new(&grid, 1, &[("a", Act::Lies(2))]);
    let trail: Vec<Signed<Statement>> =
        rankcast_wire::decode(flight.variants[B][0].sent.emission.trail()).unwrap();
    let (statement, parents) = (&trail[B], &trail[1..B]);
    let verify = |generation, payloads: &[&[u8]]| {
        let cite = |payload: &&[u8]| Cited { opening: Bytes::new(), packets: payload.to_vec().into() };
        let replay = Some((generation, payloads.iter().map(cite).collect()));
        let header = flight.terms.header().signed().clone();
        Proof { header, statement: statement.clone(), parents: parents.to_vec(), replay }.verify(&grid.plan)
    };
    let [first, second, third] = [0, 1, 2].map(|at| &flight.batches[at].payload()[..]);
    assert_eq!(verify(0, &[first]), Err(Unproven::Honest));
    for payloads in [&[][..], &[second], &[first, first], &[&first[1..]], &[&[first, &[0]].concat()]] {
        assert_eq!(verify(0, payloads), Err(Unproven::Inputs));
    }
    assert_eq!(verify(2, &[third]), Err(Unproven::Inputs));
}

#[test]
fn passing_on_enough_to_decode_is_an_offence() {
    let grid = grid();
    let flight = Flight::new(&grid, 1, &[("a", Act::Lies(1))]);
    let (feed, width) =
        (&grid.plan.plan.whole().stages[B + 1].feeds[0], grid.plan.plan.whole().stages[B].width);
    let honest = flight.variants[B][0].voucher(feed);
    let (mut rewrite, _) = Rewrite::new(&honest).unwrap();
    rewrite.statement.generations[2].inputs[1].used = vec![0b11, 0].into();
    let voucher = rewrite.sign(&Sample::key("b")).voucher(&honest, width, &feed.packets);
    let mut trail = Trail::new(flight.terms.clone());
    assert_eq!(trail.admit(feed, &voucher).err(), Some(Flaw::False));
    let conviction = trail.take_proof().unwrap().verify(&grid.plan).unwrap();
    assert_eq!(
        (conviction.key, conviction.offence),
        (Sample::key("b").public(), Offence::Inadmissible(Inadmissible::Inputs))
    );
}

#[test]
fn when_it_fails_it_copies_and_so_cannot_lie_under_its_parents_cover() {
    let grid = grid();
    let flight = Flight::of(1, &grid, 1, &[("a", Act::Lies(1)), ("b", Act::Lies(1))]);
    assert_eq!(convicted(&grid, &flight.proofs), names(&["b"]));
}

#[test]
fn earlier_formats_keep_their_rules() {
    let grid = Grid::in_format("s>a a>b b>x", Format::Three).decoding_at("b");
    assert!(!grid.flight(1, 1).0.decodes(2));
}
