//! What a receiver's flights share: the batches that it has, and its budgets for audits and reports.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rankcast_codec::Shape;
use rankcast_evidence::{Finding, Job, Terms};
use rankcast_topology::{Buffer, StreamId};
use rankcast_wire::{
    Budget, Counter, Event, Generation, Identity, MAX_FLIGHT_GENERATIONS, Outbox, Seq, Time,
};

use super::{deferred::Deferred, judge::Judge, rooms::Rooms};

/// The newest batches are kept, to check late packets and flights that the source sends again.
const MAX_KNOWN: usize = 128;
/// By then their flights have lapsed. A sparse stream would otherwise fill megabytes with what nobody reads.
const KNOWN_FOR: Duration = Duration::from_secs(1);
/// Where packets do not straggle, a batch is kept only this long once its feeds have finished. The next flight is then
/// decoded into the same memory, and a load that begins touches no new pages.
const SETTLED: Duration = Duration::from_millis(2);
/// Packets are expected to straggle for this long after one has. A wrong guess costs a repair.
const STRAGGLING: Duration = Duration::from_secs(60);
/// Batches are then kept for so many times as long as the latest packets needed.
const MARGIN: u32 = 4;
/// A stream of this declared rate fills their memory in a moment, so it is prepared at the start.
const BUSY_RATE: u32 = 1_000;
/// A liar can waste one decode in so many.
const WARY_FOR: u8 = 32;
/// The mean time between audits of clean generations.
const SAMPLE_EVERY: Duration = Duration::from_secs(2);
/// In a sparse stream that would be a large share of them, so a sample that is due takes one in this many.
const SAMPLE_ONE_IN: u32 = 8;

#[derive(Debug)]
struct Known {
    batch: Generation,
    learned: Time,
    /// Whether more of its packets may come. If so, its checksums outlive it.
    awaited: bool,
}

/// A spell in which packets are expected after their feeds have finished.
#[derive(Clone, Copy, Debug)]
struct Straggling {
    /// How long batches are kept for them.
    kept_for: Duration,
    until: Time,
}

#[derive(Debug)]
pub struct Desk {
    pub judge: Judge,
    known: BTreeMap<Seq, Known>,
    most_known: usize,
    /// How long a batch can be fetched.
    pub retention: Duration,
    /// The newest batches that it let go of because no packet was expected, and when it had learned each.
    settled: VecDeque<(Seq, Time)>,
    straggling: Option<Straggling>,
    /// When packets last came for a batch that had left no checksums.
    surprised: Option<Time>,
    /// The caller needs nothing below this number.
    pub next: Seq,
    pub deferred: Deferred,
    /// Each finding has its own, so that a constant liar does not hide another kind of error.
    audits: BTreeMap<Finding, Budget>,
    next_sample: Option<Time>,
    secret: ChaCha8Rng,
    refusal_events: Budget,
    /// How many more receptions have their packets ranked before they are decoded.
    wary: u8,
}

impl Desk {
    pub fn new(identity: &Identity, stream: StreamId) -> Self {
        let code = identity.mesh.code;
        let busy = identity.mesh.streams.get(&stream).filter(|declared| declared.rate >= BUSY_RATE);
        let shape = busy
            .and_then(|busy| Shape::for_len(code.k.into(), code.t.into(), busy.batch_bytes as usize).ok());
        let len = identity.mesh.streams.get(&stream).map_or(1, |it| identity.mesh.generations(it).1.max(1));
        let most_known =
            (identity.allowance(stream, Buffer::Decoded) / len).clamp(MAX_FLIGHT_GENERATIONS, MAX_KNOWN);
        let rooms = shape.map(|shape| Rooms::prepared(most_known + MAX_FLIGHT_GENERATIONS, shape.capacity()));
        Self {
            judge: Judge::new(identity, rooms.unwrap_or_default()),
            known: BTreeMap::new(),
            most_known,
            retention: identity.mesh.retention,
            settled: VecDeque::new(),
            straggling: None,
            surprised: None,
            next: 0,
            deferred: Deferred::within(identity.allowance(stream, Buffer::Audits) / 2),
            audits: BTreeMap::new(),
            next_sample: None,
            secret: ChaCha8Rng::from_seed(identity.seed("audit samples")),
            refusal_events: Budget::new(10.0, 100),
            wary: 0,
        }
    }

    pub fn learn(&mut self, batch: &Generation, awaited: bool, now: Time) {
        self.deferred.learn(batch);
        self.known.insert(batch.seq(), Known { batch: batch.clone(), learned: now, awaited });
        self.sweep(now);
    }

    /// Lets go of the batches that no packet is expected for.
    pub fn sweep(&mut self, now: Time) {
        self.straggling.take_if(|spell| spell.until <= now);
        while let crowded = self.known.len() > self.most_known
            && let Some((&seq, oldest)) = self.known.first_key_value()
            && (crowded || now.since(oldest.learned) > KNOWN_FOR)
        {
            self.forget(seq, now);
        }
        while let Some((&seq, oldest)) = self.known.iter().find(|(_, known)| !known.awaited)
            && now.since(oldest.learned) > self.kept_for()
        {
            self.settled.push_front((seq, oldest.learned));
            self.forget(seq, now);
        }
        self.settled.truncate(MAX_KNOWN - self.known.len());
        self.judge.checksums.expire(self.retention, now);
    }

