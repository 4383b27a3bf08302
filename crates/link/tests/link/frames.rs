use bytes::Bytes;
use rankcast_link::{Channel, Cipher, Kind, runs};
use rankcast_wire::Lane;

use crate::pair::{LANE, NAMES, Pair, ms};

#[test]
fn frames_arrive_on_their_lane_and_the_largest_fills_the_mtu() {
    let mut pair = Pair::settled(|_| {});
    let frames: Vec<Bytes> = [1450, 1450, 7, 0, 900].map(|len| vec![len as u8; len].into()).into();
    pair.offer(0, LANE, [&frames[..], &[vec![0; 1451].into()]].concat());
    pair.offer(1, Lane::Audit, frames.clone());
    pair.run(ms(2));
    for (end, lane) in pair.ends.iter().zip([Lane::Audit, LANE]) {
        assert!(
            end.frames.iter().map(|(_, lane, frame)| (*lane, frame)).eq(frames.iter().map(|f| (lane, f)))
        );
        assert_eq!(end.sent.iter().map(Vec::len).max(), Some(1500 - 28));
    }
    assert_eq!(pair.ends[0].link.gate().take_shed(), 1);
}

#[test]
fn ends_that_offer_different_ciphers_agree_on_one_that_refuses_any_altered_byte() {
    static ALL: [Cipher; 3] = [Cipher::Aegis128X4, Cipher::Aegis128X2, Cipher::Aes128Gcm];
    let frame = Bytes::from_static(b"open breaker 7");
    for lacking in (0..9).map(|case| [case / 3, case % 3]) {
        let mut pair = Pair::settled(|terms| terms.ciphers = &ALL[lacking[usize::from(terms.dials)]..]);
        for from in 0..2 {
            pair.offer(from, LANE, vec![frame.clone()]);
            let sealed = pair.ends[from].sent.last().unwrap().clone();
            let (now, far) = (pair.now, &mut pair.ends[1 - from]);
            for at in 0..sealed.len() {
                let mut altered = sealed.clone();
                altered[at] ^= 1;
                far.receive(now, &altered);
            }
            assert!(far.frames.is_empty() && !sealed.windows(4).any(|bytes| bytes == b"open"), "{lacking:?}");
            far.receive(now, &sealed);
            assert_eq!(far.frames, [(now, LANE, frame.clone())], "{lacking:?}");
        }
    }
}

#[test]
fn a_merged_batch_splits_by_lane() {
    let kinds: Vec<_> =
        runs(b"\0\0a\0\0b\x01\0c\x40..\xc0..\x01", 3).map(|(kind, run)| (kind, run.len())).collect();
    let frames = [(Kind::Frames(LANE), 6), (Kind::Frames(Lane::Mesh), 3)];
    assert_eq!(kinds, [frames, [(Kind::Messages, 3), (Kind::Session, 4)]].concat());
}

#[test]
fn health_measures_loss_and_damage() {
    let mut pair = Pair::settled(|_| {});
    (pair.loss, pair.damage) = ([0.02, 0.0], 0.01);
    for _ in 0..1_000 {
        pair.offer(0, LANE, vec![Bytes::from_static(b"frame"); 50]);
        pair.run(ms(5));
    }
    let health = pair.ends[1].link.health();
    assert!((1_300..1_650).contains(&health.lost) && (420..570).contains(&health.damaged), "{health:?}");
    assert!(health.loss_runs > health.lost * 9 / 10 && health.loss_runs < health.lost, "{health:?}");
    assert!((1_900..2_500).contains(&health.round_trip_us), "{health:?}");
}

#[test]
fn damage_shows_though_no_frame_ever_opens() {
    let mut pair = Pair::settled(|_| {});
    pair.damages_from = 500;
    for _ in 0..100 {
        pair.offer(0, LANE, vec![Bytes::from(vec![0; 1_000]); 16]);
        pair.run(ms(60));
    }
    let damaged = pair.ends[1].link.health().damaged;
    assert!((1_585..1_620).contains(&damaged), "{damaged}, where only the last run may be uncounted");
}

#[test]
fn damage_shows_on_an_idle_link() {
    let mut pair = Pair::settled(|_| {});
    assert_eq!(pair.ends[1].link.health().damaged, 0);
    pair.damage = 0.2;
    pair.run(ms(20_000));
    assert!(pair.ends[1].link.health().damaged > 3);
}

#[test]
fn a_path_narrower_than_its_mtu_is_reported() {
    for (max_datagram, narrow) in [(1472, false), (1471, true)] {
        let mut pair = Pair::new(|_| {});
        (pair.max_datagram, pair.loss) = (max_datagram, [0.01; 2]);
        pair.run(ms(5_000));
        for end in &pair.ends {
            let full = end.link.full_size();
            assert_eq!((end.link.is_up(), end.too_narrow), (true, narrow));
            assert_eq!((full.inbound, full.outbound), (!narrow, !narrow));
        }
        pair.ends[0].too_narrow = false;
        pair.run(ms(20_000));
        assert_eq!(pair.ends[0].too_narrow, narrow, "for as long as it lasts");
    }
}

