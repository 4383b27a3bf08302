//! Gauss-Jordan elimination over K, on rows of one block.

use crate::lanes::Lanes;
use crate::{BLOCK, Block, scalar};

/// Which row an elimination chose for each column.
#[derive(Clone, Debug)]
pub struct Pivots {
    columns: u64,
    rows: [usize; BLOCK],
}

impl Pivots {
    /// The row whose pivot is in `column`.
    #[inline]
    pub fn row(&self, column: usize) -> Option<usize> {
        (self.columns >> column & 1 == 1).then(|| self.rows[column])
    }
}

static UNITS: [Block; BLOCK] = {
    let mut units = [Block::ZERO; BLOCK];
    let mut lane = 0;
    while lane < BLOCK {
        units[lane] = Block::unit(lane);
        lane += 1;
    }
    units
};

/// Clears `column` of every row with a multiple of `pivot`.
#[inline(always)]
fn sweep<L: Lanes>(lanes: L, rows: &mut [Block], column: usize, pivot: L::Vector) {
    let pivot = lanes.operand(pivot);
    for row in rows {
        row.0 = lanes.bytes(lanes.xor(lanes.load(row), lanes.mul(lanes.factor(row[column]), pivot)));
    }
}

#[inline(always)]
pub fn exchange<L: Lanes>(lanes: L, rows: &mut [Block], dependent: &mut Vec<usize>) -> Pivots {
    let mut pivots = Pivots { columns: 0, rows: [0; BLOCK] };
    dependent.clear();
    for i in 0..rows.len() {
        let row = lanes.load(&rows[i]);
        // In a dense row the first free column will do. Guessing so keeps the search off the critical path.
        let mut column = pivots.columns.trailing_ones() as usize;
        if rows[i].get(column).is_none_or(|&entry| entry == 0) {
            let candidates = lanes.nonzero(row) & !pivots.columns;
            if candidates == 0 {
                dependent.push(i);
                continue;
            }
            column = candidates.trailing_zeros() as usize;
        }
        // With the unit added, the sweep leaves the multiplier in the lane that it would have cleared.
        // So the inverse grows in place, and a row stays one block wide.
        let unit = lanes.load(&UNITS[column]);
        let pivot = lanes.scale(scalar::inverse(rows[i][column]), lanes.xor(row, unit));
        // Later rows go first, so that the search for the next pivot overlaps the rest of the sweep.
        sweep(lanes, &mut rows[i + 1..], column, pivot);
        sweep(lanes, &mut rows[..i], column, pivot);
        rows[i].0 = lanes.bytes(lanes.xor(pivot, unit));
        pivots.columns |= 1 << column;
        pivots.rows[column] = i;
    }
    pivots
}

#[inline(always)]
pub fn extend_basis<L: Lanes>(lanes: L, basis: &mut Vec<Block>, leads: &mut [u8; BLOCK], row: &[u8]) -> bool {
    let mut rest = lanes.load_short(row);
    let row = lanes.bytes(rest);
    for (known, &lead) in basis.iter().zip(leads.iter()) {
        rest = lanes.xor(rest, lanes.scale(row[usize::from(lead) % BLOCK], lanes.load(known)));
    }
    let candidates = lanes.nonzero(rest);
    if candidates == 0 {
        return false;
    }
    let column = candidates.trailing_zeros() as usize;
    let pivot = lanes.scale(scalar::inverse(lanes.bytes(rest)[column]), rest);
    sweep(lanes, basis, column, pivot);
    leads[basis.len()] = column as u8;
    basis.push(Block(lanes.bytes(pivot)));
    true
}

#[inline(always)]
pub fn rows_for_rank<L: Lanes>(lanes: L, rows: &mut [Block], rank: usize) -> Option<usize> {
    let (mut taken, mut reached) = (0, 0);
    while reached < rank {
        let (row, later) = rows[taken..].split_first_mut()?;
        taken += 1;
        let column = lanes.nonzero(lanes.load(row)).trailing_zeros() as usize;
        if column < BLOCK {
            sweep(lanes, later, column, lanes.scale(scalar::inverse(row[column]), lanes.load(row)));
            reached += 1;
        }
    }
    Some(taken)
}
