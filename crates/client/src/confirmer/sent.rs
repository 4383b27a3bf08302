//! Whom a publisher's batches were for. A later writer cannot tell once they have expired, so each wait shows it.

use std::{
    collections::{HashSet, VecDeque},
    ops::Range,
    sync::Arc,
};

use crate::proto;

/// The oldest batches are forgotten past so many runs, which take 12 MB, or past this weight of their distinct sets.
const MAX_RUNS: usize = 500_000;
const MAX_BYTES: usize = 8 << 20;
/// About what a set takes beside its contents.
const SET_BYTES: usize = 96;

/// Whom one batch was for.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(crate) enum SentTo {
    /// What the source signed, by its outcome.
    Signed(Vec<u8>),
    /// The names that it was sent to, if the outcome said nothing. Everyone has none.
    Named(Vec<String>),
}

impl SentTo {
    pub(super) fn show(&self, request: &mut proto::WaitRequest) {
        match self {
            Self::Signed(addressees) => request.addressees = addressees.clone().into(),
            Self::Named(names) if names.is_empty() => request.sent_to = vec!["all".into()],
            Self::Named(names) => request.sent_to.clone_from(names),
        }
    }

    fn weight(&self) -> usize {
        SET_BYTES
            + match self {
                Self::Signed(addressees) => addressees.len(),
                Self::Named(names) => size_of_val(&**names) + names.iter().map(String::len).sum::<usize>(),
            }
    }
}

/// Consecutive batches for the same receivers.
type Run = (Range<u64>, Arc<SentTo>);

#[derive(Debug, Default)]
pub(super) struct Sent {
    /// In order.
    runs: VecDeque<Run>,
    /// Runs share their sets.
    sets: HashSet<Arc<SentTo>>,
    sets_weight: usize,
}

impl Sent {
    pub fn push(&mut self, seq: u64, to: SentTo) {
        match self.runs.back_mut() {
            Some((seqs, last)) if seqs.end == seq && **last == to => return seqs.end += 1,
            // The log has gone back, and gives these numbers to other batches.
            Some((seqs, _)) if seq < seqs.end => *self = Self::default(),
            _ => {}
        }
        let set = self.sets.get(&to).cloned().unwrap_or_else(|| {
            self.sets_weight += to.weight();
            Arc::new(to)
        });
        self.sets.insert(Arc::clone(&set));
        self.runs.push_back((seq..seq.saturating_add(1), set));
        while self.runs.len() > MAX_RUNS || self.sets_weight > MAX_BYTES {
            let Some((_, oldest)) = self.runs.pop_front() else { break };
            if Arc::strong_count(&oldest) == 2 && self.sets.remove(&oldest) {
                self.sets_weight -= oldest.weight();
            }
        }
    }

    pub fn get(&self, seq: u64) -> Option<&SentTo> {
        let (seqs, to) = self.runs.get(self.runs.partition_point(|(seqs, _)| seqs.end <= seq))?;
        seqs.contains(&seq).then_some(to)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn to(nth: u64, len: usize) -> SentTo {
        SentTo::Signed(nth.to_le_bytes().repeat(len / 8))
    }

    #[test]
    fn minutes_of_commands_to_a_thousand_groups_are_remembered_among_other_publishers_batches() {
        let mut sent = Sent::default();
        (1..=400_000).for_each(|nth| sent.push(2 * nth, to(nth % 1000, 32)));
        assert_eq!([2, 3, 2468].map(|seq| sent.get(seq)), [Some(&to(1, 32)), None, Some(&to(234, 32))]);
    }

    #[test]
    fn the_oldest_are_forgotten_with_their_sets_and_all_when_numbers_go_back() {
        let mut sent = Sent::default();
        (1..=20_000).for_each(|seq| sent.push(seq, to(seq, 2048)));
        assert_eq!([1, 20_000].map(|seq| sent.get(seq)), [None, Some(&to(20_000, 2048))]);
        assert!(sent.sets.len() == sent.runs.len() && sent.sets.len() * 2048 < MAX_BYTES);
        sent.push(19_000, to(7, 8));
        assert_eq!([19_000, 19_001].map(|seq| sent.get(seq)), [Some(&to(7, 8)), None]);
    }
}
