//! The arithmetic of a reception: decoding packets, and checking them against the true batch.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rankcast_codec::{Decoder, Encoder, Errata, Rank, Shape, mix};
use rankcast_evidence::Terms;
use rankcast_wire::{Generation, Identity, Time};

use super::{checksums::Checksums, rooms::Rooms};

/// Why packets gave no batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// Fewer than n were independent.
    Short,
    /// Their errors were above t.
    Refused,
}

/// Packets, sorted by whether each raised the rank of those before it.
#[derive(Debug, Default)]
pub struct Sorted<'a> {
    pub basis: Vec<&'a [u8]>,
    pub spares: Vec<&'a [u8]>,
}

impl<'a> Sorted<'a> {
    pub fn new(n: usize, packets: impl Iterator<Item = &'a [u8]>) -> Self {
        let mut rank = Rank::new(n);
        let (basis, spares) = packets.partition(|packet| rank.insert(packet));
        Self { basis, spares }
    }
}

/// A receiver's decoder and its secrets.
#[derive(Debug)]
pub struct Judge {
    decoder: Decoder,
    encoder: Encoder,
    secret: ChaCha8Rng,
    blend: Vec<u8>,
    coded: Vec<u8>,
    pub rooms: Rooms,
    pub checksums: Checksums,
}

impl Judge {
    pub fn new(identity: &Identity, rooms: Rooms) -> Self {
        Self {
            decoder: Decoder::new(identity.seed("decoder")),
            encoder: Encoder::new(),
            secret: ChaCha8Rng::from_seed(identity.seed("packet checks")),
            blend: Vec::new(),
            coded: Vec::new(),
            rooms,
            checksums: Checksums::new(identity.seed("checksums")),
        }
    }

    /// Decodes a generation. An error in any of the packets, spare ones too, shows in the errata.
    pub fn decode(
        &mut self,
        terms: &Terms,
        generation: u8,
        packets: Sorted,
    ) -> Result<(Generation, Errata), Failure> {
        let (header, index) = (terms.header(), usize::from(generation));
        let shape =
            terms.shape(generation).filter(|shape| packets.basis.len() >= shape.k).ok_or(Failure::Short)?;
        let Sorted { basis, spares } = packets;
        let mut packets: Vec<&[u8]> = basis;
        let mut reserve = 0;
        let failure = if packets.len() < shape.n {
            // Each spare may be a deviation, which makes up for an erasure.
            packets.extend(spares);
            Failure::Short
        } else {
            if !spares.is_empty() {
                self.blend(shape, &spares);
                packets.push(&self.blend);
                // If the blend shows an error, each further spare gives away another of its dimensions.
                reserve = (spares.len() - 1).min(shape.t().saturating_sub(1));
                packets.extend(&spares[..reserve]);
            }
            Failure::Refused
        };

        let mut payload = self.rooms.take(shape.capacity());
        let errata =
            self.decoder.decode_with_reserve(shape, &packets, reserve, &mut payload).map_err(|_| failure)?;
        if errata.rank() > shape.t() {
            return Err(failure);
        }
        // The decoder proposes, and the signature decides. It does not cover the padding, so a codeword
        // with any is not the source's, even if the batch in it is.
        let len = header.generations[index].len as usize;
        if payload[len..].iter().fold(0, |any, byte| any | byte) != 0 {
            return Err(failure);
        }
        Ok((Generation::verify(header, index, Rooms::cut(payload, len)).ok_or(failure)?, errata))
    }

    /// Whether all of `packets` are combinations of the source's. One bad packet always shows. Several
    /// cancel each other once in 255 times, and nobody else knows when.
    pub fn all_clean(&mut self, shape: Shape, batch: &Generation, packets: &[&[u8]]) -> bool {
        self.blend(shape, packets);
        let len = shape.packet_len();
        self.coded.resize((shape.n + 1) * len, 0);
        let (coded, expected) = self.coded.split_at_mut(shape.n * len);
        self.encoder.encode(shape, batch.payload(), coded);
        mix(&self.blend[..shape.n], &coded.chunks(len).collect::<Vec<_>>(), expected, len);
        *expected == *self.blend
    }

    /// Keeps what [`Judge::all_sum_up`] needs of a batch.
    pub fn keep_checksums(&mut self, batch: &Generation, now: Time) {
        let code = batch.header().code;
        let Ok(shape) = Shape::for_len(code.k.into(), code.t.into(), batch.payload().len()) else { return };
        self.coded.resize(shape.n * shape.packet_len(), 0);
        self.encoder.encode(shape, batch.payload(), &mut self.coded);
        self.checksums.add(batch, &Vec::from_iter(self.coded.chunks(shape.packet_len())), now);
    }

    /// As [`Judge::all_clean`], for a batch that is gone, if its checksums were kept.
    pub fn all_sum_up(&mut self, terms: &Terms, generation: u8, packets: &[&[u8]]) -> Option<bool> {
        let header = terms.header();
        self.blend(terms.shape(generation)?, packets);
        let hash = header.generations[usize::from(generation)].hash;
        self.checksums.is_true(header.seqs_of(generation).start, hash, &self.blend)
    }

    /// Makes one secret combination in which every packet has a part.
    fn blend(&mut self, shape: Shape, packets: &[&[u8]]) {
        let weights: Vec<_> = packets.iter().map(|_| (self.secret.next_u32() % 255) as u8 + 1).collect();
        self.blend.clear();
        self.blend.resize(shape.packet_len(), 0);
        mix(&weights, packets, &mut self.blend, shape.packet_len());
    }
}
