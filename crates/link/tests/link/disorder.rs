//! Paths that reorder, repeat and lose datagrams at random.

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rankcast_wire::Topic;

use crate::{
    congestion::trickle,
    pair::{LANE, Pair, ms},
};

/// A settled link, whose path then has this delay and jitter in milliseconds, and this loss.
fn path(delay: u64, jitter: u64, loss: f64) -> Pair {
    let mut pair = Pair::settled(|terms| terms.round_trip = 2 * ms(delay));
    (pair.delay, pair.jitter, pair.queue, pair.loss) = (ms(delay), ms(jitter), ms(100), [loss; 2]);
    pair
}

/// A path between machines, which jitters, reorders, repeats and loses.
fn hosts(in_order: bool) -> Pair {
    let mut pair = path(2, 2, 0.02);
    (pair.late, pair.duplicates, pair.in_order) = ((0.01, ms(10)), 0.01, in_order);
    pair
}

/// Offers 400 messages in two seconds, at 20 MB a second. Returns how many arrived, and the bytes sent.
fn load(pair: &mut Pair) -> (usize, usize) {
    let (before, message) = (pair.ends[0].sent.len(), Bytes::from(vec![0; 100_000]));
    for _ in 0..400 {
        pair.send(0, LANE, Topic::Log, message.clone());
        pair.run(ms(5));
    }
    pair.run(20 * (pair.delay + pair.jitter));
    pair.assert_never_down();
    let sent = pair.ends[0].sent[before..].iter().map(Vec::len).sum();
    (std::mem::take(&mut pair.ends[1].messages).len(), sent)
}

#[test]
fn jitter_does_not_slow_a_log() {
    for (delay, jitter) in [(1, 1), (2, 2), (10, 3), (1, 4), (2, 10)] {
        let mut pair = path(delay, jitter, 0.01);
        for _ in 0..2 {
            let (arrived, sent) = load(&mut pair);
            assert!(arrived == 400 && sent < 48_000_000, "{delay} + {jitter} ms: {arrived} in {sent} bytes");
        }
    }
}

#[test]
fn jitter_loss_stragglers_and_repeats_together_slow_neither_a_log_nor_a_refill() {
    for in_order in [false, true] {
        let mut pair = hosts(in_order);
        for _ in 0..2 {
            let (arrived, sent) = load(&mut pair);
            assert!(arrived == 400 && sent < 44_000_000, "{in_order}: {arrived} in {sent} bytes");
        }
        let rate = pair.refill(500);
        assert!(rate > 150, "{in_order}: {rate} MB/s");
    }
}

#[test]
fn jitter_of_any_length_does_not_slow_repairs_to_a_crawl() {
    for (jitter, declared) in [(300, true), (300, false), (1_000, true), (2_000, true)] {
        let mut pair = Pair::new(|terms| terms.round_trip = ms(if declared { 2 * jitter } else { 2 }));
        pair.jitter = ms(jitter);
        pair.run(ms(10 * jitter));
        let mut run = |steps| {
            for _ in 0..steps {
                pair.send(1, LANE, Topic::Repair, "request");
                (0..10).for_each(|_| _ = pair.send(0, LANE, Topic::Repair, vec![0; 10_000]));
                pair.run(ms(jitter / 10));
            }
            pair.ends[1].messages.drain(..).count()
        };
        run(600);
        let arrived = run(300);
        assert!(arrived > 2_000, "{jitter} ms, declared: {declared}. {arrived} of 3,000");
    }
}

#[test]
fn repairs_take_the_feeds_room_at_once_under_seconds_of_jitter() {
    let mut pair = Pair::new(|terms| terms.round_trip = ms(4_000));
    pair.jitter = ms(2_000);
    pair.run(ms(20_000));
    // 1,400 kB a second, beside enough small messages to show both ends the jitter.
    for _ in 0..600 {
        pair.offer(0, LANE, vec![Bytes::from(vec![0; 1_400]); 100]);
        (0..2).for_each(|from| _ = pair.send(from, LANE, Topic::Head, "head"));
        pair.run(ms(100));
    }
    pair.ends[1].messages.clear();
    let (arrived, _) = trickle(&mut pair, 120);
    assert!(arrived > 12 * 500, "{arrived} kB");
}

