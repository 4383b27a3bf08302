//! Known issues of links whose capacity is not rightly declared. Each test asserts the right behaviour, and is expected to fail.

use bytes::Bytes;
use rankcast_wire::{Time, Topic};

use crate::pair::{LANE, Pair, ms};

#[test]
#[should_panic(expected = "known bug: a long queue")]
fn a_backlog_keeps_no_long_queue_on_a_far_line_that_declares_too_much() {
    let mut pair = Pair::new(|terms| (terms.round_trip, terms.capacity) = (ms(300), Some(1_000_000_000)));
    pair.delay = ms(150);
    pair.run(ms(3_000));
    (pair.line, pair.queue) = ([Some(80_000_000); 2], ms(10_000));
    let message = Bytes::from(vec![0; 10_000]);
    for _ in 0..60 {
        while pair.send(0, LANE, Topic::Repair, message.clone()) {}
        pair.offer(0, LANE, vec![pair.now.0.to_be_bytes().to_vec().into()]);
        pair.run(ms(200));
    }
    pair.assert_never_down();
    let (at, _, frame) = pair.ends[1].frames.last().unwrap();
    let wait = at.since(Time(u64::from_be_bytes(*frame.first_chunk().unwrap()))) - pair.delay;
    assert!(wait < ms(200), "known bug: a long queue, of {wait:?}");
}

/// The feed takes a quarter of the policer's rate, in flights of six times its bucket.
#[test]
#[should_panic(expected = "known bug: the policer dropped")]
fn a_link_that_declares_nothing_paces_its_bursts_for_a_policer() {
    let mut pair = Pair::settled(|terms| terms.carries_log = false);
    (pair.line[0], pair.queue, pair.tokens) = (Some(5_000_000), ms(0), ms(13));
    for flight in 0..90 {
        if flight == 60 {
            pair.ends[1].frames.clear();
        }
        pair.offer(0, LANE, vec![Bytes::from(vec![0; 1_400]); 35]);
        pair.run(ms(333));
    }
    pair.assert_never_down();
    let lost = 30 * 35 - pair.ends[1].frames.len();
    assert!(lost < 3 * 35, "known bug: the policer dropped {lost} of 1,050 frames");
}
