use std::time::Duration;

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rankcast_wire::{Time, Topic};

use crate::pair::{LANE, Pair, ms};

fn go(seed: u64, declared: u64, bits: u64, delay: u64, stall: u64) -> (usize, u128) {
    let mut pair = Pair::new(|terms| (terms.round_trip, terms.capacity) = (ms(2 * delay), Some(declared)));
    (pair.delay, pair.random) = (ms(delay), SeedableRng::seed_from_u64(seed));
    pair.run(ms(3_000));
    (pair.line, pair.queue) = ([Some(bits); 2], ms(10_000));
    let message = Bytes::from(vec![0; 10_000]);
    for _ in 0..60 {
        let stall = pair.random.random_range(0..=stall);
        while pair.send(0, LANE, Topic::Repair, message.clone()) {}
        pair.offer(0, LANE, vec![pair.now.0.to_be_bytes().to_vec().into()]);
        pair.ends[1].paused = true;
        pair.run(ms(stall));
        pair.ends[1].paused = false;
        pair.run(ms(200 - stall));
    }
    let sent_at = |frame: &Bytes| Time(u64::from_be_bytes(frame[..8].try_into().unwrap()));
    let waits = pair.ends[1].frames.iter().rev().take(20).map(|(at, _, frame)| at.since(sent_at(frame)));
    let wait: Duration = waits.sum::<Duration>() / 20 - pair.delay;
    (pair.ends[1].messages.len() * 10_000 * 100 / 12 * 8 / bits as usize, wait.as_millis())
}

#[test]
fn table() {
    for (declared, bits) in [(12, 12), (12, 3), (1000, 80)] { for delay in [30] { for stall in [199] {
        println!("{declared}/{bits} d{delay} s{stall} {:?}", [1, 2, 3, 4, 5, 6].map(|seed| go(seed, declared * 1_000_000, bits * 1_000_000, delay, stall)));
    }}}
}
