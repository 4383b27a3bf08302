//! A long link that becomes far narrower than its live feed, which nothing declares.

use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use rankcast_wire::Topic;

use crate::{
    congestion::{far, trickle},
    pair::{LANE, Pair, ms},
};

/// Sends 1,000 full frames a second and a heartbeat after every hundred, for so many tenths of a second.
/// Returns how many frames the link dropped itself.
fn feed(pair: &mut Pair, tenths: usize) -> u64 {
    for _ in 0..tenths {
        pair.offer(0, LANE, vec![Bytes::from(vec![0; 1_400]); 100]);
        assert!(pair.send(0, LANE, Topic::Head, vec![0; 200]));
        pair.run(ms(100));
    }
    pair.assert_never_down();
    pair.ends[0].link.gate().take_shed()
}

/// 1 Mbit/s, with a queue of four packets. That holds 115 kB of messages a second.
fn fade(pair: &mut Pair) {
    (pair.line[0], pair.queue) = (Some(1_000_000), ms(50));
}

#[test]
fn a_feed_that_drowns_a_link_makes_way_for_heartbeats_and_comes_back() {
    let mut pair = far();
    fade(&mut pair);
    feed(&mut pair, 60);
    let heartbeats = pair.ends[1].messages.len();
    assert!(heartbeats > 50, "{heartbeats} of 60");

    pair.line[0] = None;
    feed(&mut pair, 30);
    assert_eq!(feed(&mut pair, 50), 0, "a report of the fade pauses it no second time");
}

#[test]
fn no_feed_is_paused_for_a_short_outage_for_reordering_or_for_loss_that_leaves_a_link_connected() {
    for (outage, jitter, loss) in [(10, 0, 0.0), (0, 1_000, 0.0), (0, 0, 0.49)] {
        let mut pair = far();
        let mut shed = feed(&mut pair, 20);
        pair.loss = [1.0, 0.0];
        shed += feed(&mut pair, outage);
        (pair.jitter, pair.loss) = (ms(jitter), [loss; 2]);
        assert_eq!(shed + feed(&mut pair, 100), 0, "{outage} {jitter} {loss}");
    }
}

#[test]
fn a_slow_path_with_a_queue_of_a_few_packets_is_kept_full() {
    let mut pair = Pair::new(|terms| terms.round_trip = ms(1_400));
    pair.delay = ms(700);
    pair.run(ms(10_000));
    fade(&mut pair);
    trickle(&mut pair, 150);
    let (arrived, _) = trickle(&mut pair, 600);
    assert!(arrived > 60 * 95, "{arrived} kB");
}

#[test]
fn messages_take_the_feeds_room_within_three_round_trips_of_a_fades_end() {
    for jitter in [Duration::ZERO, ms(2)] {
        let mut pair = far();
        feed(&mut pair, 20);
        fade(&mut pair);
        pair.jitter = jitter;
        feed(&mut pair, 30);
        trickle(&mut pair, 300);
        pair.line[0] = None;
        trickle(&mut pair, 21);
        let (arrived, _) = trickle(&mut pair, 10);
        assert!(arrived > 1_000, "{jitter:?}: {arrived} kB");
    }
}

/// A link whose feed has drowned it at 120 kbit/s, where a full packet takes 100 ms.
fn faded_to_a_trickle() -> Pair {
    let mut pair = far();
    feed(&mut pair, 20);
    (pair.line[0], pair.queue) = (Some(120_000), ms(50));
    feed(&mut pair, 60);
    pair
}

#[test]
fn padded_pulses_leave_a_trickle_to_messages() {
    let mut pair = faded_to_a_trickle();
    trickle(&mut pair, 100);
    let (arrived, _) = trickle(&mut pair, 1_200);
    assert!(arrived > 120 * 9, "{arrived} kB");
}

#[test]
fn messages_take_the_feeds_room_within_three_round_trips_of_a_trickles_end() {
    for tenths in [60, 600] {
        let mut pair = faded_to_a_trickle();
        trickle(&mut pair, tenths);
        pair.line[0] = None;
        trickle(&mut pair, 21);
        let (arrived, _) = trickle(&mut pair, 10);
        assert!(arrived > 1_000, "after {tenths}: {arrived} kB");
    }
}

#[test]
fn so_they_do_if_the_feed_has_just_come_back_and_drowned_the_link_again() {
    let mut pair = faded_to_a_trickle();
    trickle(&mut pair, 200);
    pair.ends[0].link.gate().take_shed();
    assert!((0..50).any(|_| feed(&mut pair, 1) > 0));
    pair.line[0] = None;
    trickle(&mut pair, 21);
    let (arrived, _) = trickle(&mut pair, 10);
    assert!(arrived > 1_000, "{arrived} kB");
}

