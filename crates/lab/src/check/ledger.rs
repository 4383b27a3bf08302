//! What one stream's publisher sent, and the numbers that its batches got.

use std::collections::BTreeMap;

use super::{Judge, Rule};
use crate::{
    records::{Effect, Got, Micros, Published, SECOND, Streak, checksum},
    scenario::{DiskState, StreamSpec},
};

/// A source that can commit, and has batches waiting, is stalled after this long without one.
const STALL: Micros = 8 * SECOND;

/// One batch that a publisher offered.
pub struct Offer {
    pub due: Micros,
    pub len: u32,
    pub hash: u64,
    /// The receivers and groups that it named, if it was not for everyone.
    pub to: Vec<String>,
    /// Whom those stood for, if the source said so.
    pub receivers: Option<Vec<String>>,
    pub acknowledged: Option<Micros>,
    /// When all receivers had confirmed it.
    pub confirmed: Option<Micros>,
    /// Its number, by its acknowledgement or by any delivery.
    pub seq: Option<u64>,
}

/// A number that was used.
pub struct Numbered {
    pub seq: u64,
    pub acknowledged: Option<Micros>,
    /// The wrapping sum of the checksums up to its own.
    sum: u64,
}

/// One stream's batches.
pub struct Ledger {
    /// By request.
    pub offers: BTreeMap<u64, Offer>,
    /// The request that each number went to.
    pub numbers: BTreeMap<u64, u64>,
    /// The same, in order and quick to walk.
    pub numbered: Vec<Numbered>,
    /// When operators restarted the log.
    pub restarts: Vec<Micros>,
}

impl Ledger {
    /// Reads a stream's records, and judges whether requests and numbers match one to one.
    pub fn new(judge: &mut Judge, index: usize) -> Self {
        let records = judge.records;
        let stream = &records.manifest.scenario.streams[index];
        let restart = Effect::RestartLog { stream: stream.name.clone() };
        let restarts = records.faults.iter().filter(|fault| fault.what == restart).map(|fault| fault.at);
        let mut ledger = Self {
            offers: BTreeMap::new(),
            numbers: BTreeMap::new(),
            numbered: Vec::new(),
            restarts: restarts.collect(),
        };
        for line in records.published.get(&stream.name).into_iter().flatten() {
            match line.what {
                Published::Offered { request, len, hash, ref to } => {
                    let (due, to) = (line.at, to.clone());
                    let (receivers, acknowledged, confirmed, seq) = Default::default();
                    let offer = Offer { due, len, hash, to, receivers, acknowledged, confirmed, seq };
                    ledger.offers.entry(request).or_insert(offer);
                }
                Published::Addressed { request, ref receivers } => {
                    ledger.offers.entry(request).and_modify(|it| it.receivers = Some(receivers.clone()));
                }
                Published::Confirmed { request, ref lacking } => {
                    if let Some(offer) = ledger.offers.get_mut(&request).filter(|_| lacking.is_empty()) {
                        offer.confirmed.get_or_insert(line.at);
                    }
                }
                Published::Acknowledged { request, seq } => {
                    if let Some(offer) = ledger.offers.get_mut(&request) {
                        offer.acknowledged.get_or_insert(line.at);
                    }
                    seq.into_iter().for_each(|seq| ledger.number(judge, stream, request, seq));
                }
            }
        }
        ledger.sum_up();
        for line in records.received.values().flatten().filter(|line| line.what.stream == index) {
            if let Got::Batch { seq, request, len, hash, .. } = line.what.got
                && ledger.matches(request, len, hash)
            {
                ledger.number(judge, stream, request, seq);
            } else if let Got::Streak(streak) = &line.what.got
                && !ledger.holds(streak)
            {
                let pairs = (streak.request..).zip(streak.seq..streak.seq.saturating_add(streak.count));
                pairs.for_each(|(request, seq)| ledger.number(judge, stream, request, seq));
            }
        }
        ledger.sum_up();
        ledger.judge_send_order(judge, stream);
        ledger.judge_progress(judge, stream);
        ledger
    }

    /// Whether these are the bytes that a request offered.
    pub fn matches(&self, request: u64, len: u32, hash: u64) -> bool {
        self.offers.get(&request).is_some_and(|offer| (offer.len, offer.hash) == (len, hash))
    }

    fn sum_up(&mut self) {
        let numbered = self.numbers.iter().scan(0_u64, |sum, (&seq, &request)| {
            let offer = &self.offers[&request];
            *sum = sum.wrapping_add(checksum(request, offer.len, offer.hash));
            Some(Numbered { seq, acknowledged: offer.acknowledged, sum: *sum })
        });
        self.numbered = numbered.collect();
    }

