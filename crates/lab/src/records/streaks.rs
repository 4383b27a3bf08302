//! Judges deliveries as they come, so that a host need not keep a line for each.
//!
//! A delivery is *plain* if it follows the one before in both number and request, and claims to be no younger than the time since
//! it was due, less [`PLAIN`]. It then breaks no rule of its own but, possibly, that of exact bytes.
//! Plain deliveries are logged as [`Streak`]s, whose checksum
//! the checker holds against the publisher's hashes. Any other keeps its line, and is judged in full.

use std::{collections::BTreeMap, iter::repeat_n};

use serde::{Deserialize, Serialize};

use super::{Got, Manifest, Micros, Received, SECOND, Stamped, digest, micros};
use crate::{load::Load, scenario::StreamSpec};

/// The checker's slack for real runs.
pub const PLAIN: Micros = SECOND;

/// Consecutive plain deliveries. All were due in one second of the run, and all came in one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Streak {
    /// The first one's number and request.
    pub seq: u64,
    pub request: u64,
    pub count: u64,
    /// The wrapping sum of their [`checksum`]s.
    pub checksum: u64,
    pub latencies: Histogram,
}

/// Binds a batch's bytes to its request.
pub fn checksum(request: u64, len: u32, hash: u64) -> u64 {
    digest([request, len.into(), hash].map(u64::to_le_bytes).as_flattened())
}

/// Spans of time, each rounded up by at most a 32nd, and how many there were of each.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram(Vec<(Micros, u32)>);

impl Histogram {
    pub fn add(&mut self, span: Micros) {
        let span = span.max(1) as u64;
        let span = span.next_multiple_of(1 << span.ilog2().saturating_sub(5)) as Micros;
        match self.0.binary_search_by_key(&span, |bucket| bucket.0) {
            Ok(at) => self.0[at].1 += 1,
            Err(at) => self.0.insert(at, (span, 1)),
        }
    }

    /// Every span, the shortest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Micros> {
        self.0.iter().flat_map(|&(span, count)| repeat_n(span, count as usize))
    }
}

/// Folds the lines of a host's recorders into streaks.
pub struct Streaks {
    zero: Micros,
    end: Micros,
    /// When each request is due, by stream. A stream whose receipts are judged has none, as that needs each delivery's time.
    /// Nor has one with audiences, as each delivery must be for its receiver.
    dues: Vec<Vec<Micros>>,
    /// The age at which each stream's batches go stale.
    valid_for: Vec<Option<Micros>>,
    /// The unfinished streak of each receiver, stream and reader, with the seconds that it lies in.
    open: BTreeMap<[usize; 3], (Period, Stamped<Received>)>,
}

/// The seconds in which a batch was due and came, and whether the load had ended.
type Period = (Micros, Micros, bool);

impl Streaks {
    pub fn new(manifest: &Manifest) -> Self {
        let Manifest { zero, scenario, .. } = manifest;
        let is_plain = |it: &&StreamSpec| !it.traffic.confirm && it.traffic.audiences.is_empty();
        let loads =
            scenario.streams.iter().map(|it| Load::new(manifest, it).take_while(move |_| is_plain(&it)));
        let dues = loads.map(|load| load.map(|due| due.at).collect()).collect();
        let valid_for =
            scenario.streams.iter().map(|it| Some(Micros::from(it.traffic.valid_for_ms?) * 1000)).collect();
        Self { zero: *zero, end: zero + micros(scenario.duration), dues, valid_for, open: BTreeMap::new() }
    }

    /// Takes a receiver's line, and returns those to log now.
    pub fn fold(&mut self, receiver: usize, line: &Stamped<Received>) -> [Option<Stamped<Received>>; 2] {
        let Received { stream, reader, .. } = line.what;
        let key = [receiver, stream, reader];
        let due = |request: u64| self.dues[stream].get((request as usize).checked_sub(1)?).copied();
        if let Got::Batch { seq, request, len, hash, age, stale } = line.what.got
            && let Some(due) = due(request).filter(|_| reader == 0)
            && let claims = [age, self.valid_for[stream].filter(|_| !stale)]
            && claims.into_iter().flatten().all(|claim| line.at - due - PLAIN <= claim)
        {
            let period = ((due - self.zero) / SECOND, (line.at - self.zero) / SECOND, line.at > self.end);
            let ended = self.open.extract_if(key..=key, |_, (within, open)| {
                let follows =
                    |it: &Streak| (it.seq.wrapping_add(it.count), it.request + it.count) == (seq, request);
                *within != period || !matches!(&open.what.got, Got::Streak(streak) if follows(streak))
            });
            let ended = ended.last().map(|(_, (_, ended))| ended);
            let (_, open) = self.open.entry(key).or_insert_with(|| {
                let got = Got::Streak(Streak { seq, request, ..Streak::default() }.into());
                (period, Stamped { at: 0, what: Received { stream, reader, got } })
            });
            open.at = line.at;
            if let Got::Streak(streak) = &mut open.what.got {
                streak.count += 1;
                streak.checksum = streak.checksum.wrapping_add(checksum(request, len, hash));
                streak.latencies.add(line.at - due);
            }
            return [ended, None];
        }
        [self.open.remove(&key).map(|(_, ended)| ended), Some(line.clone())]
    }

    /// Ends the streaks that have not grown since `since`, and returns each with its receiver.
    pub fn end(&mut self, since: Micros) -> impl Iterator<Item = (usize, Stamped<Received>)> {
        self.open.extract_if(.., move |_, (_, line)| line.at < since).map(|(key, (_, line))| (key[0], line))
    }
}
