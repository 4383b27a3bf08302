//! Substations on leased and cellular lines.

use std::time::Duration;

use rankcast_plan::report::Report;
use rankcast_sim::Conditions;
use rankcast_topology::{Format, Role, Sample, draft::Capacity};
use rankcast_wire::Counter;

use crate::rig::Rig;

/// A stream of commands, and a substation with a line of 10 Mbit/s to each of two relays.
fn two_lines(batch_bytes: u32, loss: f64) -> Sample {
    let mut sample = Sample::new().stream("s", &["r1", "r2"]).receiver("x", &["r1", "r2"]);
    (sample.draft.format, sample.draft.streams[0].rate) = (Some(Format::Seven), 50);
    sample.draft.streams[0].batch_bytes = batch_bytes;
    for link in sample.draft.links.iter_mut().filter(|link| link.ends.contains(&"x".into())) {
        (link.capacity_mbit, link.loss) = (Some(Capacity::Both(10.0)), loss);
    }
    sample
}

fn rig(sample: &Sample) -> Rig {
    Rig { batch_bytes: sample.draft.streams[0].batch_bytes as usize, ..Rig::new(sample) }
}

#[test]
fn the_plan_gives_small_commands_what_they_take_of_a_line() {
    for loss in [0.001, 0.01] {
        for batch_bytes in [20, 100, 200, 1000, 5000] {
            let sample = two_lines(batch_bytes, loss);
            let loads = Report::new(&sample.mesh()).loads;
            let planned: f64 = loads.iter().filter(|load| load.to == "x").map(|load| load.mbit).sum();
            let mut rig = rig(&sample);
            let sent = 8e-6 * rig.traffic("r1", "x").max(rig.traffic("r2", "x")) as f64;
            assert!((sent..1.3 * sent).contains(&planned), "{batch_bytes} B at {loss}: {planned} for {sent}");
        }
    }
}

#[test]
fn a_large_topology_and_its_plan_hold_up_no_command_on_lines_of_64_kbit() {
    let mut sample = two_lines(100, 0.01).attach("m", Role::Monitor, &["r1"]);
    sample.draft.nodes.iter_mut().for_each(|node| node.addressed_only = node.name == "x");
    for link in sample.draft.links.iter_mut().filter(|link| link.ends.contains(&"x".into())) {
        link.capacity_mbit = Some(Capacity::Both(0.064));
    }
    let mut rig = rig(&sample);
    rig.wait(3000);
    rig.change(&(0..600).fold(sample, |it, nth| it.receiver(&format!("y{nth}"), &["r1", "r2"])), "operator");
    for _ in 0..50 {
        rig.offer();
        rig.wait(1000);
    }
    let slowest = rig.drain();
    assert!(slowest < Duration::from_secs(1), "{slowest:?}");
    assert_eq!(rig.world.mesh(rig.id("x")).version, 2);
    let idle = rig.mesh.neighbours(rig.id("x")).to_vec();
    let sent = |rig: &Rig| idle.iter().map(|far| rig.world.sent_bytes(far.link, far.node)).sum::<u64>();
    let before = sent(&rig);
    rig.wait(5000);
    assert!(sent(&rig) - before < 10_000, "no further copy is on its way");
}

#[test]
fn a_metered_line_carries_the_feed_only_while_the_other_cannot() {
    let mut sample = two_lines(200, 0.001);
    // It is the quicker one too.
    for link in sample.draft.links.iter_mut().filter(|link| link.ends.contains(&"x".into())) {
        link.metered = link.ends.contains(&"r2".into());
        link.delay_ms = if link.metered { 1.0 } else { 5.0 };
    }
    let mut rig = rig(&sample);
    let feed = rig.traffic("r1", "x");
    let uses_metered = |rig: &mut Rig, loss| {
        rig.set("r1", "x", Conditions { loss, ..Conditions::default() });
        rig.load(10_000);
        let sent = rig.traffic("r2", "x");
        assert!(sent < feed / 8 || sent > feed * 3 / 4, "{sent} of {feed}");
        sent > feed / 2
    };
    assert_eq!([0.0, 1.0, 0.0].map(|loss| uses_metered(&mut rig, loss)), [false, true, false]);
    rig.drain();
}

/// The same lines, too narrow for the coded feed, and a monitor.
fn narrow_lines() -> Sample {
    let mut sample = two_lines(100, 0.001).attach("m", Role::Monitor, &["r1", "r2"]);
    let lines = sample.draft.links.iter_mut().filter(|link| link.ends.contains(&"x".into()));
    lines.for_each(|link| link.capacity_mbit = Some(Capacity::Both(0.768)));
    sample
}

#[test]
fn the_plan_gives_signed_copies_what_they_take_and_either_line_is_enough() {
    let sample = narrow_lines();
    let loads = Report::new(&sample.mesh()).loads;
    let planned = Vec::from_iter(loads.iter().filter(|load| load.to == "x").map(|load| load.mbit));
    let mut rig = rig(&sample);
    let sent = ["r1", "r2"].map(|relay| 8e-6 * rig.traffic(relay, "x") as f64);
    assert!(
        planned.len() == 2 && sent.iter().all(|&it| (it..1.3 * it).contains(&planned[0])),
        "{planned:?} {sent:?}"
    );
    for relay in ["r1", "r2"] {
        rig.world.kill(rig.id(relay));
        rig.load(4000);
        rig.start(relay);
        rig.load(6000);
    }
    assert!(rig.drain() < Duration::from_millis(30));
    let counters = rig.world.counters(rig.id("x"));
    assert_eq!(
        [Counter::SignedCopies, Counter::Repaired].map(|it| counters[it]),
        [rig.offered.len() as u64, 0]
    );
}
