use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use rankcast_link::{Kind, runs};
use rankcast_topology::StreamId;
use rankcast_wire::{Lane, MAX_MESSAGE_BYTES, Topic};

use crate::pair::{LANE, Pair, ms};

#[test]
fn messages_arrive_whole_once_and_in_order_on_every_lane() {
    let mut pair = Pair::settled(|_| {});
    (pair.loss, pair.damage, pair.duplicates, pair.jitter) = ([0.05; 2], 0.01, 0.05, ms(3));
    let mut sent = Vec::new();
    for number in 0..3_000_u32 {
        let lane = Lane::Stream(StreamId(pair.random.random()));
        let topic = [Topic::Plan, Topic::Log, Topic::Repair][pair.random.random_range(0..3)];
        let message = Bytes::from(number.to_be_bytes().repeat(pair.random.random_range(0..1_000)));
        assert!(pair.send(1, lane, topic, message.clone()));
        sent.push((lane, topic, message));
    }
    pair.run(ms(2_000));
    let mut got: Vec<_> =
        pair.ends[0].messages.drain(..).map(|(_, lane, topic, bytes)| (lane, topic, bytes)).collect();
    [&mut sent, &mut got].into_iter().for_each(|all| all.sort_by_key(|&(lane, topic, _)| (lane, topic)));
    assert!(sent == got);
}

#[test]
fn the_largest_message_crosses_and_a_full_queue_or_a_down_link_refuses() {
    let mut pair = Pair::new(|_| {});
    assert!(!pair.send(0, LANE, Topic::Log, "early"));
    pair.run(ms(100));
    assert!(!pair.send(0, LANE, Topic::Repair, vec![1; MAX_MESSAGE_BYTES + 1]));
    let largest = Bytes::from(vec![1; MAX_MESSAGE_BYTES]);
    let accepted = (0..10).filter(|_| pair.send(0, LANE, Topic::Evidence, largest.clone())).count();
    assert!(
        pair.send(0, Lane::Mesh, Topic::Evidence, "another lane")
            && pair.send(0, LANE, Topic::Head, "another topic")
    );
    pair.run(ms(500));
    assert_eq!((accepted, pair.ends[1].messages.len()), (2, 4));
    assert!(pair.ends[1].messages[3].3 == largest);
    let repairs = (0..10).filter(|_| pair.send(0, LANE, Topic::Repair, largest.clone())).count();
    assert_eq!(repairs, 8, "one lane's repairs may fill the whole topic's queue");
    assert!(pair.send(0, Lane::Mesh, Topic::Repair, "another lane"));
    pair.run(ms(1000));
    let mut repairs = pair.ends[1].messages[4..].iter().map(|message| message.3.len());
    assert!(
        repairs.clone().count() == 9 && repairs.next_back() == Some(MAX_MESSAGE_BYTES),
        "it waits for none"
    );
}

#[test]
fn an_urgent_topic_overtakes_a_backlog() {
    let mut pair = Pair::settled(|terms| terms.capacity = Some(100_000_000));
    assert!(pair.send(0, LANE, Topic::Repair, vec![0; 8_000_000]));
    pair.run(ms(100));
    pair.send(0, LANE, Topic::Plan, "plan");
    pair.run(ms(4));
    assert!(matches!(pair.ends[1].messages[..], [(_, _, Topic::Plan, _)]));
}

#[test]
fn a_log_at_100_mb_a_second_rides_out_one_percent_loss() {
    let mut pair = Pair::settled(|_| {});
    pair.loss = [0.01; 2];
    let (flight, mut sent) = (Bytes::from(vec![7; 200_000]), Vec::new());
    for _ in 0..400 {
        sent.push(pair.now);
        assert!(pair.send(0, LANE, Topic::Log, flight.clone()));
        pair.run(ms(2));
    }
    pair.run(ms(100));
    let mut took: Vec<_> =
        pair.ends[1].messages.iter().zip(sent).map(|(got, sent)| got.0.since(sent)).collect();
    took.sort();
    assert_eq!(took.len(), 400);
    assert!(took[395] < ms(8), "median {:?}, p99 {:?}", took[200], took[395]);
}

#[test]
fn a_lost_small_log_message_is_sent_again_at_the_probe_timeout() {
    let mut pair = Pair::settled(|_| {});
    pair.max_datagram = 100;
    pair.send(0, LANE, Topic::Log, vec![0; 500]);
    pair.run(ms(0));
    pair.max_datagram = 1472;
    pair.run(ms(9));
    assert_eq!(pair.ends[1].messages.len(), 1);
}

#[test]
fn a_lost_last_packet_is_sent_again_within_two_round_trips() {
    let mut pair = Pair::settled(|_| {});
    pair.max_datagram = 100;
    pair.send(0, LANE, Topic::Log, vec![0; 2_000]);
    pair.run(ms(0));
    pair.max_datagram = 1472;
    pair.run(ms(2));
    assert!(pair.ends[1].messages.is_empty());
    pair.run(ms(2));
    assert_eq!(pair.ends[1].messages.len(), 1);
}

