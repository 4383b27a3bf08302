use std::time::Duration;

use bytes::Bytes;
use rankcast_link::FullSize;
use rankcast_topology::StreamId;
use rankcast_wire::{Lane, REPAIR_FRAME, Topic, is_repair};

use crate::pair::{LANE, NAMES, Pair, ms};

const QUIET: Lane = Lane::Stream(StreamId(1));
/// 80 Mbit/s.
const BYTES_A_SECOND: f64 = 10e6;

/// Offers these shares of the capacity for 2 s. Returns the shares that frames and messages took.
fn load(frames: f64, messages: f64) -> (Pair, f64, f64) {
    let mut pair = Pair::settled(|terms| terms.capacity = Some(8 * BYTES_A_SECOND as u64));
    let (before, frame) = (pair.ends[0].sent.len(), Bytes::from(vec![0; 950]));
    for _ in 0..200 {
        pair.offer(0, LANE, vec![frame.clone(); (frames * 100.0) as usize]);
        pair.offer(0, QUIET, vec![pair.now.0.to_be_bytes().to_vec().into()]);
        pair.send(0, LANE, Topic::Repair, vec![0; (messages * 100e3) as usize]);
        pair.run(ms(10));
    }
    let share = |quic: bool| {
        let sent = pair.ends[0].sent[before..].iter().filter(|datagram| (datagram[0] >= 0x40) == quic);
        sent.map(|datagram| datagram.len() + 28).sum::<usize>() as f64 / (2.0 * BYTES_A_SECOND)
    };
    let (frames, messages) = (share(false), share(true));
    assert!(frames + messages < 1.01, "{frames} + {messages}");
    pair.assert_never_down();
    (pair, frames, messages)
}

#[test]
fn frames_go_first_and_messages_take_what_is_idle() {
    let (pair, frames, messages) = load(0.6, 2.0);
    assert_eq!(pair.ends[0].link.gate().take_shed(), 0);
    assert!(frames > 0.59 && frames + messages > 0.98, "{frames} + {messages}");
}

#[test]
fn messages_keep_their_floor_under_a_flood_of_frames() {
    let (_, frames, messages) = load(3.0, 2.0);
    assert!((0.09..0.12).contains(&messages) && frames > 0.87, "{frames} + {messages}");
}

#[test]
fn a_flood_is_shed_and_does_not_delay_a_quiet_stream() {
    let (mut pair, frames, _) = load(3.0, 0.0);
    assert!(frames > 0.98 && pair.ends[0].link.gate().take_shed() > 35_000);
    pair.run(ms(150));
    assert_eq!(pair.ends[0].link.gate().deadline(), None, "stale frames are not kept");
    let quiet = pair.ends[1].frames.iter().filter(|(_, lane, _)| *lane == QUIET);
    let waits: Vec<_> =
        quiet.map(|(at, _, sent)| at.0 - u64::from_be_bytes(sent[..].try_into().unwrap())).collect();
    assert!(waits.len() == 200 && waits.iter().all(|&us| us < 7_000), "{waits:?}");
}

#[test]
fn a_nearly_full_link_makes_up_for_late_timers() {
    let mut pair = Pair::settled(|terms| terms.capacity = Some(8 * BYTES_A_SECOND as u64));
    for _ in 0..200 {
        pair.offer(0, LANE, vec![Bytes::from(vec![0; 950]); 180]);
        pair.ends[0].paused = true;
        pair.run(ms(15));
        pair.ends[0].paused = false;
        pair.run(ms(5));
    }
    pair.run(ms(20));
    assert_eq!(pair.ends[1].frames.len(), 200 * 180);
}

#[test]
fn repairs_take_only_what_live_frames_leave() {
    let mut pair = Pair::settled(|terms| terms.capacity = Some(8 * BYTES_A_SECOND as u64));
    for _ in 0..200 {
        pair.offer(0, LANE, vec![Bytes::from(vec![REPAIR_FRAME; 950]); 100]);
        pair.offer(0, LANE, vec![Bytes::from(vec![0; 950]); 70]);
        pair.run(ms(10));
    }
    let repairs = pair.ends[1].frames.iter().filter(|(_, _, frame)| is_repair(frame)).count();
    let live = pair.ends[1].frames.len() - repairs;
    assert!(live > 198 * 70 && repairs > 200 * 27, "{live} + {repairs}");
}

