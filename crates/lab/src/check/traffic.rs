//! What the mesh carried in each second of a run, and for whom.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::AddAssign,
};

use super::delivery::Subscription;
use crate::records::{Micros, SECOND};

/// A batch that came this soon after its acknowledgement is taken to have come live. The longest paths
/// that a scenario may expect to work take half of it.
const PROMPT: Micros = 3 * SECOND;

/// Some batches.
#[derive(Clone, Copy, Debug, Default)]
pub struct Volume {
    pub batches: f64,
    pub bytes: f64,
}

impl Volume {
    pub fn of(len: u32) -> Self {
        Self { batches: 1.0, bytes: len.into() }
    }

    /// Their bytes on a link when they are fetched: seals and IP headers, and each one's signed header.
    pub fn fetched(self) -> f64 {
        1.1 * self.bytes + 500.0 * self.batches
    }

    /// Their bytes on a link when they are sent live: the code's 2t packets, spares and evidence too.
    pub fn live(self) -> f64 {
        1.4 * self.bytes + 12_000.0 * self.batches
    }
}

impl AddAssign for Volume {
    fn add_assign(&mut self, other: Self) {
        self.batches += other.batches;
        self.bytes += other.bytes;
    }
}

/// One stream in one second.
#[derive(Clone, Default)]
pub struct Second<'a> {
    /// What was acknowledged.
    pub acknowledged: Volume,
    /// The receivers that got some of that live.
    pub current: BTreeSet<&'a str>,
    /// The older batches that were delivered: for each request, its size and who got it.
    pub late: BTreeMap<u64, (u32, Vec<&'a str>)>,
}

/// By the second of the run, and then by stream.
pub struct Traffic<'a> {
    zero: Micros,
    seconds: BTreeMap<i64, BTreeMap<usize, Second<'a>>>,
}

impl<'a> Traffic<'a> {
    /// What slow readers fetch is left out, since it may cost nobody else anything.
    pub fn new(zero: Micros, subscriptions: &[Subscription<'a>]) -> Self {
        let mut traffic = Self { zero, seconds: BTreeMap::new() };
        let ledgers: BTreeMap<_, _> = subscriptions.iter().map(|each| (each.stream, each.ledger)).collect();
        for (stream, ledger) in ledgers {
            for offer in ledger.offers.values() {
                if let Some(at) = offer.acknowledged {
                    traffic.entry(at, stream).acknowledged += Volume::of(offer.len);
                }
            }
        }
        for subscription in subscriptions.iter().filter(|each| each.pace.is_none()) {
            let Subscription { receiver, stream, .. } = *subscription;
            for batch in subscription.batches() {
                match batch.delivered {
                    Some(at) if at - batch.acknowledged <= PROMPT => {
                        traffic.entry(batch.acknowledged, stream).current.insert(receiver);
                    }
                    Some(at) => {
                        let late = traffic.entry(at, stream).late.entry(batch.request);
                        late.or_insert((batch.len, Vec::new())).1.push(receiver);
                    }
                    None => {}
                }
            }
        }
        traffic
    }

    fn entry(&mut self, at: Micros, stream: usize) -> &mut Second<'a> {
        self.seconds.entry((at - self.zero).div_euclid(SECOND)).or_default().entry(stream).or_default()
    }

    /// Each stream's traffic in the second that holds `at`.
    pub fn at(&self, at: Micros) -> impl Iterator<Item = (usize, &Second<'a>)> {
        let second = self.seconds.get(&(at - self.zero).div_euclid(SECOND));
        second.into_iter().flatten().map(|(&stream, second)| (stream, second))
    }
}
