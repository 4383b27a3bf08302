//! A link's one rate, and how it is shared. `journal/flow-control.md` numbers the rules.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use rand::SeedableRng;
use rankcast_link::{LaneGauge, Terms};
use rankcast_topology::StreamId;
use rankcast_wire::{
    Lane, Time, Topic,
    flow::{Gauge, Priority, Room},
};

use crate::pair::{LANE, Pair, ms};

/// A link that is up, with this delay in milliseconds each way, and the gauge of a lane at its first end.
fn link(delay: u64, change: impl Fn(&mut Terms)) -> (Pair, Arc<LaneGauge>) {
    let mut pair = Pair::new(|terms| {
        (terms.round_trip, terms.carries_log) = (ms(2 * delay), false);
        change(terms);
    });
    (pair.delay, pair.queue) = (ms(delay), ms(50));
    pair.run(ms(2_000 + 8 * delay));
    let gauge = LaneGauge::new(pair.ends[0].link.gate().clone(), LANE);
    (pair, gauge)
}

/// What a lane offers.
#[derive(Clone, Copy)]
struct Load {
    /// The frames of each flight, of which there are ten in a second.
    flight: usize,
    /// Whether a backlog takes all the room that it is given: as messages, or as frames.
    backlog: Option<bool>,
}

const MESSAGES: Option<bool> = Some(false);
const FRAMES: Option<bool> = Some(true);

/// Runs a load for so many milliseconds. Returns the bits a second that the link sent, and those that its line took.
fn run(pair: &mut Pair, gauge: &Arc<LaneGauge>, load: Load, span: u64) -> (f64, f64) {
    let (sent, passed, frame) = (pair.ends[0].sent.len(), pair.passed[0], Bytes::from(vec![0; 1_400]));
    for step in 0..span / 10 {
        if step % 10 == 0 && load.flight > 0 {
            pair.offer(0, LANE, vec![frame.clone(); load.flight]);
        }
        if let (Some(framed), Room::Now(room)) = (load.backlog, gauge.room(pair.now, Priority::Backlog, 0)) {
            if framed {
                pair.offer_at(0, LANE, Priority::Backlog, vec![frame.clone(); room.div_ceil(1_400).min(40)]);
            } else {
                let ticket = gauge.ticket(Priority::Backlog, room.max(5_000));
                pair.ends[0].link.send_with(
                    pair.now,
                    ticket,
                    LANE,
                    Topic::Repair,
                    vec![0; room.max(5_000)].into(),
                );
            }
        }
        pair.run(ms(10));
        pair.ends[1].messages.clear();
    }
    pair.assert_never_down();
    let sent = pair.ends[0].sent[sent..].iter().map(|datagram| datagram.len() + 28).sum::<usize>();
    [sent, pair.passed[0] - passed].map(|bytes| 8e3 * bytes as f64 / span as f64).into()
}

#[test]
fn from_three_seconds_after_a_fade_a_link_sends_what_its_line_takes_and_fills_it() {
    let fades = [
        (5, 20e6, 0.0),
        (20, 2.6e6, 0.01),
        (150, 1.3e6, 0.0),
        (150, 1.3e6, 0.4),
        (300, 0.52e6, 0.02),
        (300, 0.2e6, 0.0),
    ];
    for ((delay, bits, loss), backlog) in
        fades.into_iter().flat_map(|fade| [(fade, MESSAGES), (fade, FRAMES)])
    {
        for (seed, declared) in [(1, None), (2, Some(1_000_000_000))] {
            let (mut pair, gauge) = link(delay, |terms| terms.capacity = declared);
            (pair.random, pair.loss) = (SeedableRng::seed_from_u64(seed), [0.4; 2]);
            run(&mut pair, &gauge, Load { flight: 20, backlog: None }, 3_000);
            (pair.line[0], pair.loss) = (Some(bits as u64), [loss; 2]);
            let load = Load { flight: 20, backlog };
            run(&mut pair, &gauge, load, 3_000);
            for second in (3..15).step_by(2) {
                let (sent, passed) = run(&mut pair, &gauge, load, 2_000);
                let case = format!(
                    "{bits} bit/s, {delay} ms, loss {loss}, {backlog:?}, {declared:?}, from {second} s"
                );
                assert!(sent < 1.2 * bits && passed > 0.85 * bits, "{case}: sent {sent}, passed {passed}");
            }
            let rate = 8.0 * gauge.path().rate.unwrap_or(0) as f64;
            assert!(rate > 0.85 * bits && rate < 1.1 * bits, "{rate} of {bits}");
        }
    }
}