/// Ends that have not met, on lines of these declared kbit/s with 50 ms of queue, and the time of a full datagram.
fn slow(kbit: [u64; 2], mtu: usize) -> (Pair, Duration) {
    let mut pair = Pair::new(|terms| {
        let near = usize::from(!terms.dials);
        terms.capacity = Some(1_000 * kbit[near]);
        terms.far_capacity = Some(1_000 * kbit[1 - near]);
        (terms.mtu, terms.max_datagram) = (mtu, mtu - 28);
    });
    (pair.line, pair.queue) = (kbit.map(|kbit| Some(1_000 * kbit)), ms(50));
    (pair, ms(8 * mtu as u64 / kbit[0].min(kbit[1])))
}

/// From the least capacity that a topology may declare.
const SLOW: [([u64; 2], usize); 9] = [
    ([10; 2], 1500),
    ([10; 2], 9000),
    ([64; 2], 1500),
    ([128; 2], 1500),
    ([300; 2], 1500),
    ([1_300; 2], 9000),
    ([128; 2], 9000),
    ([64, 100_000], 1500),
    ([100_000, 64], 1500),
];

#[test]
fn a_slow_link_comes_up_and_stays_up_and_never_overflows_its_line() {
    for (kbit, mtu) in SLOW {
        let (mut pair, datagram) = slow(kbit, mtu);
        pair.run(ms(300) + 8 * datagram);
        assert_eq!(pair.up(), [true; 2], "{kbit:?} kbit/s, MTU {mtu}");
        let full = FullSize { inbound: true, outbound: true };
        assert!(pair.ends.iter().all(|end| end.link.full_size() == full), "{kbit:?} kbit/s, MTU {mtu}");
        // Each way, frames and messages are offered a third of the slower line each.
        for _ in 0..100 {
            for end in 0..2 {
                pair.offer(end, LANE, vec![Bytes::from(vec![0; mtu - 50])]);
                assert!(pair.send(end, LANE, Topic::Repair, vec![0; mtu]));
            }
            pair.run(3 * datagram);
        }
        pair.run(20 * datagram);
        let got = pair.ends.each_ref().map(|end| (end.frames.len(), end.messages.len()));
        assert_eq!((got, pair.overflowed), ([(100, 100); 2], 0), "{kbit:?} kbit/s, MTU {mtu}");
        pair.run(ms(60_000));
        pair.assert_never_down();
    }
}

#[test]
fn a_slow_link_rides_out_loss_and_floods_and_comes_back_after_a_cut_or_a_restart() {
    for (kbit, mtu) in SLOW {
        let (mut pair, datagram) = slow(kbit, mtu);
        let up_after = |pair: &mut Pair, span| {
            pair.run(span);
            pair.up()
        };
        assert_eq!(up_after(&mut pair, ms(300) + 8 * datagram), [true; 2]);
        pair.loss = [0.1; 2];
        for _ in 0..500 {
            pair.offer(0, LANE, vec![Bytes::from(vec![0; mtu - 50]); 2]);
            pair.run(datagram);
        }
        pair.assert_never_down();
        pair.loss = [1.0; 2];
        assert_eq!(up_after(&mut pair, ms(2_000) + 20 * datagram), [false; 2], "{kbit:?} kbit/s, MTU {mtu}");
        pair.loss = [0.0; 2];
        assert_eq!(up_after(&mut pair, ms(400) + 12 * datagram), [true; 2], "{kbit:?} kbit/s, MTU {mtu}");
        for (end, name) in NAMES.into_iter().enumerate() {
            pair.run(20 * datagram);
            pair.restart(end, &[name]);
            pair.run(ms(400) + 25 * datagram);
            assert!(pair.ends[end].link.is_up(), "{kbit:?} kbit/s, MTU {mtu}, end {end}");
        }
    }
}
