//! Monitors show the fault that there is, and no other.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use rankcast_protocol::{machine, status::State};
use rankcast_sim::{Conditions, World};
use rankcast_topology::{Role, Sample, draft::Capacity};
use rankcast_wire::{
    Action, Counter, Event, Topic,
    api::{Answer, Delivery, StreamState},
};

use crate::{rig::Rig, tamper::*};

fn trunk() -> Sample {
    Sample::new().stream("s", &["a"]).link("a", "b").receiver("x", &["b"]).attach("m", Role::Monitor, &["a"])
}

fn logged(rig: &Rig) -> BTreeSet<String> {
    let faults = rig.events.iter().filter_map(|(node, event)| match event {
        Event::BadLink { ends, kind, .. } if node == "m" => Some(format!("{}: {kind}", ends.join(">"))),
        _ => None,
    });
    faults.collect()
}

/// The same, without what may truly be measured of the trunk as well.
fn logged_beside(rig: &Rig, measured: &[&str]) -> Vec<String> {
    logged(rig).into_iter().filter(|fault| !measured.contains(&&fault[..])).collect()
}

/// A queue, or jitter, lengthens the round trip that both ends measure.
const SLOW: [&str; 2] = ["a>b: slow", "b>a: slow"];
const OVERFILLED: [&str; 3] = ["a>b: narrow", SLOW[0], SLOW[1]];

/// Four seconds after the monitor has started, with so many bits a second left on the trunk.
fn overfilled(capacity: u64) -> Rig {
    let mut rig = Rig::new(&trunk());
    rig.load(3000);
    rig.set("a", "b", Conditions { capacity: Some(capacity), ..Conditions::default() });
    rig.world.kill(rig.id("m"));
    rig.load(5000);
    rig.world.start(rig.id("m"));
    rig.load(4000);
    rig
}

#[test]
fn a_link_that_its_feed_overfills_is_only_lossy_and_hides_nobody_from_a_monitor_that_starts() {
    for capacity in [64_000, 512_000, 1_500_000, 2_000_000] {
        let mut rig = overfilled(capacity);
        for _ in 0..25 {
            rig.load(1000);
            assert_eq!(unheard(&mut rig), [""; 0], "at {capacity}");
        }
        assert_eq!(logged_beside(&rig, &OVERFILLED), ["a>b: lossy"], "at {capacity}");
    }
}

/// A link that finds its rate soon enough loses too little to be called lossy. It may be called overloaded only if its
/// sender did end the feed for want of room.
#[test]
fn a_link_that_its_feed_overfills_is_at_worst_lossy_at_any_capacity_near_64_kbit() {
    for capacity in (48_000..=104_000).step_by(1000) {
        let mut rig = overfilled(capacity);
        rig.load(1000);
        let hidden = unheard(&mut rig);
        rig.load(24_000);
        let has_ended_feed = rig.world.counters(rig.id("a"))[Counter::FeedsEnded] > 0;
        let is_right = logged_beside(&rig, &OVERFILLED).iter().all(|fault| match &fault[..] {
            // The monitor's own link really was down, while the monitor was dead.
            "a>b: lossy" | "m>a: down" => true,
            "a>b: overloaded" => has_ended_feed,
            _ => false,
        });
        assert!(hidden.is_empty() && is_right, "at {capacity}: {hidden:?} {:?}", logged(&rig));
    }
}

