//! How feeds move among their states, and what a neighbour's false signals and words can cost.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use rankcast_plan::Feed;
use rankcast_topology::{Format, LinkId, Mesh, Sample, StreamId};
use rankcast_wire::{
    Action, Lane, Outbox, Time,
    flow::{FeedEnd, Load, Path},
};

use super::{Decline, Inbound, Need, Outbound, Word};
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

fn offer(offers: &mut Outbound, end: u64, out: &mut Outbox) {
    let parcel = Packed { frames: vec![Bytes::from_static(b"a parcel")], evidence_bytes: 0, packet_bytes: 8 };
    offers.offer((LIAR, Duration::ZERO), (end, Need::Unlikely), Some(Arc::new(parcel)), out);
}

#[test]
fn false_notices_reach_no_other_link_and_delay_no_call_to_it() {
    let (mut calls, mut out) = (Inbound::default(), outbox());
    for round in 1..=1000 {
        calls.notice(
            LIAR,
            (0..48).map(|at| (round * 100 + at, u8::MAX)).chain([(7, 0)]).collect(),
            PATIENCE,
            &out,
        );
        calls.tick(&mut out);
        out.now = out.now + Duration::from_millis(1);
    }
    assert_eq!(sent(&out, LIAR).len(), out.actions.len());
    calls.notice(HONEST, vec![(7, 0), (8, 0)], PATIENCE, &out);
    calls.have(8);
    out.now = out.now + Feed::GRACE;
    calls.tick(&mut out);
    assert_eq!(sent(&out, HONEST), [Some(Signal::Call(vec![(7, 0)]))]);
}

#[test]
fn a_child_gets_a_parcel_twice_at_most_however_it_calls() {
    let (mut offers, mut out) = (Outbound::default(), outbox());
    offer(&mut offers, 7, &mut out);
    for round in 0..=u8::MAX {
        offers.signal(LIAR, Signal::Call(vec![(7, round); 3]), &mut out);
        offers.signal(HONEST, Signal::Call(vec![(7, round)]), &mut out);
        out.now = out.now + Duration::from_millis(1);
    }
    assert_eq!(sent(&out, LIAR), [Some(Signal::Notice(vec![(7, 0)])), None, None]);
    assert_eq!(sent(&out, HONEST), [], "it has no dormant feed");
}

#[test]
fn flights_share_notices_and_none_waits_longer_for_one_than_its_child_would() {
    let (mut offers, mut out) = (Outbound::default(), outbox());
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
    let (mut offers, mut out) = (Outbound::default(), outbox());
    offers.signal(LIAR, Signal::Wake, &mut out);
    offer(&mut offers, 3, &mut out);
    offers.signal(LIAR, Signal::Call(Vec::new()), &mut out);
    offer(&mut offers, 4, &mut out);
    let parcels = |out: &Outbox| sent(out, LIAR).iter().filter(|signal| signal.is_none()).count();
    assert_eq!(parcels(&out), 1, "it was awake for the third flight only");
    offers.signal(LIAR, Signal::Call(vec![(4, 0)]), &mut out);
    assert_eq!(parcels(&out), 2);
}

