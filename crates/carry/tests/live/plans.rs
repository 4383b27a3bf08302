//! Honest meshes.

use rankcast_wire::{Counter, MAX_BATCH_BYTES};

use crate::net::*;

const SKETCHES: [Sketch; 4] = [CHAIN, DIAMOND, BUTTERFLY, RING];

fn assert_all_served(net: &Net, sketch: Sketch) {
    for (name, _) in sketch.sinks {
        net.assert_complete(name);
        let node = net.node(name);
        assert_eq!(node.failed, []);
        assert_eq!(node.count(Counter::Receptions), net.sent.len() as u64);
        for counter in [Counter::Corrected, Counter::Refused, Counter::Short, Counter::Malformed] {
            assert_eq!(node.count(counter), 0, "{counter:?} at {name}");
        }
    }
}

#[test]
fn every_plan_carries_every_size_in_one_emission_a_stage() {
    for (sketch, mtu) in SKETCHES.into_iter().zip([1500, 9000, 1500, 1700]) {
        let mut net = Net::with_mtu(sketch, mtu);
        net.publish(1, &[1]);
        net.publish(1, &[48_000; 16]);
        net.publish(1, &[100, MAX_BATCH_BYTES, 4096, 1, 23_000, 25_000]);
        net.settle();
        assert_all_served(&net, sketch);
        for (name, ..) in sketch.stages {
            let stages = sketch.stages.iter().filter(|stage| stage.0 == *name).count() as u64;
            assert_eq!(net.node(name).count(Counter::Emissions), 3 * stages);
            assert_eq!(net.node(name).count(Counter::Handled), 23);
        }
    }
}

#[test]
fn spares_cover_loss_disorder_and_duplicates() {
    for sketch in SKETCHES {
        let mut net = Net::new(sketch);
        net.roughen(0.01);
        net.publish(25, &[48_000; 8]);
        net.publish(50, &[48_000]);
        net.settle();
        assert_all_served(&net, sketch);
    }
}

#[test]
fn small_batches_survive_loss_although_a_frame_holds_many_packets() {
    let mut net = Net::new(CHAIN);
    net.roughen(0.01);
    net.publish(500, &[100]);
    net.publish(100, &[4096, 12_000, 1]);
    net.settle();
    assert_all_served(&net, CHAIN);
}

#[test]
fn heavy_loss_is_reported_as_short_and_never_as_an_error() {
    let mut net = Net::new(CHAIN);
    net.roughen(0.22);
    net.publish(60, &[48_000; 4]);
    net.settle();
    let (x, decoded) = (net.node("x"), net.decoded("x").len() as u64);
    assert!(decoded > 0 && x.count(Counter::Short) > 0);
    assert_eq!(x.count(Counter::Receptions), decoded + x.count(Counter::Short));
    assert_eq!(x.failed.len() as u64, x.count(Counter::Short));
    assert_eq!((x.count(Counter::Refused), x.count(Counter::Corrected)), (0, 0));
}

#[test]
fn frames_wait_for_their_plan() {
    let mut net = Net::new(CHAIN);
    net.replan(&["a"]);
    net.publish(3, &[48_000; 2]);
    for (name, parent) in [("b", "a"), ("x", "b")] {
        let missing = net.node(name).missing[0];
        assert_eq!((missing.hash, missing.link), (net.plan.plan.hash(), net.link(parent, name)));
        assert_eq!(net.decoded("x"), []);
        net.hand(name, Input::Plan(net.plan.clone()));
        net.run(WAIT);
    }
    net.assert_complete("x");
}

#[test]
fn a_flight_sent_again_under_a_new_plan_is_not_decoded_again() {
    let mut net = Net::new(CHAIN);
    let flight = net.flight(&[48_000; 3]);
    net.send(&flight);
    net.run(WAIT);
    net.replan(&["a", "b", "x"]);
    net.send(&flight.replan(net.plan.plan.hash(), net.plan.mesh.code, &rankcast_topology::Sample::key("s")));
    net.settle();
    assert_eq!(net.node("b").count(Counter::Emissions), 2);
    assert_all_served(&net, CHAIN);
}

#[test]
fn tallies_show_which_link_withholds() {
    let mut net = Net::new(BUTTERFLY);
    let tell = |net: &mut Net, next| {
        for name in ["b", "c", "x"] {
            net.with(name, |part, out| match part {
                Part::Relay(mixer) => mixer.committed(next, out.now),
                Part::Receiver(collector) => collector.committed(next, out.now),
                Part::Source(_) => {}
            });
        }
    };
    tell(&mut net, 1);
    net.publish(3, &[48_000; 2]);
    net.cut(("b", "c"));
    net.publish(2, &[48_000; 2]);
    net.settle();
    tell(&mut net, 11);

    let link = |from, to| net.node(to).tallies().links[&net.link(from, to)];
    assert_eq!([link("a", "c").expected, link("b", "c").expected], [10, 10]);
    assert_eq!(
        [link("s", "b").came, link("a", "c").came, link("b", "c").came, link("d", "x").came],
        [10, 10, 6, 10]
    );
    let enough = |name| (net.node(name).tallies().enough, net.node(name).tallies().expected);
    assert_eq!([enough("b"), enough("c"), enough("x")], [(10, 10), (6, 10), (6, 10)]);
}

#[test]
fn no_link_owes_the_numbers_that_a_new_era_leaps_over() {
    let mut net = Net::new(CHAIN);
    net.publish(1, &[48_000; 2]);
    net.settle();
    for next in [3, rankcast_wire::era_start(1), rankcast_wire::era_start(2) + 5] {
        net.with("x", |part, out| {
            let Part::Receiver(collector) = part else { unreachable!() };
            collector.committed(next, out.now);
        });
    }
    assert_eq!(net.node("x").tallies().expected, 5);
}