#[test]
fn a_sender_that_seldom_gets_a_processor_makes_up_for_the_gaps_that_it_missed() {
    // A packet takes 4 ms. Two in each turn would be 130 kB a second.
    let mut pair = far();
    (pair.line[0], pair.queue) = (Some(3_000_000), ms(100));
    trickle(&mut pair, 150);
    for _ in 0..1_000 {
        pair.ends[0].paused = true;
        pair.run(ms(20));
        pair.ends[0].paused = false;
        while pair.send(0, LANE, Topic::Repair, vec![0; 10_000]) {}
        pair.run(ms(0));
    }
    let arrived = 10 * pair.ends[1].messages.len();
    assert!(arrived > 20 * 150, "{arrived} kB");
}

#[test]
fn a_link_that_loses_what_it_declares_keeps_its_feed_until_it_fades() {
    let mut pair =
        Pair::new(|terms| (terms.round_trip, terms.loss_permille, terms.burst) = (ms(600), 500, 5));
    pair.delay = ms(300);
    pair.run(ms(5_000));
    (pair.loss, pair.burst) = ([0.5; 2], Some(5.0));
    // Clumps make reports stray furthest from the mean.
    for _ in 0..300 {
        pair.offer(0, LANE, vec![Bytes::from_static(b"frame"); 500]);
        pair.run(ms(1_000));
    }
    assert_eq!(feed(&mut pair, 20), 0);
    fade(&mut pair);
    assert!(feed(&mut pair, 40) > 0);
}

/// Pulses go in dozens of copies, so they survive loss that takes each of QUIC's few probes.
#[test]
fn messages_flow_again_within_three_seconds_however_long_only_pulses_got_through() {
    for seconds in [5, 10, 20, 40, 70] {
        let mut pair = Pair::settled(|_| {});
        pair.loses_messages = true;
        (0..2).for_each(|from| assert!(pair.send(from, LANE, Topic::Repair, vec![0; 200_000])));
        pair.run(Duration::from_secs(seconds));
        pair.loses_messages = false;
        let mended = pair.now;
        pair.run(ms(3_000));
        pair.assert_never_down();
        let took = pair.ends.each_ref().map(|end| end.messages.first().map(|(at, ..)| at.since(mended)));
        assert!(took.iter().all(Option::is_some), "{took:?} after {seconds} s");
    }
}

/// The kB that a long link offers a line of 1.3 Mbit/s with a queue of two packets, and those that arrive, of 100 kB a
/// second for 30 s. It is declared far wider, and a spell of loss has just had it copy every packet.
fn narrowed_after_loss(seed: u64) -> (usize, usize) {
    let mut pair = Pair::new(|terms| (terms.round_trip, terms.capacity) = (ms(600), Some(1_000_000_000)));
    (pair.delay, pair.random) = (ms(300), SeedableRng::seed_from_u64(seed));
    pair.run(ms(5_000));
    let load = |pair: &mut Pair, seconds| {
        pair.ends[1].messages.clear();
        let before = pair.ends[0].sent.len();
        for _ in 0..5 * seconds {
            pair.send(0, LANE, Topic::Repair, vec![0; 20_000]);
            pair.run(ms(200));
        }
        let offered: usize = pair.ends[0].sent[before..].iter().map(Vec::len).sum();
        (offered / 1000, 20 * pair.ends[1].messages.len())
    };
    pair.loss = [0.4; 2];
    load(&mut pair, 8);
    (pair.loss, pair.line[0], pair.queue) = ([0.0; 2], Some(1_300_000), ms(20));
    load(&mut pair, 15);
    load(&mut pair, 30)
}

#[test]
fn copies_do_not_flood_a_long_link_that_narrows_behind_a_short_queue() {
    for seed in 0..24 {
        let (offered, arrived) = narrowed_after_loss(seed);
        assert!(offered < 2 * 30 * 160 && arrived >= 30 * 90, "seed {seed}: {arrived} of {offered} kB");
    }
}

#[test]
fn messages_take_the_feeds_room_at_once_after_an_outage() {
    let mut pair = far();
    feed(&mut pair, 20);
    pair.loss = [1.0; 2];
    pair.run(ms(10_000));
    assert_eq!(pair.up(), [false; 2]);
    pair.loss = [0.0; 2];
    pair.run(ms(5_000));
    pair.ends[1].messages.clear();
    (0..100).for_each(|_| assert!(pair.send(0, LANE, Topic::Repair, vec![0; 10_000])));
    pair.run(ms(1_400));
    assert_eq!(pair.ends[1].messages.len(), 100);
}