/// For a second, a dormant feed that was called for the first flight brings one each millisecond, and the usual one
/// brings each of the others so much later. Returns what
/// each is told.
fn race(lag_ms: u64) -> [Vec<Option<Signal>>; 2] {
    let (mut calls, mut out) = (Inbound::default(), outbox());
    calls.notice(HONEST, vec![(1, u8::MAX)], PATIENCE, &out);
    calls.tick(&mut out);
    out.actions.clear();
    for end in 1..=1000 {
        calls.fed_by_dormant(HONEST, end, false, &mut out);
        calls.have(end);
        if end > lag_ms + 1 {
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
    assert!(usual.is_empty() && awake.last() == Some(&Some(Signal::DISMISSAL)));
    assert_eq!(race(60), [vec![Some(Signal::Wake); 10], vec![Some(Signal::Mute); 10]]);
}

/// A child that has had to call for the flight that ends there, which its usual feed then brings.
fn hand_over(calls: &mut Inbound, end: u64, out: &mut Outbox) {
    calls.notice(HONEST, vec![(end, u8::MAX)], PATIENCE, out);
    calls.tick(out);
    calls.fed_by_dormant(HONEST, end, false, out);
    calls.have(end);
    calls.fed_as_usual(LIAR, end - 1..end, true, out);
    assert_eq!(sent(out, LIAR).last(), Some(&Some(Signal::Mute)));
}

#[test]
fn a_feed_that_is_on_time_only_while_muted_is_seldom_tried() {
    let (mut calls, mut out, mut end) = (Inbound::default(), outbox(), 0);
    for _ in 0..2 {
        end += 1;
        hand_over(&mut calls, end, &mut out);
        let began = out.now;
        while sent(&out, LIAR).last() != Some(&Some(Signal::Wake)) {
            (end, out.now) = (end + 1, out.now + Duration::from_millis(50));
            calls.muted_notice(LIAR, vec![(end, u8::MAX)], Feed::GRACE, &mut out);
            calls.tick(&mut out);
            calls.fed_by_dormant(HONEST, end, false, &mut out);
            calls.have(end);
        }
        assert_eq!(out.now.since(began).as_millis(), 4000);
    }
}

#[test]
fn a_detour_that_fails_in_an_overload_costs_one_wait() {
    let (mut calls, mut out) = (Inbound::default(), outbox());
    hand_over(&mut calls, 1, &mut out);
    out.load = Load::Late;
    calls.muted_notice(LIAR, vec![(2, u8::MAX)], Feed::GRACE, &mut out);
    out.now = out.now + Feed::GRACE;
    assert_eq!(calls.deadline(), Some(out.now));
    calls.tick(&mut out);
    assert_eq!(sent(&out, LIAR).last(), Some(&Some(Signal::Call(vec![(2, 0)]))));
}

#[test]
fn a_muted_feed_runs_again_at_a_call_or_when_its_child_falls_silent() {
    let (mut offers, mut out) = (Outbound::default(), outbox());
    offers.signal(LIAR, Signal::Mute, &mut out);
    assert!(offers.holds_back(LIAR, 0, out.now) && !offers.holds_back(HONEST, 0, out.now));
    assert!(!offers.holds_back(LIAR, 0, out.now + Duration::from_millis(500)));
    offers.signal(LIAR, Signal::Call(vec![(7, 0)]), &mut out);
    assert!(!offers.holds_back(LIAR, 0, out.now));
}

#[test]
fn a_muted_feed_sends_samples_and_a_heavy_one_few() {
    for (bytes, expected) in [(100, 100), (100_000, 2)] {
        let mut offers = Outbound::default();
        offers.signal(LIAR, Signal::Mute, &mut Outbox { now: Time(0), ..outbox() });
        let samples = (0..400).filter(|ms| !offers.holds_back(LIAR, bytes, Time(ms * 1000)));
        assert_eq!(samples.count(), expected);
    }
}

#[test]
fn a_node_that_is_late_itself_offers_no_second_copy_and_calls_for_one_only_if_its_usual_feed_is_over() {
    let (mut calls, mut offers, mut out) = (Inbound::default(), Outbound::default(), outbox());
    out.load = Load::Late;
    offer(&mut offers, 7, &mut out);
    calls.notice(HONEST, vec![(7, 0)], PATIENCE, &out);
    assert_eq!((sent(&out, LIAR), calls.deadline()), (Vec::new(), None));
    calls.notice(HONEST, vec![(7, 0)], Patience { first: Duration::ZERO, ..PATIENCE }, &out);
    assert_eq!(calls.deadline(), Some(out.now));
}

fn mesh(format: Format) -> Mesh {
    let mut sample = Sample::new().stream("s", &["a"]);
    sample.draft.format = Some(format);
    sample.mesh()
}

/// Reviews a feed every 100 ms for so many seconds, on a link of 1,000 B/s that is offered `feed_rate`. Returns each new word.
fn words(
    feeds: &mut Outbound,
    (format, feed_rate): (Format, u64),
    seconds: u32,
    out: &mut Outbox,
) -> Vec<Word> {
    let mesh = mesh(format);
    for _ in 0..10 * seconds {
        let feed_rate = if feeds.is_cut(LIAR) { 0 } else { feed_rate };
        out.gauges.insert(LIAR, Arc::new(Path { rate: Some(1000), feed_rate, ..Path::default() }));
        feeds.review(&[(LIAR, true), (HONEST, true)].into(), false, &mesh, out);
        assert!(!feeds.is_cut(HONEST));
        out.now = out.now + Duration::from_millis(100);
    }
    let word = |action| match action {
        Action::Message { bytes, .. } => Word::read(&bytes, &mut outbox()),
        _ => None,
    };
    let mut words = Vec::from_iter(out.actions.drain(..).filter_map(word));
    words.dedup();
    words
}

#[test]
fn a_feed_that_does_not_fit_is_ended_on_its_own_link_and_seldom_tried_again() {
    let (mut feeds, mut out) = (Outbound::default(), outbox());
    assert_eq!(words(&mut feeds, (Format::Seven, 1000), 5, &mut out), []);
    assert_eq!(words(&mut feeds, (Format::Seven, 1001), 10, &mut out), [Word::Ended(Some(FeedEnd::NoRoom))]);
    assert_eq!(words(&mut feeds, (Format::Seven, 900), 30, &mut out).last(), Some(&Word::Ended(None)));
    assert_eq!(out.counters[rankcast_wire::Counter::FeedsEnded], 1);
}

#[test]
fn a_decline_is_confirmed_from_format_7_on_and_lapses() {
    for (format, confirmed) in [(Format::Six, 0), (Format::Seven, 1)] {
        let (mut feeds, mut out) = (Outbound::default(), outbox());
        feeds.hear(LIAR, Some(Decline::Behind), out.now);
        assert_eq!(
            words(&mut feeds, (format, 0), 1, &mut out),
            vec![Word::Ended(Some(FeedEnd::Declined)); confirmed]
        );
        assert!(feeds.is_cut(LIAR));
        words(&mut feeds, (format, 0), 1, &mut out);
        assert!(!feeds.is_cut(LIAR));
    }
    assert_eq!(words(&mut Outbound::default(), (Format::Six, 2000), 5, &mut outbox()), []);
}

#[test]
fn a_child_whose_requests_wait_further_up_is_fed_unless_it_is_unable() {
    for (why, is_cut) in [(Decline::Behind, false), (Decline::Unable, true)] {
        let (mut feeds, mut out) = (Outbound::default(), outbox());
        feeds.starved = vec![LIAR];
        feeds.hear(LIAR, Some(why), out.now);
        words(&mut feeds, (Format::Seven, 0), 1, &mut out);
        assert_eq!(feeds.is_cut(LIAR), is_cut);
    }
}

#[test]
fn a_parents_word_ends_only_its_own_feed_and_does_not_excuse_it() {
    let (mut feeds, now) = (Inbound::default(), outbox().now);
    feeds.hear(LIAR, Some(FeedEnd::NoTime), now);
    assert_eq!([LIAR, HONEST].map(|link| feeds.ended(link).is_some()), [true, false]);
    assert!(feeds.had_taken(LIAR, Duration::from_secs(1), now) && !feeds.declines());
    feeds.heard(LIAR, now + Duration::from_secs(2));
    assert!(feeds.ended(LIAR).is_none());
}

#[test]
fn every_word_is_read_as_it_was_said_and_a_childs_as_by_format_6() {
    let declined = [Some(Decline::Unable), Some(Decline::Behind), None].map(Word::Declined);
    assert_eq!(declined.map(Word::bytes), [&[0][..], &[0, 1], &[2]]);
    let ends = [FeedEnd::NoRoom, FeedEnd::NoTime, FeedEnd::Backlog, FeedEnd::Declined, FeedEnd::Unfed];
    for word in ends.map(Some).into_iter().chain([None]).map(Word::Ended).chain(declined) {
        assert_eq!(Word::read(&word.bytes(), &mut outbox()), Some(word));
    }
    assert_eq!(
        [&[2, 1][..], &[3, 9], &[]].map(|it| Word::read(it, &mut outbox())),
        [Some(Word::Declined(None)), None, None]
    );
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
