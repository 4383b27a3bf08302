//! A relay's mix of one generation.

use rankcast_plan::StageId;
use rankcast_topology::Hash;
use smallvec::{SmallVec, smallvec};

use crate::{
    Input, Intake, Terms, Voucher,
    leaves::Tree,
    step::{Packets, Step},
};

/// What a stage has made of checked packets, for an [`Emitter`](crate::Emitter) to sign.
#[derive(Debug)]
pub struct Mix {
    pub(super) stage: StageId,
    pub(super) generation: u8,
    /// Each with its voucher, and the generation's place in that. The emitter numbers their parents.
    pub(super) inputs: SmallVec<[(Input, Voucher, usize); 1]>,
    pub(super) tree: Tree,
}

impl Mix {
    /// Mixes every packet of `intakes`, at most one intake for each of the stage's feeds. It
    /// passes over any that is for another flight, stage or generation, or whose trail has proved forged.
    /// A stage that must copy does that instead, and one that should have decoded leaves out those beyond its limit.
    ///
    /// It writes packet i of the stage's width at `out[i * stride]`, or nothing if no packet is left.
    pub fn new(
        terms: &Terms,
        (stage, generation): (StageId, u8),
        intakes: &[&Intake],
        out: &mut [u8],
        stride: usize,
    ) -> Option<Self> {
        let (feeds, most) = (&terms.stage(stage)?.feeds, terms.most_inputs(stage));
        let (mut inputs, mut packets) = (SmallVec::new(), Packets::new());
        for (index, feed) in (0..=u16::MAX).zip(feeds) {
            let usable = |intake: &&&Intake| {
                intake.voucher.0.feed == *feed
                    && intake.voucher.stands_under(terms)
                    && intake.generation() == generation
                    && intake.packets().next().is_some()
            };
            let Some(intake) = intakes.iter().find(usable) else { continue };
            // Each later feed is left room for one, so that every parent's trail goes on.
            let room = (most - packets.len())
                .saturating_sub(rankcast_plan::Feed::usual(&feeds[usize::from(index) + 1..]).count());
            if room == 0 {
                continue;
            }
            let mut used: SmallVec<_> = smallvec![0; feed.packets.len().div_ceil(8)];
            for (at, packet) in intake.packets().take(room) {
                let offset = usize::from(at - feed.packets.start);
                used[offset / 8] |= 1 << (offset % 8);
                packets.push(&packet[..]);
            }
            inputs.push((Input { feed: index, parent: 0, used }, intake.voucher.clone(), intake.at));
        }
        if packets.is_empty() {
            return None;
        }
        let roots = inputs.iter().map(|(input, voucher, at): &(_, Voucher, usize)| {
            (input, voucher.statement().generations[*at].root)
        });
        let tree = Step::new(terms, stage, generation, roots).mix(&packets, out, stride);
        Some(Self { stage, generation, inputs, tree })
    }

    /// The root over the packets that it made.
    pub fn root(&self) -> Hash {
        self.tree.root
    }
}
