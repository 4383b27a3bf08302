//! Decoding succeeds whenever 2τ + ρ ≤ n − k, and what happens past that.

use std::collections::BTreeSet;

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;
use rankcast_codec::craft::{Forgery, RandomError};
use rankcast_codec::{Decoder, Engine, Errata, Shape, Undecodable};

use crate::channel::{Generation, LIES, Lie, decode, rank_of, seeded, slices};

/// Decodes one generation, and holds the outcome to the guarantee.
fn trial(decoder: &mut Decoder, mut sent: Generation, lies: &[Lie], rng: &mut ChaCha8Rng) -> Option<Errata> {
    let (shape, count) = (sent.shape, sent.packets.len());
    let promised = 2 * lies.len() + shape.n - rank_of(shape.n, &sent.packets) <= shape.r();
    for &lie in lies {
        sent.taint(lie, 1, rng);
        sent.packets.rotate_left(count.min(1));
    }
    sent.packets.shuffle(rng);
    let (case, independent) =
        (format!("{shape:?}, {count} packets, {lies:?}"), rank_of(shape.n, &sent.packets));
    match decode(decoder, shape, &sent.packets) {
        Ok((batch, errata)) => {
            assert!(2 * errata.errors + errata.erasures + errata.deviations <= shape.r(), "{case}");
            assert_eq!(errata.erasures, shape.n - independent, "{case}");
            // Even past the bound, the answer is a codeword at the distance reported.
            let answer = Generation { truth: rankcast_codec::Truth::new(shape, &batch), ..sent };
            assert_eq!(errata.rank(), answer.error_rank(), "{case}");
            assert!(!promised || batch == answer.batch, "{case}");
            promised.then_some(errata)
        }
        Err(refusal) => {
            assert!(!promised, "{case}");
            assert_eq!(refusal, Undecodable { independent }, "{case}");
            None
        }
    }
}

#[test]
fn every_lie_at_every_rank_and_count() {
    for engine in Engine::available() {
        let (mut rng, mut decoder) = (seeded(1), Decoder::with_engine(engine, [1; 32]));
        for (k, n, w) in [(32, 40, 3), (35, 43, 1), (33, 51, 2), (3, 8, 5), (36, 44, 27)] {
            let shape = Shape::new(k, n, w).unwrap();
            for (rank, lie) in (0..shape.t() + 2).flat_map(|rank| LIES.map(|lie| (rank, lie))) {
                for count in [k + 2 * rank - 1, k + 2 * rank, n, n + 2, n + rank] {
                    let sent = Generation::mixed(shape, count, &mut rng);
                    trial(&mut decoder, sent, &vec![lie; rank], &mut rng);
                }
            }
        }
    }
}

#[test]
fn any_shape_with_mixed_lies() {
    let (mut rng, mut decoder) = (seeded(2), Decoder::new([2; 32]));
    let mut decoded = 0;
    for round in 0..3000 {
        let n = rng.random_range(1..=Shape::MAX_N);
        let w = rng.random_range(1..if round % 20 == 0 { 130 } else { 6 });
        let shape = Shape::new(rng.random_range(1..=n), n, w).unwrap();
        let rank = rng.random_range(0..=shape.t() + 1);
        let lies: Vec<_> = (0..rank).map(|_| *LIES.choose(&mut rng).unwrap()).collect();
        let count = rng.random_range(shape.k + 2 * rank - 1..=n + rank + 12);
        let sent = Generation::mixed(shape, count, &mut rng);
        decoded += usize::from(trial(&mut decoder, sent, &lies, &mut rng).is_some());
    }
    assert!(decoded > 2000, "only {decoded} trials were within the bound");
}

#[test]
fn every_split_of_the_budget_is_reached_and_decoded() {
    let (mut rng, mut decoder) = (seeded(3), Decoder::new([3; 32]));
    let shape = Shape::new(36, 44, 4).unwrap();
    let all =
        (0..=4).flat_map(|e| (0..=8 - 2 * e).flat_map(move |m| (0..=8 - 2 * e - m).map(move |d| (e, m, d))));
    let mut reached = BTreeSet::new();
    for (errors, erasures, deviations) in all.clone().cycle().take(3 * all.clone().count()) {
        let mut sent = Generation::mixed(shape, shape.n - erasures + deviations, &mut rng);
        sent.taint(Lie::Cancel, deviations, &mut rng);
        // These errors lie in payloads alone, so they cannot make up for the missing rank.
        let error = RandomError::new(shape, errors, &mut rng);
        for packet in &mut sent.packets[deviations..] {
            let coefficients = packet[..shape.n].to_vec();
            error.add_to(packet, &mut rng);
            packet[..shape.n].copy_from_slice(&coefficients);
        }
        if rank_of(shape.n, &sent.packets) == shape.n - erasures {
            let expected = (sent.batch, Errata { errors, erasures, deviations });
            assert_eq!(decode(&mut decoder, shape, &sent.packets), Ok(expected));
            reached.insert((errors, erasures, deviations));
        }
    }
    assert_eq!(reached, all.collect());
}