#[test]
fn a_token_bucket_is_neither_flooded_nor_left_idle() {
    // A shaper has a queue, and a policer has none.
    for (delay, bits, queue) in [(5, 10e6, 50), (100, 2e6, 50), (5, 10e6, 0), (100, 2e6, 0)] {
        for backlog in [MESSAGES, FRAMES] {
            let (mut pair, gauge) = link(delay, |_| {});
            (pair.line[0], pair.queue, pair.tokens) = (Some(bits as u64), ms(queue), ms(30));
            let load = Load { flight: 8, backlog };
            run(&mut pair, &gauge, load, 8_000);
            let (sent, passed) = run(&mut pair, &gauge, load, 30_000);
            assert!(
                sent < 1.2 * bits && passed > 0.8 * bits,
                "{bits} bit/s, {queue} ms, {backlog:?}: sent {sent}, passed {passed}"
            );
        }
    }
}

#[test]
fn lanes_are_told_the_rate_of_a_line_whose_deep_queue_has_lost_nothing() {
    let (mut pair, gauge) = link(10, |_| {});
    assert_eq!(gauge.path().rate, None);
    (pair.line[0], pair.queue) = (Some(4_000_000), ms(5_000));
    run(&mut pair, &gauge, Load { flight: 50, backlog: None }, 2_000);
    let path = gauge.path();
    assert!(
        pair.overflowed == 0 && path.rate.is_some_and(|rate| (470_000..=500_000).contains(&rate)),
        "{path:?}"
    );
    assert!((690_000..760_000).contains(&path.feed_rate) && path.least_round_trip < ms(25), "{path:?}");
    run(&mut pair, &gauge, Load { flight: 20, backlog: FRAMES }, 3_000);
    assert!(pair.send(0, LANE, Topic::Plan, "plan"));
    pair.run(ms(40));
    assert_eq!(pair.ends[1].messages.len(), 1, "the queue has drained, though the line is kept full");
    pair.line[0] = None;
    run(&mut pair, &gauge, Load { flight: 50, backlog: None }, 2_000);
    assert_eq!(gauge.path().rate, None);
}

#[test]
fn loss_alone_sets_no_rate() {
    for (loss, burst, backlog) in [(0.05, None, MESSAGES), (0.3, None, FRAMES), (0.45, Some(30.0), None)] {
        let (mut pair, gauge) = link(20, |_| {});
        (pair.loss, pair.burst) = ([loss; 2], burst);
        let (mut limited, backlog) = (0, backlog.filter(|&framed| framed));
        for _ in 0..100 {
            run(&mut pair, &gauge, Load { flight: 100, backlog }, 200);
            limited += usize::from(gauge.path().rate.is_some());
        }
        let told = f64::from(gauge.path().loss);
        assert!(
            limited == 0 && (told - loss).abs() < 0.3 * loss,
            "{loss}: limited {limited} times, told {told}"
        );
    }
}

#[test]
fn a_link_that_fades_to_a_few_datagrams_a_second_under_its_feed_stays_up() {
    for (delay, bits) in [(25, 64_000), (100, 64_000), (100, 40_000)] {
        for (flight, backlog) in [(40, None), (40, MESSAGES), (3, MESSAGES)] {
            let (mut pair, gauge) = link(delay, |_| {});
            pair.run_busy(ms(1_000));
            pair.line = [Some(bits); 2];
            run(&mut pair, &gauge, Load { flight, backlog }, 60_000);
            let cut = pair.now;
            pair.loss = [1.0; 2];
            pair.run(ms(10_000));
            (0..2).for_each(|end| assert!(pair.changed(end, false, cut) < ms(6_000)));
        }
    }
}

/// The first datagram after the fade takes longer to cross than a busy link may be silent.
#[test]
#[should_panic(expected = "known bug: a fade takes the link down")]
fn a_short_link_that_fades_to_a_few_datagrams_a_second_stays_up() {
    let (mut pair, _) = link(1, |_| {});
    pair.run_busy(ms(1_000));
    pair.line = [Some(40_000); 2];
    for _ in 0..30 {
        pair.offer(0, LANE, vec![Bytes::from(vec![0; 1_400]); 3]);
        pair.run(ms(100));
    }
    assert_eq!(
        pair.ends[0].changes.len() + pair.ends[1].changes.len(),
        2,
        "known bug: a fade takes the link down"
    );
}

