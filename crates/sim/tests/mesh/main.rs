//! The mesh lane's work, seen from outside: link reports, new plans and new topologies.

mod addressed_only;
mod addresses;
mod ages;
mod blame;
mod convictions;
mod crowds;
mod extracts;
mod flood;
mod forks;
mod formats;
mod growth;
mod history;
mod hostile;
mod junk;
mod keeping;
mod lag;
mod last_resort;
mod lines;
mod metered;
mod monitoring;
mod others_batches;
mod own_counts;
mod parts;
mod plans;
mod positions;
mod put_back;
mod rebuilt;
mod receipts;
mod reinstating;
mod rekeying;
mod replies;
mod returning;
mod revoking;
mod rewiring;
mod rig;
mod sealed;
mod second_liars;
mod shards;
mod standing;
mod starved;
mod suspicions;
mod tamper;
mod trunks;
mod unread;
mod ways_in;
mod why;
mod withholding;
mod workers;

use std::time::Duration;

use rankcast_protocol::status::State;
use rankcast_sim::Conditions;
use rankcast_topology::Sample;
use rankcast_wire::{Counter, Event, LinkFault, api::Answer};
use rig::{Rig, two_paths};

/// A second of the rig's load is at least this many bytes on a link that carries it.
const LOADED: u64 = 150_000;

fn faults(rig: &mut Rig) -> Vec<(String, LinkFault)> {
    rig.status("m").bad_links.into_iter().map(|bad| (bad.ends.join(">"), bad.kind)).collect()
}

#[test]
fn a_healthy_mesh_reports_every_node_and_no_fault() {
    let mut rig = Rig::new(&two_paths());
    rig.load(3000);
    assert!(rig.drain() < Duration::from_millis(30));
    let status = rig.status("m");
    assert!(status.nodes.iter().all(|node| node.heard_ms_ago.is_some_and(|ago| ago <= 2100)));
    let standing = status.nodes.iter().find(|node| node.name == "x").unwrap().streams["s"];
    assert_eq!((standing.state, standing.newest, standing.lag), (State::Live, 150, 0));
    let recorded = rig.events.iter().map(|(node, event)| match event {
        Event::Progress { by, streams, .. } if node == "m" && by == "x" => streams["s"].state,
        other => panic!("{node}: {other:?}"),
    });
    assert_eq!(recorded.collect::<Vec<_>>(), [State::Live], "once, as it never changes");
}

#[test]
fn traffic_goes_around_a_dead_relay_and_comes_back() {
    let mut rig = Rig::new(&two_paths());
    assert!(rig.traffic("a", "c") > LOADED && rig.traffic("e", "x") < LOADED);
    rig.world.kill(rig.id("a"));
    rig.load(1000);
    assert!(rig.traffic("e", "x") > LOADED);
    assert!(faults(&mut rig).contains(&("a>c".into(), LinkFault::Down)));
    rig.world.start(rig.id("a"));
    rig.load(4000);
    assert!(rig.traffic("a", "c") > LOADED && rig.traffic("e", "x") < LOADED);
    assert_eq!(faults(&mut rig), []);
    assert!(rig.drain() < Duration::from_secs(1));
}

#[test]
fn a_flapping_link_is_left_alone_for_longer_each_time() {
    let mut rig = Rig::new(&two_paths());
    for flaps in 1..=6 {
        // A link that has just been down waits ever longer before it gives its neighbour up.
        rig.set("a", "c", Conditions { blocked: true, ..Conditions::default() });
        while rig.world.counters(rig.id("c"))[Counter::LinkDowns] < flaps {
            assert!(rig.world.now().0 < 30_000_000, "the cut was not noticed");
            rig.load(1000);
        }
        rig.set("a", "c", Conditions::default());
        rig.load(1000);
    }
    rig.load(5000);
    assert!(rig.traffic("a", "c") < LOADED);
    rig.load(12_000);
    assert!(rig.traffic("a", "c") > LOADED);
    rig.drain();
}

#[test]
fn a_starved_relay_is_late_by_what_its_work_costs_and_catches_up() {
    let mut rig = Rig::new(&Sample::new().stream("s", &["a"]).receiver("x", &["a"]));
    let relay = rig.id("a");
    rig.world.set_cpu_share(relay, Some(0.0015));
    let before = rig.world.cpu_time(relay);
    rig.load(4000);
    let used = (rig.world.cpu_time(relay) - before).as_secs_f64();
    assert!((0.0055..0.007).contains(&used), "it used {used} s in 4 s");
    rig.world.set_cpu_share(relay, None);
    let slowest = rig.drain();
    assert!(slowest > Duration::from_secs(1), "{slowest:?}");
}

