//! What the subscriptions of an `addressed_only` receiver lack. It never asks a relay for a number that nothing accounts
//! for, as that may be any of thousands of others' batches. It asks the keepers which of those are its own.

use rankcast_wire::{Seq, Time};

use super::{demand::Demand, subscriptions::Subscriptions};
use crate::{
    message::{Class, MAX_HOLES},
    repair::{Reader, Want, count, own_life},
};

impl Demand<'_> {
    /// Wants each subscription's next batches, and asks about the first numbers ahead of it that are unaccounted for.
    /// The log ended at `end_at_start` as the receiver started.
    pub fn own_readers(
        &self,
        subscriptions: &mut Subscriptions,
        end_at_start: Seq,
        now: Time,
    ) -> Vec<Reader> {
        let front = subscriptions.front().map(|it| it.position.next);
        let share = subscriptions.store.room(self.routes.store_bytes(), self.routes.batch_bytes())
            / subscriptions.begun.len().max(1) as u64;
        let Subscriptions { begun, store, others, .. } = subscriptions;
        let Some(accounts) = &mut others.accounts else { return Vec::new() };
        if let Some(front) = front {
            accounts.surveyed = front;
        } else if end_at_start < self.lost {
            // It fetches nothing then. But operators are told what it has missed, and that must not count others' batches.
            let start = accounts.surveyed.max(end_at_start).max(self.known.gone).min(self.lost);
            let used = if start < self.lost { self.horizon.used(start..self.lost) } else { Vec::new() };
            let unaccounted = used.into_iter().flat_map(|seqs| accounts.unpassed(seqs)).find(|it| !it.1);
            accounts.surveyed = unaccounted.map_or(self.lost, |(run, _)| run.start);
            if accounts.surveyed < self.lost {
                accounts.questions.want(accounts.surveyed..self.lost, now);
            }
        }
        let mut readers = Vec::new();
        for it in begun {
            let kept = if it.timely { self.horizon.first(true) } else { self.known.gone };
            let start = it.position.next.max(it.floor.seq).max(kept);
            it.prefetch.to = start.max(self.lost);
            if start >= self.lost {
                continue;
            }
            // Commands are small, so a cut's worth is fetched at once, before the client has shown its pace.
            let mut reach = it.prefetch.appetite().max(MAX_HOLES as u64 / 4).min(share).max(1);
            let (mut wants, mut unaccounted) = (Vec::new(), None);
            let used = self.horizon.used(start..self.lost);
            for (run, is_accounted) in used.into_iter().flat_map(|seqs| accounts.unpassed(seqs)) {
                if !is_accounted {
                    (unaccounted, it.prefetch.to) = (Some(run.start..self.lost), run.start);
                    break;
                }
                let run = run.start..run.end.min(run.start + reach);
                reach -= count(&run);
                wants.extend(store.gaps(run.clone()).map(|seqs| Want {
                    seqs,
                    class: Class::Current,
                    until: own_life(now),
                }));
                if reach == 0 || wants.len() >= MAX_HOLES / 2 {
                    it.prefetch.to = run.end;
                    break;
                }
            }
            unaccounted.into_iter().for_each(|seqs| accounts.questions.want(seqs, now));
            wants.truncate(MAX_HOLES / 2);
            let (position, is_front) = (it.position.next, Some(it.position.next) == front);
            if reach == 0 || !is_front {
                let waits = it.credit > 0 && store.get(position).is_none();
                let class = it.prefetch.backlog(
                    position,
                    (it.timely, is_front),
                    waits,
                    self.horizon,
                    self.routes,
                    now,
                );
                wants.iter_mut().for_each(|want| want.class = class);
            }
            readers.extend((!wants.is_empty()).then_some(Reader { owner: it.owner, weight: 1.0, wants }));
        }
        readers
    }
}
