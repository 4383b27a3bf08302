//! A source that doubts its own clock leaves batches without an age, which a plain restart must not cause.

use std::time::Duration;

use rankcast_protocol::Input;
use rankcast_wire::{Counter, Topic};

use crate::{
    rig::{Rig, two_paths},
    tamper::{rig_with, tampered},
};

#[test]
fn keepers_watch_a_sources_clock_before_its_first_batch() {
    let mut rig = Rig::new(&two_paths());
    for nodes in [&["s"][..], &["s", "s-k1", "s-k2", "s-k3"], &["s-k1", "s-k2", "s-k3", "s"]] {
        for gap_ms in [0, 40, 700] {
            nodes.iter().for_each(|name| rig.world.kill(rig.id(name)));
            for name in nodes {
                rig.wait(gap_ms);
                rig.world.start(rig.id(name));
            }
            rig.wait(5000);
            rig.load(100);
            rig.drain();
            assert_eq!(rig.world.counters(rig.id("s"))[Counter::ClockStops], 0, "{nodes:?}, {gap_ms} ms");
        }
    }
}

#[test]
fn even_if_it_has_its_epoch_before_any_answer_to_its_polls() {
    let mut rig = rig_with(&two_paths(), &["s"], |lane, _, _| {
        let mut started = None;
        tampered(lane, move |lane, input, out| {
            let early = out.io.now < *started.get_or_insert(out.io.now) + Duration::from_millis(700);
            if !(early && matches!(input, Input::Message { topic: Topic::Head, .. })) {
                lane.handle(input, out);
            }
        })
    });
    rig.wait(1000);
    rig.load(100);
    rig.drain();
    assert_eq!(rig.world.counters(rig.id("s"))[Counter::ClockStops], 0);
}
