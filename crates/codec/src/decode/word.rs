//! The steps at full width, on a word whose k data packets lie in the caller's buffer.

use rankcast_field::{Block, Engine, Matrix, Rows};

use super::toom::Toom;
use crate::Shape;
use crate::scratch::{List, Sheet};

#[derive(Clone, Default)]
pub struct Word {
    /// The n − k parity packets, back to back.
    pub parity: Vec<u8>,
    pub syndromes: Sheet,
    toom: Toom,
    values: Sheet,
    weights: Vec<Block>,
}

impl Word {
    /// The first `count` of S_s = Σ_j z^(sj) · x^j · c_j. Returns whether any is not zero.
    pub fn compute_syndromes(&mut self, engine: Engine, shape: Shape, data: &[u8], count: usize) -> bool {
        let len = shape.payload_len();
        self.syndromes.reshape(count, len);
        let packets: List = data.chunks_exact(len).chain(self.parity.chunks_exact(len)).collect();
        engine.syndromes(&packets, self.syndromes.output(count))
    }

    /// Takes Σ_i locators\[i\]\[j\] · values\[i\] from each packet j.
    pub fn subtract(
        &mut self,
        engine: Engine,
        shape: Shape,
        data: &mut [u8],
        locators: &[Block],
        values: &Sheet,
    ) {
        let (values, len) = (values.input(locators.len()), shape.payload_len());
        let weights = Matrix::of_blocks(transpose(locators, shape.n, &mut self.weights));
        let packets = Rows::in_two([(data, shape.k), (&mut self.parity, shape.r())], len, len);
        engine.add_product(weights, &values, packets);
    }

    /// Finds the values at `locators`, as `inverse` times the first syndromes, and takes them from the data.
    pub fn subtract_unknown(
        &mut self,
        engine: Engine,
        shape: Shape,
        data: &mut [u8],
        locators: &[Block],
        inverse: &[Block],
    ) {
        let (count, len) = (locators.len(), shape.payload_len());
        self.toom.multiply(engine, inverse, &self.syndromes.input(count), &mut self.values);
        let weights = Matrix::of_blocks(transpose(locators, shape.k, &mut self.weights));
        engine.add_product(weights, &self.values.input(count), Rows::new(data, shape.k, len, len));
    }
}

fn transpose<'a>(rows: &[Block], columns: usize, to: &'a mut Vec<Block>) -> &'a [Block] {
    to.resize(columns, Block::ZERO);
    for (i, row) in rows.iter().enumerate() {
        to.iter_mut().zip(row.iter()).for_each(|(to, &entry)| to[i] = entry);
    }
    to
}
