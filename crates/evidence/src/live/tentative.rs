//! Mixing first, and checking afterwards.

use rankcast_plan::StageId;
use rankcast_topology::Hash;
use smallvec::{SmallVec, smallvec};

use crate::{
    Input, Mix, Terms, Voucher,
    leaves::Tree,
    step::{Packets, Step},
};

/// A mix of one feed's packets that nothing has vouched for yet. It cannot be signed for until it is confirmed.
///
/// Its inputs are hashed together with its outputs, which fills the hash's lanes better than either does alone.
#[derive(Debug)]
pub struct Tentative {
    header: Hash,
    stage: StageId,
    generation: u8,
    input: Input,
    parent_root: Hash,
    input_leaves: Vec<u8>,
    tree: Tree,
}

impl Tentative {
    /// Mixes `packets`, each with its index in the parent's emission, as [`Mix::new`] would if the parent of the stage's
    /// `feed` had signed `parent_root` for them. They must have the generation's length, lie in the feed's slice, and rise.
    pub fn new(
        terms: &Terms,
        (stage, generation): (StageId, u8),
        (feed, parent_root): (u16, Hash),
        packets: &[(u8, &[u8])],
        (out, stride): (&mut [u8], usize),
    ) -> Option<Self> {
        let slice = &terms.stage(stage)?.feeds.get(usize::from(feed))?.packets;
        let len = terms.shape(generation)?.packet_len();
        let fits = (1..=terms.most_inputs(stage)).contains(&packets.len())
            && packets.is_sorted_by(|a, b| a.0 < b.0)
            && packets.iter().all(|(index, packet)| slice.contains(index) && packet.len() == len);
        if !fits {
            return None;
        }
        let mut used: SmallVec<_> = smallvec![0; slice.len().div_ceil(8)];
        for offset in packets.iter().map(|(index, _)| usize::from(index - slice.start)) {
            used[offset / 8] |= 1 << (offset % 8);
        }
        let input = Input { feed, parent: 0, used };
        let step = Step::new(terms, stage, generation, [(&input, parent_root)].into_iter());
        let made = step.combine(&Packets::from_iter(packets.iter().map(|(_, packet)| *packet)), out, stride);
        let (tree, input_leaves) = Tree::beside(step.format, made, packets);
        Some(Self {
            header: terms.header().hash(),
            stage,
            generation,
            input,
            parent_root,
            input_leaves,
            tree,
        })
    }

    /// The root over the packets that it made.
    pub fn root(&self) -> Hash {
        self.tree.root
    }

    /// The mix, if the voucher is for its feed, has the root that was supposed, and vouches for every packet that went in.
    pub fn confirm(self, voucher: &Voucher) -> Option<Mix> {
        let Self { header, stage, generation, input, parent_root, input_leaves, tree } = self;
        let (terms, generations) = (&voucher.0.terms, &voucher.statement().generations);
        let feed = terms.stage(stage)?.feeds.get(usize::from(input.feed))?;
        let at = generations.iter().position(|it| (it.generation, it.root) == (generation, parent_root))?;
        let vouched = |offset| voucher.0.openings[at].leaf(usize::from(feed.packets.start) + offset);
        let holds = (terms.header().hash(), feed) == (header, &voucher.0.feed)
            && input.offsets().map(vouched).eq(input_leaves.as_chunks().0.iter().map(Some));
        holds.then(|| Mix { stage, generation, inputs: smallvec![(input, voucher.clone(), at)], tree })
    }
}
