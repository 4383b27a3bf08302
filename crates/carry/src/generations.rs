//! Sets of a flight's generations.

use std::ops::{BitAnd, BitOr, BitOrAssign, Not};

use rankcast_wire::MAX_FLIGHT_GENERATIONS;

/// A bit for each generation of a flight.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Generations(pub u16);

const _: () = assert!(MAX_FLIGHT_GENERATIONS == Generations::MOST as usize);

impl Generations {
    pub const MOST: u8 = 16;
    pub const NONE: Self = Self(0);
    pub const ALL: Self = Self(u16::MAX);

    /// The generations before `end`.
    pub fn below(end: usize) -> Self {
        Self(((1u32 << end.min(MAX_FLIGHT_GENERATIONS)) - 1) as u16)
    }

    pub fn one(generation: u8) -> Self {
        Self(1 << generation)
    }

    pub fn has(self, generation: u8) -> bool {
        self.0 >> generation & 1 == 1
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = u8> {
        (0..Self::MOST).filter(move |&generation| self.has(generation))
    }
}

impl FromIterator<u8> for Generations {
    fn from_iter<I: IntoIterator<Item = u8>>(generations: I) -> Self {
        generations.into_iter().fold(Self::NONE, |set, generation| set | Self::one(generation))
    }
}

impl BitAnd for Generations {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for Generations {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitOrAssign for Generations {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl Not for Generations {
    type Output = Self;

    fn not(self) -> Self {
        Self(!self.0)
    }
}
