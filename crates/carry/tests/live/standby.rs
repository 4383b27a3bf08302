//! A relay that has only a dormant child.

use rankcast_wire::Counter;

use crate::{liars::random_error, net::*};

/// 200 flights of these are 2,000 batches a second.
const FLIGHT: [usize; 8] = [48_000; 8];

/// `b` stands by for `a`.
fn mesh() -> Net {
    let mut net = Net::new(Sketch {
        stages: &[("a", 44, &[(0, 0..50)]), ("b", 44, &[(0, 0..50)])],
        sinks: &[("x", &[(1, 0..50), (2, 0..50)])],
    });
    net.amend(|plan| plan.sinks[0].feeds[1].flow = 0);
    // It would otherwise keep the stream for the usual child that it has lost.
    net.start("b");
    net.hand("b", Input::Plan(net.plan.clone()));
    net
}

#[test]
fn a_standby_mixes_little_of_a_heavy_stream_and_yet_brings_every_flight_in_time() {
    let mut net = mesh();
    net.publish(200, &FLIGHT);
    assert!(net.node("b").count(Counter::Emissions) < 40);
    net.cut(("a", "x"));
    let cut = net.now;
    net.publish(50, &FLIGHT);
    net.settle();
    net.assert_complete("x");
    let first_after = net.node("x").batches.iter().find(|(_, batch)| batch.seq() == 1601).unwrap().0;
    assert!(first_after.since(cut) <= WAIT);
    let tallies = net.node("b").tallies();
    assert_eq!([tallies.emitted, tallies.enough, net.node("b").count(Counter::Handled)], [2000; 3]);
}

#[test]
fn a_standby_mixes_all_of_a_light_stream() {
    let mut net = mesh();
    for _ in 0..400 {
        net.publish(1, &[48_000]);
        net.run(6 * HOP);
    }
    assert_eq!(net.node("b").count(Counter::Emissions), 400);
}

#[test]
fn a_standby_soon_finds_that_its_feed_has_turned_false() {
    let mut net = mesh();
    net.publish(100, &FLIGHT);
    net.rewrite(("s", "b"), HOP, random_error(4));
    net.publish(200, &FLIGHT);
    net.settle();
    assert!(net.node("b").count(Counter::FalsePackets) > 0);
    assert!(net.node("b").tallies().emitted < 120 * 8, "it takes itself for fed");
}
