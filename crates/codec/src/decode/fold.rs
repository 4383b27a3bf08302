//! Shrinks a packet of w elements of F to one: Σ_c secret_c · column_c.
//!
//! Folding is linear over F, so it keeps an error's locators. With secrets of L random coefficients it
//! lowers the rank τ of an error with probability under 256^(τ − L) / 255, whatever the error is.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use rankcast_field::{BLOCK, Block, DEGREE, Engine, Matrix, Rows};

use crate::Shape;
use crate::scratch::List;

/// How far L exceeds n − k, the highest rank that can be corrected.
const MARGIN: usize = 4;

/// One decoder's weights.
#[derive(Clone)]
pub struct Secret {
    rng: ChaCha20Rng,
    /// For each run of 51 columns, 51 rows: lane c of row l is the coefficient of x^l in secret_c.
    rows: Vec<Block>,
}

impl Secret {
    pub fn new(seed: [u8; 32]) -> Self {
        Self { rng: ChaCha20Rng::from_seed(seed), rows: Vec::new() }
    }

    fn for_width(&mut self, w: usize) -> &[Block] {
        while self.rows.len() < w.next_multiple_of(DEGREE) {
            let mut row = Block::ZERO;
            self.rng.fill_bytes(&mut *row);
            self.rows.push(row);
        }
        &self.rows
    }
}

#[derive(Default)]
pub struct Folder {
    columns: Vec<Block>,
    terms: Vec<Block>,
}

impl Folder {
    /// Folds `count` payloads, each followed by the slack that [`Engine::columns`] needs.
    pub fn fold<'a>(
        &mut self,
        engine: Engine,
        secret: &mut Secret,
        shape: Shape,
        count: usize,
        payloads: impl Iterator<Item = &'a [u8]>,
    ) -> &[Block] {
        let (depth, len) = ((shape.r() + MARGIN).min(DEGREE), count * BLOCK);
        let secret = secret.for_width(shape.w);
        self.columns.resize(shape.w * count, Block::ZERO);
        for (i, payload) in payloads.enumerate() {
            engine.columns(payload, shape.w, &mut self.columns[i..], count);
        }

        // Term l of every payload is Σ_c secret_c[l] · column_c, and the fold is Σ_l x^l · term_l.
        self.terms.clear();
        self.terms.resize(depth * count, Block::ZERO);
        for (columns, secret) in self.columns.chunks(DEGREE * count).zip(secret.chunks(DEGREE)) {
            let columns: List = columns.chunks(count).map(Block::bytes).collect();
            let terms = Rows::new(Block::bytes_mut(&mut self.terms), depth, len, len);
            engine.add_product(Matrix::of_blocks(secret), &columns, terms);
        }
        for i in 0..count {
            self.terms[i] = engine.shifted_sum(&self.terms[i..], count);
        }
        &self.terms[..count]
    }
}