    /// Whether a streak's numbers went to its requests, and those offered its bytes.
    pub fn holds(&self, streak: &Streak) -> bool {
        let (before, rest) = self.numbered.split_at(self.numbered.partition_point(|it| it.seq < streak.seq));
        let last = rest.get(..streak.count as usize).and_then(<[_]>::last);
        last.is_some_and(|last| {
            last.seq - streak.seq + 1 == streak.count
                && last.sum.wrapping_sub(before.last().map_or(0, |it| it.sum)) == streak.checksum
        })
    }

    /// The first claim to a number stands. A delivery that contradicts it is judged wrong later.
    fn number(&mut self, judge: &mut Judge, stream: &StreamSpec, request: u64, seq: u64) {
        let Some(offer) = self.offers.get_mut(&request) else { return };
        if self.numbers.contains_key(&seq) {
            if offer.seq.is_none() && offer.acknowledged.is_some() && self.numbers[&seq] != request {
                judge.fail(Rule::Wrong, || format!("{} gave the number {seq} to two batches", stream.name));
            }
            return;
        }
        self.numbers.insert(seq, request);
        let first = *offer.seq.get_or_insert(seq);
        // A restarted log has forgotten what it held, so it cannot tell a retry from a new request.
        let retried_across = |&at: &Micros| offer.due < at && offer.acknowledged.is_none_or(|ack| ack > at);
        if first != seq && !self.restarts.iter().any(retried_across) {
            judge.fail(Rule::SentTwice, || {
                format!("{} sent request {request} as both {first} and {seq}", stream.name)
            });
        }
    }

    fn judge_send_order(&self, judge: &mut Judge, stream: &StreamSpec) {
        for ((&before, earlier), (&seq, later)) in self.numbers.iter().zip(self.numbers.iter().skip(1)) {
            if later < earlier && (before + 1 == seq || self.restarts.is_empty()) {
                judge.fail(Rule::OutOfOrder, || {
                    format!("{} numbered request {later} as {seq}, after request {earlier}", stream.name)
                });
            }
        }
    }

    fn judge_progress(&self, judge: &mut Judge, stream: &StreamSpec) {
        let end = judge.records.end;
        let Some((request, waiting)) = self.offers.iter().find(|(_, offer)| offer.acknowledged.is_none())
        else {
            return;
        };
        let latest = self.offers.values().filter_map(|offer| offer.acknowledged).max();
        if latest.unwrap_or(waiting.due).max(waiting.due) < end - STALL && can_commit(judge, stream) {
            judge.fail(Rule::Stalled, || {
                format!("{} has its keepers, and never acknowledged request {request}", stream.name)
            });
        }
    }
}

/// Whether the stream's writer had, for the last stretch of the run, keepers enough to commit.
pub fn can_commit(judge: &Judge, stream: &StreamSpec) -> bool {
    let (mut writer, mut restarted, mut wiped) = (&stream.sources[0], Vec::new(), Vec::new());
    for fault in &judge.records.faults {
        match &fault.what {
            Effect::Takeover { node } if stream.sources.contains(node) => writer = node,
            Effect::Start { node, disk } if stream.keepers.contains(node) => {
                restarted.push(node);
                wiped.extend((*disk != DiskState::Intact && !wiped.contains(&node)).then_some(node));
            }
            Effect::RestartLog { stream: name } if *name == stream.name => {
                restarted.clear();
                wiped.clear();
            }
            _ => {}
        }
    }
    let (end, timeline) = (judge.records.end, judge.timeline);
    let running = |node: &String| timeline.running[node].covers(end - STALL, end);
    let works = |link: &&crate::scenario::LinkSpec| timeline.working[&link.name].covers(end - STALL, end);
    let has_keepers = |source: &String| {
        let ours = |node: &String| node == source || stream.keepers.contains(node);
        running(source)
            && judge.scenario().links.iter().filter(|link| link.ends.iter().all(ours)).all(|it| works(&it))
    };
    let takes_over = |source: &String| {
        judge.scenario().failover == rankcast_topology::Failover::Auto
            && has_keepers(source)
            && judge
                .scenario()
                .links
                .iter()
                .filter(works)
                .filter(|link| link.ends.contains(source))
                .any(|link| link.ends.iter().all(|end| running(end) && !stream.keepers.contains(end)))
    };
    let majority = stream.keepers.len() / 2 + 1;
    let steady = stream.keepers.iter().filter(|node| running(node) && !restarted.contains(node)).count();
    // A restarted keeper counts again only once it has heard from its peers.
    let quorum = steady >= majority || (stream.keepers.iter().all(running) && wiped.len() < majority);
    quorum && (has_keepers(writer) || stream.sources.iter().any(takes_over))
}
