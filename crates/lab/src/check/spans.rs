//! Sets of times.

use crate::records::Micros;

/// Disjoint spans of time, in order. Each includes its start, and not its end.
#[derive(Clone, Debug, Default)]
pub struct Spans(Vec<(Micros, Micros)>);

impl Spans {
    /// Adds a span that starts no earlier than the last one ends.
    pub fn push(&mut self, from: Micros, to: Micros) {
        match self.0.last_mut() {
            Some(last) if last.1 == from => last.1 = to,
            _ => self.0.push((from, to)),
        }
    }

    /// How much of the time from `from` to `to` is in the set.
    pub fn within(&self, from: Micros, to: Micros) -> Micros {
        self.0.iter().map(|span| span.1.min(to).saturating_sub(span.0.max(from)).max(0)).sum()
    }

    /// Whether all of the time from `from` to `to` is in the set.
    pub fn covers(&self, from: Micros, to: Micros) -> bool {
        self.0.iter().any(|span| span.0 <= from && to < span.1)
    }

    /// The times between `from` and `to` that are not in the set.
    pub fn holes(&self, from: Micros, to: Micros) -> impl Iterator<Item = (Micros, Micros)> {
        let starts = [from].into_iter().chain(self.0.iter().map(|span| span.1));
        let ends = self.0.iter().map(|span| span.0).chain([to]);
        starts
            .zip(ends)
            .map(move |(start, end)| (start.max(from), end.min(to)))
            .filter(|(start, end)| start < end)
    }

    /// The end of the last span that began by `at`.
    pub fn end_by(&self, at: Micros) -> Option<Micros> {
        self.0[..self.0.partition_point(|span| span.0 <= at)].last().map(|span| span.1)
    }

    /// The spans.
    pub fn iter(&self) -> impl Iterator<Item = (Micros, Micros)> {
        self.0.iter().copied()
    }
}
