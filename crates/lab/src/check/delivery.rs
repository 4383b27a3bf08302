//! The first two promises, for one subscription: exact, and in order.

use std::{collections::BTreeMap, ops::Range};

use super::{
    Judge, Rule,
    addressees::Membership,
    ledger::{Ledger, Offer},
    spans::Spans,
};
use crate::{
    records::{Got, Micros, Received, SECOND, Stamped, micros, seconds},
    scenario::SlowReader,
};

/// How long an operator's order may take to come into force.
pub const ORDER: Micros = 2 * SECOND;

/// What one of a receiver's readers logged of one stream.
pub struct Subscription<'a> {
    pub receiver: &'a str,
    pub membership: Membership<'a>,
    pub stream: usize,
    pub reader: usize,
    /// How it reads, unless it is the prompt one.
    pub pace: Option<SlowReader>,
    pub lines: Vec<&'a Stamped<Received>>,
    pub ledger: &'a Ledger,
    /// It is empty until the subscription has been judged.
    pub accounted: Accounted,
}

/// What became of an acknowledged batch.
#[derive(Clone, Copy)]
pub struct Batch {
    pub request: u64,
    pub len: u32,
    pub due: Micros,
    pub acknowledged: Micros,
    /// Its acknowledgement, or if that is later, when a slow reader had read all before it.
    pub asked: Micros,
    pub delivered: Option<Micros>,
    pub notice: Notice,
}

/// What a subscriber was told of a batch that it never got.
#[derive(Clone, Copy, PartialEq)]
pub enum Notice {
    None,
    Expired,
    /// An operator's restart of the log gave it up.
    Abandoned,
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
pub struct Accounted {
    /// When each request came that has a line of its own.
    delivered: BTreeMap<u64, Micros>,
    /// The requests of each streak, and the longest that any took.
    streaks: Vec<(Range<u64>, Micros)>,
    busy: Spans,
    expired: Vec<Range<u64>>,
    voided: Vec<Range<u64>>,
}

impl Subscription<'_> {
    /// Who and what, for messages.
    pub fn label(&self, judge: &Judge) -> String {
        let reader = self.pace.map_or(String::new(), |_| format!("reader {} at ", self.reader));
        format!("{reader}{} from {}", self.receiver, judge.scenario().streams[self.stream].name)
    }

    /// Whether the batch of this number was for its receiver, if the records show that.
    pub fn is_for_it(&self, seq: u64) -> Option<bool> {
        self.membership.includes(&self.ledger.offers[self.ledger.numbers.get(&seq)?])
    }

