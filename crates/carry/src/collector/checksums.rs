//! Secret linear checksums, which tell whether a packet is true once its batch is gone.
//!
//! A true packet is a combination of the source's, so its checksum is the same combination of theirs. That takes
//! one byte for each of the source's packets. An error escapes about once in 128 times, and nobody else knows when.

use std::{collections::BTreeMap, time::Duration};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rankcast_codec::mix;
use rankcast_topology::Hash;
use rankcast_wire::{Generation, Seq, Time};

/// The usual retention at full rate, in about 12 MB.
const MAX_KEPT: usize = 1 << 16;
/// Packets are folded to this many bytes first, which is one step of the field's kernels.
const FOLDED: usize = 64;

#[derive(Debug)]
struct Entry {
    hash: Hash,
    made: Time,
    sums: Box<[u8]>,
}

#[derive(Debug)]
pub struct Checksums {
    secret: [u8; 32],
    kept: BTreeMap<Seq, Entry>,
}

impl Checksums {
    pub fn new(secret: [u8; 32]) -> Self {
        Self { secret, kept: BTreeMap::new() }
    }

    /// Keeps the checksums of the packets that the source made of a batch.
    pub fn add(&mut self, batch: &Generation, packets: &[&[u8]], now: Time) {
        let sums = self.sums(batch.seq(), packets);
        self.kept.insert(batch.seq(), Entry { hash: batch.info().hash, made: now, sums });
        if self.kept.len() > MAX_KEPT {
            self.kept.pop_first();
        }
    }

    /// Drops those whose batch can no longer be had for an audit.
    pub fn expire(&mut self, retention: Duration, now: Time) {
        while self.kept.first_key_value().is_some_and(|(_, entry)| now.since(entry.made) > retention) {
            self.kept.pop_first();
        }
    }

    /// Whether a packet is a combination of the source's, if this batch's checksums are kept.
    pub fn is_true(&self, seq: Seq, hash: Hash, packet: &[u8]) -> Option<bool> {
        let sums = &self.kept.get(&seq).filter(|entry| entry.hash == hash)?.sums;
        let mut expected = [0];
        mix(packet.get(..sums.len())?, &Vec::from_iter(sums.chunks(1)), &mut expected, 1);
        Some(expected == *self.sums(seq, &[packet]))
    }

    /// One byte for each of some packets of one length. No weight is zero, so one wrong byte always shows.
    fn sums(&self, seq: Seq, packets: &[&[u8]]) -> Box<[u8]> {
        let mut secret = ChaCha8Rng::from_seed(self.secret);
        secret.set_stream(seq);
        let mut weights = |count| Vec::from_iter((0..count).map(|_| (secret.next_u32() % 255) as u8 + 1));
        let (of_chunks, of_bytes) = (weights(packets[0].len() / FOLDED + 1), weights(FOLDED));
        let mut columns = vec![0; FOLDED * packets.len()];
        for (at, packet) in packets.iter().enumerate() {
            let (chunks, mut last, mut folded) = (packet.chunks_exact(FOLDED), [0; FOLDED], [0; FOLDED]);
            last[..chunks.remainder().len()].copy_from_slice(chunks.remainder());
            mix(&of_chunks, &Vec::from_iter(chunks.chain([&last[..]])), &mut folded, FOLDED);
            columns[at..].iter_mut().step_by(packets.len()).zip(folded).for_each(|(to, byte)| *to = byte);
        }
        let mut sums = vec![0; packets.len()];
        mix(&of_bytes, &Vec::from_iter(columns.chunks(packets.len())), &mut sums, packets.len());
        sums.into()
    }
}
