//! Getting a batch out of the packets that have come.

use std::mem;

use bytes::Bytes;
use rankcast_codec::{Errata, Rank, Shape};
use rankcast_evidence::{Finding, Terms};
use rankcast_topology::NodeId;
use rankcast_wire::{Counter, Generation};

use super::{
    Receiver,
    judge::{Failure, Sorted},
    reception::Cue,
};

/// However packets trickle in, a generation is tried no more often than this.
const MAX_TRIES: u8 = 6;

/// A packet, and where it came from.
#[derive(Debug)]
pub struct Held {
    /// Its parcel's place among the flight's.
    pub parcel: u16,
    pub index: u8,
    pub uplink: NodeId,
    pub contribution: Contribution,
    pub bytes: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Contribution {
    /// It has not been counted toward the rank yet.
    New,
    /// It raised the rank.
    Basis,
    /// It did not.
    Spare,
    /// It is from a distrusted uplink, and is not what that uplink signed.
    False,
}

impl Held {
    fn is_suspect(&self) -> bool {
        self.contribution == Contribution::False
    }
}

/// A generation whose batch is not known.
#[derive(Debug)]
pub struct Gathering {
    generation: u8,
    shape: Shape,
    batches: u64,
    rank: Rank,
    tries: u8,
    /// Whether it has been tallied as having had enough packets.
    enough: bool,
    failure: Option<Failure>,
    /// Whether the caller has been told that it failed.
    reported: bool,
}

pub enum Outcome {
    Waiting,
    Decoded(Generation, Finding),
    /// Nothing more can be done until other packets come.
    Failed,
}

impl Gathering {
    pub fn new(generation: u8, shape: Shape, batches: u64) -> Self {
        Self {
            generation,
            shape,
            batches,
            rank: Rank::new(shape.n),
            tries: 0,
            enough: false,
            failure: None,
            reported: false,
        }
    }

    /// Decodes at rank n, or with what there is once it is due.
    pub fn advance(
        &mut self,
        terms: &Terms,
        packets: &mut [Held],
        cue: Cue,
        receiver: &mut Receiver,
    ) -> Outcome {
        if packets.len() < self.shape.n && !(cue.due || cue.feed_finished) {
            return Outcome::Waiting;
        }
        receiver.desk.sweep(receiver.out.now);
        if let Some((batch, finding)) = self.decode_unranked(terms, packets, receiver) {
            return Outcome::Decoded(batch, finding);
        }
        for held in packets.iter_mut().filter(|held| held.contribution == Contribution::New) {
            held.contribution =
                if self.rank.insert(&held.bytes) { Contribution::Basis } else { Contribution::Spare };
        }
        let newly_full = self.rank.is_full() && self.tally_enough(receiver);
        let other_way = self.failure == Some(Failure::Refused) && cue.feed_finished;
        let last_resort = cue.exhausted && cue.feed_finished && packets.iter().any(Held::is_suspect);
        if !(newly_full || cue.due || other_way || last_resort) {
            return Outcome::Waiting;
        }
        if newly_full || self.tries < MAX_TRIES {
            receiver.out.count(Counter::Receptions, u64::from(self.tries == 0));
            self.tries += 1;
            if let Some((batch, finding)) = self.decode(terms, packets, receiver) {
                return Outcome::Decoded(batch, finding);
            }
        }
        // Another uplink that is still sending may be enough alone, and cheaper than a repair.
        if !(cue.due || cue.exhausted) {
            return Outcome::Waiting;
        }
        if !mem::replace(&mut self.reported, true) {
            receiver.collected.failed.push(terms.header().seqs_of(self.generation).start);
        }
        Outcome::Failed
    }

    /// The first n packets are nearly always independent, which decoding shows by itself. If they are not, or
    /// anything else is amiss, this leaves no trace.
    fn decode_unranked(
        &mut self,
        terms: &Terms,
        packets: &[Held],
        receiver: &mut Receiver,
    ) -> Option<(Generation, Finding)> {
        let (basis, spares) = packets.split_at_checked(self.shape.n)?;
        if packets.iter().any(|held| held.contribution != Contribution::New) || !receiver.desk.hopes() {
            return None;
        }
        let [basis, spares] = [basis, spares].map(|some| some.iter().map(|held| &held.bytes[..]).collect());
        let decoded = receiver.desk.judge.decode(terms, self.generation, Sorted { basis, spares });
        let Some((batch, errata)) = decoded.ok().filter(|(_, errata)| errata.erasures == 0) else {
            receiver.desk.disappoint();
            return None;
        };
        receiver.out.count(Counter::Receptions, u64::from(self.tries == 0));
        Some((batch, self.finding(errata, packets, receiver)))
    }

