//! Packets that come after their flight, or their batch, is gone.

use std::time::Duration;

use rankcast_carry::Parcel;
use rankcast_evidence::Finding;
use rankcast_wire::{Batch, Counter, Seq};

use crate::{liars::random_error, net::*};

/// The receiver decodes from `b` alone. The slice of `a` is too thin to decode.
const THIN: Sketch = Sketch {
    stages: &[("a", 44, &[(0, 0..50)]), ("b", 44, &[(0, 50..100)])],
    sinks: &[("y", &[(1, 0..5), (2, 0..50)])],
};

fn first(parcel: &Parcel) -> Seq {
    parcel.label.header.peek().unwrap().first
}

/// Sends a flight of one batch each millisecond, which `y` delivers.
fn stream(net: &mut Net, count: usize) -> Vec<Batch> {
    let send = |_| {
        let flight = net.flight(&[2_000]);
        net.send(&flight);
        net.run(HOP);
        let next = net.node("y").batches.len() as Seq + 1;
        net.with_collector("y", |collector, _| collector.advance(next));
        flight.batches().next().unwrap()
    };
    (0..count).map(send).collect()
}

/// Answers what `y` has asked for, and returns the numbers that it audits as wrong.
fn audited(net: &mut Net, batches: &[Batch]) -> Vec<Seq> {
    for seq in net.node("y").refetch.clone() {
        net.with_collector("y", |collector, _| collector.refetched(&batches[seq as usize - 1]));
    }
    net.settle();
    let wrong = net.node("y").jobs.iter().filter(|job| job.finding == Finding::Dirty);
    wrong.map(|job| job.batch.seq()).collect()
}

#[test]
fn one_lie_among_late_packets_is_audited_and_nothing_else_is_fetched() {
    // Past the batch's stay, the flight's, its header's and its plan's.
    for delay in [200, 800, 3_000, 25_000].map(Duration::from_millis) {
        let (mut net, mut lie) = (Net::new(THIN), random_error(1));
        net.rewrite(("a", "y"), delay, move |parcel| {
            if first(parcel) == 100 {
                lie(parcel);
            }
        });
        let batches = stream(&mut net, 400);
        net.replan(&["y"]);
        net.run(delay + WAIT);
        assert_eq!(net.node("y").refetch, [100], "{delay:?}");
        assert_eq!(audited(&mut net, &batches), [100], "{delay:?}");
        assert_eq!(net.node("y").count(Counter::Receptions), 400);
    }
}

#[test]
fn an_uplink_that_sends_everything_twice_is_checked_and_causes_few_fetches() {
    let (mut net, mut lie) = (Net::new(THIN), random_error(1));
    let framing = net.framing("a", "y");
    net.tamper(("a", "y"), move |frames| {
        let mut again = Parcel::parse(&frames).unwrap();
        again.serial = !again.serial;
        if first(&again) == 1000 {
            lie(&mut again);
        }
        vec![(HOP, frames), (Duration::from_millis(700), again.frames(framing))]
    });
    let batches = stream(&mut net, 1200);
    net.settle();
    assert!((2..12).contains(&net.node("y").refetch.len()), "{:?}", net.node("y").refetch);
    assert_eq!(audited(&mut net, &batches), [1000]);
}

#[test]
fn packets_of_a_batch_that_the_receiver_never_had_are_audited() {
    let mut net = Net::new(CHAIN);
    net.with_collector("x", |collector, _| collector.advance(2));
    let flight = net.flight(&[48_000]);
    net.send(&flight);
    net.settle();
    assert_eq!((net.decoded("x"), &net.node("x").refetch), (vec![], &vec![1]));
    net.with_collector("x", |collector, out| collector.repaired(&flight.batches().next().unwrap(), out));
    net.run(HOP);
    let [job] = &net.node("x").jobs[..] else { panic!("one audit is owed") };
    assert_eq!(job.arrivals[0].packets.len(), 50);
}