/// The loss that is charged to the link in so many ticks of 5 ms, of 50 frames each. The node itself drops
/// all the frames of some ticks.
fn charged(pair: &mut Pair, ticks: u64, loss: f64, drops: impl Fn(u64) -> bool) -> u64 {
    let before = pair.ends[1].link.health().lost;
    for tick in 0..ticks {
        pair.loss[0] = if drops(tick) { 1.0 } else { loss };
        pair.ends[1].link.gate().excuse_loss(if drops(tick) { 51 } else { 0 });
        pair.offer(0, LANE, vec![Bytes::from_static(b"frame"); 50]);
        pair.run(ms(5));
    }
    pair.ends[1].link.health().lost - before
}

#[test]
fn a_nodes_own_drops_excuse_what_they_explain_and_no_more() {
    let mut pair = Pair::settled(|_| {});
    let now_and_then = |tick| tick % 100 == 10;
    assert!(charged(&mut pair, 1_000, 0.0, now_and_then) <= 10, "only pulses may be missed");
    let lossy = charged(&mut pair, 1_000, 0.08, now_and_then);
    assert!((3_400..4_200).contains(&lossy), "{lossy} of about 4,000");
}

#[test]
fn an_excuse_that_is_not_used_lapses() {
    let mut pair = Pair::settled(|_| {});
    charged(&mut pair, 1, 0.0, |_| false);
    pair.ends[1].link.gate().excuse_loss(1_000_000);
    charged(&mut pair, 500, 0.0, |_| false);
    assert!(charged(&mut pair, 1_000, 0.08, |_| false) > 3_600);
}

#[test]
fn a_drop_is_excused_however_late_its_gap_shows() {
    let mut pair = Pair::settled(|_| {});
    charged(&mut pair, 2, 0.0, |tick| tick == 1);
    pair.loss[0] = 0.0;
    pair.run(ms(30_000));
    assert_eq!(charged(&mut pair, 100, 0.0, |_| false), 0);
}

#[test]
fn a_thread_that_is_late_to_learn_of_a_new_session_gets_no_link_blamed_for_damage() {
    for (restarts, name) in NAMES.into_iter().enumerate() {
        let mut pair = Pair::settled(|_| {});
        let (frames, mut sealed) = (vec![Bytes::from_static(b"frame"); 64], Vec::new());
        let mut late = pair.ends[1 - restarts].channel.take().unwrap();
        let mut seal = |late: &mut Channel| {
            late.seal(LANE, &frames, &mut [0; _], |batch, segment| {
                sealed.extend(batch.chunks(segment).map(Vec::from))
            });
        };
        // It lost the processor with one batch sealed and not sent, and has many more to do.
        seal(&mut late);
        pair.restart(restarts, &[name]);
        pair.run(ms(1_000));
        (0..10).for_each(|_| seal(&mut late));
        sealed.iter().for_each(|datagram| pair.ends[restarts].receive(pair.now, datagram));
        pair.offer(restarts, LANE, frames.clone());
        for datagram in pair.ends[restarts].sent.iter().rev().take(64).cycle().take(640) {
            late.open(pair.now, LANE, datagram, datagram.len(), &mut Vec::new());
        }
        assert_eq!(pair.ends.each_ref().map(|end| end.link.health().damaged), [0; 2]);
    }
}

#[test]
fn no_number_of_an_earlier_sessions_datagrams_is_damage_and_one_of_this_session_is() {
    for (restarts, name) in NAMES.into_iter().enumerate() {
        let (mut pair, frames) = (Pair::settled(|_| {}), vec![Bytes::from_static(b"frame"); 640]);
        let seal = |pair: &mut Pair| {
            let (channel, mut sealed) = (pair.ends[1 - restarts].channel.as_mut().unwrap(), Vec::new());
            channel.seal(LANE, &frames, &mut [0; _], |batch, segment| {
                sealed.extend(batch.chunks(segment).map(Vec::from))
            });
            sealed
        };
        // These wait in a starved node's backlog, while the next handshake passes them.
        let old = seal(&mut pair);
        pair.restart(restarts, &[name]);
        pair.run(ms(1_000));
        let mut new = seal(&mut pair);
        *new[600].last_mut().unwrap() ^= 1;
        let end = &mut pair.ends[restarts];
        [&old, &new[..100], &old, &new[100..600]].concat().iter().for_each(|it| end.receive(pair.now, it));
        assert_eq!(end.link.health().damaged, 0);
        new[600..].iter().for_each(|datagram| end.receive(pair.now, datagram));
        assert_eq!(end.link.health().damaged, 1);
    }
}
