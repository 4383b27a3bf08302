//! Taking a stream back after a failover, for a publisher that knows no other source.
//!
//! A stream's *home* is the source that operators last chose: the first that is listed, an order's writer, or the one at
//! which they ran `takeover`. Any other writer stands in for it, and tells the keepers so. Only the home ever takes the
//! stream from a sound writer, so no pattern of publishers makes two sources duel, and an operator's takeover stands.

use std::{collections::BTreeMap, time::Duration};

use rankcast_topology::NodeId;
use rankcast_wire::{Epoch, Time};

use super::Writer;
use crate::{epoch::era, ledger::MAX_PUBLISHERS, message::StandIn};

/// A publisher waits here once it has tried so often, over so long. One that knows the writer goes there after one try.
const TRIES: u32 = 4;
const WAIT: Duration = Duration::from_millis(500);
/// One that has not tried for this long has left. A try takes three round trips, each of up to 1.5 s.
const LEFT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
struct Tries {
    count: u32,
    first: Time,
    last: Time,
}

#[derive(Default)]
pub struct Failback {
    /// The latest that it knows of, from its own epochs, its disk or its keepers.
    pub stand_in: Option<StandIn>,
    /// The publishers that it has lately turned away as a standby.
    turned_away: BTreeMap<String, Tries>,
    /// When one that waits here last tried.
    awaited: Option<Time>,
}

impl Failback {
    /// A writer that found no word of the home takes its predecessor for it. That one knows better, since within an
    /// era only a takeover at a source itself makes it the home.
    pub fn hear(&mut self, told: Option<StandIn>, me: NodeId) {
        let correct = |told: StandIn| match self.stand_in {
            Some(own) if told.home == me && era(own.epoch) == era(told.epoch) => {
                StandIn { home: own.home, ..told }
            }
            _ => told,
        };
        self.stand_in = self.stand_in.max(told.map(correct));
    }

    /// The source that the writer of an opening stands in for. A later claim that never opened has the same home.
    pub fn home(&self, opening: Epoch) -> Option<NodeId> {
        self.stand_in.filter(|it| it.epoch >= opening).map(|it| it.home)
    }

    pub fn note_refusal(&mut self, publisher: &str, now: Time) {
        if self.turned_away.len() < MAX_PUBLISHERS {
            self.turned_away.entry(publisher.into()).or_insert(Tries { count: 0, first: now, last: now });
        }
        if let Some(tries) = self.turned_away.get_mut(publisher) {
            (tries.count, tries.last) = (tries.count.saturating_add(1), now);
            if tries.count >= TRIES && now.since(tries.first) >= WAIT {
                self.awaited = Some(now);
            }
        }
    }

    /// Forgets the publishers that have left. It is called at each beat.
    pub fn review(&mut self, now: Time) {
        self.turned_away.retain(|_, tries| now.since(tries.last) < LEFT);
        self.awaited.take_if(|last| now.since(*last) >= LEFT);
    }
}

impl Writer {
    /// Notes whom it stands in for in an epoch that it has won, given the `writer` of the `opening` that it replaces.
    pub(super) fn note_home(&mut self, epoch: Epoch, writer: Option<NodeId>, opening: Epoch) {
        let home = self.failback.home(opening).or(writer).filter(|_| self.takeovers.is_empty());
        let home = home.filter(|home| self.group.stream.sources.contains(home)).unwrap_or(self.group.me);
        self.failback = Failback { stand_in: Some(StandIn { epoch, home }), ..Failback::default() };
    }

    /// Whether a publisher waits here, and a quorum that hears this source knows the writer to stand in for it.
    pub(super) fn is_called_back(&self, now: Time) -> bool {
        let is_home = |it: StandIn| it.home == self.group.me && Some(it.epoch) >= self.reports.opening;
        self.failback.awaited.is_some()
            && self.stale_sealing().is_none()
            && self.failover.is_well(now)
            && self.reports.present(now, |keeper, _| self.reports.stand_in(keeper).is_some_and(is_home))
    }
}
