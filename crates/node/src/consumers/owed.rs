//! Where batches wait for a consumer. Its receiver reports them as its lag.
//!
//! Its position alone would not do, as that moves past a gap or other receivers' batches only some time later.

use std::{collections::BTreeMap, ops::Range};

use rankcast_wire::{Seq, api::Waiting};

/// By stream in lower case.
#[derive(Default)]
pub(super) struct Owed {
    /// The streams that the holder has read or acknowledged in. While it runs, it has given up any other.
    accounts: BTreeMap<String, Account>,
    has_ended: bool,
    /// What each stream's lane last heard.
    told: BTreeMap<String, Waiting>,
}

#[derive(Default)]
struct Account {
    /// From the first batch that a call has sent and the holder has not acknowledged, to the last.
    unacknowledged: Range<Seq>,
    /// The holder needs nothing below this number, but for those.
    sent_to: Seq,
    /// Whether it has acknowledged since a call last read the stream here.
    is_elsewhere: bool,
}

impl Owed {
    /// A call has sent all below `next`, among it these `batches`.
    pub fn sent(&mut self, stream: &str, next: Seq, batches: Option<Range<Seq>>) {
        let Account { unacknowledged: owed, sent_to, .. } =
            self.accounts.entry(stream.to_lowercase()).or_default();
        *sent_to = next;
        if let Some(batches) = batches {
            let earlier = if Range::is_empty(owed) { &batches } else { &*owed };
            *owed = earlier.start.min(batches.start)..earlier.end.max(batches.end);
        }
    }

    pub fn acknowledged(&mut self, stream: &str) {
        self.accounts.entry(stream.to_lowercase()).or_default().is_elsewhere = true;
    }

    /// The holder reads no more.
    pub fn end(&mut self) {
        self.has_ended = true;
    }

    /// The name has a new holder.
    pub fn hand_over(&mut self) {
        (self.accounts, self.has_ended) = Default::default();
    }

    pub fn told(&self, stream: &str) -> Option<Waiting> {
        self.told.get(stream).copied()
    }

    /// Takes each stream's position, and whether a call reads it here. Returns what the lanes have yet to hear.
    pub fn settle<'a>(
        &mut self,
        positions: impl Iterator<Item = (&'a String, Seq, bool)>,
    ) -> Vec<(String, Option<Waiting>)> {
        let counts_all = self.has_ended || self.accounts.is_empty();
        let mut news = Vec::new();
        for (stream, next, is_read) in positions {
            let waiting = match self.accounts.get_mut(stream) {
                Some(account) => account.settle(next, is_read, self.has_ended),
                None => counts_all.then_some(Waiting::Absent(next)),
            };
            if waiting != self.told(stream) {
                self.told.remove(stream);
                self.told.extend(waiting.map(|waiting| (stream.clone(), waiting)));
                news.push((stream.clone(), waiting));
            }
        }
        news
    }
}

impl Account {
    fn settle(&mut self, position: Seq, is_read: bool, has_ended: bool) -> Option<Waiting> {
        self.unacknowledged.start = self.unacknowledged.start.max(position);
        let first = self.unacknowledged.clone().next();
        if is_read {
            self.is_elsewhere = false;
            return first.map(Waiting::Unacknowledged);
        }
        // The next call may bring a gap in their place.
        (self.sent_to, self.unacknowledged) = (first.unwrap_or(self.sent_to), 0..0);
        let next = self.sent_to.max(position);
        Some(if self.is_elsewhere && !has_ended { Waiting::Elsewhere(next) } else { Waiting::Absent(next) })
    }
}
