//! What holds on any mesh, whatever the liars do.

use std::{collections::BTreeSet, time::Duration};

use proptest::prelude::*;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use rankcast_evidence::{Verdict, craft::Malformation};

use crate::{
    desk::{Desk, convicted, names},
    flight::{Act, Evasion, Flight, is_spoiled},
    grid::{Grid, node},
};

fn relays(grid: &Grid) -> Vec<&str> {
    grid.stages[1..].iter().map(|stage| node(stage)).collect::<BTreeSet<_>>().into_iter().collect()
}

fn honest(rng: &mut ChaCha8Rng) -> Act {
    *[Act::Honest, Act::Restarts].choose(rng).unwrap()
}

fn signed_lie(rng: &mut ChaCha8Rng) -> Act {
    let malforms = Act::Malforms(*Malformation::ALL.choose(rng).unwrap());
    *[Act::Lies(rng.random_range(1..12)), Act::Equivocates, malforms].choose(rng).unwrap()
}

fn any_lie(rng: &mut ChaCha8Rng) -> Act {
    let evades = Act::Evades(*Evasion::ALL.choose(rng).unwrap());
    *[signed_lie(rng), signed_lie(rng), Act::FalseBytes, evades].choose(rng).unwrap()
}

proptest! {
    // The cases are shared among four formats.
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases * 4 / 3, ..ProptestConfig::default() })]

    #[test]
    fn no_honest_relay_is_named_and_some_liar_is(seed: u64) {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let grid = Grid::random(rng).copying_at(|_| rng.random_bool(0.3));
        let act = |relay| (relay, if rng.random_bool(0.4) { any_lie(rng) } else { honest(rng) });
        let acts: Vec<_> = relays(&grid).into_iter().map(act).collect();
        let liars: Vec<_> = acts.iter().filter(|(_, act)| !act.is_honest()).map(|&(relay, _)| relay).collect();

        let (mut desk, mut named) = (Desk::new(&grid, &liars), BTreeSet::new());
        let mut spoiled = false;
        for first in 0..8 {
            let mut flight = Flight::new(&grid, (seed >> 8) + 3 * first, &acts);
            named.extend(convicted(&grid, &flight.proofs));
            let job = flight.job(first as u8 % 3);
            spoiled |= is_spoiled(&job);
            desk.audit(&flight, job);
        }
        desk.wait(Duration::from_secs(2));
        named.extend(desk.convicted().into_iter().chain(desk.witnessed()));
        prop_assert!(named.is_subset(&names(&liars)), "{named:?} named, with {acts:?}");
        prop_assert!(!spoiled || !named.is_empty(), "nobody named, with {acts:?}");
    }

    #[test]
    fn one_spoiled_generation_convicts_a_lone_liar_with_no_help(seed: u64) {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let grid = Grid::random(rng);
        let liar = *relays(&grid).choose(rng).unwrap();
        let act = |relay| (relay, if relay == liar { signed_lie(rng) } else { honest(rng) });
        let acts: Vec<_> = relays(&grid).into_iter().map(act).collect();

        let mut flight = Flight::new(&grid, seed >> 8, &acts);
        let (job, mut desk) = (flight.job(1), Desk::new(&grid, &relays(&grid)));
        if is_spoiled(&job) {
            desk.audit(&flight, job);
            prop_assert_eq!(desk.convicted(), names(&[liar]), "with {:?}", acts);
        }
    }

    #[test]
    fn a_lone_liar_is_convicted_and_sighted_though_flights_run_against_the_order_of_stages(seed: u64) {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let grid = Grid::random(rng).against_the_tree();
        let liar = *relays(&grid).choose(rng).unwrap();
        let mut flight = Flight::new(&grid, seed >> 8, &[(liar, Act::Lies(rng.random_range(1..=2)))]);
        let (job, mut desk) = (flight.job(0), Desk::new(&grid, &[]));
        desk.audit(&flight, job);
        desk.wait(Duration::from_secs(2));
        prop_assert_eq!(desk.convicted(), names(&[liar]));
        let points = |verdict: &Verdict| {
            matches!(verdict, Verdict::Sighting(seen) if seen.links.iter().any(|link| link.0 == grid.identity(liar).node))
        };
        prop_assert!(desk.verdicts.iter().any(points));
    }

    #[test]
    fn the_first_liar_on_a_path_is_convicted_whatever_follows_it(seed: u64) {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let grid = Grid::random(rng);
        // Every random grid has a path through all its stages in order.
        let first = node(&grid.stages[rng.random_range(1..grid.stages.len())]);
        let earlier: Vec<_> = grid.stages.iter().map(|stage| node(stage)).take_while(|&relay| relay != first).collect();
        let act = |relay| {
            let lies = relay == first || (!earlier.contains(&relay) && rng.random_bool(0.5));
            (relay, if lies { Act::Lies(rng.random_range(1..12)) } else { honest(rng) })
        };
        let acts: Vec<_> = relays(&grid).into_iter().map(act).collect();

        let mut flight = Flight::new(&grid, seed >> 8, &acts);
        let (job, mut desk) = (flight.job(0), Desk::new(&grid, &relays(&grid)));
        desk.audit(&flight, job);
        prop_assert!(desk.convicted().contains(first), "{first} got away, with {acts:?}");
    }

    #[test]
    fn the_entry_links_include_one_of_a_lone_liars(seed: u64) {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let grid = Grid::random(rng);
        let liar = *relays(&grid).choose(rng).unwrap();
        let mut flight = Flight::new(&grid, seed >> 8, &[(liar, Act::Lies(rng.random_range(1..=2)))]);
        let (job, mut desk) = (flight.job(0), Desk::new(&grid, &[]));
        desk.audit(&flight, job);
        let points = |verdict: &Verdict| {
            matches!(verdict, Verdict::Sighting(seen) if seen.links.iter().any(|link| link.0 == grid.identity(liar).node))
        };
        prop_assert!(desk.verdicts.iter().any(points));
    }
}
