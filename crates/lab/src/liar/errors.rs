//! What a liar does to packets.

use rand::{Rng, RngExt};
use rand_chacha::ChaCha8Rng;
use rankcast_codec::{
    Shape,
    craft::{Forgery, RandomError},
};
use rankcast_topology::StreamId;
use rankcast_wire::Seq;

use crate::{
    scenario::{Liar, LieKind, Rank},
    seeded,
};

/// One generation's error. It follows from the seed, so it is the same on every link, in every emission and
/// repair, and after a restart.
pub struct Error {
    space: Space,
    /// How much of each packet it reaches.
    reach: usize,
    rng: ChaCha8Rng,
}

enum Space {
    Of(RandomError),
    Unlimited,
    Bit(usize),
    Forgery(Forgery),
}

impl Error {
    /// `occasion` tells emissions apart, so that each spreads the error in a way of its own.
    pub fn new(seed: u64, liar: &Liar, (stream, seq): (StreamId, Seq), shape: Shape, occasion: u32) -> Self {
        let mut rng = seeded::rng(seed, "lab error", &format!("{} {} {seq}", liar.relay, stream.0));
        let space = match (liar.kind, liar.rank) {
            (LieKind::FlipBit, _) => Space::Bit(rng.random_range(0..8 * shape.packet_len())),
            (LieKind::Forge, _) => Space::Forgery(Forgery::new(shape, &[rng.random_range(1..=u8::MAX)])),
            (_, Rank::Of(rank)) => Space::Of(RandomError::new(shape, rank.into(), &mut rng)),
            (_, Rank::Unlimited) => Space::Unlimited,
        };
        rng.set_stream(1 + u64::from(occasion));
        Self {
            space,
            reach: if liar.kind == LieKind::Coefficients { shape.n } else { shape.packet_len() },
            rng,
        }
    }

    pub fn add_to(&mut self, packet: &mut [u8]) {
        let packet = &mut packet[..self.reach];
        match &self.space {
            Space::Of(error) => error.add_to(packet, &mut self.rng),
            Space::Unlimited => self.rng.fill_bytes(packet),
            Space::Bit(bit) => packet[bit / 8] ^= 1 << (bit % 8),
            Space::Forgery(forgery) => forgery.add_to(packet),
        }
    }
}

/// The shape of a flight's generation.
pub fn shape(header: &rankcast_wire::FlightHeader, generation: u8) -> Option<Shape> {
    let len = header.generations.get(usize::from(generation))?.len as usize;
    Shape::for_len(header.code.k.into(), header.code.t.into(), len).ok()
}
