//! How far the runs under a consumer's name may have read at this receiver, whatever they have acknowledged.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use rankcast_wire::Seq;

/// Each map gives the first number that cannot have been had, by stream in lower case.
#[derive(Default)]
pub(super) struct Exposure {
    earlier_runs: BTreeMap<String, Seq>,
    holder: BTreeMap<String, Seq>,
    /// Whether the holder has subscribed here, and has not said that it reads no more.
    is_reading: bool,
    /// Whether anything was unsettled when the node last stopped. The maps cover only the time since.
    was_interrupted: bool,
    /// The streams in which the holder has had a batch that no earlier run can have had.
    passed: BTreeSet<String>,
}

impl Exposure {
    pub fn restore(was_interrupted: bool) -> Self {
        Self { was_interrupted, ..Self::default() }
    }

    pub fn was_interrupted(&self) -> bool {
        self.was_interrupted
    }

    /// The holder has opened a subscription. Returns whether that is news.
    pub fn open(&mut self) -> bool {
        !std::mem::replace(&mut self.is_reading, true)
    }

    pub fn sent(&mut self, stream: &str, next: Seq) {
        if self.is_reading {
            raise(&mut self.holder, stream.to_lowercase(), next);
        }
    }

    pub fn pass_earlier_runs(&mut self, stream: &str) {
        self.passed.insert(stream.into());
    }

    /// Takes the consumer's `streams`, each with its position and, if known, the log's end as the node started. Returns
    /// whether that is news.
    pub fn end<'a>(
        &mut self,
        reached: HashMap<String, Seq>,
        streams: impl Iterator<Item = (&'a String, Seq, Option<Seq>)>,
    ) -> bool {
        let reached: HashMap<_, _> =
            reached.into_iter().map(|(stream, next)| (stream.to_lowercase(), next)).collect();
        // The interrupted run may have had any batch before that end.
        let is_through = |stream, next, end: Option<Seq>| {
            self.is_reading && self.passed.contains(stream) || end.is_some_and(|end| end <= next)
        };
        let short = Vec::from_iter(streams.filter(|&(stream, next, end)| !is_through(stream, next, end)));
        let has_passed =
            !reached.is_empty() && short.iter().all(|(stream, ..)| !reached.contains_key(*stream));
        self.holder
            .iter_mut()
            .for_each(|(stream, sent)| *sent = reached.get(stream).map_or(0, |&next| next.min(*sent)));
        let is_settled = has_passed && std::mem::take(&mut self.was_interrupted);
        // The streams that this run has not read keep their warning.
        for (stream, end) in short.into_iter().filter_map(|(stream, _, end)| Some((stream, end?))) {
            if is_settled {
                raise(&mut self.earlier_runs, stream.clone(), end);
            }
        }
        std::mem::take(&mut self.is_reading) || is_settled
    }

    /// The name has a new holder.
    pub fn hand_over(&mut self) {
        self.passed.clear();
        (self.earlier_runs, self.holder, self.is_reading) = (self.bounds(), BTreeMap::new(), false);
    }

    pub fn bounds(&self) -> BTreeMap<String, Seq> {
        let mut bounds = self.earlier_runs.clone();
        self.holder.iter().for_each(|(stream, &next)| raise(&mut bounds, stream.clone(), next));
        bounds
    }

    /// Whether a run has had, or may yet get, batches beyond the `position` in their stream.
    pub fn is_unsettled(&self, position: impl Fn(&str) -> Option<Seq>) -> bool {
        self.was_interrupted
            || self.is_reading
            || self.bounds().iter().any(|(stream, &next)| position(stream).is_some_and(|it| it < next))
    }
}

pub(super) fn raise(bounds: &mut BTreeMap<String, Seq>, stream: String, next: Seq) {
    bounds.entry(stream).and_modify(|bound| *bound = next.max(*bound)).or_insert(next);
}
