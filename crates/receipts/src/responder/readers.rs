//! What the applications behind a receiver's subscriptions have had. Thousands of batches may lie in their buffers.
//!
//! A batch that has been read stays so, whoever leaves. One that was skipped stays so until it is read, whoever comes.

use std::{collections::BTreeMap, ops::Range};

use rangemap::RangeSet;
use rankcast_wire::{Seq, api::Ticket};

/// How many runs of numbers each set tells apart.
const MAX_RUNS: usize = 1024;

/// A subscription, the numbers that it has been handed, whether it resumed at a position, and the numbers that came as gaps.
pub type Handed<'a> = (Ticket, Range<Seq>, bool, &'a RangeSet<Seq>);
/// What has been read, what has come only as a gap, and [`Readers::renamed`].
pub(super) type Record = ([Vec<Range<Seq>>; 2], (u64, Seq));

#[derive(Default)]
pub(super) struct Readers {
    by_ticket: BTreeMap<Ticket, Reader>,
    /// The first number that the foremost subscriber has not had, if there is one.
    needed: Option<Seq>,
    hindmost: Option<Seq>,
    /// The batches below this number have been passed by a subscriber, or came while there was none.
    counted: Seq,
    /// What an application has read, or says by its position that it has.
    read: RangeSet<Seq>,
    /// What none has read, and one was given a gap for.
    gapped: RangeSet<Seq>,
    /// What none has read, and one has joined past. It counts again once there is no subscriber, or one resumes past it.
    joined_past: RangeSet<Seq>,
    /// If this receiver has taken another's name: in which version, and a number from which it has had that name.
    /// A position may have passed earlier batches over, as they were not for the name that it had then.
    renamed: (u64, Seq),
}

#[derive(Default)]
struct Reader {
    /// The first number that its application has not had. Without it, that has each batch as it is handed over.
    next: Option<Seq>,
    /// How far its progress has been entered, or 0 before it has begun.
    entered: Seq,
    /// What it was last told of whether a publisher waits for it.
    is_awaited: bool,
}

impl Readers {
    /// For a receiver that took another's name in this version, or 0.
    pub fn new(replaced_in: u64) -> Self {
        Self { renamed: (replaced_in, if replaced_in == 0 { 0 } else { Seq::MAX }), ..Self::default() }
    }

    pub fn had_name_from(&mut self, seq: Seq) {
        self.renamed.1 = self.renamed.1.min(seq);
    }

    /// Takes a [`Read`](rankcast_wire::api::Request::Read).
    pub fn set(&mut self, ticket: Ticket, next: Option<Seq>) {
        match next {
            Some(_) => self.by_ticket.entry(ticket).or_default().next = next,
            None => _ = self.by_ticket.remove(&ticket),
        }
    }

    /// Takes the subscriptions as they stand, and the end of what has been received. Returns whether anything has changed.
    pub fn follow<'a>(&mut self, handed: impl Iterator<Item = Handed<'a>>, received: Seq) -> bool {
        let (mut needed, mut has_moved, mut hindmost, mut resumed) = (None, false, Seq::MAX, 0);
        self.hindmost = None;
        for (ticket, seqs, is_resumed, skipped) in handed {
            let reader = self.by_ticket.entry(ticket).or_default();
            let reached = reader.next.map_or(seqs.end, |next| next.min(seqs.end));
            (needed, hindmost) = (needed.max(Some(reached)), hindmost.min(reached));
            let begun = (seqs.start > 0).then_some(reached.max(seqs.start));
            self.hindmost = self.hindmost.into_iter().chain(begun).min();
            if reached <= reader.entered || reached < seqs.start {
                continue;
            }
            let entered = std::mem::replace(&mut reader.entered, reached);
            if entered == 0 && is_resumed {
                skip(&mut self.gapped, &self.read, 0..seqs.start.min(self.renamed.1));
                let end = self.read.last().map_or(0, |last| last.end);
                self.read.extend(some(end..seqs.start));
                resumed = resumed.max(seqs.start);
            } else if entered == 0 {
                skip(&mut self.joined_past, &self.read, self.counted..seqs.start);
            }
            if let Some(new) = some(entered.max(seqs.start)..reached) {
                skipped.gaps(&new).for_each(|seqs| self.note_read(seqs));
                skipped.overlapping(&new).for_each(|gap| skip(&mut self.gapped, &self.read, gap.clone()));
            }
            has_moved = true;
        }
        // It may be the one that joined past them, so a slower subscriber still holds its batches back.
        some(0..resumed.min(hindmost)).into_iter().for_each(|seqs| self.joined_past.remove(seqs));
        if needed.is_none() {
            self.joined_past.clear();
        }
        self.counted = self.counted.max(needed.unwrap_or(received));
        std::mem::replace(&mut self.needed, needed) != needed || has_moved
    }

    /// An acknowledgement or a reply shows this too, and may be all that is heard of a program that ends at once.
    pub fn note_read(&mut self, seqs: Range<Seq>) {
        let Some(seqs) = some(seqs) else { return };
        self.gapped.remove(seqs.clone());
        self.joined_past.remove(seqs.clone());
        self.read.insert(seqs);
        if let Some(lowest) = self.read.first().filter(|_| self.read.len() > MAX_RUNS) {
            self.read.remove(lowest.clone());
        }
        [&mut self.gapped, &mut self.joined_past].into_iter().for_each(bound);
    }

    /// The subscriptions that report their reading, and have yet to be told this.
    pub fn untold(&mut self, is_awaited: bool) -> impl Iterator<Item = Ticket> {
        let reporting = self.by_ticket.iter_mut().filter(|(_, it)| it.next.is_some_and(|next| next > 0));
        reporting.filter_map(move |(&ticket, reader)| {
            (std::mem::replace(&mut reader.is_awaited, is_awaited) != is_awaited).then_some(ticket)
        })
    }

    pub fn needed(&self) -> Option<Seq> {
        self.needed
    }

    /// The first number that the slowest subscriber has not had, if any has begun.
    pub fn hindmost(&self) -> Option<Seq> {
        self.hindmost
    }

    /// The numbers that the receiver may confirm, if it lacks nothing below `next` that a subscriber needs.
    pub fn had(&self, next: Seq) -> RangeSet<Seq> {
        let mut had = self.read.clone();
        had.extend(some(0..next));
        self.gapped.iter().chain(self.joined_past.iter()).for_each(|seqs| had.remove(seqs.clone()));
        had
    }

    pub fn record(&self) -> Record {
        ([&self.read, &self.gapped].map(|set| set.iter().cloned().collect()), self.renamed)
    }

    pub fn restore(&mut self, ([read, gapped], (replaced_in, from)): Record) {
        if replaced_in == self.renamed.0 {
            self.had_name_from(from);
        }
        gapped.into_iter().for_each(|gap| skip(&mut self.gapped, &self.read, gap));
        self.read.extend(read.into_iter().filter_map(some));
    }
}

