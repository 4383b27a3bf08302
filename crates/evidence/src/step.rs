//! The one mixing step. Sources and relays take it, and auditors and proof checkers repeat it.

use rankcast_codec::{mix, stir, stir_coefficients};
use rankcast_plan::{Stage, StageId};
use rankcast_topology::{Format, Hash};
use smallvec::SmallVec;

use crate::{Input, Terms, copy, leaves::Tree};

/// A step's inputs, which seldom need an allocation.
pub(crate) type Packets<'a> = SmallVec<[&'a [u8]; 64]>;

/// One stage's random coefficients for one generation.
pub(crate) struct Step {
    /// For each output, a byte for each input packet, unless it stirs.
    pub coefficients: SmallVec<[u8; 1024]>,
    pub stirs: bool,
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
        let stirs = terms.stirs(stage, packets);
        let count = if stirs { stir_coefficients(packets, width - packets) } else { width * packets };
        let mut coefficients = SmallVec::from_elem(0, count);
        seed.finalize_xof().fill(&mut coefficients);
        Self { coefficients, stirs, width, format: terms.format() }
    }

    fn copying(terms: &Terms, stage: &Stage, inputs: &[&Input]) -> Self {
        let packets = inputs.iter().map(|input| input.count()).sum();
        let row = |original| (0..packets).map(move |at| u8::from(at == original));
        let coefficients = copy::originals(stage, inputs).into_iter().flat_map(row).collect();
        Self { coefficients, stirs: false, width: stage.width.into(), format: terms.format() }
    }

    /// The same step over so many packets, with a coefficient for each output and input.
    pub fn written_out(self, packets: usize) -> Self {
        if !self.stirs {
            return self;
        }
        let (mut units, mut coefficients) = (vec![0; packets * packets], vec![0; self.width * packets]);
        units.iter_mut().step_by(packets + 1).for_each(|diagonal| *diagonal = 1);
        stir(&self.coefficients, &Packets::from_iter(units.chunks(packets)), &mut coefficients, packets);
        Self { coefficients: coefficients.into(), stirs: false, ..self }
    }

    /// Writes packet i at `out[i * stride]`. `packets` are the inputs in order, and there is at least one.
    pub fn combine<'a>(
        &self,
        packets: &[&[u8]],
        out: &'a mut [u8],
        stride: usize,
    ) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let combine = if self.stirs { stir } else { mix };
        combine(&self.coefficients, packets, out, stride);
        let len = packets[0].len();
        out.chunks(stride).take(self.width).map(move |row| &row[..len])
    }

    /// [`Step::combine`], and the tree over what that makes.
    pub fn mix(&self, packets: &[&[u8]], out: &mut [u8], stride: usize) -> Tree {
        Tree::over(self.format, self.combine(packets, out, stride))
    }

    /// [`Step::mix`] into a new buffer with no gaps.
    pub fn replay(&self, packets: &[&[u8]]) -> (Vec<u8>, Tree) {
        let mut out = vec![0; self.width * packets[0].len()];
        let tree = self.mix(packets, &mut out, packets[0].len());
        (out, tree)
    }
}
