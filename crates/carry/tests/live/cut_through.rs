//! Packets that go ahead of their statement.

use std::{cell::RefCell, rc::Rc, time::Duration};

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rankcast_carry::Parcel;
use rankcast_wire::Counter;

use crate::net::*;

const LINE: Sketch = Sketch {
    stages: &[
        ("a", 44, &[(0, 0..50)]),
        ("b", 44, &[(1, 0..50)]),
        ("c", 44, &[(2, 0..50)]),
        ("d", 44, &[(3, 0..50)]),
    ],
    sinks: &[("x", &[(4, 0..50)]), ("y", &[(2, 0..50)])],
};
const FULL: [usize; 16] = [48_000; 16];

/// The source's parcels reach `a` in eight parts, 0.1 ms apart.
fn line(mtu: u16) -> Net {
    let mut net = Net::with_mtu(LINE, mtu);
    net.amend(|plan| plan.extensions.cuts_through = true);
    net.tamper(("s", "a"), |frames| {
        let parts = (0..).zip(frames.chunks(frames.len().div_ceil(8)));
        parts.map(|(at, part)| (HOP + at * HOP / 10, part.to_vec())).collect()
    });
    net
}

/// Whether a run goes ahead, which the generation in its first head tells.
fn is_ahead(frames: &[Bytes]) -> bool {
    frames[0][0] & 15 != 0
}

fn flip(frame: &mut Bytes, at: usize) {
    let mut bytes = frame.to_vec();
    bytes[at] ^= 1;
    *frame = bytes.into();
}

/// What a relay has sent, in parcels of a full flight.
fn parcels(net: &Net, relay: &str) -> f64 {
    net.node(relay).count(Counter::PacketBytesSent) as f64 / (16.0 * 50.0 * 1427.0)
}

#[track_caller]
fn assert_nobody_blames_an_honest_relay(net: &Net) {
    for node in ["c", "d", "x", "y"] {
        let faults = [Counter::FalsePackets, Counter::Malformed, Counter::Corrected, Counter::Refused];
        assert_eq!(faults.map(|fault| net.node(node).count(fault)), [0; 4], "at {node}");
    }
}

#[test]
fn flights_go_in_parts_and_no_packet_goes_twice() {
    for (mtu, lens) in [(1500, FULL), (9000, FULL), (1500, std::array::from_fn(|at| 48_000 - 2_000 * at))] {
        let (mut net, runs) = (line(mtu), Rc::new(RefCell::new(Vec::new())));
        let seen = Rc::clone(&runs);
        net.tamper(("c", "d"), move |frames| {
            seen.borrow_mut().push(is_ahead(&frames));
            vec![(HOP, frames)]
        });
        net.publish(10, &lens);
        net.settle();
        ["x", "y"].into_iter().for_each(|receiver| net.assert_complete(receiver));
        assert_eq!(*runs.borrow(), [true, true, false].repeat(10));
        assert_eq!(parcels(&net, "c"), parcels(&net, "d"));
        assert_nobody_blames_an_honest_relay(&net);
    }
}

#[test]
fn loss_and_disorder_cost_no_batch() {
    let mut net = line(1500);
    net.roughen(0.005);
    net.publish(20, &FULL);
    net.settle();
    net.assert_complete("x");
    assert_nobody_blames_an_honest_relay(&net);
}

#[test]
fn a_parent_that_never_signs_has_only_withheld() {
    let mut net = line(1500);
    net.tamper(("a", "b"), |frames| Vec::from_iter(is_ahead(&frames).then_some((HOP, frames))));
    net.publish(20, &FULL);
    net.settle();
    assert_eq!(["b", "c", "d"].map(|relay| net.node(relay).count(Counter::Emissions)), [0; 3]);
    assert!(net.decoded("x").is_empty() && net.node("b").tallies().links.values().all(|link| link.came == 0));
    assert!((1.0..4.0).contains(&parcels(&net, "b")), "it soon stops sending ahead");
    assert_nobody_blames_an_honest_relay(&net);
}

#[test]
fn a_false_packet_that_was_mixed_ahead_is_held_against_its_sender_alone() {
    let mut net = line(1500);
    net.tamper(("a", "b"), |mut frames| {
        if is_ahead(&frames) {
            flip(frames.iter_mut().find(|frame| !Parcel::is_manifest(frame)).unwrap(), 100);
        }
        vec![(HOP, frames)]
    });
    net.publish(20, &FULL);
    net.settle();
    net.assert_complete("x");
    assert_eq!(net.node("b").count(Counter::FalsePackets), 40);
    assert!((21.0..24.0).contains(&parcels(&net, "c")), "only a few flights go twice");
    assert_nobody_blames_an_honest_relay(&net);
}

#[test]
fn false_or_late_previews_cost_no_batch() {
    let mut net = line(1500);
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    net.tamper(("a", "b"), move |mut frames| {
        if !is_ahead(&frames) {
            return vec![(HOP, frames)];
        }
        for frame in frames.iter_mut().filter(|frame| Parcel::is_manifest(frame)) {
            let end = [2, 12, 200, frame.len()][rng.random_range(0..4)];
            if rng.random_bool(0.3) {
                flip(frame, rng.random_range(1..end));
            }
        }
        vec![(HOP + HOP * rng.random_bool(0.2).into(), frames)]
    });
    for _ in 0..100 {
        net.publish(1, &FULL);
        net.run(Duration::from_secs(1));
    }
    net.settle();
    net.assert_complete("x");
    assert!(parcels(&net, "c") > 101.0, "no false root was mixed under");
    assert_nobody_blames_an_honest_relay(&net);
}
