//! Randomness that a snapshot of a node's memory does not hold.

use std::fmt;

/// Random bytes that the driver supplies at the time of each draw: the system's in a node, seeded ones in a simulation.
///
/// All that comes from [`Identity::seed`](crate::Identity::seed) comes again when a process is restored from a snapshot
/// of its memory. So a number that shows an answer to be fresh mixes these in. A draw may cost a system call.
pub struct Entropy(Box<dyn FnMut() -> u128 + Send>);

impl Entropy {
    /// Calls `source` at each draw.
    pub fn new(source: impl FnMut() -> u128 + Send + 'static) -> Self {
        Self(Box::new(source))
    }

    /// Draws the same numbers for the same seed.
    pub fn seeded(seed: [u8; 32]) -> Self {
        let mut stream = blake3::Hasher::new_keyed(&seed).finalize_xof();
        Self::new(move || {
            let mut bytes = [0; 16];
            stream.fill(&mut bytes);
            u128::from_le_bytes(bytes)
        })
    }

    /// New bits, to be mixed with the caller's own.
    pub fn draw(&mut self) -> u128 {
        self.0()
    }
}

impl fmt::Debug for Entropy {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Entropy")
    }
}