    pub fn judge(&mut self, judge: &mut Judge, tally: &mut Tally) {
        let who = self.label(judge);
        let mut accounted = Accounted::default();
        let (mut expected, mut has_history) = (1, false);
        for line in &self.lines {
            let (first, next) = match line.what.got {
                Got::Begin { seq } => (seq, seq),
                Got::Batch { seq, request, len, hash, .. } => {
                    tally.delivered += 1;
                    tally.bytes += u64::from(len);
                    if self.ledger.matches(request, len, hash)
                        && self.ledger.numbers.get(&seq) == Some(&request)
                    {
                        if self.is_for_it(seq) == Some(false) {
                            judge.fail(Rule::Wrong, || format!("{who}: batch {seq} was for others"));
                        }
                        let due = self.ledger.offers[&request].due;
                        let second = (due - judge.records.manifest.zero).max(0) / SECOND;
                        tally.latencies.entry(second as usize).or_default().push(line.at - due);
                        accounted.delivered.entry(request).or_insert(line.at);
                    } else {
                        judge.fail(Rule::Wrong, || format!("{who}: batch {seq} is not what was sent"));
                    }
                    (seq, seq.saturating_add(1))
                }
                Got::Streak(ref streak) => {
                    let (first, next) = (streak.seq, streak.seq.saturating_add(streak.count));
                    tally.delivered += streak.count;
                    if self.ledger.holds(streak) {
                        let requests = streak.request..streak.request + streak.count;
                        let second =
                            (self.ledger.offers[&requests.start].due - judge.records.manifest.zero) / SECOND;
                        tally.bytes += self
                            .ledger
                            .offers
                            .range(requests.clone())
                            .map(|it| u64::from(it.1.len))
                            .sum::<u64>();
                        tally.latencies.entry(second as usize).or_default().extend(streak.latencies.iter());
                        accounted.streaks.push((requests, streak.latencies.iter().next_back().unwrap_or(0)));
                    } else {
                        judge.fail(Rule::Wrong, || {
                            format!("{who}: batches {first} to {} are not all what was sent", next - 1)
                        });
                    }
                    (first, next)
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
                Got::Passed { first, next } => {
                    let mut seqs = self.ledger.numbers.range(first..next.max(first)).map(|(&seq, _)| seq);
                    if let Some(seq) = seqs.find(|&seq| self.is_for_it(seq) == Some(true)) {
                        judge.fail(Rule::OutOfOrder, || format!("{who}: passed over its own batch {seq}"));
                    }
                    (first, next)
                }
                // The lab's topologies never disagree about ids, so no batch can be in doubt, and this word excuses no loss.
                Got::Ambiguous { first, next } => {
                    judge.fail(Rule::UnjustifiedGap, || {
                        format!("{who}: told that {first} may be addressed to others")
                    });
                    (first, next)
                }
                Got::Broken { ref cause } => {
                    judge.fail(Rule::OutOfOrder, || format!("{who}: the subscription ended: {cause}"));
                    continue;
                }
                Got::Reopened => {
                    has_history = false;
                    continue;
                }
                Got::Unvouched if has_history => {
                    judge.fail(Rule::UnjustifiedGap, || {
                        format!("{who}: its position at {expected} was called unvouched")
                    });
                    continue;
                }
                Got::Unvouched | Got::Live | Got::Behind | Got::Silent => continue,
            };
            if first != expected {
                judge.fail(Rule::OutOfOrder, || format!("{who}: got {first} when {expected} was next"));
            }
            has_history = line.what.got.batches() > 0 || (has_history && first == next);
            expected = next;
        }
        accounted.streaks.sort_by_key(|(requests, _)| requests.end);
        self.accounted = Accounted { busy: self.busy(judge.records.manifest.zero), ..accounted };
    }

    /// A notice may cover only batches that have outlived what the log owes.
    fn judge_expiry(&self, judge: &mut Judge, seqs: Range<u64>, at: Micros) {
        let (who, kept) = (self.label(judge), judge.lives[self.stream] - judge.slack);
        let mut batches = self.ledger.numbers.range(seqs);
        if let Some((seq, _)) = batches.find(|(_, request)| self.ledger.offers[request].due + kept > at) {
            judge.fail(Rule::UnjustifiedGap, || format!("{who}: told that {seq} had expired, before it had"));
        }
    }

    /// What became of each acknowledged batch that was for it.
    pub fn batches(&self) -> impl Iterator<Item = Batch> {
        let (accounted @ Accounted { streaks, busy, .. }, mut last_read) = (&self.accounted, Micros::MIN);
        let outcome = move |(&request, offer): (&u64, &Offer)| {
            let mut later =
                streaks[streaks.partition_point(|(requests, _)| requests.end <= request)..].iter();
            let plain = || {
                later.find(|(requests, _)| requests.start <= request).map(|(_, longest)| offer.due + longest)
            };
            let (acknowledged, delivered) =
                (offer.acknowledged?, accounted.delivered.get(&request).copied().or_else(plain));
            // With no number known, any notice may be the one that covers it.
            let covered =
                |gaps: &[Range<u64>]| gaps.iter().any(|gap| offer.seq.is_none_or(|s| gap.contains(&s)));
            let abandoned = self.ledger.restarts.iter().any(|&at| offer.due <= at + ORDER);
            let notice = match delivered {
                None if abandoned && covered(&accounted.voided) => Notice::Abandoned,
                None if covered(&accounted.expired) => Notice::Expired,
                _ => Notice::None,
            };
            let asked = busy.end_by(last_read).map_or(acknowledged, |at| at.max(acknowledged));
            last_read = delivered.unwrap_or(last_read);
            Some(Batch { request, len: offer.len, due: offer.due, acknowledged, asked, delivered, notice })
        };
        self.ledger
            .offers
            .iter()
            .filter(|(_, it)| self.membership.includes(it) == Some(true))
            .filter_map(outcome)
    }

    /// When a slow reader was still reading, and wanted nothing more.
    pub fn busy(&self, zero: Micros) -> Spans {
        let (mut busy, mut free) = (Spans::default(), zero);
        let Some(pace) = self.pace else { return busy };
        for line in self.lines.iter().filter(|line| matches!(line.what.got, Got::Batch { .. })) {
            let from = free.max(line.at);
            let until = zero + micros(pace.ready_after(seconds(from - zero)));
            if from < until {
                busy.push(from, until);
                free = until;
            }
        }
        busy
    }
}
