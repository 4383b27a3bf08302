//! The auditor, case by case.

use std::{collections::BTreeSet, time::Duration};

use rankcast_evidence::{Finding, Job, Sighting, Verdict, craft::Malformation, narrow};
use rankcast_topology::{Format, Hash, LinkId, NodeId, Sample, StreamId};
use rankcast_wire::Counter;

use crate::{
    desk::{Desk, names},
    flight::{Act, Evasion, Flight},
    grid::Grid,
};

/// Audits one generation of each of `flights` flights, 0.1 s apart.
fn run<'a>(grid: &'a Grid, acts: &[(&str, Act)], silent: &[&str], flights: u64) -> Desk<'a> {
    let mut desk = Desk::new(grid, silent);
    for first in 0..flights {
        let mut flight = Flight::new(grid, 1 + 3 * first, acts);
        let job = flight.job(0);
        desk.audit(&flight, job);
    }
    desk
}

fn unverifiable(grid: &Grid, desk: &Desk) -> BTreeSet<String> {
    let listed = |verdict: &Verdict| match verdict {
        Verdict::Unverifiable { relay } => Some(grid.plan.mesh.node_name(*relay)),
        _ => None,
    };
    desk.verdicts.iter().filter_map(listed).collect()
}

#[test]
fn a_second_liar_is_convicted_with_packets_fetched_around_it() {
    let grid = Grid::new("s>a s>side a>b side>b side>x b>c c>d d>x");
    let desk = run(&grid, &[("a", Act::Lies(1)), ("c", Act::Lies(1))], &["a", "c"], 1);
    assert_eq!(desk.convicted(), names(&["a", "c"]));
}

/// The auditor then has not seen the errors in the honest relay's packets, so no sketch of them would do.
#[test]
fn so_is_one_that_takes_the_first_ones_errors_out() {
    let grid = Grid::new("s>a a>b b>c c>x");
    let desk = run(&grid, &[("a", Act::Lies(2)), ("c", Act::Launders)], &[], 1);
    assert_eq!(desk.convicted(), names(&["a", "c"]));
}

#[test]
fn sketches_are_asked_for_only_from_format_7() {
    for format in [Format::Six, Format::Seven] {
        let grid = Grid::in_format("s>a a>b b>c c>x", format);
        let desk = run(&grid, &[("a", Act::Lies(1)), ("c", Act::Lies(1))], &[], 1);
        assert_eq!(
            (desk.convicted(), desk.sketches_asked > 0),
            (names(&["a", "c"]), format == Format::Seven)
        );
    }
}

#[test]
fn a_liar_behind_an_accomplice_is_unverifiable_until_it_lies_without_cover() {
    let grid = Grid::new("s>a a>b b>x");
    let mut desk = run(&grid, &[("a", Act::Lies(1)), ("b", Act::Lies(1))], &["a"], 50);
    assert_eq!((desk.convicted(), unverifiable(&grid, &desk)), (names(&["a"]), names(&["b"])));

    let mut flight = Flight::new(&grid, 1000, &[("b", Act::Lies(1))]);
    let job = flight.job(0);
    desk.audit(&flight, job);
    assert_eq!(desk.convicted(), names(&["a", "b"]));
}

#[test]
fn an_honest_relay_behind_a_liar_is_cleared_when_its_parent_answers() {
    let grid = Grid::new("s>a a>b b>c c>x");
    let desk = run(&grid, &[("a", Act::Lies(2))], &["a"], 50);
    assert_eq!((desk.convicted(), unverifiable(&grid, &desk)), (names(&["a"]), names(&["b"])));
}

#[test]
fn suspects_get_extra_turns_only_where_links_have_room() {
    let [wide, narrow] = [1000.0, 0.1].map(|mbit| {
        let grid = Grid::new("s>a a>b b>c c>x").capped(mbit);
        run(&grid, &[("a", Act::Lies(1))], &[], 300).out.counters[Counter::Inquiries]
    });
    assert!(wide > 110 && narrow < 90, "{wide} and {narrow}, into two suspects in 30 s");
}

#[test]
fn false_bytes_name_their_sender_at_once_and_with_no_proof() {
    let grid = Grid::new("s>a s>b a>x b>x");
    let desk = run(&grid, &[("b", Act::FalseBytes)], &[], 1);
    assert_eq!((desk.convicted(), desk.witnessed()), (names(&[]), names(&["b"])));
}

#[test]
fn so_does_an_error_whose_voucher_cannot_be_replayed() {
    let grid = Grid::new("s>a a>b b>x");
    for how in Evasion::ALL {
        let (mut desk, mut flight) =
            (Desk::new(&grid, &[]), Flight::new(&grid, 1, &[("b", Act::Evades(how))]));
        let job = flight.job(1);
        desk.audit(&flight, job);
        assert_eq!(desk.witnessed(), names(&["b"]), "{how:?}");
    }
}

