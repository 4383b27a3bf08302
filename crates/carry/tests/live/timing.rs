//! Who waits for what.

use std::time::Duration;

use rankcast_carry::Decline;
use rankcast_carry::Parcel;
use rankcast_wire::{Counter, Time};

use crate::net::*;

fn times(net: &Net, name: &str) -> Vec<u64> {
    net.node(name).batches.iter().map(|(at, _)| at.0 / 1000).collect()
}

#[test]
fn nobody_waits_for_a_parent_that_it_does_not_need() {
    let mut net = Net::new(DIAMOND);
    net.cut(("s", "b"));
    net.publish(1, &[48_000; 2]);
    net.settle();
    assert_eq!((times(&net, "x"), times(&net, "y")), (vec![3, 3], vec![2, 2]));
}

#[test]
fn a_short_generation_follows_in_a_second_emission() {
    let mut net = Net::new(DIAMOND);
    net.delay(("b", "c"), 10 * HOP);
    // The second generation's frames lie between these places.
    net.tamper(("a", "c"), |mut frames| {
        frames.drain(70..90);
        vec![(HOP, frames)]
    });
    net.publish(1, &[48_000; 3]);
    net.settle();
    let order: Vec<_> = net.node("x").batches.iter().map(|(_, batch)| batch.seq()).collect();
    assert_eq!((order, times(&net, "x")), (vec![1, 3, 2], vec![5, 5, 12]));
    assert_eq!((net.node("c").count(Counter::Emissions), net.node("c").count(Counter::MixedShort)), (2, 0));
}

#[test]
fn a_generation_emitted_short_is_emitted_again_when_the_rest_comes() {
    let mut net = Net::new(Sketch {
        stages: &[
            ("a", 23, &[(0, 0..28)]),
            ("b", 23, &[(0, 28..56)]),
            ("c", 44, &[(1, 0..28), (2, 0..28)]),
            ("d", 44, &[(3, 0..50)]),
        ],
        sinks: &[("x", &[(4, 0..50)])],
    });
    net.delay(("b", "c"), 5 * WAIT);
    net.publish(1, &[48_000; 2]);
    net.settle();
    for name in ["c", "d"] {
        assert_eq!(
            (net.node(name).count(Counter::Emissions), net.node(name).count(Counter::MixedShort)),
            (2, 2)
        );
    }
    // Only `c` waits out its deadline. The others see that their one parent has finished.
    assert_eq!(net.node("x").failed, [(Time(26_000), 1), (Time(26_000), 2)]);
    assert_eq!(times(&net, "x"), [103, 103]);
}

#[test]
fn a_receiver_decodes_below_rank_n_once_no_more_can_come() {
    let short = Sketch {
        stages: &[("a", 38, &[(0, 0..38)]), ("b", 38, &[(0, 38..76)])],
        sinks: &[("x", &[(1, 0..40), (2, 0..40)])],
    };
    for (known_down, expected) in [(false, 22), (true, 4)] {
        let mut net = Net::new(short);
        net.cut(("b", "x"));
        let link = net.link("b", "x");
        net.with_collector("x", |collector, _| collector.link(link, !known_down));
        net.publish(1, &[48_000]);
        net.settle();
        net.assert_complete("x");
        assert_eq!((times(&net, "x"), net.node("x").count(Counter::Short)), (vec![expected], 0));
    }
}

#[test]
fn a_slow_shared_link_makes_nothing_short() {
    let mut net = Net::new(CHAIN);
    for link in [("s", "a"), ("b", "x")] {
        // Four frames at each turn: a generation takes three times the plan's wait.
        net.tamper(link, |frames| {
            (1..).zip(frames.chunks(4)).map(|(turn, run)| (turn * 5 * HOP, run.to_vec())).collect()
        });
    }
    net.publish(1, &[48_000]);
    net.settle();
    net.assert_complete("x");
    assert_eq!((net.node("a").count(Counter::Emissions), net.node("a").count(Counter::MixedShort)), (1, 0));
    assert_eq!(net.node("x").failed, []);
}

#[test]
fn a_flight_that_is_still_arriving_is_not_split() {
    let mut net = Net::new(CHAIN);
    net.tamper(("s", "a"), |frames| {
        (1..).zip(frames.chunks(80)).map(|(turn, run)| (turn * 3 * HOP, run.to_vec())).collect()
    });
    net.publish(1, &[48_000; 8]);
    net.settle();
    net.assert_complete("x");
    assert_eq!(net.node("a").count(Counter::Emissions), 1);
}

#[test]
fn a_restarted_relay_emits_again_without_confusing_its_child() {
    let mut net = Net::new(CHAIN);
    let framing = net.framing("b", "x");
    net.tamper(("b", "x"), move |frames| {
        assert_eq!(Parcel::parse(&frames).unwrap().frames(framing), frames);
        vec![(HOP, frames[..30].to_vec())]
    });
    let flight = net.flight(&[48_000]);
    net.send(&flight);
    net.run(4 * HOP);
    for name in ["a", "b"] {
        net.start(name);
        net.hand(name, Input::Plan(net.plan.clone()));
    }
    net.tamper(("a", "b"), |mut frames| vec![(HOP, frames.split_off(2))]);
    net.send(&flight);
    net.settle();
    net.assert_complete("x");
    assert_eq!(net.node("x").count(Counter::Corrected), 0);
}

#[test]
fn a_feed_stays_off_only_while_the_receiver_says_so() {
    let mut net = Net::new(CHAIN);
    let probe = |net: &mut Net| {
        net.run(Duration::from_secs(5));
        net.publish(1, &[100]);
        net.decoded("x")
    };
    net.with_collector("x", |collector, out| collector.decline(|_| Some(Decline::Behind), out));
    assert_eq!(probe(&mut net), []);
    net.with_collector("x", |collector, out| collector.decline(|_| None, out));
    // The request goes all the way up, since both relays had gone quiet too.
    net.run(3 * HOP);
    net.publish(1, &[100]);
    assert_eq!(net.decoded("x"), [2]);

    net.with_collector("x", |collector, out| collector.decline(|_| Some(Decline::Behind), out));
    net.start("x");
    net.hand("x", Input::Plan(net.plan.clone()));
    assert_eq!(probe(&mut net), [3]);
}

#[test]
fn relays_go_quiet_only_when_nobody_beyond_them_is_live() {
    let mut net = Net::new(DIAMOND);
    let emits = |net: &mut Net| {
        let emissions = |net: &Net| ["a", "c"].map(|name| net.node(name).count(Counter::Emissions));
        net.run(Duration::from_secs(5));
        let before = emissions(net);
        net.publish(1, &[100]);
        [0, 1].map(|relay| emissions(net)[relay] > before[relay])
    };
    net.with_collector("x", |collector, out| collector.decline(|_| Some(Decline::Behind), out));
    assert_eq!(emits(&mut net), [true, false]);
    net.with_collector("y", |collector, out| collector.decline(|_| Some(Decline::Behind), out));
    assert_eq!(emits(&mut net), [false, false]);
    net.with_collector("x", |collector, out| collector.decline(|_| None, out));
    assert_eq!(emits(&mut net), [true, true]);
    assert_eq!(net.decoded("x"), [3]);
}