fn some(seqs: Range<Seq>) -> Option<Range<Seq>> {
    Some(seqs).filter(|seqs| !seqs.is_empty())
}

/// Adds those of `seqs` that have not been `read`.
fn skip(skipped: &mut RangeSet<Seq>, read: &RangeSet<Seq>, seqs: Range<Seq>) {
    some(seqs).iter().for_each(|seqs| skipped.extend(read.gaps(seqs)));
    bound(skipped);
}

/// Joins the lowest runs, which can only hold a receipt back.
fn bound(skipped: &mut RangeSet<Seq>) {
    let excess = skipped.len().saturating_sub(MAX_RUNS);
    let ends = skipped.first().zip(skipped.iter().nth(excess)).filter(|_| excess > 0);
    skipped.extend(ends.map(|(first, last)| first.start..last.end));
}

#[cfg(test)]
mod tests {
    use super::*;

    fn had(readers: &Readers) -> Vec<Seq> {
        let had = readers.had(readers.needed().unwrap_or(6));
        (1..6).filter(|seq| had.contains(seq)).collect()
    }

    #[test]
    fn a_gap_outlasts_its_subscription_and_a_restart_until_another_reads_those_batches() {
        let (mut readers, mut gap, none) = (Readers::default(), RangeSet::new(), RangeSet::new());
        gap.insert(2..4);
        readers.follow([(1, 1..6, false, &gap)].into_iter(), 6);
        let record = std::mem::take(&mut readers).record();
        readers.restore(record);
        readers.follow([].into_iter(), 6);
        readers.follow([(2, 6..6, true, &none), (3, 6..6, false, &none)].into_iter(), 6);
        assert_eq!(had(&readers), [1, 4, 5]);
        readers.follow([(4, 1..3, false, &none)].into_iter(), 6);
        assert_eq!(had(&readers), [1, 2, 4, 5]);
    }

    #[test]
    fn no_number_of_subscribers_that_join_past_a_batch_confirms_it() {
        let (mut readers, none) = (Readers::default(), RangeSet::new());
        let all = [(1, 1..2, false, &none), (2, 4..6, false, &none), (3, 6..6, false, &none)];
        (1..=3).for_each(|count| _ = readers.follow(all.iter().take(count).cloned(), 6));
        assert_eq!(had(&readers), [1, 4, 5]);
    }

    #[test]
    fn a_subscriber_that_joins_past_a_batch_keeps_no_other_from_resuming_past_it() {
        let (mut readers, none) = (Readers::default(), RangeSet::new());
        let all = [(1, 4..6, false, &none), (2, 4..4, true, &none)];
        (1..=2).for_each(|count| _ = readers.follow(all.iter().take(count).cloned(), 0));
        assert_eq!(had(&readers), [1, 2, 3, 4, 5]);
    }

    #[test]
    fn one_that_joined_past_a_slower_subscriber_confirms_nothing_more_by_resuming() {
        let (mut readers, none) = (Readers::default(), RangeSet::new());
        let slow = (1, 1..2, false, &none);
        readers.follow([slow.clone()].into_iter(), 6);
        readers.follow([slow.clone(), (2, 4..6, false, &none)].into_iter(), 6);
        readers.follow([slow, (3, 6..6, true, &none)].into_iter(), 6);
        assert_eq!(had(&readers), [1, 4, 5]);
    }

    #[test]
    fn what_has_been_read_stays_confirmed_when_only_a_slower_subscriber_is_left() {
        let (mut readers, none) = (Readers::default(), RangeSet::new());
        readers.follow([(1, 1..2, false, &none), (2, 1..4, false, &none)].into_iter(), 6);
        readers.set(2, None);
        readers.follow([(1, 1..2, false, &none)].into_iter(), 6);
        assert_eq!(had(&readers), [1, 2, 3]);
    }
}
