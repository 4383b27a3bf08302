//! Top-ups: a child asks its parent for the frames of a parcel that did not come.
//!
//! Spares must be sent for the worst run of losses, in every generation. A top-up is sent only for the run that
//! happened, and costs one link's round trip.

use std::time::Duration;

use rankcast_topology::{LinkId, NodeId, Topology};

use crate::Loss;

/// On an uncapped link, a parcel's frames come closer together than this.
const QUIET: Duration = Duration::from_millis(2);
/// With fewer rounds than this in a parcel's lifetime, too many would end in a repair.
const LEAST_ROUNDS: u32 = 3;
/// Only one run of losses in twenty is longer than this many mean ones.
const LONG_RUN: f64 = 3.0;
/// Runs may be this long on a link that has not been measured yet. Asking too early costs more than asking late.
const UNDECLARED_BURST: u8 = 8;
/// Two usual batches on the wire, which is what an answer may find queued before it.
const QUEUED_BYTES: f64 = 160_000.0;
/// A request with more copies would no longer be small beside its answer.
const MOST_COPIES: usize = 64;

/// How top-ups are timed in one direction of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TopUps {
    /// The longest gap between a parcel's frames, if none is lost.
    pub pause: Duration,
    /// How long a run of losses may silence the link, while the rest of a parcel is still on its way.
    pub run: Duration,
    /// How long an answer takes over an idle link.
    pub round: Duration,
    /// How much longer it may take over a busy one.
    pub queue: Duration,
    burst: u8,
}

impl TopUps {
    /// How long a node keeps a parcel's state, from its first frame.
    pub const LIFETIME: Duration = Duration::from_secs(1);
    /// How often a child asks for one parcel. [`TopUps::copies`] then add up to over ten mean bursts.
    pub const ROUNDS: u8 = 5;
    /// A child gets one frame again for every so many that it was sent. That covers the loss of a third.
    pub const QUOTA: usize = 2;
    /// How much longer a parcel may be silent if its end has not been seen: two time slices of a busy sender.
    pub const STALL: Duration = Duration::from_millis(8);

    /// For what `from` sends over a link, if top-ups can cover that loss there.
    pub fn new(topology: &Topology, id: LinkId, from: NodeId, loss: Loss) -> Option<Self> {
        let link = topology.links.get(&id)?;
        let capacity = link.seen_from(from)?.0.capacity.map_or(f64::INFINITY, |bits| bits.max(1) as f64);
        let crossing = |bytes: f64| Duration::from_secs_f64(8.0 * bytes / capacity);
        // Streams take turns frame by frame, and a message may come between any two.
        let pause = QUIET + crossing(2.0 * f64::from(link.mtu) * topology.streams.len() as f64);
        let round = 2 * link.delay + pause;
        let affordable = usize::from(loss.permille) * (Self::QUOTA + 1) <= 1000;
        let run = crossing(LONG_RUN * f64::from(loss.burst.max(UNDECLARED_BURST)) * f64::from(link.mtu));
        let top_ups = Self { pause, run, round, queue: crossing(QUEUED_BYTES), burst: loss.burst };
        (affordable && round * LEAST_ROUNDS <= Self::LIFETIME).then_some(top_ups)
    }

    /// How long after a parcel's last frame it may still be completed.
    pub fn patience(self) -> Duration {
        let rounds = (self.round + self.run) * Self::ROUNDS.into();
        Self::LIFETIME.min(self.pause + Self::STALL + self.queue + rounds)
    }

    /// The frames that a round's request, and its answer, fill at least. On a quiet link one run of losses could
    /// otherwise take round after round. It starts at half a mean run, and doubles.
    pub fn copies(self, round: u8) -> usize {
        (usize::from(self.burst.max(1)).div_ceil(2) << round.min(Self::ROUNDS)).min(MOST_COPIES)
    }
}
