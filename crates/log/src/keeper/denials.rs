//! What a keeper can say of whom its numbers were for.

use std::ops::Range;

use rankcast_topology::Badge;
use rankcast_wire::{Branch, History, Seq, branch};

use super::replica::Replica;
use crate::{address_index::Members, group::Group};

/// Fetching more batches than these over a narrow line takes far longer than asking another keeper.
const MOST_GUESSED: u64 = 64;

impl Replica {
    /// Brings the exact list up to the commit mark, if any receiver has a use for it.
    pub fn list_recent(&mut self, group: &Group) {
        let mut takers = group.mesh.extensions.addressed_only.keys();
        let is_wanted = takers.any(|&receiver| group.mesh.carries(receiver, group.id));
        self.store.list_recent(is_wanted.then_some(self.commit));
    }

    /// The exact list answers for its numbers, and the address index for earlier ones. See [`super::Keeper::not_for`].
    pub fn not_for(
        &mut self,
        badge: Badge,
        (asked, insists): (Range<Seq>, bool),
        members: &mut Members,
        group: &Group,
    ) -> Option<(Vec<Range<Seq>>, Seq)> {
        self.list_recent(group);
        let (index, recent) = (self.store.index().addresses(self.commit), self.store.index().recent());
        let exact_from = recent.map_or(Seq::MAX, |recent| recent.seqs().start);
        let mut runs = Vec::new();
        if asked.start < exact_from {
            runs = index.not_for(badge, asked.start, members, &group.mesh);
            runs.retain(|run| run.start < exact_from);
            runs.last_mut().into_iter().for_each(|run| run.end = run.end.min(exact_from));
        }
        let Some(recent) = recent else { return Some((runs, index.next())) };
        let guessed = asked.start.max(self.oldest)..asked.end.min(exact_from);
        let denied =
            runs.iter().map(|run| run.end.min(guessed.end).saturating_sub(run.start.max(guessed.start)));
        if !insists && guessed.end.saturating_sub(guessed.start) > denied.sum::<u64>() + MOST_GUESSED {
            return None;
        }
        let (mut later, end) = recent.not_for(badge, asked, members, &group.mesh);
        if let Some(first) = later.first_mut()
            && let Some(last) = runs.pop_if(|last| last.end == first.start)
        {
            first.start = last.start;
        }
        runs.append(&mut later);
        Some((runs, end))
    }

    pub fn history_before(&self, seq: Seq) -> (History, Option<Branch>) {
        let index = self.store.index();
        let history = index.recent().and_then(|recent| recent.history_before(seq)).filter(|&it| it != 0);
        (
            history.unwrap_or(0),
            history.map(branch).or_else(|| index.addresses(self.commit).branch_before(seq)),
        )
    }
}
