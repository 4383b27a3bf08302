//! Times the ways to hash the 50 packets of a slice, each to a leaf of its own.

use std::{hint::black_box, time::Instant};

const PACKETS: usize = 50;
const LEN: usize = 1421;

fn time(name: &str, mut hash: impl FnMut()) {
    let mut rounds: Vec<_> = (0..2001)
        .map(|_| {
            let start = Instant::now();
            hash();
            start.elapsed()
        })
        .collect();
    rounds.sort();
    println!("{name:32} {:.2} µs a packet", rounds[1000].as_secs_f64() * 1e6 / PACKETS as f64);
}

fn main() {
    let bytes: Vec<u8> = (0..PACKETS * LEN).map(|_| rand::random()).collect();
    let packets = || bytes.chunks(LEN);
    time("SHA-256, aws-lc-rs", || {
        packets()
            .for_each(|packet| _ = black_box(aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, packet)))
    });
    time("BLAKE3, one at a time", || packets().for_each(|packet| _ = black_box(blake3::hash(packet))));
    time("BLAKE2b, 4 at a time", || {
        let params = blake2b_simd::Params::new();
        let mut jobs: Vec<_> =
            packets().map(|packet| blake2b_simd::many::HashManyJob::new(&params, packet)).collect();
        blake2b_simd::many::hash_many(&mut jobs);
        jobs.iter().for_each(|job| _ = black_box(job.to_hash()));
    });
    time("BLAKE2s, 8 at a time", || {
        let params = blake2s_simd::Params::new();
        let mut jobs: Vec<_> =
            packets().map(|packet| blake2s_simd::many::HashManyJob::new(&params, packet)).collect();
        blake2s_simd::many::hash_many(&mut jobs);
        jobs.iter().for_each(|job| _ = black_box(job.to_hash()));
    });
    // The interface that `leaves/lanes.rs` uses, on the whole blocks of each packet.
    time("BLAKE3, 16 at a time", || {
        let blocks: Vec<&[u8; 1408]> = packets().filter_map(<[u8]>::first_chunk).collect();
        let (platform, mut out) = (blake3::platform::Platform::detect(), [0; 32 * PACKETS]);
        platform.hash_many(&blocks, &[0; 8], 0, blake3::IncrementCounter::No, 0, 0, 0, &mut out);
        black_box(out);
    });
}
