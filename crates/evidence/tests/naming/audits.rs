//! The auditor, case by case.

use std::{collections::BTreeSet, time::Duration};

use rankcast_evidence::{Finding, Job, Sighting, Verdict, narrow};
use rankcast_topology::{Hash, LinkId, NodeId, Sample, StreamId};
use rankcast_wire::Counter;

use crate::{
    desk::{Desk, names},
    flight::{Act, Flight},
    grid::Grid,
};

/// Audits one generation of each of `flights` flights, 0.1 s apart, after `change` has had its way with it.
fn run<'a>(
    grid: &'a Grid,
    acts: &[(&str, Act)],
    silent: &[&str],
    flights: u64,
    change: impl Fn(&mut Job),
) -> Desk<'a> {
    let mut desk = Desk::new(grid, silent);
    for first in 0..flights {
        let mut flight = Flight::new(grid, 1 + 3 * first, acts);
        let mut job = flight.job(0);
        change(&mut job);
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
    let desk = run(&grid, &[("a", Act::Lies(1)), ("c", Act::Lies(1))], &["a", "c"], 1, |_| {});
    assert_eq!(desk.convicted(), names(&["a", "c"]));
}

#[test]
fn a_liar_behind_an_accomplice_is_unverifiable_until_it_lies_without_cover() {
    let grid = Grid::new("s>a a>b b>x");
    let mut desk = run(&grid, &[("a", Act::Lies(1)), ("b", Act::Lies(1))], &["a"], 50, |_| {});
    assert_eq!((desk.convicted(), unverifiable(&grid, &desk)), (names(&["a"]), names(&["b"])));

    let mut flight = Flight::new(&grid, 1000, &[("b", Act::Lies(1))]);
    let job = flight.job(0);
    desk.audit(&flight, job);
    assert_eq!(desk.convicted(), names(&["a", "b"]));
}

#[test]
fn an_honest_relay_behind_a_liar_is_cleared_when_its_parent_answers() {
    let grid = Grid::new("s>a a>b b>c c>x");
    let desk = run(&grid, &[("a", Act::Lies(2))], &["a"], 50, |_| {});
    assert_eq!((desk.convicted(), unverifiable(&grid, &desk)), (names(&["a"]), names(&["b"])));
}

#[test]
fn false_bytes_name_their_sender_at_once_and_with_no_proof() {
    let grid = Grid::new("s>a s>b a>x b>x");
    let desk = run(&grid, &[("b", Act::FalseBytes)], &[], 1, |_| {});
    assert_eq!((desk.convicted(), desk.witnessed()), (names(&[]), names(&["b"])));
}

#[test]
fn wrong_packets_with_no_statement_name_their_sender_only_when_they_keep_coming() {
    let (grid, acts) = (Grid::new("s>a a>x"), [("a", Act::NoStatement)]);
    for silent in [&[][..], &["a"]] {
        for (flights, named) in [(7, names(&[])), (8, names(&["a"]))] {
            let mut desk = run(&grid, &acts, silent, flights, |_| {});
            desk.wait(Duration::from_secs(2));
            assert_eq!(desk.witnessed(), named);
        }
    }
}

#[test]
fn three_flights_with_no_statement_name_their_sender_unless_a_liar_is_known_upstream() {
    let grid = Grid::new("s>a a>b b>x");
    for (liar, named) in [(None, names(&["b"])), (Some("a"), names(&[]))] {
        let mut desk = Desk::new(&grid, &[]);
        for first in [1, 4, 7] {
            let mut flight = Flight::new(&grid, first, &[("b", Act::NoStatement)]);
            for job in [0, 1, 2].map(|generation| flight.job(generation)) {
                desk.audit(&flight, job);
            }
        }
        liar.into_iter().for_each(|liar| desk.auditor.convicted(Sample::key(liar).public()));
        desk.wait(Duration::from_secs(2));
        assert_eq!(desk.witnessed(), named);
    }
}

#[test]
fn an_honest_uplink_whose_vouchers_are_all_lost_is_asked_and_not_named() {
    let grid = Grid::new("s>a a>b b>x");
    let desk = run(&grid, &[("a", Act::Lies(1))], &["a"], 40, |job| job.arrivals[0].voucher = None);
    assert_eq!((desk.convicted(), desk.witnessed()), (names(&["a"]), names(&[])));
}

#[test]
fn an_overloaded_uplink_that_loses_vouchers_in_bursts_and_never_answers_is_not_named() {
    let grid = Grid::new("s>a a>b b>x");
    let lose = |job: &mut Job| (job.arrivals[0].voucher, job.arrivals[0].unbroken) = (None, false);
    assert_eq!(run(&grid, &[("a", Act::Lies(1))], &["a", "b"], 40, lose).witnessed(), names(&[]));
}

#[test]
fn an_uplink_that_is_down_is_not_blamed_for_its_silence() {
    let grid = Grid::new("s>a a>b b>x");
    let mut desk = Desk::new(&grid, &["a", "b"]);
    for first in 0..40 {
        let mut flight = Flight::new(&grid, 1 + 3 * first, &[("a", Act::Lies(1))]);
        let mut job = flight.job(0);
        job.arrivals[0].voucher = None;
        desk.auditor.link(job.arrivals[0].feed.link.unwrap(), first < 8);
        desk.audit(&flight, job);
    }
    assert_eq!(desk.witnessed(), names(&[]));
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

/// The entry links of an error that `a` adds to one of two branches.
fn entry_links(change: impl Fn(&mut Job)) -> BTreeSet<String> {
    let grid = Grid::new("s>a s>b a>c b>d c>x d>x");
    let desk = run(&grid, &[("a", Act::Lies(2))], &[], 1, change);
    let Verdict::Sighting(seen) = &desk.verdicts[0] else { panic!("a sighting comes first") };
    seen.links.iter().map(|&(_, link)| grid.plan.mesh.link_name(link)).collect()
}

#[test]
fn entry_links_leave_out_a_branch_that_cannot_explain_the_error() {
    assert_eq!(entry_links(|_| {}), names(&["a--c", "c--x"]));
}

#[test]
fn entry_links_reach_past_an_uplink_whose_voucher_was_lost() {
    let lose = |job: &mut Job| job.arrivals.iter_mut().for_each(|arrival| arrival.voucher = None);
    assert_eq!(entry_links(lose), names(&["a--c", "c--x"]));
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
    let second_liar = seen(3, &[(5, 50)]);
    assert_eq!(narrow(sightings.iter().chain([&second_liar])), [10, 11, 50].map(LinkId).into());
}
