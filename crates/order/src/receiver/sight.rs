//! What receipts need of a receiver.

use std::{ops::Range, time::Duration};

use rangemap::RangeSet;
use rankcast_topology::StreamKeys;
use rankcast_wire::{Epoch, Extent, History, Outbox, Seq, api::Ticket};

use super::{Receiver, accounts::Passage};
use crate::fetch::ASK_LIFE;

impl Receiver {
    /// Each subscription, the numbers that it has been handed, whether it resumed, and the numbers that came as gaps.
    pub fn handed(&self) -> impl Iterator<Item = (Ticket, Range<Seq>, bool, &RangeSet<Seq>)> {
        static NONE: RangeSet<Seq> = RangeSet::new();
        let begun = self.subscriptions.begun().iter().map(|it| {
            (it.ticket, it.position.began..it.position.next, it.position.is_resumed, &it.position.skipped)
        });
        begun.chain(self.subscriptions.unbegun().map(|ticket| (ticket, 0..0, false, &NONE)))
    }

    /// The keys with which it can read sealed batches.
    pub fn stream_keys(&self) -> &StreamKeys {
        &self.subscriptions.opener.keys
    }

    /// The log, as signed heads and batches show it. Batches that no keeper has count as void.
    pub fn extent(&self) -> Extent {
        Extent {
            oldest: self.horizon.oldest(),
            next: self.horizon.next,
            voids: [self.horizon.voids(), self.horizon.lost()].concat(),
        }
    }

    /// The first number from `seq` on that is not void, nor known to be a batch for other receivers.
    pub fn own_from(&self, seq: Seq) -> Seq {
        let skip = |seq: &Seq| {
            let void = self.horizon.voids().iter().find(|void| void.contains(seq));
            void.map(|void| void.end).or_else(|| self.subscriptions.others.end_of_run(*seq))
        };
        std::iter::successors(Some(seq), skip).last().unwrap_or(seq)
    }

    /// No earlier run of this receiver can have had a batch from this number on.
    pub fn end_at_start(&self) -> Seq {
        self.end_at_start.unwrap_or(Seq::MAX)
    }

    /// How long a message lately takes to the log and back.
    pub fn round_trip(&self) -> Duration {
        self.heads.round_trip().unwrap_or_else(|| 2 * self.routes.distance())
    }

    /// Fetches batches that no subscription needs, given their rising numbers. Ask again for those that do not come.
    /// An `addressed_only` receiver fetches the next that may be its own for each.
    pub fn fetch(&mut self, seqs: impl IntoIterator<Item = Seq>, out: &mut Outbox) {
        for mut seq in seqs {
            if let Some(accounts) = &mut self.subscriptions.others.accounts {
                let Some((run, is_accounted)) = accounts.unpassed(seq..self.horizon.next).next() else {
                    break;
                };
                let is_void = self.horizon.is_void(run.start);
                if !is_accounted && !is_void {
                    accounts.questions.want(run.start..self.horizon.next, out.now);
                    break;
                }
                // Before a void, only the last batch can show the history that others' end with.
                seq = seq.max(run.start - u64::from(is_void));
            }
            self.supply.fetcher.want(seq, out.now + ASK_LIFE);
        }
        self.tick(out);
    }

    /// Whether it is sent only its own batches.
    pub fn is_addressed_only(&self) -> bool {
        self.subscriptions.others.accounts.is_some()
    }

    /// If it is, and has learnt more of others' batches since the last call: the number from which [`Self::passage`] may
    /// have more to say, and the latest epoch that it knows of.
    pub fn take_news(&mut self) -> Option<(Seq, Epoch)> {
        let accounts = self.subscriptions.others.accounts.as_mut()?;
        let news = accounts.take_news()?;
        Some((accounts.others_from(news.saturating_sub(1)).next()?.start, self.detector.epoch()))
    }

    /// The first numbers among `seqs` that it is not sent, as they are for others, with the log's histories before and
    /// after them. It takes the `history` before `seqs`, or 0.
    pub fn passage(&self, seqs: Range<Seq>, history: History) -> Option<(Range<Seq>, [History; 2])> {
        let accounts = self.subscriptions.others.accounts.as_ref()?;
        let starts = accounts.others_from(seqs.start).map(|run| run.start.max(seqs.start));
        starts.take_while(|&start| start < seqs.end).find_map(|start| {
            let given = Some(history).filter(|_| start == seqs.start && history != 0);
            let follows = given
                .or_else(|| accounts.history_at(start))
                .or((start <= self.horizon.oldest()).then_some(0))?;
            match accounts.pass((start, follows), seqs.end) {
                Passage::To(end, reaches) => Some((start..end, [follows, reaches])),
                Passage::Barred | Passage::Forked => None,
            }
        })
    }
}
