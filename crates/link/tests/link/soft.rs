use bytes::Bytes;
use rankcast_link::Terms;
use rankcast_wire::{BEAT, Topic, flow::Priority};

use crate::pair::{LANE, Pair, ms};

/// Says so many numbers as soft state, 100 ms apart. Returns those that came, in order of size.
fn say(pair: &mut Pair, count: u32) -> Vec<u32> {
    pair.ends[1].messages.clear();
    for number in 0..count {
        let message = Bytes::copy_from_slice(&number.to_be_bytes());
        pair.ends[0].link.send_soft(pair.now, LANE, Topic::Head, message);
        pair.run(ms(100));
    }
    pair.run(ms(5_000));
    let mut came = Vec::from_iter(
        pair.ends[1].messages.iter().map(|it| u32::from_be_bytes(it.3[..].try_into().unwrap())),
    );
    came.sort_unstable();
    came
}

#[test]
fn soft_state_that_can_wait_takes_the_place_of_a_pulse_and_is_not_acknowledged() {
    let mut pair = Pair::settled(|_| {});
    pair.run(ms(10_000));
    let before = [0, 1].map(|end| pair.ends[end].sent.len());
    for _ in 0..100 {
        let due = pair.ends[0].link.next_beat(pair.now, BEAT);
        pair.ends[0].link.send_soft(due, LANE, Topic::Head, "still here".into());
        pair.run(ms(100));
    }
    let sent = [0, 1].map(|end| pair.ends[end].sent.len() - before[end]);
    assert!(sent[0] <= 2 * 23 && sent[1] <= 23, "{sent:?}");
    pair.run(BEAT);
    assert_eq!(pair.ends[1].messages.len(), 100);
    pair.assert_never_down();
}

#[test]
fn soft_state_comes_once_over_a_link_that_reorders_and_repeats() {
    let mut pair = Pair::settled(|_| {});
    (pair.jitter, pair.duplicates) = (ms(20), 0.3);
    assert!(say(&mut pair, 300).into_iter().eq(0..300));
}

#[test]
fn little_soft_state_is_lost_whatever_the_link_loses() {
    for (loss, burst) in [(0.01, None), (0.1, None), (0.3, None), (0.05, Some(8.0))] {
        let mut pair = Pair::settled(|_| {});
        (pair.loss, pair.burst) = ([loss; 2], burst);
        let came = say(&mut pair, 2000).len();
        assert!(came >= 1985, "{came} at {loss} in runs of {burst:?}");
    }
}

#[test]
fn none_is_lost_on_a_link_that_declares_heavy_loss_or_bursts_or_is_metered() {
    let kinds: [fn(&mut Terms); 3] = [|it| it.loss_permille = 200, |it| it.burst = 4, |it| it.metered = true];
    for kind in kinds {
        let mut pair = Pair::settled(kind);
        pair.loss = [0.2; 2];
        assert!(say(&mut pair, 300).into_iter().eq(0..300));
    }
}

#[test]
fn soft_state_of_any_size_and_amount_arrives_through_a_bottleneck() {
    let mut pair = Pair::settled(|_| {});
    (pair.bottleneck, pair.queue) = (ms(1), ms(50));
    for len in 0..2000 {
        let due = pair.ends[0].link.next_beat(pair.now, BEAT);
        pair.ends[0].link.send_soft(due, LANE, Topic::Gossip, vec![7; len].into());
    }
    pair.run(ms(10_000));
    let mut lens = Vec::from_iter(pair.ends[1].messages.iter().map(|it| it.3.len()));
    lens.sort_unstable();
    assert!(lens.into_iter().eq(0..2000));
}

/// A link of format 7, on which the log says so many things 5 ms apart. One in `every` is no beat. Returns what came.
fn beat(count: u32, every: u32, path: impl Fn(&mut Pair)) -> (Pair, Vec<u32>) {
    let mut pair = Pair::settled(|terms| (terms.carries_log, terms.measures) = (true, true));
    path(&mut pair);
    for number in 1..=count {
        let message = Bytes::copy_from_slice(&number.to_be_bytes());
        match number % every {
            0 => assert!(pair.send(0, LANE, Topic::Log, message)),
            _ => assert!(pair.ends[0].link.send_in_turn(
                pair.now,
                Priority::of(Topic::Log).into(),
                LANE,
                message
            )),
        }
        pair.run(ms(if number % 4 == 0 { 100 } else { 5 }));
    }
    pair.run(ms(1_000));
    let came =
        pair.ends[1].messages.iter().map(|it| u32::from_be_bytes(it.3[..].try_into().unwrap())).collect();
    (pair, came)
}

#[test]
fn the_logs_beats_are_not_acknowledged() {
    let answers = |every| {
        let (pair, came) = beat(400, every, |_| {});
        assert!(came.into_iter().eq(1..=400));
        pair.ends[1].sent.len()
    };
    assert!(answers(u32::MAX) + 350 < answers(1));
}

#[test]
fn the_logs_beats_keep_their_place_on_a_link_that_reorders() {
    let (pair, came) = beat(2000, 7, |pair| (pair.jitter, pair.duplicates) = (ms(20), 0.1));
    assert!(came.is_sorted_by(|one, next| one < next));
    assert!((7..=2000).step_by(7).all(|number| came.contains(&number)));
    assert!((1500..2000).contains(&came.len()), "only those that were overtaken are lost: {}", came.len());
    pair.assert_never_down();
}
