//! What a receiver knows of the log.

use std::ops::Range;

use rangemap::RangeSet;
use rankcast_topology::Verified;
use rankcast_wire::{Epoch, History, Seq, Time, api::GapCause};

use crate::Head;

/// Their lists hold 16,384 runs. One that is dropped comes again.
const MAX_NOTICES: usize = 128;

/// The log as signed heads and batches show it.
pub(super) struct Horizon {
    /// Everything below this number is committed, expired or void.
    pub next: Seq,
    /// The furthest that a heartbeat has said its writer had acknowledged, that writer's epoch, and when it was heard.
    acknowledged: (Seq, Epoch, Time),
    /// Where a writer's latest head ends, and the history up to there.
    end: (Seq, History),
    /// The head with the highest expiry mark.
    expiry: Option<Verified<Head>>,
    /// The head with the highest [`Head::due`].
    due: Option<Verified<Head>>,
    /// The head with the latest void.
    voids: Option<Verified<Head>>,
    /// The heads that have told of batches which no keeper has. Each may list only some.
    notices: Vec<Verified<Head>>,
    /// The latest head, if it tells of batches whose keeper is away.
    away: Option<Verified<Head>>,
    /// What all those list.
    lost: Vec<Range<Seq>>,
}

impl Horizon {
    pub fn new() -> Self {
        Self {
            next: 1,
            acknowledged: (1, 0, Time(0)),
            end: (1, 0),
            expiry: None,
            due: None,
            voids: None,
            notices: Vec::new(),
            away: None,
            lost: Vec::new(),
        }
    }

    pub fn head(&mut self, head: &Verified<Head>, now: Time) {
        self.next = self.next.max(head.extent.next);
        if let Some(reading) =
            head.clock.filter(|_| head.serial > 0 && head.extent.next > self.acknowledged.0)
        {
            self.acknowledged = (head.extent.next, reading.epoch, now);
        }
        if head.clock.is_some() {
            self.end = (head.extent.next, head.history.unwrap_or_default());
        }
        if head.extent.oldest > self.oldest() {
            self.expiry = Some(head.clone());
        }
        if head.due() > self.first(true) {
            self.due = Some(head.clone());
        }
        self.note_lost(head);
        let end = |voids: &[Range<Seq>]| voids.iter().map(|void| void.end).max();
        if end(&head.extent.voids) > end(self.voids()) {
            self.voids = Some(head.clone());
        }
    }

    fn note_lost(&mut self, head: &Verified<Head>) {
        let oldest = self.oldest();
        let adds_to = |one: &Head, other: &Head| {
            let is_told = |run: &Range<Seq>| {
                other.tail.lost.iter().any(|it| it.start <= run.start.max(oldest) && run.end <= it.end)
            };
            one.tail.lost.iter().any(|run| run.end > oldest && !is_told(run))
        };
        if !head.tail.lost.is_empty() && self.notices.iter().all(|known| adds_to(head, known)) {
            self.notices.retain(|known| adds_to(known, head));
            self.notices.drain(..self.notices.len().saturating_sub(MAX_NOTICES));
            self.notices.push(head.clone());
        }
        self.notices.retain(|known| known.tail.lost.iter().any(|run| run.end > oldest));
        if head.due() >= self.first(true) {
            self.away = (!head.tail.away.is_empty()).then(|| head.clone());
        }
        let runs = self.told_lost().map(|(run, _)| run.clone()).filter(|run| !run.is_empty());
        self.lost = Vec::from_iter(RangeSet::from_iter(runs));
    }

    /// Each run that no keeper in reach has, and the head that says so.
    fn told_lost(&self) -> impl Iterator<Item = (&Range<Seq>, &Verified<Head>)> {
        let lost = self.notices.iter().flat_map(|head| head.tail.lost.iter().map(move |run| (run, head)));
        lost.chain(self.away.iter().flat_map(|head| head.tail.away.iter().map(move |run| (run, head))))
    }

