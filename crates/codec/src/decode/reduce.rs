//! Undoes the mixing: reduces the coefficients alone, then applies the result to the payloads at once.

use rankcast_field::{Block, Engine, Matrix, Pivots, Rows};

use super::word::Word;
use crate::Shape;
use crate::scratch::{List, Sheet};
use crate::span::Span;

/// How many spare packets are checked in one product.
const SPARES: usize = 8;

#[derive(Clone, Default)]
pub struct Reducer {
    /// One locator for each missing pivot.
    pub erased: Vec<Block>,
    /// The payloads that are left when coefficients cancel.
    pub deviations: Span,
    /// For each usable packet, its coefficients and its place in the caller's list.
    rows: Vec<Block>,
    places: Vec<usize>,
    spares: Vec<usize>,
    matrix: Vec<Block>,
    tails: Sheet,
}

impl Reducer {
    /// Writes the received word to `batch` and `word.parity`, with zeros for erased packets. Gives up when
    /// erasures and deviations alone are more than the code can bear.
    pub fn reduce(
        &mut self,
        engine: Engine,
        shape: Shape,
        (packets, reserve): (&[&[u8]], usize),
        batch: &mut [u8],
        word: &mut Word,
    ) -> Option<()> {
        let (Shape { k, n, .. }, len) = (shape, shape.payload_len());
        self.places.clear();
        self.places.extend((0..packets.len()).filter(|&i| packets[i].len() == shape.packet_len()));
        self.rows.clear();
        self.rows.resize(self.places.len(), Block::ZERO);
        for (row, &place) in self.rows.iter_mut().zip(&self.places) {
            row[..n].copy_from_slice(&packets[place][..n]);
        }
        let pivots = engine.exchange(&mut self.rows, &mut self.spares);
        self.split_erasures(&pivots, n);
        let allowed = shape.r().checked_sub(self.erased.len())?;

        // A column with no pivot has weight 0 everywhere, so any packet can stand in it.
        let payloads: List = (0..n).map(|j| &packets[self.places[pivots.row(j).unwrap_or(0)]][n..]).collect();
        word.parity.resize(shape.r() * len, 0);
        unmix(engine, &self.matrix, &payloads, (batch, k), &mut word.parity);

        self.deviations.clear();
        self.tails.reshape(SPARES, len);
        let unreserved = self.spares.partition_point(|&spare| self.places[spare] + reserve < packets.len());
        let (first, reserved) = self.spares.split_at(unreserved);
        let turns = first.chunks(SPARES).map(|spares| (spares, true));
        for (spares, always) in turns.chain(reserved.chunks(SPARES).map(|spares| (spares, false))) {
            if !always && self.deviations.rank() == 0 && self.erased.is_empty() {
                break;
            }
            for (i, &spare) in spares.iter().enumerate() {
                self.tails.row_mut(i).copy_from_slice(&packets[self.places[spare]][n..]);
            }
            self.matrix.clear();
            self.matrix.extend(spares.iter().map(|&spare| self.rows[spare]));
            engine.add_product(Matrix::of_blocks(&self.matrix), &payloads, self.tails.output(spares.len()));
            for i in 0..spares.len() {
                self.deviations.absorb(engine, self.tails.row_mut(i));
            }
            if self.deviations.rank() > allowed {
                return None;
            }
        }
        Some(())
    }

    /// Puts the pivot rows in order in `matrix`, and moves each free column out of it into a locator.
    fn split_erasures(&mut self, pivots: &Pivots, n: usize) {
        self.matrix.clear();
        self.matrix.extend((0..n).map(|j| pivots.row(j).map_or(Block::ZERO, |row| self.rows[row])));
        self.erased.clear();
        for free in (0..n).filter(|&j| pivots.row(j).is_none()) {
            let mut locator = Block::unit(free);
            for (weight, row) in locator.iter_mut().zip(&mut self.matrix) {
                *weight ^= std::mem::take(&mut row[free]);
            }
            self.erased.push(locator);
        }
    }
}

/// Writes `matrix · payloads`: k rows to `data` and the rest to `parity`. A packet that came unmixed is only
/// copied, so a sender of reduced rows saves its receivers most of their work.
fn unmix(
    engine: Engine,
    matrix: &[Block],
    payloads: &[&[u8]],
    (data, k): (&mut [u8], usize),
    parity: &mut [u8],
) {
    let len = payloads[0].len();
    let came_unmixed = |j: usize| matrix[j][j] == 1 && matrix[j] == Block::unit(j);
    let mut j = 0;
    while j < matrix.len() {
        let (data, parity) = (&mut data[j.min(k) * len..], &mut parity[j.saturating_sub(k) * len..]);
        let mixed = (j..matrix.len()).take_while(|&j| !came_unmixed(j)).count();
        if mixed == 0 {
            (if j < k { data } else { parity })[..len].copy_from_slice(payloads[j]);
        } else {
            let of_data = mixed.min(k.saturating_sub(j));
            let out = Rows::in_two([(data, of_data), (parity, mixed - of_data)], len, len);
            engine.product(Matrix::of_blocks(&matrix[j..]), payloads, out);
        }
        j += mixed.max(1);
    }
}
