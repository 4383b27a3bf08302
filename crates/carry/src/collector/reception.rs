//! One generation at a receiver, from its first packet to its audit.

use std::mem;

use rankcast_codec::Shape;
use rankcast_evidence::{Finding, Terms};
use rankcast_wire::{Counter, Generation, Time};

use super::{
    Receiver,
    gathering::{Contribution, Gathering, Held, Outcome},
};

/// A generation to audit, without its vouchers.
#[derive(Debug)]
pub struct Case {
    /// None if it has to be fetched again.
    pub batch: Option<Generation>,
    pub finding: Finding,
    pub packets: Vec<Held>,
}

/// What prompts a reception to move on.
#[derive(Clone, Copy, Debug)]
pub struct Cue {
    /// A feed has just finished sending it.
    pub feed_finished: bool,
    /// Every feed has.
    pub exhausted: bool,
    /// It has waited long enough.
    pub due: bool,
}

#[derive(Debug)]
pub struct Reception {
    generation: u8,
    shape: Shape,
    state: State,
    packets: Vec<Held>,
    /// When the first packet came that has not been dealt with.
    since: Option<Time>,
}

#[derive(Debug)]
enum State {
    /// The batch is not known.
    Gathering(Gathering),
    /// The batch is known or not needed, and all packets but those held were clean.
    Checking,
    /// It will be audited, once the rest of its packets have come.
    Auditing(Generation, Finding),
    /// It has an error, and the budget allowed no audit.
    Closed,
}

impl Reception {
    pub fn new(generation: u8, shape: Shape, batches: u64) -> Self {
        let state = State::Gathering(Gathering::new(generation, shape, batches));
        Self { generation, shape, state, packets: Vec::new(), since: None }
    }

    /// Leaves decoding to others, and only checks what comes.
    pub fn only_check(&mut self) {
        self.state = State::Checking;
    }

    pub fn add(&mut self, packet: Held, now: Time) {
        if !matches!(self.state, State::Closed) {
            if self.packets.capacity() == 0 {
                self.packets.reserve(self.shape.n + self.shape.r());
            }
            self.packets.push(packet);
            self.since.get_or_insert(now);
        }
    }

    pub fn since(&self) -> Option<Time> {
        self.since
    }

    pub fn held_bytes(&self) -> usize {
        self.packets.len() * self.shape.packet_len()
    }

    /// Whether its batch is still to be decoded.
    pub fn is_gathering(&self) -> bool {
        matches!(self.state, State::Gathering(_))
    }

    /// Whether it holds packets that only wait for others to be checked with them.
    pub fn is_unchecked(&self) -> bool {
        matches!(self.state, State::Checking) && !self.packets.is_empty()
    }

    /// The audit that it is still owed, if any: the finding, the packets, and the batch if that is known.
    pub fn into_unaudited(self) -> Option<(Finding, Vec<Held>, Option<Generation>)> {
        match self.state {
            State::Gathering(gathering) if !self.packets.is_empty() => {
                Some((gathering.amiss().unwrap_or(Finding::Short), self.packets, None))
            }
            State::Auditing(batch, finding) => Some((finding, self.packets, Some(batch))),
            _ => None,
        }
    }

    /// Does whatever can be done now.
    pub fn advance(&mut self, terms: &Terms, cue: Cue, receiver: &mut Receiver) -> Option<Case> {
        let seq = terms.header().seqs_of(self.generation).start;
        if let State::Gathering(gathering) = &mut self.state {
            if let Some(batch) = receiver.desk.truth(terms, self.generation).cloned() {
                self.learn(batch, receiver);
            } else if seq < receiver.desk.next {
                gathering.overtaken(receiver);
                self.only_check();
            } else {
                match gathering.advance(terms, &mut self.packets, cue, receiver) {
                    Outcome::Waiting => {}
                    Outcome::Decoded(batch, finding) => self.deliver(batch, finding, receiver),
                    Outcome::Failed => self.since = None,
                }
            }
        }
        if self.is_unchecked() {
            receiver.desk.came_after(seq, receiver.out.now);
        }
        if cue.exhausted {
            receiver.desk.complete(seq);
        }
        if self.is_unchecked() && (cue.exhausted || cue.due) {
            match receiver.desk.truth(terms, self.generation).cloned() {
                Some(batch) => self.check(batch, receiver),
                None => return self.check_without_batch(terms, receiver),
            }
        }
        let State::Auditing(batch, finding) = &self.state else { return None };
        if !cue.due {
            return None;
        }
        let case =
            Case { batch: Some(batch.clone()), finding: *finding, packets: mem::take(&mut self.packets) };
        self.since = None;
        // Another liar may have held its packets back until now.
        self.state = State::Checking;
        Some(case)
    }

    /// Takes the true batch from elsewhere: a repair, or another flight.
    pub fn learn(&mut self, batch: Generation, receiver: &mut Receiver) {
        let State::Gathering(gathering) = &mut self.state else { return };
        match gathering.overtaken(receiver) {
            Some(finding) => self.find(batch, finding, receiver),
            None => self.state = State::Checking,
        }
        if !self.packets.is_empty() {
            self.since.get_or_insert(receiver.out.now);
        }
    }

    fn deliver(&mut self, batch: Generation, finding: Finding, receiver: &mut Receiver) {
        receiver.out.count(Counter::Handled, batch.info().batches());
        receiver.desk.learn(&batch, true, receiver.out.now);
        receiver.collected.batches.push(batch.clone());
        self.find(batch, finding, receiver);
        if matches!(self.state, State::Checking) {
            self.release();
        }
    }

    /// Checks packets that took no part in a decode.
    fn check(&mut self, batch: Generation, receiver: &mut Receiver) {
        let packets: Vec<_> = self.packets.iter().map(|held| &held.bytes[..]).collect();
        if self.packets.iter().all(|held| held.contribution != Contribution::False)
            && receiver.desk.judge.all_clean(self.shape, &batch, &packets)
        {
            self.release();
        } else {
            self.find(batch, Finding::Dirty, receiver);
        }
    }

    /// Checks them against checksums. Where there are none, only an audit can tell.
    fn check_without_batch(&mut self, terms: &Terms, receiver: &mut Receiver) -> Option<Case> {
        let packets = mem::take(&mut self.packets);
        self.release();
        let bytes: Vec<_> = packets.iter().map(|held| &held.bytes[..]).collect();
        let finding = match receiver.desk.all_sum_up(terms, self.generation, &bytes, receiver.out.now) {
            Some(true) => return None,
            Some(false) => Finding::Dirty,
            None => Finding::Clean,
        };
        Some(Case { batch: None, finding, packets })
    }

    /// Acts on a finding, as far as the budget for audits allows.
    fn find(&mut self, batch: Generation, finding: Finding, receiver: &mut Receiver) {
        if receiver.desk.audits(finding, &batch, receiver.out.now) {
            self.since.get_or_insert(receiver.out.now);
            self.state = State::Auditing(batch, finding);
        } else if is_error(finding) {
            self.close();
        } else {
            self.state = State::Checking;
        }
    }

    fn release(&mut self) {
        (self.packets, self.since) = (Vec::new(), None);
    }

    fn close(&mut self) {
        self.release();
        self.state = State::Closed;
    }
}

fn is_error(finding: Finding) -> bool {
    matches!(finding, Finding::Corrected(_) | Finding::Dirty)
}
