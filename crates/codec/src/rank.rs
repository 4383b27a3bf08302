//! Whether a packet brings anything new.

use rankcast_field::{BLOCK, Block, Engine};

/// The rank of the coefficient vectors seen so far. It holds 64 bytes for each unit of rank.
///
/// ```
/// let mut rank = rankcast_codec::Rank::new(3);
/// assert!(rank.insert(&[1, 2, 0]));
/// assert!(!rank.insert(&[2, 4, 0]));
/// assert_eq!(rank.rank(), 1);
/// ```
#[derive(Clone, Debug)]
pub struct Rank {
    engine: Engine,
    n: usize,
    basis: Vec<Block>,
    leads: [u8; BLOCK],
}

impl Rank {
    /// A tracker for vectors of `n` coefficients.
    ///
    /// # Panics
    /// If `n` is over 64.
    pub fn new(n: usize) -> Self {
        Self::with_engine(Engine::best(), n)
    }

    /// [`Rank::new`] on a chosen engine.
    pub fn with_engine(engine: Engine, n: usize) -> Self {
        assert!(n <= BLOCK, "a coefficient vector has at most {BLOCK} bytes");
        Self { engine, n, basis: Vec::new(), leads: [0; BLOCK] }
    }

    /// Takes the first n bytes of a packet, and says whether they raised the rank. Missing bytes are zeros.
    pub fn insert(&mut self, packet: &[u8]) -> bool {
        let coefficients = &packet[..self.n.min(packet.len())];
        self.basis.reserve_exact(self.n - self.basis.len());
        !self.is_full() && self.engine.extend_basis(&mut self.basis, &mut self.leads, coefficients)
    }

    /// How many of `packets` a new tracker would take to become full, in half the time. It looks at two spares at most,
    /// which random packets exceed once in 2^24.
    ///
    /// ```
    /// let packets: [&[u8]; 4] = [&[1, 2], &[2, 4], &[0, 1], &[5, 5]];
    /// assert_eq!(rankcast_codec::Rank::packets_to_fill(2, packets.into_iter()), Some(3));
    /// ```
    pub fn packets_to_fill<'a>(n: usize, packets: impl Iterator<Item = &'a [u8]>) -> Option<usize> {
        let (mut rows, mut count) = ([Block::ZERO; BLOCK + 2], 0);
        for (row, packet) in rows[..n + 2].iter_mut().zip(packets) {
            row.0[..n].copy_from_slice(packet.get(..n)?);
            count += 1;
        }
        Engine::best().rows_for_rank(&mut rows[..count], n)
    }

    /// How many independent vectors were inserted.
    pub fn rank(&self) -> usize {
        self.basis.len()
    }

    /// Whether the rank is n.
    pub fn is_full(&self) -> bool {
        self.rank() == self.n
    }

    /// Forgets every vector, and keeps the memory.
    pub fn clear(&mut self) {
        self.basis.clear();
    }
}
