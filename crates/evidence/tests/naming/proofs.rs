//! Attempts to convict an honest relay, and proofs as files.

use proptest::prelude::*;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use rankcast_evidence::{
    BadFile, Cited, MAX_PROOF_BYTES, Offence, Proof, ProofFile, Unproven, craft::Rewrite,
};
use rankcast_plan::{BoundPlan, Plan};
use rankcast_topology::{Sample, Signed, Verified};

use crate::{
    desk::Desk,
    flight::{Act, Flight, Variant},
    grid::{Grid, node},
};

/// A proof in all but guilt: an honest emission's statement, with the very packets that it used.
fn faithful(flight: &Flight, variant: &Variant) -> Option<Proof> {
    let (rewrite, _) = Rewrite::new(&variant.sent.emission.voucher(&(0..1)))?;
    let (statement, mixed) = (&rewrite.statement, &rewrite.statement.generations[0]);
    let parent = |hash: &_| rewrite.ancestors.iter().find(|signed| Signed::hash(signed) == *hash).cloned();
    let cited = |input: &rankcast_evidence::Input| {
        let feed = &flight.terms.stage(statement.stage)?.feeds[usize::from(input.feed)];
        let cited = statement.parents[usize::from(input.parent)];
        let sender =
            flight.variants[usize::from(feed.parent)].iter().find(|sender| sender.hash() == cited)?;
        let (mut again, _) = Rewrite::new(&sender.voucher(feed))?;
        again.vouch_for(flight.terms.format(), mixed.generation, sender.packets[&mixed.generation].clone());
        again.sign(&Sample::key("anyone")).cite(mixed.generation, &feed.packets, &input.used)
    };
    let trail: Vec<_> = rankcast_wire::decode(&variant.sent.emission.voucher(&(0..1)))?;
    Some(Proof {
        header: flight.terms.header().signed().clone(),
        statement: trail.into_iter().next_back()?,
        parents: statement.parents.iter().map(parent).collect::<Option<_>>()?,
        replay: Some((mixed.generation, mixed.inputs.iter().map(cited).collect::<Option<_>>()?)),
    })
}

/// The same relays under a new plan, and under a topology in which every relay has a new key.
fn successors(grid: &Grid) -> [Grid; 2] {
    let mut rotated = grid.sample.clone();
    let relays = rotated.draft.nodes.iter_mut().filter(|node| node.name.starts_with('r'));
    relays.for_each(|relay| relay.key = Sample::key(&format!("new {}", relay.name)).public().to_string());
    [grid.plan.mesh.clone(), rotated.after(&grid.plan.mesh)].map(|mesh| {
        let mut plan = Plan { topology: mesh.hash(), number: (1, 2), ..grid.plan.plan.whole() };
        plan.stages.iter_mut().for_each(|stage| stage.feeds.reverse());
        let plan = BoundPlan { plan: Verified::sign(plan, &Sample::key("s")).into(), mesh };
        Grid { sample: grid.sample.clone(), plan, stages: grid.stages.clone() }
    })
}

