//! The one mixing step. Sources and relays take it, and auditors and proof checkers repeat it.

use rankcast_plan::{Stage, StageId};
use rankcast_topology::{Format, Hash};
use smallvec::SmallVec;

use crate::{Input, Terms, copy, leaves::Tree};

/// A step's inputs, which seldom need an allocation.
pub(crate) type Packets<'a> = SmallVec<[&'a [u8]; 64]>;

/// One stage's random coefficients for one generation.
pub(crate) struct Step {
    /// For each output, a byte for each input packet.
    pub coefficients: Vec<u8>,
    pub width: usize,
    pub format: Format,
}

impl Step {
    /// Draws them from the header, the stage, and each input with its parent's root. A stage that copies draws none.
    pub fn new<'a>(
        terms: &Terms,
        stage: StageId,
        generation: u8,
        inputs: impl Iterator<Item = (&'a Input, Hash)>,
    ) -> Self {
        let mut inputs = inputs.peekable();
        if let Some(stage) = terms.stage(stage).filter(|_| terms.copies(stage) && inputs.peek().is_some()) {
            return Self::copying(terms, stage, &Vec::from_iter(inputs.map(|(input, _)| input)));
        }
        let mut seed = blake3::Hasher::new_keyed(&terms.header().hash().0);
        seed.update(b"rankcast coefficients").update(&stage.to_le_bytes()).update(&[generation]);
        let mut packets = 0;
        for (input, root) in inputs {
            seed.update(&input.feed.to_le_bytes()).update(&root.0).update(&input.used);
            packets += input.count();
        }
        // With no inputs, it mixes the encoder's packets.
        let packets = if packets == 0 { terms.header().code.n() } else { packets };
        let width = terms.stage(stage).map_or(0, |stage| stage.width.into());
        let mut coefficients = vec![0; width * packets];
        seed.finalize_xof().fill(&mut coefficients);
        Self { coefficients, width, format: terms.format() }
    }

    fn copying(terms: &Terms, stage: &Stage, inputs: &[&Input]) -> Self {
        let packets = inputs.iter().map(|input| input.count()).sum();
        let row = |original| (0..packets).map(move |at| u8::from(at == original));
        let coefficients = copy::originals(stage, inputs).into_iter().flat_map(row).collect();
        Self { coefficients, width: stage.width.into(), format: terms.format() }
    }

    /// Writes packet i at `out[i * stride]`. `packets` are the inputs in order, and there is at least one.
    pub fn mix(&self, packets: &[&[u8]], out: &mut [u8], stride: usize) -> Tree {
        rankcast_codec::mix(&self.coefficients, packets, out, stride);
        Tree::over(self.format, out.chunks(stride).take(self.width).map(|row| &row[..packets[0].len()]))
    }

    /// [`Step::mix`] into a new buffer with no gaps.
    pub fn replay(&self, packets: &[&[u8]]) -> (Vec<u8>, Tree) {
        let mut out = vec![0; self.width * packets[0].len()];
        let tree = self.mix(packets, &mut out, packets[0].len());
        (out, tree)
    }
}
