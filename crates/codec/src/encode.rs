//! What a source does.

use rankcast_field::scalar::{inverse, mul, z};
use rankcast_field::{Block, Engine, Matrix};

use crate::Shape;
use crate::scratch::Sheet;

/// Encodes batches of any shape. It keeps its working memory, so reuse it.
#[derive(Clone)]
pub struct Encoder {
    engine: Engine,
    /// The k that `generator` was made for.
    k: usize,
    generator: Vec<Block>,
    turned: Sheet,
    parity: Sheet,
}

impl Default for Encoder {
    fn default() -> Self {
        Self::new()
    }
}

impl std::fmt::Debug for Encoder {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Encoder").field("engine", &self.engine).finish_non_exhaustive()
    }
}

impl Encoder {
    /// An encoder on the fastest engine.
    pub fn new() -> Self {
        Self::with_engine(Engine::best())
    }

    /// An encoder on a chosen engine.
    pub fn with_engine(engine: Engine) -> Self {
        Self { engine, k: 0, generator: Vec::new(), turned: Sheet::default(), parity: Sheet::default() }
    }

    /// Writes the n packets of `batch`, padded with zeros, back to back in `packets`. Packet j has the
    /// j-th unit vector as its coefficients, and the first k payloads are the batch itself.
    ///
    /// # Panics
    /// If the shape is not valid, the batch is over its capacity, or `packets` is not n packets long.
    pub fn encode(&mut self, shape: Shape, batch: &[u8], packets: &mut [u8]) {
        assert!(shape.is_valid() && batch.len() <= shape.capacity(), "the batch does not fit {shape:?}");
        assert_eq!(packets.len(), shape.n * shape.packet_len(), "the buffer must hold exactly n packets");
        let (Shape { k, n, .. }, len) = (shape, shape.payload_len());
        if (self.k, self.generator.len()) != (k, shape.r()) {
            (self.k, self.generator) = (k, generator(k, n));
        }
        self.turned.reshape(k, len);
        self.parity.reshape(shape.r(), len);

        let mut pieces = batch.chunks(len);
        for (j, packet) in packets.chunks_exact_mut(shape.packet_len()).enumerate() {
            let (coefficients, payload) = packet.split_at_mut(n);
            coefficients.fill(0);
            coefficients[j] = 1;
            if j < k {
                let piece = pieces.next().unwrap_or_default();
                payload[..piece.len()].copy_from_slice(piece);
                payload[piece.len()..].fill(0);
                self.engine.shift_packet(payload, j as isize, self.turned.row_mut(j));
            }
        }
        let generator = Matrix::of_blocks(&self.generator);
        self.engine.product(generator, &self.turned.input(k), self.parity.output(shape.r()));
        for (j, packet) in packets.chunks_exact_mut(shape.packet_len()).enumerate().skip(k) {
            self.engine.shift_packet(self.parity.row(j - k), -(j as isize), &mut packet[n..]);
        }
    }
}

/// The rotated packets x^j · c_j form a Reed-Solomon codeword with the points z^j. So parity i takes from
/// data j the value at z^j of the Lagrange polynomial that picks z^i out of the parity points.
fn generator(k: usize, n: usize) -> Vec<Block> {
    let vanishing = |i, at| (k..n).filter(|&l| l != i).fold(1, |value, l| mul(value, z(at) ^ z(l)));
    let row = |i| {
        let (mut row, scale) = (Block::ZERO, inverse(vanishing(i, i)));
        (0..k).for_each(|j| row[j] = mul(scale, vanishing(i, j)));
        row
    };
    (k..n).map(row).collect()
}