#[test]
fn a_full_link_sends_by_need_and_starves_nothing() {
    let (mut pair, _) = link(1, |terms| terms.capacity = Some(8_000_000));
    let frames = |priority: Priority, count| vec![Bytes::from(vec![priority as u8; 950]); count];
    for step in 0..200 {
        pair.offer_at(0, LANE, Priority::Backlog, frames(Priority::Backlog, 20));
        pair.offer_at(0, LANE, Priority::Feed, frames(Priority::Feed, 20));
        let sent = Bytes::from(pair.now.0.to_be_bytes().repeat(100));
        let (priority, topic) =
            if step % 2 == 0 { (Priority::Control, Topic::Head) } else { (Priority::Current, Topic::Repair) };
        assert!(pair.ends[0].link.send_with(pair.now, priority.into(), LANE, topic, sent));
        pair.run(ms(10));
    }
    let waits = pair.ends[1]
        .messages
        .iter()
        .map(|(at, .., sent)| at.since(Time(u64::from_be_bytes(*sent.first_chunk().unwrap()))));
    assert!(waits.len() == 200 && waits.clone().all(|wait| wait < ms(3)), "{:?}", waits.max());
    let count =
        |priority: Priority| pair.ends[1].frames.iter().filter(|it| it.2[0] == priority as u8).count();
    let (feed, backlog) = (count(Priority::Feed), count(Priority::Backlog));
    assert!(feed > 1_580 && backlog > 170, "{feed} + {backlog} of 1,800");
}

#[test]
fn a_hole_of_a_current_reader_overtakes_a_backlog_of_the_same_topic() {
    let (mut pair, _) = link(10, |terms| terms.capacity = Some(8_000_000));
    assert!(pair.send(0, LANE, Topic::Repair, vec![0; 2_000_000]));
    pair.run(ms(100));
    assert!(pair.ends[0].link.send_with(
        pair.now,
        Priority::Current.into(),
        LANE,
        Topic::Repair,
        "hole".into()
    ));
    pair.run(ms(13));
    assert_eq!(pair.ends[1].messages[0].3, "hole");
}

#[test]
fn a_link_holds_little_of_each_lanes_backlog() {
    for declared in [Some(8_000_000), None] {
        let (mut pair, gauge) = link(10, |terms| terms.capacity = declared);
        pair.line[0] = Some(8_000_000);
        run(&mut pair, &gauge, Load { flight: 0, backlog: MESSAGES }, 3_000);
        let dropped = gauge.ticket(Priority::Backlog, 1 << 20);
        assert!(matches!(gauge.room(pair.now, Priority::Backlog, 0), Room::At(at) if at > pair.now));
        let other = LaneGauge::new(pair.ends[0].link.gate().clone(), Lane::Stream(StreamId(1)));
        assert!(matches!(other.room(pair.now, Priority::Backlog, 0), Room::Now(_)));
        drop(dropped);
        // Its queue, the line's and the way there.
        pair.run(ms(130 + 50 + 10));
        pair.ends[1].messages.clear();
        pair.run(ms(1_000));
        assert!(pair.ends[1].messages.is_empty(), "{declared:?}");
        assert!(matches!(gauge.room(pair.now, Priority::Backlog, 0), Room::Now(45_000..=128_000)));
    }
}

#[test]
fn a_false_report_can_slow_a_link_and_cannot_stop_it() {
    for word in [0, 1, 1 << 31, u32::MAX] {
        let (mut pair, gauge) = link(5, |_| {});
        for count in 0..100_u32 {
            let numbers =
                [word, word, word, count, count.wrapping_mul(word).wrapping_add(500 * count), 100 * count];
            let pulse = [&[0; 10][..], &[64, 1], numbers.map(u32::to_be_bytes).as_flattened()].concat();
            let sealed = pair.ends[1].channel.as_mut().unwrap().seal_pulse(&pulse);
            pair.ends[0].receive(pair.now, &sealed);
            run(&mut pair, &gauge, Load { flight: 10, backlog: MESSAGES.filter(|_| word == 1) }, 100);
            assert!(gauge.path().rate.is_none_or(|rate| rate >= 1_250));
        }
        assert!(pair.send(0, LANE, Topic::Plan, "plan"));
        pair.run(Duration::from_secs(3));
        assert!(pair.ends[1].messages.iter().any(|message| message.2 == Topic::Plan), "{word}");
    }
}

#[test]
fn at_format_6_pulses_are_as_long_as_ever_and_a_drowned_link_still_slows_down() {
    let (mut pair, gauge) = link(50, |terms| terms.measures = false);
    pair.line[0] = Some(1_000_000);
    let load = Load { flight: 100, backlog: MESSAGES };
    run(&mut pair, &gauge, load, 8_000);
    let (sent, passed) = run(&mut pair, &gauge, load, 30_000);
    assert!(sent < 1.5e6 && passed > 0.4e6, "sent {sent}, passed {passed}");
    let mut pulses =
        pair.ends.iter().flat_map(|end| &end.sent).filter(|datagram| datagram.starts_with(&[1, 2]));
    assert!(pulses.all(|pulse| [33, 1472].contains(&pulse.len())));
}

