//! A square matrix over F times packets, in five ninths of the multiplications (Toom-3).
//!
//! With y = x^17, an element of F is a quadratic in y, and a packet's thirds are its coefficients. A
//! product of two quadratics follows from its values at five points, each a third as long on both sides.

use rankcast_field::scalar::{G, inverse, mul};
use rankcast_field::{BLOCK, Block, DEGREE, Engine, Matrix, Rows};

use crate::scratch::{List, Sheet};

const THIRD: usize = DEGREE / 3;

/// The points are the bytes 0 to 4.
const POINTS: usize = 5;

/// How many packets enter one product.
const GROUP: usize = 4;

/// For each point, the weights of a's thirds in the value there of y · a, and then of a. y³ = g.
static EVALUATE: [[[u8; 3]; 2]; POINTS] = {
    let mut table = [[[0; 3]; 2]; POINTS];
    let mut point = 0;
    while point < POINTS as u8 {
        table[point as usize] = [[point, mul(point, point), G], [1, point, mul(point, point)]];
        point += 1;
    }
    table
};

/// Column p is the Lagrange polynomial of point p, modulo y³ − g.
static INTERPOLATE: [[u8; POINTS]; 3] = {
    let mut table = [[1; POINTS], [0; POINTS], [0; POINTS]];
    let mut i = 0;
    while i < POINTS * POINTS {
        let (point, other) = (i / POINTS, (i % POINTS) as u8);
        if point as u8 != other {
            let (a, b, c) = (table[0][point], table[1][point], table[2][point]);
            let over = inverse(point as u8 ^ other);
            table[0][point] = mul(over, mul(other, a) ^ mul(G, c));
            table[1][point] = mul(over, mul(other, b) ^ a);
            table[2][point] = mul(over, mul(other, c) ^ b);
        }
        i += 1;
    }
    table
};

#[derive(Clone, Default)]
pub struct Toom {
    /// Each third of the matrix, and then its value at each point, with 17 bytes for an entry.
    thirds: Sheet,
    matrices: Sheet,
    /// For each packet a, and each point, the values of y · a and of a. Those of x^p · a lie in between.
    values: Sheet,
    products: Sheet,
}

impl Toom {
    /// Sets packet i of `out` to Σ_j matrix\[i · count + j\] · packets\[j\].
    pub fn multiply(&mut self, engine: Engine, matrix: &[Block], packets: &[&[u8]], out: &mut Sheet) {
        out.reshape(packets.len(), packets[0].len());
        // Evaluating and interpolating pay off only when they serve several long products.
        let apply =
            if (packets.len() - 1) * packets[0].len() < 16 * BLOCK { Self::plainly } else { Self::by_thirds };
        apply(self, engine, matrix, packets, out);
    }

    fn plainly(&mut self, engine: Engine, matrix: &[Block], packets: &[&[u8]], out: &mut Sheet) {
        let (count, len) = (packets.len(), packets[0].len());
        self.values.reshape(1, 2 * len);
        for (j, packet) in packets.iter().enumerate() {
            // Every x^p · a is a window into [g · a | a].
            let (wrapped, plain) = self.values.row_mut(0).split_at_mut(len);
            engine.scale(G, packet, wrapped);
            plain.copy_from_slice(packet);
            let windows: List =
                (0..DEGREE).map(|p| &self.values.row(0)[len - p * (len / DEGREE)..]).collect();
            let column = Matrix::new(Block::bytes(&matrix[j..]), count * BLOCK);
            let apply = if j == 0 { Engine::product } else { Engine::add_product };
            apply(engine, column, &windows, out.output(count));
        }
    }

    fn by_thirds(&mut self, engine: Engine, matrix: &[Block], packets: &[&[u8]], out: &mut Sheet) {
        let (count, w) = (packets.len(), packets[0].len() / DEGREE);
        let (len, weights) = (THIRD * w, EVALUATE.as_flattened().as_flattened());

        self.thirds.reshape(3, THIRD * matrix.len());
        for third in 0..3 {
            for (to, entry) in self.thirds.row_mut(third).as_chunks_mut().0.iter_mut().zip(matrix) {
                *to = entry.as_chunks::<THIRD>().0[third];
            }
        }
        self.matrices.reshape(POINTS, THIRD * matrix.len());
        let thirds = [0, 1, 2].map(|third| self.thirds.row(third));
        engine.product(Matrix::new(&weights[3..], 6), &thirds, self.matrices.output(POINTS));

        self.values.reshape(count, 2 * POINTS * len);
        for (j, packet) in packets.iter().enumerate() {
            let values = Rows::new(self.values.row_mut(j), 2 * POINTS, len, len);
            engine.product(Matrix::new(weights, 3), &[packet, &packet[len..], &packet[2 * len..]], values);
        }

        self.products.reshape(POINTS * count, len);
        let mut windows = List::<{ GROUP * THIRD }>::new();
        for point in 0..POINTS {
            for first in (0..count).step_by(GROUP) {
                windows.clear();
                for j in first..count.min(first + GROUP) {
                    let both = &self.values.row(j)[2 * point * len..];
                    (0..THIRD).for_each(|p| windows.push(&both[len - p * w..]));
                }
                let matrix = Matrix::new(&self.matrices.row(point)[first * THIRD..], count * THIRD);
                let apply = if first == 0 { Engine::product } else { Engine::add_product };
                apply(engine, matrix, &windows, self.products.output_from(point * count, count));
            }
        }

        for i in 0..count {
            let products: [_; POINTS] = std::array::from_fn(|point| self.products.row(point * count + i));
            let thirds = Rows::new(out.row_mut(i), 3, len, len);
            engine.product(Matrix::new(INTERPOLATE.as_flattened(), POINTS), &products, thirds);
        }
    }
}