#[test]
fn a_second_liar_cannot_hide_behind_a_parent_that_it_forged() {
    let grid = Grid::new("s>a a>b b>c c>x");
    let desk =
        run(&grid, &[("a", Act::Lies(1)), ("c", Act::Malforms(Malformation::ForgedParent))], &["a", "c"], 1);
    assert_eq!(desk.convicted(), names(&["a", "c"]));
}

#[test]
fn a_flood_of_a_known_liars_errors_neither_outruns_the_budget_nor_hides_a_new_liar() {
    let grid = Grid::new("s>a s>b a>x b>x");
    let mut desk = Desk::new(&grid, &[]);
    desk.auditor.convicted(Sample::key("a").public());
    let known =
        Job { finding: Finding::Corrected(2), ..Flight::new(&grid, 1, &[("a", Act::Lies(2))]).job(0) };
    let new = Job { finding: Finding::Corrected(1), ..Flight::new(&grid, 4, &[("b", Act::Lies(1))]).job(0) };
    for count in 0..5000 {
        desk.auditor.submit(if count == 4000 { new.clone() } else { known.clone() }, &mut desk.out);
        desk.wait(Duration::from_micros(200));
        assert_eq!(
            desk.verdicts.iter().any(|verdict| matches!(verdict, Verdict::Proof { .. })),
            count >= 4000
        );
    }
    assert_eq!(desk.convicted(), names(&["b"]));
    assert!(desk.out.counters[Counter::Audits] < 1000);
}

#[test]
fn entry_links_leave_out_a_branch_that_cannot_explain_the_error() {
    let grid = Grid::new("s>a s>b a>c b>d c>x d>x");
    let desk = run(&grid, &[("a", Act::Lies(2))], &[], 1);
    let Verdict::Sighting(seen) = &desk.verdicts[0] else { panic!("a sighting comes first") };
    let links = seen.links.iter().map(|&(_, link)| grid.plan.mesh.link_name(link));
    assert_eq!(links.collect::<BTreeSet<_>>(), names(&["a--c", "c--x"]));
}

#[test]
fn among_relays_that_stir_only_liars_are_convicted() {
    let grid = Grid::new("s>a a>b b>c c>x").stirring();
    for liars in [&[][..], &["a"], &["b"], &["c"], &["a", "c"]] {
        let acts = Vec::from_iter(liars.iter().map(|&liar| (liar, Act::Lies(1))));
        let flight = Flight::new(&grid, 1, &acts);
        // With the identity taken out, what the source stirred has no more rank than it has spares.
        let (n, made) = (grid.plan.mesh.code.n(), &flight.variants[0][0].packets[&0]);
        let mut rank = rankcast_codec::Rank::new(n);
        for (at, mut packet) in made[..n].iter().map(|packet| packet.to_vec()).enumerate() {
            packet[at] ^= 1;
            rank.insert(&packet);
        }
        assert!(rank.rank() == made.len() - n && !rank.is_full());
        assert_eq!(run(&grid, &acts, &[], 20).convicted(), names(liars));
    }
}

#[test]
fn a_monitor_keeps_the_relay_that_all_receivers_suspect() {
    let seen = |seq, links: &[(u32, u32)]| Sighting {
        stream: StreamId(0),
        seq,
        fingerprint: Hash::default(),
        links: links.iter().map(|&(node, link)| (NodeId(node), LinkId(link))).collect(),
    };
    let sightings =
        [seen(1, &[(1, 10), (2, 20)]), seen(1, &[(1, 11), (3, 30)]), seen(2, &[(1, 10), (4, 40)])];
    assert_eq!(narrow(&sightings), [LinkId(10), LinkId(11)].into());
    assert_eq!(narrow(&sightings[2..]), [LinkId(10), LinkId(40)].into());
    let another_link = seen(3, &[(1, 12), (5, 50)]);
    assert_eq!(narrow(sightings.iter().chain([&another_link])), [10, 11, 12].map(LinkId).into());
    let second_liar = seen(3, &[(5, 50)]);
    assert_eq!(narrow(sightings.iter().chain([&second_liar])), [10, 11, 50].map(LinkId).into());
}

#[test]
fn huge_jobs_make_way_for_one_that_names_a_liar() {
    let grid = Grid::new("s>a a>x");
    let (mut desk, job) = (Desk::new(&grid, &[]), Flight::new(&grid, 1, &[("a", Act::Lies(1))]).job(0));
    desk.auditor.submit(job.clone(), &mut desk.out);
    for rank in 2..42 {
        let mut huge = Job { finding: Finding::Corrected(rank), ..job.clone() };
        huge.arrivals[0].voucher = vec![1; 4 << 20].into();
        desk.auditor.submit(huge, &mut desk.out);
    }
    assert_eq!(desk.out.counters[Counter::AuditsSkipped], 37, "three of 4 MiB fit beside it");
    desk.wait(Duration::from_secs(10));
    assert_eq!(desk.convicted(), names(&["a"]));
}