#[test]
fn a_bad_wire_is_reported_as_a_link_and_accuses_nobody() {
    let mut rig = Rig::new(&two_paths());
    rig.set("a", "c", Conditions { corruption: 0.03, ..Conditions::default() });
    rig.load(4000);
    assert_eq!(faults(&mut rig), [("a>c".into(), LinkFault::Corrupting)]);
    assert!(!rig.events.iter().any(|(_, event)| matches!(event, Event::Named { .. })));
    rig.drain();
}

#[test]
fn a_restarted_node_clears_what_its_last_run_reported() {
    let mut rig = Rig::new(&two_paths());
    rig.set("a", "c", Conditions { corruption: 0.03, ..Conditions::default() });
    rig.load(4000);
    rig.set("a", "c", Conditions::default());
    rig.world.kill(rig.id("c"));
    *rig.world.disk(rig.id("c")) = Default::default();
    rig.world.start(rig.id("c"));
    rig.load(4000);
    assert_eq!(faults(&mut rig), []);
    rig.drain();
}

#[test]
fn a_new_topology_spreads_with_no_gap_and_an_old_one_is_refused() {
    let mut rig = Rig::new(&two_paths());
    let first = rig.mesh.clone();
    rig.load(500);
    let mut grown = two_paths().receiver("y", &["d"]);
    grown.draft.t = 6;
    rig.change(&grown, "operator");
    rig.load(1000);
    rig.start("y");
    rig.load(3000);
    rig.drain();
    assert!(rig.status("m").nodes.iter().all(|node| node.version == Some(2)));
    assert!(
        matches!(rig.apply("c", &first), Answer::Failed(cause) if cause.contains("version 2 is in force"))
    );
}

#[test]
fn a_node_that_missed_a_change_of_operators_catches_up() {
    let mut rig = Rig::new(&two_paths());
    rig.world.kill(rig.id("d"));
    let mut sample = two_paths();
    for (signer, next) in [("operator", "second"), ("second", "third"), ("third", "third")] {
        sample.draft.operators = vec![Sample::key(next).public().to_string()];
        rig.change(&sample, signer);
        rig.wait(500);
    }
    // What its neighbours hand over must come from their disks.
    for relay in ["b", "e"] {
        rig.world.kill(rig.id(relay));
        rig.world.start(rig.id(relay));
    }
    rig.world.start(rig.id("d"));
    rig.wait(2000);
    assert_eq!(rig.status("d").version, 4);
}

#[test]
fn a_relay_changes_its_key_under_load() {
    let mut rig = Rig::new(&two_paths());
    rig.load(500);
    let mut sample = two_paths();
    sample.draft.nodes.iter_mut().find(|node| node.name == "c").unwrap().key =
        Sample::key("next").public().to_string();
    rig.world.prepare_key(rig.id("c"), Sample::key("next"));
    rig.change(&sample, "operator");
    rig.load(5000);
    assert!(rig.traffic("c", "x") > LOADED);
    assert_eq!(rig.status("m").named, []);
    rig.drain();
}

#[test]
fn a_removed_relay_is_shut_out() {
    let mut rig = Rig::new(&two_paths());
    let (old, removed) = (rig.mesh.clone(), rig.id("a"));
    let mut sample = two_paths();
    sample.draft.nodes.retain(|node| node.name != "a");
    sample.draft.links.retain(|link| !link.ends.contains(&"a".into()));
    rig.change(&sample, "operator");
    rig.load(2000);
    let sent = |rig: &Rig| {
        old.neighbours(removed).iter().map(|far| rig.world.sent_bytes(far.link, far.node)).sum::<u64>()
    };
    let before = sent(&rig);
    rig.load(1000);
    assert_eq!(sent(&rig), before);
    rig.drain();
}

#[test]
fn a_receiver_that_lives_on_repair_shows_it() {
    let mut rig = Rig::with(&two_paths(), hostile::deaf_to_frames("x"));
    rig.load(5000);
    let status = rig.status("m");
    let rates = &status.nodes.iter().find(|node| node.name == "x").unwrap().rates;
    assert!(rates["timed"] > 40.0 && rates["repaired"] == rates["timed"], "{rates:?}");
    rig.drain();
}