#[test]
fn a_burst_and_then_single_datagrams_do_not_pass_for_a_slow_line() {
    for carries_log in [false, true] {
        let (mut pair, gauge) = link(1, |terms| terms.carries_log = carries_log);
        for step in 0..200 {
            let bytes = if step % 50 == 0 { 200_000 } else { 600 };
            assert!(pair.send(0, LANE, Topic::Log, vec![0; bytes]));
            pair.run(ms(30));
            assert_eq!(gauge.path().rate, None, "at step {step}");
        }
    }
}

#[test]
fn a_starved_end_does_not_pass_for_a_slow_line() {
    for starved in [0, 1] {
        let (mut pair, gauge) = link(1, |_| {});
        for step in 0..300 {
            pair.ends[starved].lag = ms(step.min(150) * 2);
            pair.offer(0, LANE, vec![Bytes::from(vec![0; 1_400]); if step % 20 == 0 { 100 } else { 1 }]);
            assert!(pair.send(0, LANE, Topic::Repair, vec![0; 30]));
            pair.run(ms(30));
            assert_eq!(gauge.path().rate, None, "at step {step}");
        }
    }
}

#[test]
fn runs_of_loss_never_lower_the_rate() {
    for (delay, burst) in [(8, 9), (8, 30), (660, 9), (660, 30)] {
        let (mut pair, idle) = link(delay, |terms| (terms.capacity, terms.burst) = (Some(8_000_000), 60));
        pair.ends.iter().for_each(|end| end.link.gate().set_sparse(true));
        (pair.line, pair.loss, pair.burst) = ([Some(8_000_000); 2], [0.45; 2], Some(burst.into()));
        for step in 0..600 {
            // Answers come in clumps.
            assert!(pair.send(0, LANE, Topic::Repair, vec![0; if step % 20 == 0 { 60_000 } else { 2_000 }]));
            pair.run(ms(100));
            let room = idle.room(pair.now, Priority::Backlog, 0);
            assert!(
                matches!(room, Room::Now(50_000..)),
                "{delay} ms, runs of {burst}, step {step}: {room:?}"
            );
        }
    }
}

#[test]
fn a_fast_link_holds_no_more_than_a_few_megabytes() {
    let (pair, gauge) = link(10, |terms| terms.capacity = Some(10_000_000_000));
    assert_eq!(gauge.room(pair.now, Priority::Backlog, 0), Room::Now(rankcast_wire::flow::MOST_HELD));
}

/// The bits a second that a line takes from a backlog, if it has 0.4 Mbit/s for 2 s in every 3 and 50 in the third. Its token
/// bucket holds so many milliseconds.
fn passed_by_a_flapping_line(tokens: u64) -> f64 {
    let (mut pair, gauge) = link(1, |terms| terms.capacity = Some(50_000_000));
    let load = Load { flight: 7, backlog: MESSAGES };
    (pair.line[0], pair.tokens) = (Some(400_000), ms(tokens));
    run(&mut pair, &gauge, load, 5_000);
    let mut passed = 0.0;
    for (bits, span) in [(50_000_000, 1_000), (400_000, 2_000)].repeat(8) {
        pair.line[0] = Some(bits);
        passed += run(&mut pair, &gauge, load, span).1 * span as f64 / 24_000.0;
    }
    passed
}

#[test]
fn the_good_seconds_of_a_flapping_line_are_used() {
    let passed = passed_by_a_flapping_line(0);
    assert!(passed > 10e6, "{passed}");
}

#[test]
fn the_good_seconds_of_a_flapping_shaper_are_used() {
    // Its bucket holds two datagrams.
    let passed = passed_by_a_flapping_line(60);
    assert!(passed > 2e6, "{passed}");
}

/// A link with a backlog of frames, which has had the time to learn a shaper of so many `bits` a second. Its `queue` and its
/// bucket of `tokens` are in milliseconds.
fn shaped(delay: u64, bits: u64, queue: u64, tokens: u64) -> (Pair, Arc<LaneGauge>, Load) {
    let (mut pair, gauge) = link(delay, |terms| terms.capacity = Some(50_000_000));
    let load = Load { flight: 2, backlog: FRAMES };
    (pair.line[0], pair.queue, pair.tokens) = (Some(bits), ms(queue), ms(tokens));
    run(&mut pair, &gauge, load, 8_000);
    (pair, gauge, load)
}

