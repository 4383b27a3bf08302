//! What a consumer's application was given by each receiver, and what of that it left out. Its receipts rest on this,
//! since a position also passes gaps, stale batches, and commands that a fallback receiver passed over.

use std::{
    collections::{BTreeMap, VecDeque},
    fmt,
    ops::Range,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use rangemap::RangeSet;
use tokio::time::Instant;

use super::repeats::Repeats;
use crate::{Event, Kind, Position, proto};

/// A receiver has saved what it was told at two times so far apart, unless it crashed just after both.
const REPEATED_FOR: Duration = Duration::from_secs(2);
/// What is kept of one stream for receivers that are away. Past these the oldest batches get no receipt.
const MAX_READINGS: usize = 64;
const MAX_LEFT_OUT: usize = 2048;
/// What all streams share of those, which keeps a request within the 1 MiB that a node reads.
const SHARED_LEFT_OUT: usize = 32_768;

/// One run's.
pub(super) struct Ledger {
    pages: Mutex<BTreeMap<String, Arc<Mutex<Page>>>>,
    repeats: Mutex<Repeats>,
}

/// A receiver's place in the subscriber's list, and its own id, since one address may lead to several.
pub(super) type Origin<'a> = (usize, &'a str);

/// Ties a batch to the consumer that was given it, if any. It plays no part in comparing batches.
#[derive(Clone, Default)]
pub struct Mark(Option<Arc<Mutex<Page>>>);

#[derive(Default)]
struct Page {
    readings: VecDeque<Reading>,
    left_out: RangeSet<u64>,
    /// A receiver may have heard what became of the batches below this number.
    stated: u64,
    /// The first batch that no earlier run can have had, once there is one.
    first_new: Option<u64>,
}

struct Reading {
    id: u64,
    receiver: usize,
    receiver_id: String,
    seqs: Range<u64>,
    history: u64,
    /// Below which number its receiver has been told, and since when.
    told: Option<(u64, Instant)>,
}

impl Ledger {
    pub fn new(receivers: usize) -> Self {
        Self { pages: Mutex::default(), repeats: Repeats::new(receivers).into() }
    }

    /// Notes an event that the application is about to get, with the history after it.
    pub fn give(&self, event: &mut Event, origin: Origin, history: u64) {
        let (seqs, batch) = match &mut event.kind {
            Kind::Batch(batch) => (batch.seq..batch.seq + 1, Some(batch)),
            Kind::Passed(seqs) => (seqs.clone(), None),
            _ => return,
        };
        let new = || lock(&self.pages).entry(event.stream.clone()).or_default().clone();
        let page = self.page(&event.stream).unwrap_or_else(new);
        lock(&page).give(seqs, origin, history);
        if let Some(batch) = batch {
            let is_new = || lock(&self.repeats).is_new(&event.stream, batch.seq, batch.age);
            if lock(&page).first_new.is_none() && is_new() {
                lock(&page).first_new = Some(batch.seq);
            }
            batch.mark = Mark(Some(page));
            batch.set_taken(!batch.stale);
        }
    }

    pub fn mark(&self, stream: &str) -> Mark {
        Mark(self.page(stream))
    }

    /// What a receiver is to be told with these acknowledgements.
    pub fn readings(&self, receiver: usize, positions: &[Position]) -> Vec<proto::Reading> {
        let pages = positions.iter().filter_map(|position| Some((self.page(&position.stream)?, position)));
        let state = |(page, position): (Arc<Mutex<Page>>, _)| {
            let mut page = lock(&page);
            page.trim(SHARED_LEFT_OUT / positions.len());
            page.state(receiver, position)
        };
        pages.flat_map(state).collect()
    }

    /// Notes that a receiver has taken these acknowledgements, and what it answered.
    pub fn told(&self, receiver: usize, positions: &[Position], kept: &proto::Consumer) {
        lock(&self.repeats).hear(receiver, kept);
        for position in positions {
            self.page(&position.stream).inspect(|page| lock(page).told(receiver, position.next));
        }
    }

    fn page(&self, stream: &str) -> Option<Arc<Mutex<Page>>> {
        lock(&self.pages).get(stream).cloned()
    }
}

impl Page {
    fn give(&mut self, seqs: Range<u64>, (receiver, name): Origin, history: u64) {
        let goes_on = |last: &&mut Reading| {
            (last.receiver, &*last.receiver_id, last.seqs.end) == (receiver, name, seqs.start)
        };
        if let Some(last) = self.readings.back_mut().filter(goes_on) {
            (last.seqs.end, last.history) = (seqs.end, history);
            return;
        }
        let (id, receiver_id) = (crate::publisher::random(), name.into());
        self.readings.drain(..usize::from(self.readings.len() == MAX_READINGS));
        self.readings.push_back(Reading { id, receiver, receiver_id, seqs, history, told: None });
    }

    fn set_taken(&mut self, seq: u64, is_taken: bool) {
        let given = self.readings.back().map_or(0, |last| last.seqs.end);
        if !(self.stated..given).contains(&seq) {
            return;
        } else if is_taken {
            self.left_out.remove(seq..seq + 1);
        } else {
            self.left_out.insert(seq..seq + 1);
        }
        self.trim(MAX_LEFT_OUT);
    }

