//! Garbage, forgeries and replays from a parent.

use std::{cell::RefCell, rc::Rc, time::Duration};

use bytes::Bytes;
use rand::{Rng, RngExt};
use rankcast_carry::{FRAME_HEAD_BYTES, Parcel};
use rankcast_topology::{Sample, Verified};
use rankcast_wire::Counter;

use crate::net::*;

/// Keeps the parcels that cross a link.
fn tap(net: &mut Net, link: (&str, &str)) -> Rc<RefCell<Vec<Vec<Bytes>>>> {
    let parcels = Rc::<RefCell<Vec<_>>>::default();
    let kept = Rc::clone(&parcels);
    net.tamper(link, move |frames| {
        kept.borrow_mut().push(frames.clone());
        vec![(HOP, frames)]
    });
    parcels
}

#[test]
fn garbage_from_one_parent_takes_bounded_memory_and_displaces_nothing() {
    let mut net = Net::new(DIAMOND);
    let real = tap(&mut net, ("a", "c"));
    net.publish(1, &[48_000, 100]);
    let real = real.borrow()[0].clone();
    net.cut(("a", "c"));
    net.cut(("a", "y"));
    for round in 0..40 {
        for name in ["c", "y"] {
            let garbage = |_| {
                let mut frame = real[net.rng.random_range(0..real.len())].to_vec();
                match round % 4 {
                    0 => net.rng.fill_bytes(&mut frame),
                    1 => net.rng.fill_bytes(&mut frame[2..FRAME_HEAD_BYTES]),
                    2 => frame[2] ^= net.rng.random_range(1..4),
                    _ => frame.truncate(net.rng.random_range(0..20)),
                }
                if let Some(byte) = frame.get_mut(net.rng.random_range(0..200)) {
                    *byte = net.rng.random();
                }
                frame.into()
            };
            let frames = (0..3000).map(garbage).collect();
            net.hand(name, Input::Frames(net.link("a", name), frames));
            assert!(net.node(name).held_bytes() < 12 << 20);
        }
        net.publish(1, &[48_000]);
    }
    net.settle();
    net.assert_complete("x");
    net.assert_complete("y");
    assert!(net.node("c").count(Counter::Malformed) > 0 && net.node("c").count(Counter::ParcelsDropped) > 0);
}

#[test]
fn flights_that_never_complete_take_bounded_memory() {
    let mut net = Net::new(Sketch { stages: &[("a", 30, &[(0, 0..30)])], sinks: &[("x", &[(1, 0..30)])] });
    let flights = 2 * (24 << 20) / (16 * 30 * 1421);
    for _ in 0..flights {
        net.publish(1, &[48_000; 16]);
        assert!(net.node("x").held_bytes() <= 24 << 20);
    }
    net.settle();
    assert_eq!(net.node("x").failed.len(), 16 * flights);
}

#[test]
fn replays_are_not_forwarded_however_old() {
    let mut net = Net::new(CHAIN);
    let parcels = tap(&mut net, ("a", "b"));
    net.publish(5, &[48_000]);
    let (old_plan, framing) = (net.plan.clone(), net.framing("a", "b"));
    let replay = |net: &mut Net| {
        for frames in parcels.borrow().iter() {
            let parcel = Parcel { serial: net.rng.random(), ..Parcel::parse(frames).unwrap() };
            net.hand("b", Input::Frames(net.link("a", "b"), parcel.frames(framing)));
        }
        net.run(Duration::from_secs(6));
        assert_eq!(net.node("b").count(Counter::Emissions), 5);
    };
    replay(&mut net);
    replay(&mut net);
    net.replan(&["b"]);
    replay(&mut net);
    replay(&mut net);
    net.hand("b", Input::Plan(old_plan));
    replay(&mut net);
}

#[test]
fn a_forged_header_is_never_taken_for_the_real_one() {
    let mut net = Net::new(DIAMOND);
    let forge = |parcel: &mut Parcel| {
        let header = parcel.label.header.peek().unwrap();
        parcel.label.header = Verified::sign(header, &Sample::key("a")).signed().clone();
    };
    for name in ["c", "y"] {
        net.rewrite(("a", name), HOP, forge);
        net.delay(("b", name), 5 * HOP);
    }
    net.publish(100, &[100]);
    net.settle();
    net.assert_complete("x");
    net.assert_complete("y");
    assert_eq!(net.node("c").count(Counter::ParcelsDropped), 100);
    // Past its budget, a forger's signatures are not even checked.
    assert!((16..60).contains(&net.node("c").count(Counter::Malformed)));
}

#[test]
fn a_parent_cannot_fill_another_parents_feed() {
    let mut net = Net::new(DIAMOND);
    let parcels = tap(&mut net, ("b", "c"));
    net.publish(1, &[48_000]);
    net.start("c");
    net.hand("c", Input::Plan(net.plan.clone()));
    net.hand("c", Input::Frames(net.link("a", "c"), parcels.borrow()[0].clone()));
    net.settle();
    assert_eq!(
        (net.node("c").count(Counter::Emissions), net.node("c").count(Counter::ParcelsDropped)),
        (0, 1)
    );
}

/// What `x` holds for audits that wait for their batch, after 70 parcels of `packets` spoiled packets under a voucher
/// of `bytes`. No batch is ever repaired.
fn after_padded_vouchers(bytes: usize, packets: u8) -> usize {
    let mut net = Net::new(Sketch { stages: &[("a", 44, &[(0, 0..50)])], sinks: &[("x", &[(1, 0..50)])] });
    let (framing, mut spoil) = (net.framing("a", "x"), crate::liars::random_error(20));
    net.tamper(("a", "x"), move |frames| {
        let mut parcel = Parcel::parse(&frames).unwrap();
        spoil(&mut parcel);
        parcel.voucher = vec![1; bytes].into();
        let frames = parcel.frames(framing);
        let (manifest, rest): (Vec<_>, Vec<_>) = frames.into_iter().partition(Parcel::is_manifest);
        vec![(HOP, manifest.into_iter().chain(rest.into_iter().take(packets.into())).collect())]
    });
    for _ in 0..70 {
        net.publish(1, &[48_000]);
        net.run(Duration::from_millis(500));
    }
    net.settle();
    let Part::Receiver(collector) = &net.node("x").part else { unreachable!() };
    collector.waiting_bytes()
}

#[test]
fn audits_that_wait_for_their_batch_keep_no_huge_voucher() {
    for packets in [5, 50] {
        let held = after_padded_vouchers(1 << 20, packets);
        assert!((1..4 << 20).contains(&held), "{held} B");
    }
}

#[test]
fn audits_that_wait_for_their_batch_are_bounded_by_bytes() {
    let held = after_padded_vouchers(120_000, 30);
    assert!((7 << 20..=8 << 20).contains(&held), "{held} B");
}