#[test]
fn a_good_second_after_a_long_fade_is_used_whatever_the_bucket() {
    for (bits, queue) in [(400_000, 0), (400_000, 50), (4_000_000, 0), (4_000_000, 50)] {
        for tokens in [60, 250, 1_300] {
            let (mut pair, gauge, load) = shaped(1, bits, queue, tokens);
            let (sent, passed) = run(&mut pair, &gauge, load, 20_000);
            let case = format!("{bits} bit/s, a queue of {queue} ms, a bucket of {tokens} ms");
            assert!(
                sent < 1.2 * bits as f64 && passed > 0.9 * bits as f64,
                "{case}: sent {sent}, passed {passed}"
            );
            let mut good = 0.0;
            for spell in 0..5 {
                pair.line[0] = Some(50_000_000);
                good += run(&mut pair, &gauge, load, 1_000).1 / 5.0;
                pair.line[0] = Some(bits);
                run(&mut pair, &gauge, load, 6_000 + 170 * spell);
            }
            assert!(good > 8e6, "{case}: {good}");
        }
    }
}

#[test]
fn a_shapers_rate_is_left_behind_on_a_long_or_lossy_path_and_for_a_line_that_is_little_wider() {
    for (delay, loss, tokens, bits) in
        [(100, 0.0, 60, 50e6), (20, 0.2, 60, 50e6), (20, 0.0, 60, 3e6), (20, 0.0, 0, 3e6)]
    {
        let (mut pair, gauge, load) = shaped(delay, 2_000_000, 50, 60);
        pair.loss = [loss; 2];
        run(&mut pair, &gauge, load, 5_000);
        (pair.line[0], pair.tokens) = (Some(bits as u64), ms(tokens));
        run(&mut pair, &gauge, load, 12_000);
        let passed = run(&mut pair, &gauge, load, 3_000).1;
        assert!(passed > 0.85 * bits, "{delay} ms, loss {loss}, a bucket of {tokens} ms: {passed} of {bits}");
    }
}

#[test]
fn false_tallies_cannot_stop_a_shaped_link() {
    for word in [0_u32, 1, 1 << 30, 1 << 31, u32::MAX] {
        let (mut pair, gauge, load) = shaped(1, 4_000_000, 50, 60);
        for count in 0..100_u32 {
            let numbers = [500_000, 500_000, 0, 0, 0, 0, count.wrapping_mul(word), word.rotate_left(count)];
            let pulse = [&[0; 10][..], &[64, 3], numbers.map(u32::to_be_bytes).as_flattened()].concat();
            let sealed = pair.ends[1].channel.as_mut().unwrap().seal_pulse(&pulse);
            pair.ends[0].receive(pair.now, &sealed);
            run(&mut pair, &gauge, load, 30);
        }
        let passed = run(&mut pair, &gauge, load, 3_000).1;
        assert!(passed > 3e6, "{word}: {passed}");
    }
}

/// A parent holds an expired batch for about 7 s, while its child waits for it.
#[test]
fn a_shaper_that_let_only_a_trickle_through_is_found_wide_within_five_seconds() {
    for (delay, bits, queue) in
        [(20, 120_000, 50), (100, 120_000, 0), (100, 120_000, 1_000), (100, 64_000, 50)]
    {
        for seed in 0..12 {
            let (mut pair, gauge) = link(delay, |_| {});
            (pair.random, pair.loss) = (SeedableRng::seed_from_u64(seed), [0.01; 2]);
            // Its bucket holds 8 kB.
            (pair.line[0], pair.queue, pair.tokens) = (Some(bits), ms(queue), ms(64_000_000 / bits));
            let load = Load { flight: 0, backlog: MESSAGES };
            run(&mut pair, &gauge, Load { flight: 2, backlog: None }, 3_000);
            run(&mut pair, &gauge, load, 15_000);
            let (sent, passed) = run(&mut pair, &gauge, load, 20_000 + 530 * seed);
            let case = format!("{delay} ms, {bits} bit/s, a queue of {queue} ms, seed {seed}");
            assert!(
                sent < 1.2 * bits as f64 && passed > 0.9 * bits as f64,
                "{case}: sent {sent}, passed {passed}"
            );
            pair.line[0] = Some(50_000_000);
            let is_found = (0..50).any(|_| {
                run(&mut pair, &gauge, load, 100);
                gauge.path().rate.is_none()
            });
            assert!(is_found, "{case}");
        }
    }
}