    /// Forgets the oldest batches altogether, since one that was left out must not pass for taken.
    fn trim(&mut self, most: usize) {
        while let Some(oldest) = self.left_out.first().filter(|_| self.left_out.len() > most).cloned() {
            self.readings.retain(|reading| oldest.end < reading.seqs.end);
            self.readings.iter_mut().for_each(|it| it.seqs.start = it.seqs.start.max(oldest.end));
            self.left_out.remove(oldest);
        }
    }

    fn state(&mut self, receiver: usize, position: &Position) -> Vec<proto::Reading> {
        self.stated = self.stated.max(position.next);
        let state = |reading: &Reading| {
            let Range { start, end } = reading.seqs.start..reading.seqs.end.min(position.next);
            let numbers = |seqs: &Range<u64>| proto::reading::Numbers { first: seqs.start, next: seqs.end };
            (reading.receiver == receiver && start < end).then(|| proto::Reading {
                id: reading.id,
                stream: position.stream.clone(),
                receiver: reading.receiver_id.clone(),
                first: start,
                next: reading.seqs.end,
                history: reading.history,
                repeats_below: self.first_new.unwrap_or(u64::MAX),
                left_out: self.left_out.overlapping(start..end).map(numbers).collect(),
            })
        };
        self.readings.iter().filter_map(state).collect()
    }

    fn told(&mut self, receiver: usize, next: u64) {
        let now = Instant::now();
        for Reading { seqs, told, .. } in self.readings.iter_mut().filter(|it| it.receiver == receiver) {
            if let Some((first_told, _)) = told.take_if(|(_, since)| now >= *since + REPEATED_FOR) {
                seqs.start = first_told.min(next).clamp(seqs.start, seqs.end);
            }
            told.get_or_insert((next, now));
        }
        let last = self.readings.back().map(|last| last.id);
        self.readings.retain(|reading| !reading.seqs.is_empty() || Some(reading.id) == last);
    }
}

impl Mark {
    /// See [`Batch::set_taken`](crate::Batch::set_taken). It serves for any batch of the same stream.
    pub fn set_taken(&self, seq: u64, is_taken: bool) {
        self.0.iter().for_each(|page| lock(page).set_taken(seq, is_taken));
    }

    pub(crate) fn may_repeat(&self, seq: u64) -> bool {
        self.0.as_ref().is_some_and(|page| lock(page).first_new.is_none_or(|first| seq < first))
    }
}

impl PartialEq for Mark {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Mark {}

impl fmt::Debug for Mark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Mark").finish_non_exhaustive()
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn give(page: &mut Page, origin: Origin, seqs: Range<u64>) {
        seqs.for_each(|seq| page.give(seq..seq + 1, origin, seq));
    }

    /// The batches that a receiver would hear are taken, with an acknowledgement of all below `next`.
    fn taken(page: &mut Page, (receiver, name): Origin, next: u64) -> Vec<u64> {
        let readings = page.state(receiver, &Position { next, ..Position::default() });
        let takes = |it: &proto::Reading, seq| {
            let is_left_out = it.left_out.iter().any(|seqs| (seqs.first..seqs.next).contains(&seq));
            it.receiver == name && (it.first..it.next).contains(&seq) && !is_left_out
        };
        (1..next).filter(|&seq| readings.iter().any(|reading| takes(reading, seq))).collect()
    }

    #[test]
    fn a_receiver_hears_only_of_what_it_gave_and_never_of_a_gap() {
        let page = &mut Page::default();
        for (origin, seqs) in [((0, "a"), 1..3), ((1, "b"), 3..5), ((0, "a"), 5..6), ((0, "a"), 8..9)] {
            give(page, origin, seqs);
        }
        give(page, (0, "behind the same address"), 9..10);
        assert_eq!(taken(page, (0, "a"), 10), [1, 2, 5, 8]);
        assert_eq!(taken(page, (1, "b"), 10), [3, 4]);
    }

    #[test]
    fn no_batch_that_was_left_out_passes_for_taken_however_many_there_are() {
        let (page, end) = (&mut Page::default(), 4 * MAX_LEFT_OUT as u64);
        give(page, (0, "a"), 1..end);
        (1..end).for_each(|seq| page.set_taken(seq, seq % 2 == 1));
        let taken = taken(page, (0, "a"), end);
        assert!(taken.len() >= MAX_LEFT_OUT && taken.iter().all(|seq| seq % 2 == 1));
    }

    #[tokio::test(start_paused = true)]
    async fn a_statement_is_repeated_until_its_receiver_has_had_it_twice() {
        let page = &mut Page::default();
        give(page, (0, "a"), 1..4);
        page.told(0, 3);
        tokio::time::advance(100 * REPEATED_FOR).await;
        page.told(1, 4);
        assert_eq!(taken(page, (0, "a"), 4), [1, 2, 3]);
        page.told(0, 4);
        assert_eq!(taken(page, (0, "a"), 4), [3]);
    }
}