/// Starts a receiver behind so long a round trip, which nothing declares. Returns how many of 100 looks at its status then
/// find it `silent`, and how often its subscriber is told so meanwhile. The status changes only every two seconds.
fn silences_behind(round_trip_ms: u64) -> (usize, usize) {
    let notices = Arc::new(AtomicUsize::new(0));
    let counter = notices.clone();
    let mut rig = rig_with(&trunk(), &["x"], move |honest, _, _| {
        let counter = counter.clone();
        tampered(honest, move |lane, input, out| {
            let earlier = out.io.actions.len();
            lane.handle(input, out);
            let is_notice = |action: &&Action| {
                let Action::Reply(reply) = action else { return false };
                matches!(reply.answer, Answer::Delivery(Delivery::State(StreamState::Silent)))
            };
            counter.fetch_add(out.io.actions[earlier..].iter().filter(is_notice).count(), Relaxed);
        })
    });
    // A step would end the session.
    for delay in (50..=round_trip_ms / 2).step_by(50).map(std::time::Duration::from_millis) {
        rig.set("a", "b", Conditions { delay, ..Conditions::default() });
        rig.set("b", "a", Conditions { delay, ..Conditions::default() });
        rig.load(500);
    }
    rig.world.kill(rig.id("x"));
    rig.start("x");
    rig.load(15_000);
    notices.store(0, Relaxed);
    let is_silent = |_: &_| {
        rig.load(100);
        let own = rig.status("x").nodes.into_iter().find(|node| node.name == "x").unwrap();
        own.streams["s"].state == State::Silent
    };
    ((0..100).filter(is_silent).count(), notices.load(Relaxed))
}

/// See journal/bugs/mesh-silent-each-second-behind-a-long-way.md.
#[test]
#[should_panic(expected = "known bug: silent between two answers")]
fn a_receiver_that_starts_behind_a_round_trip_of_over_two_and_a_half_seconds_is_not_silent() {
    assert_eq!(silences_behind(2000), (0, 0));
    assert_eq!(silences_behind(2600), (0, 0), "known bug: silent between two answers");
}

/// A head that took 3.1 s was signed within the 3.5 s that `silent` allows, but its nonce has lapsed.
#[test]
#[should_panic(expected = "known bug: silent though the source answers in time")]
fn a_receiver_that_starts_behind_a_round_trip_of_just_over_three_seconds_is_not_silent() {
    assert_eq!(silences_behind(2400).0, 0);
    assert_eq!(silences_behind(3100).0, 0, "known bug: silent though the source answers in time");
}

#[test]
fn a_link_that_loses_much_is_not_called_withholding() {
    // At seed 7 `b` drops its plea between two samples. At 13 and 35 it takes none in time to name its input.
    for (seed, jitter) in [(1, 0), (1, 100), (1, 400), (7, 400), (13, 400), (35, 400)] {
        let jitter = std::time::Duration::from_millis(jitter);
        let mut rig = Rig::in_world(&trunk(), World::new(seed, Box::new(machine)));
        rig.load(2000);
        rig.set("a", "b", Conditions { loss: 0.45, jitter, ..Conditions::default() });
        rig.load(15_000);
        let measured = if jitter.is_zero() { &[][..] } else { &SLOW };
        assert_eq!(logged_beside(&rig, measured), ["a>b: lossy"], "seed {seed}, jitter {jitter:?}");
    }
}

/// Whether any link is called withholding, with these relays in a row below one that loses much.
fn is_blamed_below_loss(relays: &[&str], seed: u64) -> bool {
    let trunk = Sample::new().stream("s", &["a"]).link("a", "b");
    let row = relays.windows(2).fold(trunk, |sample, pair| sample.link(pair[0], pair[1]));
    let sample = row.receiver("x", &relays[relays.len() - 1..]).attach("m", Role::Monitor, &["a"]);
    let mut rig = Rig::in_world(&sample, World::new(seed, Box::new(machine)));
    rig.load(2000);
    let jitter = std::time::Duration::from_millis(400);
    rig.set("a", "b", Conditions { loss: 0.45, jitter, ..Conditions::default() });
    rig.load(15_000);
    logged(&rig).iter().any(|fault| fault.ends_with("withholding"))
}

/// See journal/bugs/monitoring-withholding-below-a-lossy-link.md. These seeds showed it, and a change of timing moves them.
#[test]
fn no_link_two_relays_below_one_that_loses_much_is_called_withholding() {
    assert_eq!([57, 103, 110, 111].into_iter().find(|&seed| is_blamed_below_loss(&["b", "c"], seed)), None);
}

#[test]
#[ignore = "it takes half an hour"]
fn no_link_at_any_depth_below_one_that_loses_much_is_called_withholding_at_any_seed() {
    for relays in [&["b", "c"][..], &["b", "c", "d", "e"]] {
        assert_eq!((57..400).find(|&seed| is_blamed_below_loss(relays, seed)), None, "{relays:?}");
    }
}