/// A new session on a path that reorders by up to 2 s.
fn seconds_of_jitter(seed: u64) -> Pair {
    let mut pair = Pair::new(|terms| terms.round_trip = ms(4_000));
    (pair.jitter, pair.random) = (ms(2_000), ChaCha8Rng::seed_from_u64(seed));
    while pair.up() != [true; 2] {
        pair.run(ms(100));
    }
    pair
}

#[test]
fn a_new_session_is_soon_up_to_speed_under_seconds_of_jitter() {
    let arrived = [1, 2, 3, 4, 5, 6, 7, 8].map(|seed| {
        let mut pair = seconds_of_jitter(seed);
        for _ in 0..200 {
            assert!(pair.send(1, LANE, Topic::Head, "head"));
            (0..10).for_each(|_| _ = pair.send(0, LANE, Topic::Repair, vec![0; 10_000]));
            pair.run(ms(100));
        }
        10 * pair.ends[1].messages.len()
    });
    assert!(arrived.iter().sum::<usize>() > 80_000, "{arrived:?} kB");
}

#[test]
fn a_backlog_does_not_overflow_the_sorter_under_seconds_of_jitter() {
    let mut pair = seconds_of_jitter(1);
    for tenth in 0..900 {
        assert!(pair.send(1, LANE, Topic::Head, "head"));
        while tenth < 500 && pair.send(0, LANE, Topic::Repair, vec![0; 100_000]) {}
        pair.run(ms(100));
    }
    let arrived = 100_000 * pair.ends[1].messages.len();
    let sent: usize = pair.ends[0].sent.iter().map(Vec::len).sum();
    assert!(arrived > 250_000_000 && 5 * sent < 6 * arrived, "{arrived} of {sent} bytes");
}

#[test]
fn undeclared_random_loss_does_not_slow_a_log() {
    for loss in [0.03, 0.05, 0.1] {
        assert_eq!(load(&mut path(2, 0, loss)).0, 400, "{loss}");
    }
}

#[test]
fn thousands_of_gaps_do_not_end_the_session() {
    let mut pair = Pair::settled(|terms| (terms.carries_log, terms.round_trip) = (true, ms(20)));
    (pair.delay, pair.loss) = (ms(10), [0.3; 2]);
    let rate = pair.refill(2_000);
    assert!(rate > 20, "{rate} MB/s");
}

#[test]
fn heavy_random_loss_passes_neither_for_congestion_nor_for_a_longer_round_trip() {
    // With the first seed a trial sees few of its losses at first. With the second, several probes in a row are lost.
    for seed in [23, 8] {
        let mut pair = Pair::settled(|terms| (terms.carries_log, terms.round_trip) = (true, ms(20)));
        (pair.delay, pair.loss, pair.random) = (ms(10), [0.3; 2], ChaCha8Rng::seed_from_u64(seed));
        let rate = pair.refill(2_000);
        assert!(rate > 20, "seed {seed}: {rate} MB/s");
    }
}

#[test]
fn jitter_that_keeps_order_is_not_taken_for_a_queue() {
    let mut pair = path(2, 10, 0.01);
    pair.in_order = true;
    for _ in 0..100 {
        pair.send(0, LANE, Topic::Head, "head");
        pair.run(ms(100));
    }
    pair.ends[1].messages.clear();
    assert_eq!(load(&mut pair).0, 400);
}

#[test]
fn a_run_repeats_exactly() {
    let run = || {
        let mut pair = hosts(false);
        pair.refill(150);
        pair.ends.map(|end| end.sent.iter().map(Vec::len).collect::<Vec<_>>())
    };
    assert!(run() == run());
}

#[test]
#[ignore = "prints the table in journal/disorder.md"]
fn speeds() {
    let paths = [(1, 0, 0.01), (2, 0, 0.1), (1, 4, 0.01), (2, 10, 0.01), (10, 0, 0.3)];
    let paths = paths.into_iter().map(|(delay, jitter, loss)| path(delay, jitter, loss));
    for mut pair in paths.chain([hosts(false)]) {
        let rates = [(); 3].map(|()| pair.refill(1_000));
        println!("{:?} + {:?}, loss {}: {rates:?} MB/s", pair.delay, pair.jitter, pair.loss[0]);
    }
}
