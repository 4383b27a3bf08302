//! Feeds whose loss is covered by asking the parent again.

use std::{cell::Cell, ops::Range, rc::Rc, time::Duration};

use bytes::Bytes;
use rand::{Rng, RngExt};
use rankcast_carry::Parcel;
use rankcast_wire::Counter;

use crate::net::*;

const HOPS: [(&str, &str); 3] = [("s", "a"), ("a", "b"), ("b", "x")];
/// The first byte of a request.
const REQUEST: u8 = 0x70;

/// Loses a run of the frames that cross a link from now on, and counts all that are sent.
fn lose(net: &mut Net, link: (&str, &str), run: Range<usize>) -> Rc<Cell<usize>> {
    let sent = Rc::new(Cell::new(0));
    let count = Rc::clone(&sent);
    net.tamper(link, move |mut frames| {
        frames.retain(|_| !run.contains(&count.replace(count.get() + 1)));
        vec![(HOP, frames)]
    });
    sent
}

/// Every batch came, in one emission from each relay, and none was given up for repair.
#[track_caller]
fn assert_seamless(net: &mut Net, flights: u64) {
    net.settle();
    net.assert_complete("x");
    assert_eq!(net.node("x").failed, []);
    assert_eq!(["a", "b"].map(|relay| net.node(relay).count(Counter::Emissions)), [flights; 2]);
}

#[test]
fn nothing_is_asked_for_while_nothing_is_lost() {
    let mut net = Net::new(TOPPED_UP);
    net.publish(5, &[48_000, 100, 9_000]);
    assert_seamless(&mut net, 5);
    assert_eq!(["a", "b", "x"].map(|node| net.node(node).count(Counter::TopUpsAsked)), [0; 3]);
}

#[test]
fn a_run_of_losses_anywhere_in_a_parcel_is_made_up() {
    for (lens, frames, run) in [(&[48_000; 2][..], 94, 1), (&[48_000; 2], 94, 24), (&[100, 4096], 12, 6)] {
        for at in 0..frames {
            let mut net = Net::new(TOPPED_UP);
            HOPS.into_iter().for_each(|link| drop(lose(&mut net, link, at..at + run)));
            net.publish(1, lens);
            assert_seamless(&mut net, 1);
        }
    }
}

#[test]
fn small_parcels_that_are_lost_whole_are_made_up() {
    let mut net = Net::new(TOPPED_UP);
    HOPS.into_iter().for_each(|link| drop(lose(&mut net, link, 10..30)));
    net.publish(10, &[100]);
    assert_seamless(&mut net, 10);
}

#[test]
fn lost_requests_are_made_again() {
    let mut net = Net::new(TOPPED_UP);
    lose(&mut net, ("b", "x"), 10..30);
    lose(&mut net, ("x", "b"), 0..7);
    net.publish(1, &[48_000]);
    assert_seamless(&mut net, 1);
    assert_eq!(net.node("x").count(Counter::TopUpsAsked), 4);
}

#[test]
fn a_parcel_that_is_never_topped_up_goes_to_repair() {
    let mut net = Net::new(TOPPED_UP);
    lose(&mut net, ("b", "x"), 20..usize::MAX);
    net.publish(1, &[48_000]);
    net.settle();
    assert_eq!((net.node("x").failed.len(), net.node("x").count(Counter::TopUpsAsked)), (1, 5));
}

#[test]
fn a_lie_told_only_in_a_top_up_fails_the_signed_root() {
    let (mut net, mut first) = (Net::new(TOPPED_UP), true);
    net.tamper(("a", "b"), move |mut frames| {
        if std::mem::take(&mut first) {
            frames.drain(20..25);
        } else {
            frames
                .iter_mut()
                .for_each(|frame| *frame = [&frame[..500], &[!frame[500]], &frame[501..]].concat().into());
        }
        vec![(HOP, frames)]
    });
    net.publish(1, &[48_000]);
    net.settle();
    net.assert_complete("x");
    assert_eq!((net.node("b").count(Counter::FalsePackets), net.node("x").count(Counter::Corrected)), (5, 0));
}

#[test]
fn a_child_that_asks_for_everything_gets_half_as_much_again() {
    let mut net = Net::new(TOPPED_UP);
    let (serial, first_sent) = (Rc::new(Cell::new(0u32)), Rc::new(Cell::new(0)));
    let (newest, count) = (Rc::clone(&serial), Rc::clone(&first_sent));
    net.tamper(("b", "x"), move |frames| {
        if let Some(parcel) =
            Parcel::parse(&frames).filter(|parcel| newest.replace(parcel.serial) != parcel.serial)
        {
            count.set(
                count.get() + parcel.packets.iter().map(|packet| packet.bytes.len() as u64).sum::<u64>(),
            );
        }
        vec![(HOP, frames)]
    });
    for _ in 0..100 {
        net.publish(1, &[48_000; 4]);
        for round in 0..8 {
            let mut garbage = vec![0; net.rng.random_range(1..50)];
            net.rng.fill_bytes(&mut garbage);
            let request = |body: &[u8]| {
                Bytes::from([&[REQUEST, round], &serial.get().to_le_bytes()[..], body].concat())
            };
            let requests = vec![request(&[0]), request(&garbage)];
            net.hand("b", Input::Frames(net.link("b", "x"), requests));
            net.run(Duration::from_millis(2));
        }
    }
    assert_seamless(&mut net, 100);
    let again = net.node("b").count(Counter::TopUpBytesSent) as f64 / first_sent.get() as f64;
    assert!((0.45..0.6).contains(&again), "{again}");
    assert!(net.node("b").count(Counter::TopUpsOverQuota) > 0);
}

#[test]
fn a_parent_cannot_make_a_child_send_more_frames_than_it_did() {
    let mut net = Net::new(TOPPED_UP);
    let asked = lose(&mut net, ("x", "b"), 0..usize::MAX);
    for thousand in 0..20u32 {
        let stray =
            |at: u32| Bytes::from([&[0x40, 0], &(1000 * thousand + at).to_le_bytes()[..], &[0]].concat());
        net.hand("x", Input::Frames(net.link("b", "x"), (0..1000).map(stray).collect()));
        net.run(Duration::from_millis(50));
    }
    net.settle();
    assert!((1..=20_640).contains(&asked.get()), "{}", asked.get());
}