#[test]
fn unmixed_and_repeated_packets() {
    let (mut rng, mut decoder) = (seeded(4), Decoder::new([4; 32]));
    let shape = Shape::new(36, 44, 3).unwrap();
    for (lost, rank) in (0..=8).flat_map(|lost| (0..=(8 - lost) / 2).map(move |rank| (lost, rank))) {
        for (lie, copies) in LIES.into_iter().flat_map(|lie| [(lie, 1), (lie, 6)]) {
            let mut sent = Generation::mixed(shape, 0, &mut rng);
            let mut packets: Vec<_> = sent.truth.packets().map(<[u8]>::to_vec).collect();
            packets.shuffle(&mut rng);
            sent.packets = (0..copies).flat_map(|_| packets[lost..].to_vec()).collect();
            assert!(trial(&mut decoder, sent, &vec![lie; rank], &mut rng).is_some());
        }
    }
}

#[test]
fn a_reserve_is_read_only_once_something_is_amiss() {
    let (mut rng, mut decoder) = (seeded(8), Decoder::new([8; 32]));
    let shape = Shape::new(36, 44, 3).unwrap();
    let mut deviations = |tainted: std::ops::Range<usize>| {
        let mut sent = Generation::mixed(shape, 0, &mut rng);
        sent.packets = sent.truth.packets().chain(sent.truth.packets().take(4)).map(<[u8]>::to_vec).collect();
        let error = RandomError::new(shape, 4, &mut rng);
        sent.packets[tainted].iter_mut().for_each(|packet| error.add_to(packet, &mut rng));
        let mut batch = vec![0; shape.capacity()];
        let errata = decoder.decode_with_reserve(shape, &slices(&sent.packets), 3, &mut batch).unwrap();
        assert_eq!(batch, sent.batch);
        errata.deviations
    };
    assert_eq!([deviations(45..48), deviations(44..48), deviations(0..48)], [0, 4, 4]);
}

#[test]
fn the_widest_shape() {
    let (mut rng, shape) = (seeded(5), Shape::new(36, 44, Shape::MAX_W).unwrap());
    let sent = Generation::mixed(shape, 43, &mut rng);
    assert!(
        trial(&mut Decoder::new([5; 32]), sent, &[Lie::OneBit, Lie::Cancel, Lie::Dense], &mut rng).is_some()
    );
}

#[test]
fn random_errors_past_the_bound_are_refused() {
    let (mut rng, mut decoder) = (seeded(6), Decoder::new([6; 32]));
    let shape = Shape::new(36, 44, 27).unwrap();
    for (count, rank) in [(44, 5), (45, 5), (44, 12), (50, 8), (50, 12), (255, 9), (255, 60)] {
        let mut sent = Generation::mixed(shape, count, &mut rng);
        let error = RandomError::new(shape, rank, &mut rng);
        sent.packets.iter_mut().for_each(|packet| error.add_to(packet, &mut rng));
        assert_eq!(sent.error_rank(), rank);
        assert!(decode(&mut decoder, shape, &sent.packets).is_err(), "{count} packets, rank {rank}");
    }
}

#[test]
fn a_crafted_error_of_rank_t_plus_one_gives_another_codeword() {
    let (mut rng, mut decoder) = (seeded(7), Decoder::new([7; 32]));
    for (k, t, batch_len) in [(36, 4, 48_000), (32, 4, 100), (33, 9, 4000), (3, 1, 1)] {
        let shape = Shape::for_len(k, t, batch_len).unwrap();
        let mut sent = Generation::mixed(shape, shape.n + 3, &mut rng);
        let forgery = Forgery::new(shape, &[0, 0x40]);
        sent.packets.iter_mut().for_each(|packet| forgery.add_to(packet));
        assert_eq!(sent.error_rank(), t + 1);

        let (batch, errata) = decode(&mut decoder, shape, &sent.packets).unwrap();
        sent.batch[1] ^= 0x40;
        assert_eq!((batch, errata.rank()), (sent.batch, t));
    }
}
