//! The writer's record of requests, up to the last that it has numbered.

use std::collections::{BTreeMap, VecDeque};

use rankcast_topology::{StreamId, Topology};
use rankcast_wire::{Epoch, RequestTerms, Seq, era_start};

use crate::{
    ledger::{Ledger, Receipt},
    receipts::REMEMBERED,
};

/// Beside the [`REMEMBERED`] batches it knows this many of each publisher's, which is all that one call can leave in doubt.
const IN_DOUBT: usize = 4096;
/// Where over 256 publishers have sent that many, they share this many, in 40 MB...
const ALL_IN_DOUBT: usize = 1 << 20;
/// ...though each keeps what a call can leave in doubt on a stream of up to 5,000 batches a second.
const LEAST_IN_DOUBT: usize = 256;
/// Receipts are dropped after every so many batches, which is about as many as there can be publishers to look at.
const SWEEP: usize = 4096;

/// What the log says of a request.
#[derive(Debug, PartialEq, Eq)]
pub enum RequestStatus {
    /// It is the publisher's next.
    Next,
    /// This earlier request has to come first.
    Early(u64),
    /// It is in the log, with this number, fingerprint and terms if they are still known.
    Logged(Option<(Seq, [u8; 8], RequestTerms)>),
    /// It is from before the publisher resumed past a gap, and may or may not have been sent.
    Forgotten,
}

/// The numbers below which the log may lack batches that were committed. Each is 0 if it lacks none.
#[derive(Clone, Copy, Default)]
pub struct Gaps {
    /// Operators gave those up, by an order or with a stream that this one replaces.
    lost_below: Seq,
    /// Those belonged to a deleted stream, which may have had this one's name.
    begins_at: Seq,
}

impl Gaps {
    pub fn of(topology: &Topology, stream: StreamId) -> Self {
        let first_era = Some(topology.first_era(stream)).filter(|&era| era > 0);
        Self {
            lost_below: topology.lossy_era(stream).map_or(0, era_start),
            begins_at: first_era.map_or(0, era_start),
        }
    }
}

/// The ledger, and receipts for the latest batches.
pub struct Register {
    pub ledger: Ledger,
    /// The log has been restarted, or may have taken the place of a stream that was deleted or renamed.
    pub is_restarted: bool,
    pub gaps: Gaps,
    /// See [`rankcast_wire::api::Term::succeeded`].
    pub succeeded: Epoch,
    /// The receipts below this number have yet to come from a keeper.
    pub incomplete_below: Option<Seq>,
    /// Each publisher's, in rising order of request.
    receipts: BTreeMap<String, VecDeque<Remembered>>,
    /// The places of the earliest that it has remembered, and of the next. Earlier ones have room before the first.
    first: usize,
    count: usize,
}

struct Remembered {
    request: u64,
    seq: Seq,
    fingerprint: [u8; 8],
    terms: RequestTerms,
    /// Its place among all that have been remembered.
    nth: usize,
}

impl Register {
    /// Goes on from a ledger and its latest batches, newest first.
    pub fn new(ledger: Ledger, receipts: Vec<(Seq, Receipt)>, is_restarted: bool, succeeded: Epoch) -> Self {
        let first = REMEMBERED.saturating_sub(receipts.len());
        let mut register = Self {
            ledger,
            is_restarted,
            gaps: Gaps::default(),
            succeeded,
            incomplete_below: None,
            receipts: BTreeMap::new(),
            first,
            count: first,
        };
        receipts.into_iter().rev().for_each(|(seq, receipt)| register.remember(seq, receipt));
        register
    }

    /// Takes the batches before all that it knows, newest first.
    pub fn remember_earlier(&mut self, receipts: impl Iterator<Item = (Seq, Receipt)>) {
        self.incomplete_below = None;
        for (seq, Receipt { publisher, request, fingerprint, terms }) in receipts.take(self.first) {
            self.first -= 1;
            self.incomplete_below = (self.first > 0).then_some(seq);
            let own = self.receipts.entry(publisher).or_default();
            if own.front().is_none_or(|later| request < later.request) {
                own.push_front(Remembered { request, seq, fingerprint, terms, nth: self.first });
            }
        }
    }

    fn remember(&mut self, seq: Seq, Receipt { publisher, request, fingerprint, terms }: Receipt) {
        let own = self.receipts.entry(publisher).or_default();
        // A temporary id that was displaced may start again.
        while own.pop_back_if(|earlier| earlier.request >= request).is_some() {}
        own.push_back(Remembered { request, seq, fingerprint, terms, nth: self.count });
        self.count += 1;
        if self.count.is_multiple_of(SWEEP) {
            self.sweep();
        }
    }

