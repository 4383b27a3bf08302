//! A neighbour that holds its link's key, and says what it likes in its pulses and soft state, while it is sent messages
//! and frames as fast as the link allows.
//!
//! An input is a script. Each turn takes one step of it: the milliseconds that pass, which of the honest
//! end's datagrams are lost, a length, and that many bytes, which are sealed as both.

use std::time::Duration;

use rankcast_wire::Time;

use crate::link::{End, ends};

const MOST_STEPS: usize = 200;
/// Messages a turn. They fill the smallest window, so that reports bear on what is sent.
const LOAD: usize = 8;
const CALM_TURN: Duration = Duration::from_millis(5);
const RECOVERY: Duration = Duration::from_secs(30);

pub fn seeds() -> Vec<Vec<u8>> {
    let step = |millis, lost, flags, wait: u32, missing| {
        [&[millis, lost, 10, flags][..], &wait.to_be_bytes(), &wait.to_be_bytes(), &[missing]].concat()
    };
    let reports = [(0, 0), (900, 5), (30_000, 100), (u32::MAX, u8::MAX)];
    let script = |(millis, lost, flags)| {
        reports.map(|(wait, missing)| step(millis, lost, flags, wait, missing).repeat(6)).concat()
    };
    let soft =
        |serial| [&[1, 0, 20, 128, 0, 0, serial][..], &[0, 2, 0, 0, 1, 7, 7].repeat(2), &[0, 0]].concat();
    let scripts = [(1, 0, 0), (1, 0x11, 1), (20, 0x55, 4), (0, 0, 15), (200, 0xfe, 2)].map(script);
    scripts.into_iter().chain([[0, 1, 9, 2].map(soft).concat()]).collect()
}

/// One round trip. Bit `n % 8` of `lost` drops the honest end's `n`th datagram.
fn exchange([honest, hostile]: &mut [End; 2], now: Time, lost: u8) {
    let kept = honest.turn(now, LOAD).into_iter().enumerate().filter(|(n, _)| lost >> (n % 8) & 1 == 0);
    hostile.inbound.extend(kept.map(|(_, datagram)| datagram));
    honest.inbound.extend(hostile.turn(now, 0));
}

/// Runs an honest link until a new message has crossed it.
fn carries(ends: &mut [End; 2], now: &mut Time) {
    let (before, limit) = (ends[1].messages, *now + RECOVERY);
    while ends[1].messages < before + LOAD {
        assert!(*now < limit, "the link carries nothing");
        *now = *now + CALM_TURN;
        exchange(ends, *now, 0);
    }
}

pub fn run(mut script: &[u8]) {
    let mut now = Time(1_000_000);
    let mut ends = ends(now);
    carries(&mut ends, &mut now);
    for _ in 0..MOST_STEPS {
        let Some(&[millis, lost, len]) = script.split_off(..3) else { break };
        let pulse = script.split_off(..script.len().min(len.into())).unwrap_or_default();
        if let Some(forged) = ends[1].channel.as_mut().map(|channel| channel.seal_pulse(pulse)) {
            // It takes the place of the true pulses, which start with the same slot.
            ends[0].inbound.retain(|datagram| !datagram.starts_with(&forged[..2]));
            ends[0].inbound.push_front(forged);
        }
        if let [honest @ End { channel: Some(_), .. }, End { channel: Some(channel), .. }] = &mut ends {
            honest.take_soft(now, [pulse; 2].map(|body| channel.seal_soft(body)));
        }
        let grants = ends[1].channel.as_mut().map(|channel| channel.seal_false_grants(pulse));
        ends[0].inbound.extend(grants);
        now = now + Duration::from_millis(millis.into());
        exchange(&mut ends, now, lost);
    }
    carries(&mut ends, &mut now);
}
