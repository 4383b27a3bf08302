use bytes::Bytes;
use rankcast_topology::StreamId;
use rankcast_wire::{Lane, REPAIR_FRAME, Topic, is_repair};

use crate::pair::{LANE, Pair, ms};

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
