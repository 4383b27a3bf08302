//! Batches should not wait for the plan that they follow. See journal/bugs/known-issues-get-tests.md.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use rankcast_protocol::{Input, Note, machine};
use rankcast_sim::{Conditions, World};
use rankcast_topology::{Sample, draft::Capacity};

use crate::{rig::Rig, tamper::*};

/// The worst delay of the commands that follow the start of a receiver on 256 kbit/s, beside so many others in the plan.
fn delay_beside(others: usize) -> Duration {
    let mut sample = Sample::new().stream("s", &["a", "b"]).receiver("x", &["a"]);
    (sample.draft.streams[0].rate, sample.draft.streams[0].batch_bytes) = (2, 100);
    sample.draft.links.last_mut().unwrap().capacity_mbit = Some(Capacity::Both(0.256));
    let all = (0..others).fold(sample.clone(), |all, number| all.receiver(&format!("y{number}"), &["b"]));
    // The others need not run. Plans keep them for as long as they may be starting.
    let mut rig = Rig::idle(&all, World::new(1, Box::new(machine)));
    sample.draft.nodes.iter().for_each(|node| rig.start(&node.name));
    rig.batch_bytes = 100;
    rig.set("a", "x", Conditions { capacity: Some(256_000), ..Conditions::default() });
    rig.wait(500);
    for _ in 0..4 {
        rig.offer();
        rig.wait(500);
    }
    rig.drain()
}

#[test]
#[should_panic(expected = "known bug: commands wait for the first plan")]
fn a_narrow_line_is_as_quick_at_its_start_among_many_receivers_as_alone() {
    let (alone, among) = (delay_beside(0), delay_beside(1500));
    assert!(alone < Duration::from_millis(400), "{alone:?}");
    assert!(among < Duration::from_millis(400), "known bug: commands wait for the first plan: {among:?}");
}

/// The worst delay at a receiver of the least memory, at 2,000 large batches a second. A relay dies that it does not need,
/// and its own line of 10 ms loses all for 4 ms, which is `after_ms` after the source has made the new plan.
fn delay_of_a_loss(after_ms: u64) -> Duration {
    let mut sample = Sample::new().stream("s", &["a", "b"]).receiver("x", &["a"]).receiver("y", &["b", "a"]);
    (sample.draft.streams[0].rate, sample.draft.streams[0].batch_bytes) = (2200, 48_000);
    sample.draft.nodes.iter_mut().find(|node| node.name == "x").unwrap().memory_mb = Some(64);
    sample.draft.links.iter_mut().find(|link| link.name == "a--x").unwrap().delay_ms = 10.0;
    let planned = Arc::new(AtomicBool::new(false));
    let flag = planned.clone();
    let mut rig = rig_with(&sample, &["s"], move |honest, _, _| {
        let flag = flag.clone();
        tampered(honest, move |honest, input, out| {
            flag.fetch_or(matches!(input, Input::Note(Note::Plan(_))), Relaxed);
            honest.handle(input, out);
        })
    });
    let long = Conditions { delay: Duration::from_millis(10), ..Conditions::default() };
    rig.set("a", "x", long);
    rig.set("x", "a", long);
    rig.batch_bytes = 48_000;
    rig.delivered.remove(&rig.id("y"));
    rig.world.kill(rig.id("y"));
    rig.world.kill(rig.id("b"));
    planned.store(false, Relaxed);
    let is_planned = |_| {
        rig.wait(1);
        planned.load(Relaxed)
    };
    assert!((0..10_000).any(is_planned));
    for ms in 0..100 {
        let blocked = (after_ms..after_ms + 4).contains(&ms);
        rig.set("a", "x", Conditions { blocked, ..long });
        (0..2).for_each(|_| rig.offer());
        rig.wait(1);
    }
    rig.drain()
}

#[test]
#[should_panic(expected = "known bug: a lost plan costs more than a lost flight")]
fn a_lost_plan_costs_a_heavy_stream_no_more_than_a_lost_flight() {
    let (flight, plan) = (delay_of_a_loss(30), delay_of_a_loss(0));
    assert!(flight < Duration::from_millis(100), "{flight:?}");
    assert!(
        plan < flight * 5 / 4,
        "known bug: a lost plan costs more than a lost flight: {plan:?}, {flight:?}"
    );
}
