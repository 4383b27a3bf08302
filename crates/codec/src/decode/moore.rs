//! Linearised polynomials Σ_a p_a · θ^a over F, and systems with a Moore matrix.

use rankcast_field::{Block, Engine};

/// `at · θ^step(a) + θ^step(at) · b`. With `a = b` this is a map, linear over K, whose kernel `at` spans.
pub fn cancel(engine: Engine, at: &Block, a: &Block, b: &Block, step: isize) -> Block {
    let mut sum = engine.times(at, a, step);
    engine.add_times(&mut sum, b, at, step);
    sum
}

/// Follows `poly` with the map that cancels `at`. Its degree grows by one.
pub fn extend(engine: Engine, poly: &mut Vec<Block>, at: &Block) {
    let top = poly.len() - 1;
    poly.push(engine.times(at, &poly[top], 1));
    for a in (1..=top).rev() {
        poly[a] = cancel(engine, at, &poly[a - 1], &poly[a], 1);
    }
    poly[0] = engine.times(&poly[0], at, 1);
}

/// Works with the matrix that has θ^(step · s)(nodes\[i\]) in row s and column i, in about m² products for
/// m nodes. The matrix is singular if the nodes are dependent over K.
#[derive(Clone, Default)]
pub struct Moore {
    /// Row i, from column i on: the nodes, once the first i have been cancelled.
    triangle: Vec<Block>,
    /// Products of the first entries of its diagonal.
    products: Vec<Block>,
    /// The last column of `inverse`, over the leading coefficient of `vanishing`.
    last: Vec<Block>,
    inverse: Vec<Block>,
}

impl Moore {
    /// Replaces `sides` by the solution. Side s must come twisted by θ^(−step · s).
    pub fn solve(&mut self, engine: Engine, nodes: &[Block], step: isize, sides: &mut [Block]) -> Option<()> {
        self.eliminate(engine, nodes, step, sides);
        self.substitute(engine, sides)
    }

    /// Makes the system triangular, with no division.
    fn eliminate(&mut self, engine: Engine, nodes: &[Block], step: isize, sides: &mut [Block]) {
        let m = nodes.len();
        nodes.clone_into(&mut self.triangle);
        self.triangle.resize(m * m, Block::ZERO);
        for i in 1..m {
            let (above, row) = self.triangle[(i - 1) * m..].split_at_mut(m);
            for j in (i..m).rev() {
                row[j] = cancel(engine, &above[i - 1], &above[j], &above[j], step);
                if !(sides[j].is_zero() && sides[j - 1].is_zero()) {
                    sides[j] = cancel(engine, &above[i - 1], &sides[j], &sides[j - 1], step);
                }
            }
        }
    }

    /// Solves the triangular system. One inversion in F serves all its pivots.
    fn substitute(&mut self, engine: Engine, sides: &mut [Block]) -> Option<()> {
        let m = sides.len();
        self.triangle[..1].clone_into(&mut self.products);
        for i in 1..m {
            self.products.push(engine.times(&self.products[i - 1], &self.triangle[i * m + i], 0));
        }
        let all = self.products.last().filter(|all| !all.is_zero())?;

        let mut over_products = engine.inverse(all);
        for (i, row) in self.triangle.chunks(m).enumerate().rev() {
            let mut over_pivot = over_products;
            if i > 0 {
                over_pivot = engine.times(&over_products, &self.products[i - 1], 0);
                over_products = engine.times(&over_products, &row[i], 0);
            }
            let (side, solved) = sides[i..].split_first_mut().expect("i is in range");
            row[i + 1..].iter().zip(&*solved).for_each(|(a, b)| engine.add_times(side, a, b, 0));
            *side = engine.times(&over_pivot, side, 0);
        }
        Some(())
    }

    /// The inverse for a step of 1, row by row. `vanishing` has degree m, and is zero at every node.
    ///
    /// Row i is the polynomial P that is 1 at node i and 0 at the others. θ ∘ P + P is zero at all of them,
    /// so it is a multiple of `vanishing`, and P's last coefficient fixes the rest.
    pub fn invert(&mut self, engine: Engine, nodes: &[Block], vanishing: &[Block]) -> Option<&[Block]> {
        let m = nodes.len();
        let mut last = std::mem::take(&mut self.last);
        last.clear();
        last.resize(m - 1, Block::ZERO);
        last.push(Block::ONE);
        self.eliminate(engine, nodes, 1, &mut last);
        // The other sides are zero, so scaling the last pivot divides the whole solution.
        self.triangle[m * m - 1] = engine.times(&self.triangle[m * m - 1], &vanishing[m], -1);
        let solved = self.substitute(engine, &mut last);
        self.last = last;
        solved?;
        self.inverse.clear();
        for multiple in &self.last {
            let mut entry = Block::ZERO;
            for coefficient in &vanishing[..m] {
                entry = engine.frobenius(&entry, 1);
                engine.add_times(&mut entry, coefficient, multiple, 1);
                self.inverse.push(entry);
            }
        }
        Some(&self.inverse)
    }
}
