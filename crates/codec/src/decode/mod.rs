//! What a receiver does.
//!
//! 1. `reduce` undoes the mixing, which leaves a word, its erasures and its deviations.
//! 2. `word` computes the syndromes. For a clean generation that is all.
//! 3. `fold` shrinks each syndrome and deviation to one element of F.
//! 4. `locate` finds, from those, which combinations of packets are wrong.
//! 5. `word` subtracts the deviations, and then solves for the other values, through `toom`, and subtracts them.

mod fold;
mod locate;
mod moore;
mod reduce;
mod toom;
mod word;

use std::cell::RefCell;

use rankcast_field::Engine;

use self::{
    fold::{Folder, Secret},
    locate::Locator,
    moore::Moore,
    reduce::Reducer,
    word::Word,
};
use crate::Shape;

/// What a decode corrected. Always 2 · errors + erasures + deviations ≤ n − k.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Errata {
    /// Dimensions of the error with neither place nor value known beforehand.
    pub errors: usize,
    /// How far the coefficients fell short of rank n.
    pub erasures: usize,
    /// Dimensions of the error that showed as a payload with no coefficients.
    pub deviations: usize,
}

impl Errata {
    /// The measured rank of the error: 0 when every packet was clean.
    pub fn rank(self) -> usize {
        self.errors + self.deviations
    }
}

/// No codeword lies within the code's radius of the packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("too much was lost or altered to decode {independent} independent packets: get more, or a repair")]
pub struct Undecodable {
    /// The rank of the packets' coefficients. Below k, no decoder could have succeeded.
    pub independent: usize,
}

/// Decodes generations of any shape. Its thread keeps the working memory, so once warm it allocates nothing.
#[derive(Clone)]
pub struct Decoder {
    engine: Engine,
    secret: Box<Secret>,
}

/// Working memory, which carries nothing from one decode to the next.
#[derive(Default)]
struct Workspace {
    reducer: Reducer,
    word: Word,
    folder: Folder,
    locator: Locator,
    moore: Moore,
}

thread_local! {
    /// All of a thread's streams share it, so it is likelier to be in a cache.
    static WORKSPACE: RefCell<Workspace> = RefCell::default();
}

impl std::fmt::Debug for Decoder {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Decoder").field("engine", &self.engine).finish_non_exhaustive()
    }
}

impl Decoder {
    /// A decoder on the fastest engine. Keep `seed` secret: whoever knows it can make an error that this
    /// decoder gets wrong although it is within the bound.
    pub fn new(seed: [u8; 32]) -> Self {
        Self::with_engine(Engine::best(), seed)
    }

    /// [`Decoder::new`] on a chosen engine.
    pub fn with_engine(engine: Engine, seed: [u8; 32]) -> Self {
        Self { engine, secret: Box::new(Secret::new(seed)) }
    }

    /// Decodes any number of packets, in any order, into the first [`Shape::capacity`] bytes of `batch`.
    ///
    /// Packets of another length than [`Shape::packet_len`] are ignored. No packet makes it panic, and a
    /// shape that is not valid is refused. After a refusal `batch` holds junk.
    ///
    /// # Panics
    /// If `batch` is shorter than the shape's capacity.
    pub fn decode(
        &mut self,
        shape: Shape,
        packets: &[&[u8]],
        batch: &mut [u8],
    ) -> Result<Errata, Undecodable> {
        self.decode_with_reserve(shape, packets, 0, batch)
    }

    /// [`Decoder::decode`], but the last `reserve` packets are left unread if the others have rank n and
    /// no deviation. Each spare costs a clean decode a little, and saves one with errors far more.
    pub fn decode_with_reserve(
        &mut self,
        shape: Shape,
        packets: &[&[u8]],
        reserve: usize,
        batch: &mut [u8],
    ) -> Result<Errata, Undecodable> {
        if !shape.is_valid() {
            return Err(Undecodable { independent: 0 });
        }
        let batch = &mut batch[..shape.capacity()];
        WORKSPACE.with_borrow_mut(|space| {
            let reduced =
                space.reducer.reduce(self.engine, shape, (packets, reserve), batch, &mut space.word);
            let independent = shape.n - space.reducer.erased.len();
            reduced.and_then(|()| self.correct(space, shape, batch)).ok_or(Undecodable { independent })
        })
    }

    fn correct(&mut self, space: &mut Workspace, shape: Shape, batch: &mut [u8]) -> Option<Errata> {
        let Workspace { reducer: Reducer { erased, deviations, .. }, word, folder, locator, moore } = space;
        let (engine, r) = (self.engine, shape.r());
        let mut errata = Errata { errors: 0, erasures: erased.len(), deviations: deviations.rank() };

        let is_codeword = !word.compute_syndromes(engine, shape, batch, r);
        if is_codeword && errata == Errata::default() {
            return Some(errata);
        }

        let syndromes = (0..r).map(|s| word.syndromes.onward(s));
        let values = (0..errata.deviations).map(|i| deviations.rows.onward(i));
        let folded =
            folder.fold(engine, &mut self.secret, shape, r + errata.deviations, syndromes.chain(values));
        let (syndromes, values) = folded.split_at(r);
        locator.locate(engine, moore, shape.n, syndromes, erased, values)?;
        // The locators explain all r folded syndromes. Unless the fold lost rank, they explain those at full
        // width too, so the result is a codeword and needs no second check.
        let roots = &locator.roots;
        errata.errors = roots.len() - errata.erasures;

        if errata.deviations > 0 {
            word.subtract(engine, shape, batch, &locator.placed, &deviations.rows);
        }
        if !roots.is_empty() {
            if errata.deviations > 0 {
                word.compute_syndromes(engine, shape, batch, roots.len());
            }
            word.subtract_unknown(engine, shape, batch, roots, moore.invert(engine, roots, &locator.poly)?);
        }
        Some(errata)
    }
}
