//! What a neighbour's false signals can cost.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use rankcast_plan::Feed;
use rankcast_topology::{LinkId, StreamId};
use rankcast_wire::{Action, Lane, Outbox, Time};

use super::{Calls, Need, Offers};
use crate::{
    format::{Packed, Signal},
    route::Patience,
};

const LIAR: LinkId = LinkId(1);
const HONEST: LinkId = LinkId(2);
const PATIENCE: Patience = Patience { first: Feed::GRACE, again: Feed::GRACE };

fn outbox() -> Outbox {
    Outbox { now: Time(1_000_000), ..Outbox::new(Lane::Stream(StreamId(0))) }
}

/// What has been sent over a link: each a signal, or none for a parcel.
fn sent(out: &Outbox, to: LinkId) -> Vec<Option<Signal>> {
    let signal = |action: &Action| match action {
        Action::Frames { link, frames, .. } if *link == to => Some(Signal::parse(&frames[0])),
        _ => None,
    };
    out.actions.iter().filter_map(signal).collect()
}

fn offer(offers: &mut Offers, end: u64, out: &mut Outbox) {
    let parcel = Packed { frames: vec![Bytes::from_static(b"a parcel")], evidence_bytes: 0, packet_bytes: 8 };
    offers.offer((LIAR, Duration::ZERO), (end, Need::Unlikely), Arc::new(parcel), out);
}

#[test]
fn false_notices_reach_no_other_link_and_delay_no_call_to_it() {
    let (mut calls, mut out) = (Calls::default(), outbox());
    for round in 1..=1000 {
        calls.notice(
            LIAR,
            (0..48).map(|at| (round * 100 + at, u8::MAX)).chain([(7, 0)]).collect(),
            PATIENCE,
            out.now,
        );
        calls.tick(&mut out);
        out.now = out.now + Duration::from_millis(1);
    }
    assert_eq!(sent(&out, LIAR).len(), out.actions.len());
    calls.notice(HONEST, vec![(7, 0), (8, 0)], PATIENCE, out.now);
    calls.have(8);
    out.now = out.now + Feed::GRACE;
    calls.tick(&mut out);
    assert_eq!(sent(&out, HONEST), [Some(Signal::Call(vec![(7, 0)]))]);
}

#[test]
fn a_child_gets_a_parcel_twice_at_most_however_it_calls() {
    let (mut offers, mut out) = (Offers::default(), outbox());
    offer(&mut offers, 7, &mut out);
    for round in 0..=u8::MAX {
        offers.call(LIAR, vec![(7, round); 3], &mut out);
        offers.call(HONEST, vec![(7, round)], &mut out);
        out.now = out.now + Duration::from_millis(1);
    }
    assert_eq!(sent(&out, LIAR), [Some(Signal::Notice(vec![(7, 0)])), None, None]);
    assert_eq!(sent(&out, HONEST), [], "it has no dormant feed");
}

#[test]
fn flights_share_notices_and_none_waits_longer_for_one_than_its_child_would() {
    let (mut offers, mut out) = (Offers::default(), outbox());
    for end in 1..=95 {
        offer(&mut offers, end, &mut out);
        out.now = out.now + Duration::from_millis(1);
    }
    out.now = offers.deadline().unwrap();
    offers.tick(&mut out);
    let notices = sent(&out, LIAR);
    assert_eq!((notices.len(), offers.deadline()), (11, None));
    assert!(
        matches!(notices.last(), Some(Some(Signal::Notice(last))) if last[..4] == [(95, 7), (94, 8), (93, 9), (92, 10)])
    );
}

#[test]
fn a_dismissed_feed_sends_only_what_is_called_for() {
    let (mut offers, mut out) = (Offers::default(), outbox());
    offers.call(LIAR, vec![(1, 0)], &mut out);
    out.now = out.now + Feed::GRACE;
    offers.call(LIAR, vec![(2, 0)], &mut out);
    offer(&mut offers, 3, &mut out);
    offers.call(LIAR, Vec::new(), &mut out);
    offer(&mut offers, 4, &mut out);
    let parcels = |out: &Outbox| sent(out, LIAR).iter().filter(|signal| signal.is_none()).count();
    assert_eq!(parcels(&out), 1, "it was awake for the third flight only");
    offers.call(LIAR, vec![(4, 0)], &mut out);
    assert_eq!(parcels(&out), 2);
}

/// For a second, an awake feed brings a flight each millisecond, and the usual one brings it so much later. Returns what
/// each is told.
fn race(lag_ms: u64) -> [Vec<Option<Signal>>; 2] {
    let (mut calls, mut out) = (Calls::default(), outbox());
    for end in 1..=1000 {
        calls.fed(HONEST, end, false, &mut out);
        calls.have(end);
        if end > lag_ms {
            calls.fed_as_usual(LIAR, end - lag_ms - 1..end - lag_ms, true, &mut out);
        }
        calls.tick(&mut out);
        out.now = out.now + Duration::from_millis(1);
    }
    [HONEST, LIAR].map(|link| sent(&out, link))
}

