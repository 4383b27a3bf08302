//! Finds the errata's locators from folded syndromes S_s = Σ_i θ^s(locator_i) · value_i.
//!
//! A locator is an element of F whose coefficient of x^j says how much of its value packet j holds.

use rankcast_field::{BLOCK, Block, Engine, Matrix, POWERS, Rows};

use super::moore::{Moore, cancel, extend};
use crate::scratch::List;

#[derive(Clone, Default)]
pub struct Locator {
    /// A basis for the locators of the erasures and the errors together.
    pub roots: Vec<Block>,
    /// The locator of each deviation.
    pub placed: Vec<Block>,
    /// The linearised polynomial that vanishes on the locators found so far, and in the end on `roots`.
    pub poly: Vec<Block>,
    /// The syndromes without those locators; entry s is twisted by θ^(−s), which saves twisting `poly`.
    left: Vec<Block>,
    /// The same without the deviations either, which leaves the errors.
    rest: Vec<Block>,
    key: Key,
    work: Vec<Block>,
    dependent: Vec<usize>,
}

impl Locator {
    /// Sets `roots` and `placed`, unless no errata within the bound explain the syndromes.
    pub fn locate(
        &mut self,
        engine: Engine,
        moore: &mut Moore,
        n: usize,
        syndromes: &[Block],
        erased: &[Block],
        deviations: &[Block],
    ) -> Option<()> {
        self.left.clear();
        self.left.extend((0..).zip(syndromes).map(|(s, syndrome)| engine.frobenius(syndrome, -s)));
        self.peel_erasures(engine, erased);
        self.peel_deviations(engine, deviations);
        let key = self.key.solve(engine, &self.rest)?;

        self.placed.clear();
        if key.len() > 1 {
            compose(engine, key, &mut self.poly);
        }
        if !deviations.is_empty() {
            // What is left is Σ_i poly(locator_i) · θ^(−s)(deviation_i): a Moore system for those images.
            let side = |s| engine.frobenius(&apply(engine, key, &self.left[s..]), s as isize);
            self.placed.extend((0..deviations.len()).map(side));
            moore.solve(engine, deviations, -1, &mut self.placed)?;
        }
        if key.len() == 1 && (erased.is_empty() || deviations.is_empty()) {
            // No root is new, and either there are no images or `poly` is the identity.
            erased.clone_into(&mut self.roots);
            return self.placed.iter().all(|locator| locator[n..].iter().all(|&c| c == 0)).then_some(());
        }
        self.pull_back(engine, n)
    }

    fn peel_erasures(&mut self, engine: Engine, erased: &[Block]) {
        [Block::ONE][..].clone_into(&mut self.poly);
        erased.clone_into(&mut self.work);
        for i in 0..erased.len() {
            let (at, later) = self.work[i..].split_first_mut().expect("i is in range");
            later.iter_mut().for_each(|locator| *locator = cancel(engine, at, locator, locator, 1));
            extend(engine, &mut self.poly, at);
            for s in 1..self.left.len() {
                self.left[s - 1] = cancel(engine, at, &self.left[s], &self.left[s - 1], 1);
            }
            self.left.pop();
        }
    }

    fn peel_deviations(&mut self, engine: Engine, deviations: &[Block]) {
        self.left.clone_into(&mut self.rest);
        deviations.clone_into(&mut self.work);
        for i in 0..deviations.len() {
            let (value, later) = self.work[i..].split_first_mut().expect("i is in range");
            later.iter_mut().for_each(|other| *other = cancel(engine, value, other, other, -1));
            for s in 1..self.rest.len() {
                let mut sum = engine.times(&self.rest[s - 1], value, -(s as isize));
                engine.add_times(&mut sum, &self.rest[s], value, 1 - s as isize);
                self.rest[s - 1] = sum;
            }
            self.rest.pop();
        }
    }