    /// Whether a writer's fresh head lacks what had been acknowledged before its nonce was `drawn`.
    pub fn is_contradicted(&self, fresh: &Head, drawn: Time) -> bool {
        let (next, epoch, heard) = self.acknowledged;
        fresh.clock.is_some_and(|reading| reading.epoch >= epoch) && heard < drawn && fresh.extent.next < next
    }

    pub fn batch(&mut self, seq: Seq) {
        self.next = self.next.max(seq + 1);
    }

    /// Everything below this number has expired.
    pub fn oldest(&self) -> Seq {
        self.expiry.as_ref().map_or(1, |head| head.extent.oldest)
    }

    /// The head that shows [`Self::oldest`].
    pub fn expiry(&self) -> Option<&Verified<Head>> {
        self.expiry.as_ref()
    }

    /// The first number that has not expired, for a subscription that is `timely` or not.
    pub fn first(&self, timely: bool) -> Seq {
        if timely { self.due.as_ref().map_or(1, |head| head.due()) } else { self.oldest() }
    }

    /// Where a subscription from the oldest batch begins.
    pub fn first_served(&self, timely: bool) -> Seq {
        let first = self.first(timely);
        // A restart of the log may have given up numbers that had expired.
        let voids = self.voids().iter().filter(|void| void.start < first);
        voids.chain(&self.lost).find(|run| run.contains(&first)).map_or(first, |run| run.end)
    }

    /// The history up to `seq`, if a writer's latest head ends there, or else 0.
    pub fn history_at(&self, seq: Seq) -> History {
        if self.end.0 == seq { self.end.1 } else { 0 }
    }

    /// The numbers that restarts of the log have given up.
    pub fn voids(&self) -> &[Range<Seq>] {
        self.voids.as_ref().map_or(&[], |head| &head.extent.voids)
    }

    pub fn unexpired_voids(&self) -> &[Range<Seq>] {
        &self.voids()[self.voids().partition_point(|void| void.end <= self.oldest())..]
    }

    /// See [`crate::HeadTail::lost`] and [`crate::HeadTail::away`].
    pub fn lost(&self) -> &[Range<Seq>] {
        &self.lost
    }

    /// Whether the log has no batch of this number to ask for, though it may have earlier ones.
    pub fn is_void(&self, seq: Seq) -> bool {
        self.voids().iter().chain(self.lost()).any(|void| void.contains(&seq))
    }

    /// The runs of `seqs` that are not void.
    pub fn used(&self, seqs: Range<Seq>) -> Vec<Range<Seq>> {
        RangeSet::from_iter(self.voids().iter().chain(self.lost()).filter(|void| !void.is_empty()).cloned())
            .gaps(&seqs)
            .collect()
    }

    /// If `seq` is void or expired: the end of the run that it lies in, why, and the head that says so.
    pub fn gap(&self, seq: Seq, timely: bool) -> Option<(Seq, GapCause, &Verified<Head>)> {
        if let Some(void) = self.voids().iter().find(|void| void.contains(&seq)) {
            let cause = if seq == void.start { GapCause::LogRestarted } else { GapCause::Diverged };
            return Some((void.end, cause, self.voids.as_ref()?));
        }
        let first = self.first(timely);
        let (end, head) = if seq < first {
            (first, if timely { &self.due } else { &self.expiry }.as_ref()?)
        } else {
            self.told_lost().find(|(run, _)| run.contains(&seq)).map(|(run, head)| (run.end, head))?
        };
        let voids = self.voids().iter().map(|void| void.start).filter(|&start| start > seq);
        Some((voids.fold(end, Seq::min), GapCause::Expired, head))
    }

    /// How many batches there are from `seq` on.
    pub fn lag(&self, seq: Seq) -> u64 {
        let void: u64 = self.voids().iter().map(|void| void.end.saturating_sub(void.start.max(seq))).sum();
        self.next.saturating_sub(seq).saturating_sub(void)
    }
}
