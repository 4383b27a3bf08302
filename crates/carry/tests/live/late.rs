//! Packets that come after their flight, or their batch, is gone.

use std::time::Duration;

use rankcast_carry::Parcel;
use rankcast_evidence::Finding;
use rankcast_wire::{Counter, Generation, Seq};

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
fn stream(net: &mut Net, count: usize) -> Vec<Generation> {
    let send = |_| {
        let flight = net.flight(&[48_000]);
        net.send(&flight);
        net.run(HOP);
        let next = net.node("y").batches.len() as Seq + 1;
        net.with_collector("y", |collector, _| collector.advance(next));
        flight.generations().next().unwrap()
    };
    (0..count).map(send).collect()
}

/// Answers what `y` has asked for, and returns the numbers that it audits as wrong.
fn audited(net: &mut Net, batches: &[Generation]) -> Vec<Seq> {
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
fn once_packets_have_straggled_batches_are_kept_and_a_lie_among_them_needs_no_fetch() {
    for delay in [5, 20].map(Duration::from_millis) {
        let (mut net, mut lie) = (Net::new(THIN), random_error(1));
        let framing = net.framing("a", "y");
        net.tamper(("a", "y"), move |frames| {
            let mut again = Parcel::parse(&frames).unwrap();
            again.serial = !again.serial;
            if first(&again) == 300 {
                lie(&mut again);
            }
            vec![(HOP, frames), (HOP + delay, again.frames(framing))]
        });
        let batches = stream(&mut net, 400);
        net.settle();
        let fetched = &net.node("y").refetch;
        assert!(fetched.len() <= 8 && fetched.iter().all(|&seq| seq < 100), "{delay:?}: {fetched:?}");
        assert_eq!(audited(&mut net, &batches), [300], "{delay:?}");
    }
}

#[test]
fn packets_of_a_batch_that_the_receiver_never_had_are_audited() {
    let mut net = Net::new(CHAIN);
    net.with_collector("x", |collector, _| collector.advance(2));
    let flight = net.flight(&[48_000]);
    net.send(&flight);
    net.settle();
    assert_eq!((net.decoded("x"), &net.node("x").refetch), (vec![], &vec![1]));
    net.with_collector("x", |collector, out| collector.repaired(&flight.generations().next().unwrap(), out));
    net.run(HOP);
    let [job] = &net.node("x").jobs[..] else { panic!("one audit is owed") };
    assert_eq!(job.arrivals[0].packets.len(), 50);
}

#[test]
fn a_lie_that_follows_the_audit_of_another_is_audited_too() {
    let mut net = Net::new(THIN);
    net.rewrite(("b", "y"), HOP, random_error(2));
    net.rewrite(("a", "y"), 10 * WAIT, random_error(1));
    let batches = stream(&mut net, 1);
    assert_eq!(audited(&mut net, &batches), [1]);
    assert_eq!(net.node("y").jobs[0].finding, Finding::Corrected(2));
}

#[test]
fn a_lie_in_too_few_packets_to_decode_is_audited_however_slow_the_repair() {
    let mut net = Net::new(THIN);
    net.cut(("b", "y"));
    net.rewrite(("a", "y"), HOP, random_error(1));
    let batches = stream(&mut net, 1);
    net.settle();
    net.with_collector("y", |collector, out| collector.repaired(&batches[0], out));
    net.run(HOP);
    let [job] = &net.node("y").jobs[..] else { panic!("one audit is owed") };
    assert_eq!(job.arrivals[0].packets.len(), 5);
}

#[test]
fn a_late_lie_survives_the_shedding_of_its_flight() {
    let (mut net, mut lie) = (Net::new(THIN), random_error(1));
    let framing = net.framing("a", "y");
    net.tamper(("a", "y"), move |frames| {
        let mut parcel = Parcel::parse(&frames).unwrap();
        match first(&parcel) {
            1 => lie(&mut parcel),
            _ => parcel.voucher = vec![0; 3 << 20].into(),
        }
        // Without its last packet, a parcel waits to be checked.
        let mut frames = parcel.frames(framing);
        frames.remove(frames.iter().rposition(|frame| !Parcel::is_manifest(frame)).unwrap());
        vec![(Duration::from_secs(2), frames)]
    });
    let batches = stream(&mut net, 6);
    net.run(Duration::from_secs(3));
    assert!(net.node("y").count(Counter::FlightsShed) > 0);
    assert_eq!(audited(&mut net, &batches), [1]);
}