    /// Ends the gathering because the batch came another way. Returns what is already known to be amiss.
    pub fn overtaken(&mut self, receiver: &mut Receiver) -> Option<Finding> {
        if self.failure.is_none() {
            self.tally_enough(receiver);
        }
        self.amiss()
    }

    /// What a failed decode has shown, if there was one.
    pub fn amiss(&self) -> Option<Finding> {
        self.failure.map(|failure| match failure {
            Failure::Refused => Finding::Dirty,
            Failure::Short => Finding::Short,
        })
    }

    /// Says whether this is the first time.
    fn tally_enough(&mut self, receiver: &mut Receiver) -> bool {
        let first = !mem::replace(&mut self.enough, true);
        receiver.tallies.enough += u64::from(first) * self.batches;
        first
    }

    fn decode(
        &mut self,
        terms: &Terms,
        packets: &[Held],
        receiver: &mut Receiver,
    ) -> Option<(Generation, Finding)> {
        if self.failure != Some(Failure::Refused) {
            match self.decode_all(terms, packets, receiver) {
                Ok((batch, errata)) => return Some((batch, self.finding(errata, packets, receiver))),
                Err(failure) if self.failure.replace(failure) == Some(failure) => {}
                Err(Failure::Short) => receiver.out.count(Counter::Short, 1),
                Err(Failure::Refused) => receiver.desk.refuse(terms, self.generation, receiver.out),
            }
        }
        Some((self.leave_one_out(terms, packets, receiver)?, Finding::Dirty))
    }

    /// Suspect packets take part only if the others are too few: their errors may well be within t.
    fn decode_all(
        &self,
        terms: &Terms,
        packets: &[Held],
        receiver: &mut Receiver,
    ) -> Result<(Generation, Errata), Failure> {
        let with = |contribution| {
            packets.iter().filter(move |held| held.contribution == contribution).map(|held| &held.bytes[..])
        };
        let mut basis = Vec::with_capacity(self.shape.n + self.shape.t() + 1);
        basis.extend(with(Contribution::Basis));
        let judge = &mut receiver.desk.judge;
        match judge.decode(
            terms,
            self.generation,
            Sorted { basis, spares: with(Contribution::Spare).collect() },
        ) {
            Err(Failure::Short) if packets.iter().any(Held::is_suspect) => {
                let all = packets.iter().map(|held| &held.bytes[..]);
                judge.decode(terms, self.generation, Sorted::new(self.shape.n, all))
            }
            result => result,
        }
    }

    fn leave_one_out(&self, terms: &Terms, packets: &[Held], receiver: &mut Receiver) -> Option<Generation> {
        let usable = || packets.iter().filter(|held| !held.is_suspect());
        let mut uplinks: Vec<_> = packets.iter().map(|held| held.uplink).collect();
        uplinks.sort_unstable();
        uplinks.dedup();
        let (batch, _) = uplinks.into_iter().find_map(|left_out| {
            let rest = usable().filter(|held| held.uplink != left_out).map(|held| &held.bytes[..]);
            receiver.desk.judge.decode(terms, self.generation, Sorted::new(self.shape.n, rest)).ok()
        })?;
        receiver.out.count(Counter::UplinkLeftOut, 1);
        Some(batch)
    }

    /// Counts a correction, and says what a decode found.
    fn finding(&mut self, errata: Errata, packets: &[Held], receiver: &mut Receiver) -> Finding {
        if errata.rank() > 0 {
            receiver.out.count(Counter::Corrected, 1);
            receiver.out.count(Counter::CorrectedAtT, u64::from(errata.rank() == self.shape.t()));
        }
        if errata.erasures == 0 {
            self.tally_enough(receiver);
        }
        match errata.rank() {
            _ if packets.iter().any(Held::is_suspect) => Finding::Dirty,
            0 if errata.erasures == 0 => Finding::Clean,
            0 => Finding::Short,
            rank => Finding::Corrected(rank as u8),
        }
    }
}