#[test]
fn an_undeclared_bottleneck_is_filled_and_not_swamped() {
    let mut pair = Pair::settled(|_| {});
    // 14 MB a second, where the window allows for 400.
    pair.bottleneck = Duration::from_micros(100);
    (0..14).for_each(|_| assert!(pair.send(0, LANE, Topic::Repair, vec![0; 1_000_000])));
    pair.run(ms(1_150));
    let sent: usize = pair.ends[0].sent.iter().map(Vec::len).sum();
    assert_eq!(pair.ends[1].messages.len(), 14);
    assert!(sent < 21_000_000, "{sent} bytes sent");
    pair.assert_never_down();
}

#[test]
fn a_flood_of_tiny_messages_is_handed_over_a_little_at_a_time_and_none_is_lost() {
    for len in [0, 1, 4] {
        let mut pair = Pair::settled(|terms| terms.carries_log = true);
        let flood: Vec<_> = (0..50_000_u32).map(|n| Bytes::from(n.to_le_bytes()[..len].to_vec())).collect();
        flood.iter().for_each(|message| assert!(pair.send(0, Lane::Mesh, Topic::Gossip, message.clone())));
        // The first packets are lost, so all the others wait behind them.
        pair.loss = [1.0, 0.0];
        pair.run(ms(0));
        pair.loss = [0.0; 2];
        pair.run(ms(500));
        pair.assert_never_down();
        let got = &pair.ends[1].messages;
        assert!(got.iter().map(|message| &message.3).eq(&flood));
        let most = got.chunk_by(|a, b| a.0 == b.0).map(<[_]>::len).max();
        assert!(most < Some(1_000), "{most:?} messages of {len} B in one round");
    }
}

#[test]
fn an_end_that_takes_messages_more_slowly_than_they_come_keeps_its_session_and_hears_other_topics() {
    let mut pair = Pair::settled(|terms| terms.carries_log = true);
    let (message, mut sent, mut got) = (Bytes::from(vec![0; 500]), 0, 0);
    let mut round = |pair: &mut Pair| {
        pair.ends[1].paused = true;
        pair.run(ms(2) - Duration::from_micros(1));
        pair.ends[1].paused = false;
        pair.now = pair.now + Duration::from_micros(1);
        pair.run(ms(0));
        let topics: Vec<_> = pair.ends[1].messages.drain(..).map(|message| message.2).collect();
        got += topics.iter().filter(|&&topic| topic == Topic::Repair).count();
        topics
    };
    for number in 0..300 {
        sent += (0..2_000).take_while(|_| pair.send(0, LANE, Topic::Repair, message.clone())).count();
        round(&mut pair);
        if number == 50 {
            pair.send(0, LANE, Topic::Plan, "plan");
            assert!((0..5).any(|_| round(&mut pair).contains(&Topic::Plan)));
        }
    }
    pair.run(ms(3_000));
    pair.assert_never_down();
    assert_eq!(got + pair.ends[1].messages.len(), sent);
}

/// The size of the datagrams in which the end of a large message crosses now.
fn usual_datagram(pair: &mut Pair) -> usize {
    let (sent, got) = (pair.ends[0].sent.len(), pair.ends[1].messages.len());
    assert!(pair.send(0, LANE, Topic::Gossip, vec![1; 200_000]));
    pair.run(ms(10_000));
    assert_eq!(pair.ends[1].messages.len(), got + 1);
    let is_message =
        |datagram: &&Vec<u8>| runs(datagram, datagram.len()).all(|(kind, _)| matches!(kind, Kind::Messages));
    let sizes = pair.ends[0].sent[sent..].iter().filter(is_message).map(Vec::len);
    let mut last = Vec::from_iter(sizes.filter(|&size| size > 1000).rev().take(50));
    last.sort();
    last[last.len() / 2]
}

#[test]
fn messages_cross_a_path_that_is_narrower_than_declared_and_fill_their_datagrams_once_it_widens() {
    let mut pair = Pair::settled(|_| {});
    let full = usual_datagram(&mut pair);
    // The topology that corrects the MTU must come this way.
    pair.max_datagram = 1300;
    assert!(usual_datagram(&mut pair) <= 1300);
    pair.max_datagram = 65_535;
    pair.run(ms(130_000));
    assert_eq!(usual_datagram(&mut pair), full);
}

#[test]
fn a_spell_of_bursty_loss_does_not_shrink_datagrams_for_good() {
    let mut pair = Pair::settled(|_| {});
    let full = usual_datagram(&mut pair);
    (pair.loss, pair.burst) = ([0.4; 2], Some(2.0));
    for _ in 0..300 {
        pair.send(0, LANE, Topic::Log, vec![1; 1_400]);
        pair.run(ms(50));
    }
    pair.loss = [0.0; 2];
    pair.run(ms(130_000));
    assert_eq!(usual_datagram(&mut pair), full);
}

#[test]
fn a_lone_message_that_is_lost_comes_soon_whatever_its_session_lost_at_the_start() {
    for seed in 0..20 {
        let mut pair = Pair::new(|_| {});
        (pair.random, pair.loss) = (rand::SeedableRng::seed_from_u64(seed), [0.3; 2]);
        pair.run(ms(100));
        pair.loss = [0.0; 2];
        for _ in 0..100 {
            pair.send(0, LANE, Topic::Receipt, "early");
            pair.run(ms(50));
        }
        pair.loss[0] = 1.0;
        pair.send(0, LANE, Topic::Receipt, "lost");
        pair.run(ms(1));
        pair.loss[0] = 0.0;
        pair.run(ms(20));
        assert_eq!(pair.ends[1].messages.last().unwrap().3, "lost", "seed {seed}");
    }
}
