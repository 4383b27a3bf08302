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

    /// Returns whether that is news.
    pub fn end(&mut self, reached: HashMap<String, Seq>) -> bool {
        let reached: HashMap<_, _> =
            reached.into_iter().map(|(stream, next)| (stream.to_lowercase(), next)).collect();
        // A run that leaves batches unread may have stopped short of where the interrupted one was.
        let is_through = |(stream, sent)| self.passed.contains(stream) || reached.get(stream) >= Some(sent);
        let has_passed = self.is_reading && !reached.is_empty() && self.holder.iter().all(is_through);
        self.holder
            .iter_mut()
            .for_each(|(stream, sent)| *sent = reached.get(stream).map_or(0, |&next| next.min(*sent)));
        let is_settled = has_passed && std::mem::take(&mut self.was_interrupted);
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

fn raise(bounds: &mut BTreeMap<String, Seq>, stream: String, next: Seq) {
    bounds.entry(stream).and_modify(|bound| *bound = next.max(*bound)).or_insert(next);
}
