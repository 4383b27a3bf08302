//! Random hold-offs, as reliable multicast uses against an implosion of feedback.
//!
//! All receivers behind a liar see its first lie in the same instant. If all acted then, their inquiries and proofs would reach
//! the relays in one burst, and flights would wait behind it. So each waits for a secret share of a span that grows with their
//! number. The first still acts within about one [`SLOT`], and nobody's work is left out, so nothing rests on another's word.

use std::{collections::BTreeSet, time::Duration};

use rankcast_plan::{Feed, StageId};
use rankcast_topology::PublicKey;

use crate::Terms;

/// What each receiver adds to the span: several times what its inquiries and its proof cost the relays.
const SLOT: Duration = Duration::from_millis(40);
/// So few receivers make no burst.
const FEW: u64 = 4;
/// No span grows beyond so many.
const MANY: u64 = 64;

/// The span for a `crowd` of receivers.
pub(super) fn span(crowd: u64, longest: Duration) -> Duration {
    SLOT.saturating_mul(crowd.min(MANY).saturating_sub(FEW) as u32).min(longest)
}

/// The share of that span that a secret `draw` gives.
pub(super) fn hold_off(crowd: u64, longest: Duration, draw: u64) -> Duration {
    span(crowd, longest) * (draw % 1024) as u32 / 1024
}

/// How many receivers must have got a lie that came from `liar` by way of the stage `uplink`.
///
/// A liar can pick one child, so they are those below that child. Where the plan does not show the way, it counts nobody.
pub(super) fn witnesses(terms: &Terms, uplink: StageId, liar: PublicKey) -> u64 {
    let parent = |&stage: &StageId| {
        Some(Feed::usual(&terms.stage(stage)?.feeds).next()?.parent).filter(|&parent| parent < stage)
    };
    let way = Vec::from_iter(std::iter::successors(Some(uplink), parent));
    let child = way.iter().position(|&stage| terms.key(stage) == Some(liar)).and_then(|at| at.checked_sub(1));
    let (mut below, mut seen, mut count) = (Vec::from_iter(child.map(|at| way[at])), BTreeSet::new(), 0);
    while let Some(stage) = below.pop().filter(|_| count < MANY) {
        for (_, child) in terms.plan().children(stage).into_iter().filter(|(feed, _)| !feed.is_dormant()) {
            count += u64::from(child.is_none());
            below.extend(child.filter(|&child| seen.insert(child)));
        }
    }
    count
}