    fn forget(&mut self, seq: Seq, now: Time) {
        let Some(Known { batch, awaited, .. }) = self.known.remove(&seq) else { return };
        // An uplink that has sent more after it had finished may do so again.
        if awaited || self.surprised.is_some_and(|at| now.since(at) < self.retention) {
            self.judge.keep_checksums(&batch, now);
        }
        self.judge.rooms.recycle(batch);
    }

    /// Notes that packets have come so long after their batch although their feeds had finished, or that they may.
    pub fn expect_stragglers(&mut self, late: Duration, now: Time) {
        let kept_for = (MARGIN * late.max(SETTLED)).clamp(self.kept_for(), KNOWN_FOR);
        self.straggling = Some(Straggling { kept_for, until: now + STRAGGLING });
    }

    /// How long a batch is kept although its feeds have finished.
    fn kept_for(&self) -> Duration {
        self.straggling.map_or(SETTLED, |spell| spell.kept_for)
    }

    /// Notes that packets have come for a batch that has been decoded, or is not needed.
    pub fn came_after(&mut self, seq: Seq, now: Time) {
        match self.known.get(&seq) {
            Some(known) if known.awaited => {}
            Some(known) => self.expect_stragglers(now.since(known.learned), now),
            None => self.expect_stragglers(self.settled_for(seq, now).unwrap_or(KNOWN_FOR), now),
        }
    }

    /// The age of a batch that it has let go of, and could have kept until now.
    fn settled_for(&self, seq: Seq, now: Time) -> Option<Duration> {
        let &(_, learned) = self.settled.iter().find(|(settled, _)| *settled == seq)?;
        Some(now.since(learned)).filter(|&age| age <= KNOWN_FOR)
    }

    /// Notes that every feed has finished sending a batch.
    pub fn complete(&mut self, seq: Seq) {
        self.known.entry(seq).and_modify(|known| known.awaited = false);
    }

    /// Whether packets are true although their batch is gone, if that can be told.
    pub fn all_sum_up(
        &mut self,
        terms: &Terms,
        generation: u8,
        packets: &[&[u8]],
        now: Time,
    ) -> Option<bool> {
        let verdict = self.judge.all_sum_up(terms, generation, packets);
        // Checksums cost an encoding for each batch, so they are only for what keeping the batch would not have served.
        let seq = terms.header().seqs_of(generation).start;
        if verdict.is_none() && seq < self.next && self.settled_for(seq, now).is_none() {
            self.surprised = Some(now);
        }
        verdict
    }

    /// The true batch of a generation, if it is at hand.
    pub fn truth(&self, terms: &Terms, generation: u8) -> Option<&Generation> {
        let header = terms.header();
        let Known { batch, .. } = self.known.get(&(header.seqs_of(generation).start))?;
        (batch.info().hash == header.generations.get(usize::from(generation))?.hash).then_some(batch)
    }

    /// Whether to decode a reception without ranking its packets first.
    pub fn hopes(&mut self) -> bool {
        self.wary = self.wary.saturating_sub(1);
        self.wary == 0
    }

    /// Notes that such a decode was wasted.
    pub fn disappoint(&mut self) {
        self.wary = WARY_FOR;
    }

    /// Whether to audit a generation with this finding. A yes is charged to the budget.
    pub fn audits(&mut self, finding: Finding, batch: &Generation, now: Time) -> bool {
        let per_second = match finding {
            Finding::Clean => return self.samples(now),
            Finding::Short => 30.0,
            Finding::Corrected(_) | Finding::Dirty => 200.0,
        };
        let budget =
            self.audits.entry(finding).or_insert_with(|| Budget::new(per_second, 32 * Job::HEAVIEST));
        budget.take(now, Job::weight(batch))
    }

    /// Picks clean generations at times that no relay can foresee.
    fn samples(&mut self, now: Time) -> bool {
        if self
            .next_sample
            .is_some_and(|at| now < at || !self.secret.next_u32().is_multiple_of(SAMPLE_ONE_IN))
        {
            return false;
        }
        let gap = SAMPLE_EVERY * 2 / 1024 * (self.secret.next_u32() % 1024);
        self.next_sample.replace(now + gap).is_some()
    }

    /// Counts a refusal. Operators are told of the first hundred, and then of ten a second.
    pub fn refuse(&mut self, terms: &Terms, generation: u8, out: &mut Outbox) {
        let seq = terms.header().seqs_of(generation).start;
        out.count(Counter::Refused, 1);
        if self.refusal_events.take(out.now, 1) {
            out.event(Event::Refused { stream: terms.plan().mesh.stream_name(terms.header().stream), seq });
        }
    }
}
