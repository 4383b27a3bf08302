//! Stages that must copy, below a convicted liar that answers no auditor.

use bytes::Bytes;
use rankcast_evidence::{
    Claim, Flaw, Inadmissible, Offence, ProofFile, Statement, Trail,
    craft::{Malformation, Rewrite},
};
use rankcast_topology::{Format, Sample, Signed, Tagged};
use rankcast_wire::{decode, encode};

use crate::{
    desk::{Desk, convicted, names},
    flight::{Act, Flight, is_spoiled},
    grid::Grid,
};

const EDGES: &str = "s>a s>side a>b side>b b>c c>x";
const B: usize = 3;

fn grid(format: Format) -> Grid {
    Grid::in_format(EDGES, format).copying_at(|stage| stage == "b" || stage == "c")
}

/// Who is convicted by relays on the way and by one audit, if no relay answers a request.
fn convicted_without_help(grid: &Grid, acts: &[(&str, Act)]) -> Vec<String> {
    let (mut desk, mut flight) = (Desk::new(grid, &["a", "side", "b", "c"]), Flight::new(grid, 1, acts));
    if !flight.variants[B + 1].is_empty() {
        let job = flight.job(0);
        assert!(is_spoiled(&job));
        desk.audit(&flight, job);
    }
    desk.convicted().into_iter().chain(convicted(grid, &flight.proofs)).collect()
}

#[test]
fn honest_copiers_pass_on_their_parents_own_packets_and_are_not_convicted() {
    let grid = grid(Format::Five);
    let flight = Flight::new(&grid, 1, &[("a", Act::Lies(2))]);
    let sent = |stage: usize| &flight.variants[stage][0].packets[&0];
    assert!(sent(B + 1).iter().all(|packet| sent(1).contains(packet) || sent(2).contains(packet)));
    assert_eq!(convicted_without_help(&grid, &[("a", Act::Lies(2))]), ["a"]);
}

#[test]
fn a_copier_that_changes_a_packet_is_convicted_with_no_help_from_its_parent() {
    let (a, lies) = (("a", Act::Lies(2)), Act::Lies(1));
    assert_eq!(convicted_without_help(&grid(Format::Five), &[a, ("b", lies)]), ["b"], "`c` drops it all");
    assert!(convicted_without_help(&grid(Format::Five), &[a, ("c", lies)]).contains(&"c".into()));
    assert_eq!(convicted_without_help(&grid(Format::Four), &[a, ("b", lies), ("c", lies)]), ["a"]);
}

#[test]
fn a_copier_that_forges_its_parents_statement_is_convicted() {
    let acts = [("a", Act::Lies(2)), ("c", Act::Malforms(Malformation::ForgedParent))];
    let (grid, mut flight) = (grid(Format::Five), Flight::new(&grid(Format::Five), 1, &acts));
    let (job, mut desk) = (flight.job(0), Desk::new(&grid, &["a", "b", "c"]));
    desk.audit(&flight, job);
    assert!(desk.convicted().contains("c") && desk.convicted().is_subset(&names(&["a", "c"])));
}

#[test]
fn any_change_to_the_openings_is_an_offence_that_a_saved_proof_shows() {
    let grid = grid(Format::Five);
    let flight = Flight::new(&grid, 1, &[("a", Act::Lies(1))]);
    let (feed, width) =
        (&grid.plan.plan.whole().stages[B + 1].feeds[0], grid.plan.plan.whole().stages[B].width);
    let honest = flight.variants[B][0].voucher(feed);
    let (rewrite, _) = Rewrite::new(&honest).unwrap();
    let openings = rewrite.statement.copied.openings.to_vec();
    let flipped = (0..openings.len()).step_by(31).map(|at| {
        let mut bytes = openings.clone();
        bytes[at] ^= 1;
        bytes
    });
    let cut = (0..openings.len()).step_by(97).map(|len| openings[..len].to_vec());
    for changed in flipped.chain(cut).chain([[&openings[..], &[0]].concat()]) {
        let mut rewrite = rewrite.clone();
        rewrite.statement.copied.openings = changed.into();
        let voucher = rewrite.sign(&Sample::key("b")).voucher(&honest, width, &feed.packets);
        let mut trail = Trail::new(flight.terms.clone());
        assert_eq!(trail.admit(feed, &voucher).err(), Some(Flaw::False));
        let file = ProofFile::new(trail.take_proof().unwrap(), &grid.plan).to_bytes();
        let (conviction, _) =
            ProofFile::from_bytes(&file).unwrap().verify(&[Sample::key("operator").public()]).unwrap();
        assert_eq!(
            (conviction.key, conviction.offence),
            (Sample::key("b").public(), Offence::Inadmissible(Inadmissible::Copies))
        );
    }
}

/// Whether `b`'s statement can be read once `change` has had its bytes.
fn is_read(format: Format, change: impl Fn(&Statement, Bytes) -> Vec<u8>) -> bool {
    let flight = Flight::new(&grid(format), 1, &[]);
    let trail: Vec<Signed<Statement>> = decode(flight.variants[B][0].sent.emission.trail()).unwrap();
    let (statement, encoded) = (trail[B].peek().unwrap(), encode(&trail[B]));
    let (body, signature) = (encode(&statement), &encoded[encoded.len() - 64..]);
    let changed = [&encode(&Bytes::from(change(&statement, body)))[..], signature].concat();
    Claim::read(decode(&changed).unwrap(), &flight.terms).is_ok()
}

#[derive(serde::Serialize)]
struct Ending {
    openings: Bytes,
    #[serde(skip_serializing_if = "Option::is_none")]
    padding: Option<u8>,
}

/// Release 0.4.0 reads no statement that has more bytes. A relay that cited one would be convicted there.
#[test]
fn under_format_four_a_statement_with_any_ending_is_void() {
    assert!(is_read(Format::Four, |_, body| body.into()));
    let ending = |openings| encode(&Tagged(Ending { openings, padding: None }));
    for ending in [ending(Bytes::new()), ending(vec![1; 32].into()), vec![0].into(), vec![1, 0x80].into()] {
        assert!(!is_read(Format::Four, |_, body| [body, ending.clone()].concat()), "{ending:?}");
    }
}

#[test]
fn a_copiers_statement_cannot_be_padded() {
    for padding in [None, Some(0)] {
        let read = is_read(Format::Five, |statement, _| {
            let ending = Tagged(Ending { openings: statement.copied.openings.clone(), padding });
            encode(&(Statement { copied: Default::default(), ..statement.clone() }, ending)).into()
        });
        assert_eq!(read, padding.is_none());
    }
}