#[test]
fn a_source_that_keeps_restarting_calls_nobody_unserved() {
    let mut rig = Rig::new(&trunk());
    for _ in 0..7 {
        rig.world.kill(rig.id("s"));
        rig.world.start(rig.id("s"));
        rig.wait(9000);
    }
    assert_eq!(alarms(&mut rig, "s"), [""; 0]);
    rig.load(1000);
    rig.drain();
}

#[test]
fn a_receiver_that_first_starts_long_after_the_mesh_is_not_called_unserved() {
    let mut rig = Rig::new(&trunk());
    rig.change(&trunk().receiver("new", &["a", "b"]), "operator");
    rig.wait(15_000);
    rig.start("new");
    rig.wait(10_000);
    assert_eq!(alarms(&mut rig, "s"), [""; 0]);
    rig.world.kill(rig.id("new"));
    rig.wait(10_000);
    assert_eq!(alarms(&mut rig, "s").len(), 1);
}

/// The receiver's link from `b` has this capacity, for a stream of 1.2 Mbit/s.
fn beside_a_narrow_uplink(mbit: f64) -> Sample {
    let relays = Sample::new().stream("s", &["a", "b"]).attach("m", Role::Monitor, &["a", "b"]);
    let mut sample = relays.receiver("x", &["a", "b"]);
    (sample.draft.streams[0].rate, sample.draft.streams[0].batch_bytes) = (50, 3000);
    sample.draft.links.last_mut().unwrap().capacity_mbit = Some(Capacity::Both(mbit));
    sample
}

/// Offers that stream's bytes, in a batch every `gap` milliseconds.
fn load(rig: &mut Rig, gap: u64, millis: u64) {
    rig.batch_bytes = 150 * gap as usize;
    for _ in 0..millis / gap {
        rig.offer();
        rig.wait(gap);
    }
}

/// Whether `a` is reported, and nothing else, if it sends no batch from any of several starts.
fn withholder_is_reported((mbit, gap): (f64, u64)) -> bool {
    let is_batch =
        |it: &Action| matches!(it, Action::Frames { .. } | Action::Message { topic: Topic::Repair, .. });
    [0, 260, 500, 740].into_iter().all(|start| {
        let mut rig = rig_with(&beside_a_narrow_uplink(mbit), &["a"], move |honest, _, _| {
            tampered(honest, move |honest, input, out| {
                honest.handle(input, out);
                out.io.actions.retain(|action| !is_batch(action));
            })
        });
        rig.wait(2000 + start);
        load(&mut rig, gap, 8000);
        Vec::from_iter(logged(&rig)) == ["a>x: withholding"]
    })
}

#[test]
fn a_withholder_is_reported_though_its_receiver_soon_leaves_the_feed() {
    assert_eq!([(1.0, 20), (1.3, 20)].map(withholder_is_reported), [true; 2]);
}

#[test]
#[should_panic(expected = "known bug: the withholder is not reported")]
fn the_withholder_of_a_sparse_stream_is_reported_though_its_receiver_soon_leaves_the_feed() {
    let all = [(1.0, 200), (1.5, 200), (2.5, 200)].into_iter().all(withholder_is_reported);
    assert!(all, "known bug: the withholder is not reported");
}

#[test]
fn a_brief_outage_beside_a_narrow_uplink_is_no_withholding() {
    for (link, gap) in [(["a", "x"], 20), (["a", "x"], 200), (["s", "a"], 20), (["s", "a"], 200)] {
        for outage in [800, 1400, 2000, 2600] {
            let mut rig = Rig::new(&beside_a_narrow_uplink(0.3));
            rig.world.kill(rig.id("b"));
            for (blocked, millis) in [(false, 4000), (true, outage), (false, 6000)] {
                rig.set(link[0], link[1], Conditions { blocked, ..Conditions::default() });
                load(&mut rig, gap, millis);
            }
            assert!(!logged(&rig).contains("a>x: withholding"), "{link:?} for {outage} ms, at {gap}");
        }
    }
}
