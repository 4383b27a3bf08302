//! The first three promises, for one receiver and one stream: exact, in order, and complete.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{Judge, Rule, ledger::Ledger};
use crate::records::{Got, Micros, Received, SECOND, Stamped, micros};

/// How long an operator's order may take to come into force.
const ORDER: Micros = 2 * SECOND;

/// What one receiver's recorder logged of one stream.
pub struct Subscription<'a> {
    pub receiver: &'a str,
    pub stream: usize,
    pub lines: Vec<&'a Stamped<Received>>,
    pub ledger: &'a Ledger,
}

/// What a receiver was given.
#[derive(Default)]
pub struct Tally {
    pub delivered: u64,
    pub bytes: u64,
    pub expired: u64,
    /// From when each batch was due to when it came, by the second of the run in which it was due.
    pub latencies: BTreeMap<usize, Vec<Micros>>,
}

/// What a subscription accounted for.
#[derive(Default)]
struct Accounted {
    requests: BTreeSet<u64>,
    expired: Vec<Range<u64>>,
    voided: Vec<Range<u64>>,
}

impl Subscription<'_> {
    /// Who and what, for messages.
    pub fn label(&self, judge: &Judge) -> String {
        format!("{} from {}", self.receiver, judge.scenario().streams[self.stream].name)
    }

    pub fn judge(&self, judge: &mut Judge, tally: &mut Tally) {
        let who = self.label(judge);
        let mut accounted = Accounted::default();
        let mut expected = 1;
        for line in &self.lines {
            let (first, next) = match line.what.got {
                Got::Begin { seq } => (seq, seq),
                Got::Batch { seq, request, len, hash, .. } => {
                    tally.delivered += 1;
                    tally.bytes += u64::from(len);
                    if self.ledger.matches(request, len, hash)
                        && self.ledger.numbers.get(&seq) == Some(&request)
                    {
                        let due = self.ledger.offers[&request].due;
                        let second = (due - judge.records.manifest.zero).max(0) / SECOND;
                        tally.latencies.entry(second as usize).or_default().push(line.at - due);
                        accounted.requests.insert(request);
                    } else {
                        judge.fail(Rule::Wrong, || format!("{who}: batch {seq} is not what was sent"));
                    }
                    (seq, seq.saturating_add(1))
                }
                Got::Expired { first, next } => {
                    tally.expired += next.saturating_sub(first);
                    self.judge_expiry(judge, first..next.max(first), line.at);
                    accounted.expired.push(first..next);
                    (first, next)
                }
                Got::Voided { first, next } => {
                    if !self.ledger.restarts.iter().any(|&at| at <= line.at + judge.slack) {
                        judge.fail(Rule::UnjustifiedGap, || {
                            format!("{who}: told of a restart of the log at {first}, which nobody ordered")
                        });
                    }
                    accounted.voided.push(first..next);
                    (first, next)
                }
                Got::Broken { ref cause } => {
                    judge.fail(Rule::OutOfOrder, || format!("{who}: the subscription ended: {cause}"));
                    continue;
                }
                Got::Live | Got::Behind | Got::Silent => continue,
            };
            if first != expected {
                judge.fail(Rule::OutOfOrder, || format!("{who}: got {first} when {expected} was next"));
            }
            expected = next;
        }
        self.judge_completeness(judge, &accounted);
    }

    /// A notice may cover only batches that have outlived the retention time.
    fn judge_expiry(&self, judge: &mut Judge, seqs: Range<u64>, at: Micros) {
        let (who, kept) = (self.label(judge), micros(judge.scenario().retention.into()) - judge.slack);
        let mut batches = self.ledger.numbers.range(seqs);
        if let Some((seq, _)) = batches.find(|(_, request)| self.ledger.offers[request].due + kept > at) {
            judge.fail(Rule::UnjustifiedGap, || format!("{who}: told that {seq} had expired, before it had"));
        }
    }

    /// Thirty seconds are promised, and the rest of the retention time, up to a third, is for catching up.
    fn judge_completeness(&self, judge: &mut Judge, accounted: &Accounted) {
        let (who, retention) = (self.label(judge), micros(judge.scenario().retention.into()));
        let (connected, end) = (&judge.timeline.connected[self.stream][self.receiver], judge.records.end);
        let catching_up = (retention / 3).min(retention - micros(30.0));
        for (request, offer) in &self.ledger.offers {
            let Some(acknowledged) = offer.acknowledged.filter(|_| !accounted.requests.contains(request))
            else {
                continue;
            };
            // With no number known, any notice may be the one that covers it.
            let covered =
                |gaps: &[Range<u64>]| gaps.iter().any(|gap| offer.seq.is_none_or(|s| gap.contains(&s)));
            let owed = connected.within(acknowledged, acknowledged + retention) >= catching_up;
            let abandoned = self.ledger.restarts.iter().any(|&at| offer.due <= at + ORDER);
            let excused = (covered(&accounted.voided) && abandoned)
                || (!owed && (covered(&accounted.expired) || !connected.covers(end, end)));
            if !excused {
                judge.fail(Rule::Missing, || {
                    format!("{who}: never got request {request} (number {:?})", offer.seq)
                });
            }
        }
    }
}
