//! What was delivered, held against what was offered.

use std::{collections::BTreeMap, fmt};

use rankcast_wire::{Counter, Time};
use serde::Serialize;

use super::{author::Offer, taker::Taken};
use crate::{
    check::Latency,
    records::{Micros, SECOND},
};

/// How a fed receiver did.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// Every batch came once, in order and exact.
    pub ok: bool,
    /// Batches, over all streams.
    pub offered: usize,
    /// Deliveries of the batch that was next in its stream.
    pub delivered: usize,
    /// Other deliveries.
    pub wrong: usize,
    /// From when a batch was due to be offered until the application had it.
    pub latency_ms: Latency,
    /// The same without the first second's batches.
    pub warm_latency_ms: Latency,
    /// The most that the relay sent a flight late. It is part of the latency.
    pub feeder_late_ms: f64,
    /// The whole process's user and system time, for each batch.
    pub cpu_us_per_batch: f64,
    /// The whole process's peak.
    pub max_rss_mb: f64,
    /// The receiver's counters that are not zero.
    pub counters: BTreeMap<String, u64>,
}

impl Report {
    pub(super) fn new(offers: &[Vec<Offer>], zero: Time, taken: Taken) -> Self {
        let (mut next, mut spans, mut warm) = (vec![0; offers.len()], Vec::new(), Vec::new());
        for got in &taken.deliveries {
            let next = &mut next[got.stream];
            let exact = |offer: &&Offer| (got.seq, got.hash) == (*next as u64 + 1, offer.hash);
            if let Some(offer) = offers[got.stream].get(*next).filter(exact) {
                spans.push(got.at.0 as Micros - zero.0 as Micros - offer.at);
                warm.extend(spans.last().filter(|_| offer.at >= SECOND));
                *next += 1;
            }
        }
        let (offered, delivered) = (offers.iter().map(Vec::len).sum(), spans.len());
        let (wrong, mut latency_ms) = (taken.deliveries.len() - delivered, Latency::default());
        latency_ms.widen(&mut spans);
        let mut warm_latency_ms = Latency::default();
        warm_latency_ms.widen(&mut warm);
        Self {
            ok: delivered == offered && wrong == 0,
            offered,
            delivered,
            wrong,
            latency_ms,
            warm_latency_ms,
            feeder_late_ms: 0.0,
            cpu_us_per_batch: taken.cpu_us as f64 / delivered.max(1) as f64,
            max_rss_mb: taken.max_rss_kb as f64 * 1024.0 / 1e6,
            counters: taken.counters,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { offered, delivered, wrong, latency_ms: Latency { p50, p99, p999, max }, .. } = self;
        let [at_t, repaired, audits] = [Counter::CorrectedAtT, Counter::Repaired, Counter::Audits]
            .map(|counter| self.counters.get(counter.name()).copied().unwrap_or(0));
        writeln!(f, "delivered  {delivered} of {offered} batches, and {wrong} wrong or out of order")?;
        writeln!(f, "receptions {at_t} corrected at rank t, {repaired} repaired, {audits} audited")?;
        writeln!(f, "latency    p50 {p50:.1}, p99 {p99:.1}, p99.9 {p999:.1}, max {max:.1} ms")?;
        writeln!(f, "           p99.9 {:.1} ms after the first second", self.warm_latency_ms.p999)?;
        write!(f, "cost       {:.1} µs a batch, {:.0} MB", self.cpu_us_per_batch, self.max_rss_mb)
    }
}

#[cfg(test)]
mod tests {
    use super::{super::taker::Delivered, *};

    #[test]
    fn only_the_next_exact_batch_counts() {
        let offers = [vec![Offer { at: 0, hash: 7 }, Offer { at: 1_000, hash: 8 }]];
        let judge = |got: &[(u64, u64)]| {
            let deliveries =
                got.iter().map(|&(seq, hash)| Delivered { stream: 0, seq, hash, at: Time(5_000) });
            let report =
                Report::new(&offers, Time(0), Taken { deliveries: deliveries.collect(), ..Taken::default() });
            (report.ok, report.delivered, report.wrong, report.latency_ms.max)
        };
        assert_eq!(judge(&[(1, 7), (2, 8)]), (true, 2, 0, 5.0));
        assert_eq!(judge(&[(1, 7), (2, 9)]), (false, 1, 1, 5.0));
        assert_eq!(judge(&[(2, 8), (1, 7)]), (false, 1, 1, 5.0));
        assert_eq!(judge(&[(1, 7)]), (false, 1, 0, 5.0));
    }
}