/// Swaps one part of a proof for the same part of another, or damages it.
fn tamper(proof: &mut Proof, other: &Proof, rng: &mut ChaCha8Rng) {
    let (generation, cited) = proof.replay.get_or_insert_default();
    let flip = |bytes: &mut bytes::Bytes, rng: &mut ChaCha8Rng| {
        let mut altered = bytes.to_vec();
        altered[rng.random_range(0..bytes.len())] ^= 1;
        *bytes = altered.into();
    };
    match (rng.random_range(0..10), cited.first_mut()) {
        (0, _) => proof.header = other.header.clone(),
        (1, _) => proof.statement = other.statement.clone(),
        (2, _) => proof.parents = other.parents.clone(),
        (3, _) => proof.replay = other.replay.clone(),
        (4, _) => proof.parents.reverse(),
        (5, _) => _ = proof.parents.pop(),
        (6, _) => cited.reverse(),
        (7, Some(Cited { packets, .. })) => flip(packets, rng),
        (8, Some(Cited { opening, .. })) => flip(opening, rng),
        _ => *generation = rng.random_range(0..4),
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases / 3, ..ProptestConfig::default() })]

    #[test]
    fn nothing_that_an_honest_relay_ever_signed_can_be_made_to_convict_it(seed: u64) {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let grid = Grid::random(rng);
        let [replanned, rotated] = successors(&grid);
        let act = |stage| (node(stage), *[Act::Restarts, Act::Restarts, Act::Equivocates].choose(rng).unwrap());
        let acts: std::collections::BTreeMap<_, _> = grid.stages[1..].iter().map(String::as_str).map(act).collect();
        let acts: Vec<_> = acts.into_iter().collect();
        let is_honest = |stage: &str| acts.iter().any(|&(relay, act)| relay == node(stage) && act.is_honest());

        let mut pool = Vec::new();
        for (grid, first) in [(&grid, 1), (&grid, 4), (&replanned, 1)] {
            let flight = Flight::new(grid, first, &acts);
            for (_, variants) in grid.stages.iter().zip(&flight.variants).filter(|(stage, _)| is_honest(stage)) {
                for proof in variants.iter().map(|variant| faithful(&flight, variant).unwrap()) {
                    prop_assert_eq!(proof.verify(&grid.plan), Err(Unproven::Honest));
                    pool.push(proof);
                }
            }
        }
        for mut proof in pool.iter().cycle().take(100).cloned() {
            (0..rng.random_range(0..3)).for_each(|_| tamper(&mut proof, pool.choose(rng).unwrap(), rng));
            let mismatched = BoundPlan { plan: grid.plan.plan.clone(), mesh: rotated.plan.mesh.clone() };
            for plan in [&grid.plan, &replanned.plan, &rotated.plan, &mismatched] {
                prop_assert!(proof.verify(plan).is_err());
            }
        }
    }
}

fn proof_file() -> (Grid, ProofFile) {
    let grid = Grid::new("s>a a>b b>x");
    let (mut flight, mut desk) = (Flight::new(&grid, 7, &[("a", Act::Lies(1))]), Desk::new(&grid, &[]));
    let job = flight.job(2);
    desk.audit(&flight, job);
    let file = ProofFile::new(desk.proofs().remove(0), &grid.plan);
    (grid, file)
}

#[test]
fn a_file_verifies_with_the_operators_key_alone() {
    let (grid, file) = proof_file();
    let file = ProofFile::from_bytes(&file.to_bytes()).unwrap();
    let (operator, a) = (Sample::key("operator").public(), grid.identity("a"));
    let (conviction, _) = file.verify(&[operator]).unwrap();
    assert_eq!((conviction.node, conviction.key), (a.node, a.key.public()));
    assert_eq!((conviction.seq, conviction.offence), (9, Offence::FalseRoot));
    assert_eq!(file.verify(&[a.key.public()]).err(), Some(BadFile::Operator(operator)));
}

#[test]
fn a_file_with_any_part_altered_convicts_nobody() {
    let bytes = proof_file().1.to_bytes();
    let verify = |bytes: &[u8]| ProofFile::from_bytes(bytes)?.verify(&[Sample::key("operator").public()]);
    for at in (0..bytes.len()).step_by(7) {
        let mut altered = bytes.to_vec();
        altered[at] ^= 0x10;
        assert!(verify(&altered).is_err() && verify(&bytes[..at]).is_err(), "byte {at}");
    }
    assert_eq!(verify(b"rankcast proof 2\n").err(), Some(BadFile::Version));
    assert_eq!(verify(b"hello").err(), Some(BadFile::NotAProof));
    assert_eq!(Proof::decode(&vec![0; MAX_PROOF_BYTES + 1]), Err(Unproven::Malformed));
}
