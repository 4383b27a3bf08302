//! The archived flights that no chain of checkpoints leads to. There are two kinds:
//!
//! - A *copy* came from a peer, to fill a gap or to replace damage. It has a file of its own, whose name describes it.
//! - A *stranded* span lies in a segment from before the log started afresh from a peer's base. One file lists them all.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range};

use bytes::Bytes;
use rangemap::{RangeMap, RangeSet};
use rankcast_wire::{Epoch, Outbox, Seq, disk::Op};

use super::{Label, Place, Span, token};
use crate::entry::{frame, open_frame};

/// The segment in a copy's place. Those of the log count from 1.
const OWN_FILE: u64 = 0;

impl Span {
    /// The span of a copy with so many bytes.
    pub fn copy(epoch: Epoch, seqs: Range<Seq>, len: u32) -> Self {
        Self { epoch, entries: 0, seqs, place: Place { segment: OWN_FILE, offset: 0, len } }
    }

    /// The file that holds it.
    pub fn file(&self, label: Label) -> String {
        match self.place.segment {
            OWN_FILE => {
                format!("{}{}-{}-{}", label.patch_prefix(), self.epoch, self.seqs.start, self.seqs.end)
            }
            segment => label.file(segment),
        }
    }

    fn of_copy(label: Label, file: &str, len: u64) -> Option<Self> {
        let numbers = file.strip_prefix(&label.patch_prefix())?.split('-').map(|number| number.parse().ok());
        let [epoch, first, next] = numbers.collect::<Option<Vec<_>>>()?.try_into().ok()?;
        Some(Self::copy(epoch, first..next, len.try_into().ok()?)).filter(|_| first < next)
    }
}

#[derive(Default)]
pub struct Patches {
    /// Where each batch is read from, and the same numbers in as few runs as may be.
    spans: RangeMap<Seq, Span>,
    held: RangeSet<Seq>,
    /// By their last and first numbers.
    copies: BTreeMap<(Seq, Seq), Span>,
    copied_bytes: u64,
    /// For each segment that holds a stranded span, the number after its last batch.
    ends: BTreeMap<u64, Seq>,
    /// The list of stranded spans may be on the disk.
    is_listed: bool,
    /// A segment ends before a span that the list names in it.
    is_cut_short: bool,
}

impl Patches {
    /// The name of the list of stranded spans.
    pub fn list(label: Label) -> String {
        format!("{}stranded", label.patch_prefix())
    }

    /// Those on a disk with these files, given its list's bytes if it has one.
    pub fn load(
        label: Label,
        files: &[(String, u64)],
        list: Option<&Bytes>,
        lengths: &BTreeMap<u64, u64>,
    ) -> Self {
        let mut patches = Self { is_listed: list.is_some(), ..Self::default() };
        let stranded: Vec<(Range<Seq>, Span)> =
            list.and_then(open_frame).map(|(it, _)| it).unwrap_or_default();
        let is_stored =
            |span: &Span| lengths.get(&span.place.segment).is_some_and(|&len| span.place.end() <= len);
        patches.is_cut_short =
            stranded.iter().any(|(_, span)| lengths.contains_key(&span.place.segment) && !is_stored(span));
        stranded
            .into_iter()
            .filter(|(_, span)| is_stored(span))
            .for_each(|(seqs, span)| patches.add_part(seqs, span));
        let mut copies =
            Vec::from_iter(files.iter().filter_map(|(file, len)| Span::of_copy(label, file, *len)));
        // A copy that lies within another has mended it.
        copies.sort_by_key(|span| Reverse(span.seqs.end - span.seqs.start));
        copies.into_iter().for_each(|span| patches.add(span));
        patches
    }

    /// Adds a span. A copy takes the place of whatever had its numbers, and a stranded span that of nothing.
    pub fn add(&mut self, span: Span) {
        let parts = match span.place.segment {
            OWN_FILE => vec![span.seqs.clone()],
            _ => self.held.gaps(&span.seqs).collect(),
        };
        parts.into_iter().for_each(|seqs| self.add_part(seqs, span.clone()));
    }

    fn add_part(&mut self, seqs: Range<Seq>, span: Span) {
        if seqs.is_empty() {
            return;
        } else if span.place.segment == OWN_FILE {
            let replaced = self.copies.insert((span.seqs.end, span.seqs.start), span.clone());
            self.copied_bytes -= replaced.map_or(0, |it| u64::from(it.place.len));
            self.copied_bytes += u64::from(span.place.len);
        } else {
            let end = self.ends.entry(span.place.segment).or_default();
            *end = seqs.end.max(*end);
        }
        self.held.insert(seqs.clone());
        self.spans.insert(seqs, span);
    }

    /// The span that holds a batch, and the numbers around it that are read from that span.
    pub fn find(&self, seq: Seq) -> Option<(&Range<Seq>, &Span)> {
        self.spans.get_key_value(&seq)
    }

    pub fn held(&self) -> &RangeSet<Seq> {
        &self.held
    }

    /// Stops serving these numbers.
    pub fn hide(&mut self, seqs: Range<Seq>) {
        if !seqs.is_empty() {
            self.held.remove(seqs.clone());
            self.spans.remove(seqs);
        }
    }

    /// Lets go of the batches below a number.
    pub fn drop_below(&mut self, floor: Seq, label: Label, out: &mut Outbox) {
        self.hide(0..floor);
        while let Some(first) = self.copies.first_entry().filter(|first| first.key().0 <= floor) {
            let span = first.remove();
            self.copied_bytes -= u64::from(span.place.len);
            out.disk(token::REMOVE, Op::Remove { file: span.file(label) });
        }
        while let Some(first) = self.ends.first_entry().filter(|first| *first.get() <= floor) {
            first.remove();
        }
        if self.ends.is_empty() && std::mem::take(&mut self.is_listed) {
            out.disk(token::STRANDED, Op::Remove { file: Self::list(label) });
        }
    }

    /// Saves the list of stranded spans, if there are any.
    pub fn save_list(&mut self, label: Label, out: &mut Outbox) {
        if !self.ends.is_empty() {
            let stranded =
                Vec::from_iter(self.spans.iter().filter(|(_, span)| span.place.segment != OWN_FILE));
            out.disk(token::STRANDED, Op::Replace { file: Self::list(label), bytes: frame(&stranded) });
            self.is_listed = true;
        }
    }

    /// For each copy, oldest first, the number after its last batch and its length.
    pub fn copies(&self) -> impl Iterator<Item = (Seq, u64)> {
        self.copies.values().map(|span| (span.seqs.end, span.place.len.into()))
    }

    pub fn copied_bytes(&self) -> u64 {
        self.copied_bytes
    }

    /// Whether it knows the stranded flights of a segment, so that nobody need search that for them.
    pub fn lists(&self, segment: u64) -> bool {
        self.ends.contains_key(&segment) && !self.is_cut_short
    }

    /// The first segment that it needs.
    pub fn first_segment(&self) -> Option<u64> {
        self.ends.keys().next().copied()
    }

    /// The number below which batches must go for a segment to be free.
    pub fn end_of(&self, segment: u64) -> Seq {
        self.ends.get(&segment).copied().unwrap_or(0)
    }
}