    /// Takes the kernel of `poly` as `roots`, and replaces each image in `placed` by a locator that has it.
    /// `poly` is linear over K, so both come from one elimination on its values at 1, x, …, x^(n − 1).
    fn pull_back(&mut self, engine: Engine, n: usize) -> Option<()> {
        // poly(x^j) = x^j · Σ_a z^(aj) · poly_a.
        self.work.resize(n, Block::ZERO);
        let coefficients: List = self.poly.iter().map(|p| &p[..]).collect();
        let images = Rows::new(Block::bytes_mut(&mut self.work), n, BLOCK, BLOCK);
        engine.product(Matrix::of_blocks(&POWERS), &coefficients, images);
        engine.shift_each(&mut self.work);
        self.work.extend_from_slice(&self.placed);

        let pivots = engine.exchange(&mut self.work, &mut self.dependent);
        let degree = self.poly.len() - 1;
        // A kernel is never larger than the degree, so this count is reached only if it is that large
        // and every image in `placed` has a locator.
        if self.dependent.len() != degree + self.placed.len() {
            return None;
        }
        self.roots.clear();
        for &row in &self.dependent {
            let mut locator = if row < n { Block::unit(row) } else { Block::ZERO };
            for (column, &weight) in self.work[row].iter().enumerate() {
                if let Some(j) = pivots.row(column) {
                    locator[j] = weight;
                }
            }
            match row.checked_sub(n) {
                None => self.roots.push(locator),
                Some(deviation) => self.placed[deviation] = locator,
            }
        }
        Some(())
    }
}

/// Σ_a poly_a · θ^a(sequence_a).
fn apply(engine: Engine, poly: &[Block], sequence: &[Block]) -> Block {
    let mut sum = Block::ZERO;
    for (a, (p, term)) in (0..).zip(poly.iter().zip(sequence)) {
        engine.add_times(&mut sum, p, term, a);
    }
    sum
}

/// Replaces `inner` by `outer ∘ inner`.
fn compose(engine: Engine, outer: &[Block], inner: &mut Vec<Block>) {
    let known = inner.len();
    inner.resize(known + outer.len() - 1, Block::ZERO);
    for degree in (0..inner.len()).rev() {
        let mut sum = Block::ZERO;
        for a in degree.saturating_sub(known - 1)..outer.len().min(degree + 1) {
            engine.add_times(&mut sum, &outer[a], &inner[degree - a], a as isize);
        }
        inner[degree] = sum;
    }
}

/// The key equation, solved by Berlekamp-Massey for linearised polynomials, with no division.
#[derive(Clone, Default)]
struct Key {
    current: Vec<Block>,
    /// What `current` was before its length last grew.
    earlier: Vec<Block>,
    next: Vec<Block>,
}

impl Key {
    /// The shortest polynomial whose [`apply`] is zero at every place in `sequence`, if the sequence is long
    /// enough to be sure of it. It is exactly 1 for a sequence of zeros.
    fn solve(&mut self, engine: Engine, sequence: &[Block]) -> Option<&[Block]> {
        [Block::ONE][..].clone_into(&mut self.current);
        self.current.clone_into(&mut self.earlier);
        let (mut earlier_miss, mut gap) = (Block::ONE, 0);
        // The recurrence runs from the end of the sequence to its start.
        for (seen, start) in (0..sequence.len()).rev().enumerate() {
            gap += 1;
            let miss = apply(engine, &self.current, &sequence[start..]);
            if miss.is_zero() {
                continue;
            }
            self.next.clear();
            self.next.extend(self.current.iter().map(|p| engine.times(p, &earlier_miss, gap as isize)));
            self.next.resize(self.current.len().max(self.earlier.len() + gap), Block::ZERO);
            for (sum, p) in self.next[gap..].iter_mut().zip(&self.earlier) {
                engine.add_times(sum, &miss, p, gap as isize);
            }
            if 2 * (self.current.len() - 1) <= seen {
                std::mem::swap(&mut self.earlier, &mut self.current);
                (earlier_miss, gap) = (miss, 0);
            }
            std::mem::swap(&mut self.current, &mut self.next);
        }
        (2 * (self.current.len() - 1) <= sequence.len()).then_some(&self.current)
    }
}