#[test]
fn an_awake_feed_takes_the_place_of_a_usual_one_that_is_far_behind_and_of_no_other() {
    let [awake, usual] = race(5);
    assert!(usual.is_empty() && !awake.is_empty() && awake.iter().all(|it| *it == Some(Signal::DISMISSAL)));
    let [awake, usual] = race(60);
    let (wakes, calls): (Vec<_>, Vec<_>) = awake.iter().partition(|it| **it == Some(Signal::Wake));
    assert!(
        calls.len() > 80 && calls.iter().all(|it| matches!(it, Some(Signal::Call(one)) if one.len() == 1))
    );
    assert_eq!((wakes.len(), usual), (10, vec![Some(Signal::Mute); 10]));
}

/// A child that has had to call for the flight that ends there, which its usual feed then brings.
fn hand_over(calls: &mut Calls, end: u64, out: &mut Outbox) {
    calls.notice(HONEST, vec![(end, u8::MAX)], PATIENCE, out.now);
    calls.tick(out);
    calls.fed(HONEST, end, false, out);
    calls.have(end);
    calls.fed_as_usual(LIAR, end - 1..end, true, out);
    assert_eq!(sent(out, LIAR).last(), Some(&Some(Signal::Mute)));
}

#[test]
fn a_feed_that_is_on_time_only_while_muted_is_seldom_tried() {
    let (mut calls, mut out, mut end) = (Calls::default(), outbox(), 0);
    for _ in 0..2 {
        end += 1;
        hand_over(&mut calls, end, &mut out);
        let began = out.now;
        while sent(&out, LIAR).last() != Some(&Some(Signal::Wake)) {
            (end, out.now) = (end + 1, out.now + Duration::from_millis(50));
            calls.muted_notice(LIAR, vec![(end, u8::MAX)], Feed::GRACE, &mut out);
            calls.tick(&mut out);
            calls.fed(HONEST, end, false, &mut out);
            calls.have(end);
        }
        assert_eq!(out.now.since(began).as_millis(), 4000);
    }
}

#[test]
fn a_detour_that_fails_in_an_overload_costs_one_wait() {
    let (mut calls, mut out) = (Calls::default(), outbox());
    hand_over(&mut calls, 1, &mut out);
    for _ in 0..4 {
        out.now = out.now + Duration::from_millis(60);
        calls.breaker.arrived(Time(0), true, Feed::GRACE, out.now);
    }
    calls.muted_notice(LIAR, vec![(2, u8::MAX)], Feed::GRACE, &mut out);
    out.now = out.now + Feed::GRACE;
    assert!(calls.deadline() == Some(out.now) && out.now < calls.breaker.open_until());
    calls.tick(&mut out);
    assert!(sent(&out, LIAR).ends_with(&[Some(Signal::Call(vec![(2, 0)])), Some(Signal::Wake)]));
}

#[test]
fn a_muted_feed_runs_again_at_a_call_or_when_its_child_falls_silent() {
    let (mut offers, mut out) = (Offers::default(), outbox());
    offers.mute(LIAR, out.now);
    assert!(offers.holds_back(LIAR, 0, out.now) && !offers.holds_back(HONEST, 0, out.now));
    assert!(!offers.holds_back(LIAR, 0, out.now + Duration::from_millis(500)));
    offers.call(LIAR, vec![(7, 0)], &mut out);
    assert!(!offers.holds_back(LIAR, 0, out.now));
}

#[test]
fn a_muted_feed_sends_samples_and_a_heavy_one_few() {
    for (bytes, expected) in [(100, 100), (100_000, 2)] {
        let mut offers = Offers::default();
        offers.mute(LIAR, Time(0));
        let samples = (0..400).filter(|ms| !offers.holds_back(LIAR, bytes, Time(ms * 1000)));
        assert_eq!(samples.count(), expected);
    }
}

/// How long a child waits to call, after flights 30 ms apart whose first copies took so many ms, by a usual feed or not.
fn wait_after(flights: &[(u64, bool)]) -> u128 {
    let (mut calls, mut now) = (Calls::default(), outbox().now);
    for &(took, by_usual_feed) in flights {
        now = now + Duration::from_millis(30);
        calls.breaker.arrived(Time(now.0 - 1000 * took), by_usual_feed, Feed::GRACE, now);
    }
    calls.notice(HONEST, vec![(7, 0)], PATIENCE, now);
    calls.deadline().unwrap().since(now).as_millis()
}

#[test]
fn calls_wait_only_while_every_way_is_late_and_the_usual_feed_lives() {
    let late = [(5, true), (105, true), (105, true), (105, true)];
    assert_eq!(wait_after(&late), 100);
    assert_eq!(wait_after(&late[..3]), 10, "a hiccup");
    assert_eq!(wait_after(&[&late[..], &[(20, false)]].concat()), 10, "a detour is on time");
    assert_eq!(wait_after(&late.map(|(took, _)| (took, false))), 10, "the usual feed is dead");
    assert_eq!(wait_after(&[&late[..], &[(105, true); 400]].concat()), 10, "the way has become longer");
}

#[test]
fn every_signal_is_read_as_it_was_sent() {
    for signal in [
        Signal::DISMISSAL,
        Signal::Mute,
        Signal::Wake,
        Signal::Call(vec![(7, 1)]),
        Signal::Notice(vec![(7, 0), (9, 3)]),
    ] {
        assert!(
            signal.frames().iter().all(|frame| Signal::parse(frame).as_ref() == Some(&signal)),
            "{signal:?}"
        );
    }
}