    /// Drops the receipts that are neither among the latest of all, nor among a known publisher's last.
    fn sweep(&mut self) {
        let busy = self.receipts.values().filter(|own| own.len() > LEAST_IN_DOUBT).count();
        let each = (ALL_IN_DOUBT / busy.max(1)).clamp(LEAST_IN_DOUBT, IN_DOUBT);
        self.receipts.retain(|publisher, own| {
            let kept = if self.ledger.publishers.contains_key(publisher) { each } else { 0 };
            let old = own.partition_point(|it| it.nth + REMEMBERED < self.count);
            own.drain(..old.min(own.len().saturating_sub(kept)));
            own.shrink_to(2 * own.len());
            !own.is_empty()
        });
    }

    /// Gives a batch the next number.
    pub fn number(&mut self, receipt: Receipt) -> Seq {
        let seq = self.ledger.next;
        self.ledger.record(seq, receipt.borrowed());
        self.remember(seq, receipt);
        seq
    }

    fn receipt(&self, publisher: &str, request: u64) -> Option<(Seq, [u8; 8], RequestTerms)> {
        let own = self.receipts.get(publisher)?;
        own.binary_search_by_key(&request, |it| it.request)
            .ok()
            .map(|at| (own[at].seq, own[at].fingerprint, own[at].terms))
    }

    /// A publisher's last request, or 0.
    pub fn last(&self, publisher: &str) -> u64 {
        self.ledger.publishers.get(publisher).map_or(0, |known| known.last)
    }

    /// `end`, if the log has passed it and has nothing of this publisher's from there on, and else 0.
    fn silent_since(&self, publisher: &str, end: Seq) -> Seq {
        let has_gone_on = self.ledger.publishers.get(publisher).is_some_and(|known| known.seq >= end);
        if has_gone_on || self.ledger.next < end { 0 } else { end }
    }

    /// See [`rankcast_wire::api::Numbering::forgotten_below`].
    pub fn forgotten_below(&self, publisher: &str) -> Seq {
        let displaced = self.ledger.displaced_by(publisher).map_or(0, |(_, idlest)| idlest.seq);
        let ends = [self.gaps.lost_below, self.gaps.begins_at];
        ends.into_iter().map(|end| self.silent_since(publisher, end)).fold(displaced, Seq::max)
    }

    /// See [`rankcast_wire::api::Numbering::may_be_lost`].
    pub fn may_be_lost(&self, publisher: &str) -> bool {
        self.silent_since(publisher, self.gaps.lost_below) > 0
    }

    pub fn status(&self, publisher: &str, request: u64) -> RequestStatus {
        match self.ledger.publishers.get(publisher).filter(|known| request <= known.last) {
            Some(known) if request == known.last => {
                RequestStatus::Logged(Some((known.seq, known.fingerprint, known.terms)))
            }
            Some(known) => match self.receipt(publisher, request) {
                None if request < known.first => RequestStatus::Forgotten,
                receipt => RequestStatus::Logged(receipt),
            },
            None if request == self.last(publisher) + 1 => RequestStatus::Next,
            None => RequestStatus::Early(self.last(publisher) + 1),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn send(register: &mut Register, publisher: &str, count: u64) {
        for _ in 0..count {
            let request = register.last(publisher) + 1;
            register.number(Receipt {
                publisher: publisher.into(),
                request,
                fingerprint: request.to_le_bytes(),
                terms: RequestTerms::default(),
            });
        }
    }

    #[test]
    fn what_a_call_can_leave_in_doubt_outlasts_any_number_of_other_batches_and_no_more_does() {
        let register = &mut Register::new(Ledger::default(), Vec::new(), false, 0);
        let held = |register: &mut Register| {
            let count = |register: &Register| register.receipts.values().map(VecDeque::len).sum::<usize>();
            let unswept = count(register);
            register.sweep();
            assert!(unswept < count(register) + SWEEP);
            count(register)
        };
        send(register, "away", 10_000);
        send(register, "busy", 3 * REMEMBERED as u64);
        let first = 10_001 - IN_DOUBT as u64;
        assert_eq!(
            register.status("away", first),
            RequestStatus::Logged(Some((first, first.to_le_bytes(), RequestTerms::default())))
        );
        assert_eq!(held(register), REMEMBERED + IN_DOUBT);
        send(register, "away", IN_DOUBT as u64);
        assert_eq!(held(register), REMEMBERED);

        // Those of a displaced id go with it.
        (0..3000).for_each(|run| send(register, &format!("tmp~{run}"), 10));
        register.sweep();
        let displaced = register.receipts.iter().filter(|(publisher, _)| register.last(publisher) == 0);
        let displaced = displaced.flat_map(|(_, own)| own);
        assert!(displaced.clone().all(|it| it.nth + REMEMBERED >= register.count) && displaced.count() > 0);
    }
}
