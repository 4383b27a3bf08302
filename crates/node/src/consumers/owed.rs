//! The batches that a consumer has been sent and has not acknowledged. Its receiver reports them as its lag.
//!
//! Its position alone would not do, as that moves past a gap or other receivers' batches only some time later.

use std::{collections::BTreeMap, ops::Range};

use rankcast_wire::Seq;

/// By stream in lower case.
#[derive(Default)]
pub(super) struct Owed {
    /// From the first such batch to the last.
    seqs: BTreeMap<String, Range<Seq>>,
    /// The first, as each stream's lane last heard it.
    told: BTreeMap<String, Seq>,
}

impl Owed {
    pub fn sent(&mut self, stream: &str, batches: Range<Seq>) {
        let owed = self.seqs.entry(stream.to_lowercase()).or_insert(batches.clone());
        *owed = owed.start.min(batches.start)..owed.end.max(batches.end);
    }

    /// Takes each stream's position, or `None` if no call reads it here. Returns what the lanes have yet to hear.
    pub fn settle(&mut self, position: impl Fn(&str) -> Option<Seq>) -> Vec<(String, Option<Seq>)> {
        self.seqs.retain(|stream, seqs| {
            seqs.start = position(stream).map_or(seqs.end, |next| next.max(seqs.start));
            seqs.start < seqs.end
        });
        let paid = self.told.extract_if(.., |stream, _| !self.seqs.contains_key(stream));
        let mut news = Vec::from_iter(paid.map(|(stream, _)| (stream, None)));
        for (stream, seqs) in &self.seqs {
            if self.told.insert(stream.clone(), seqs.start) != Some(seqs.start) {
                news.push((stream.clone(), Some(seqs.start)));
            }
        }
        news
    }
}
