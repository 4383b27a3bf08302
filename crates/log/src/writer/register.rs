//! The writer's record of requests, up to the last that it has numbered.

use std::collections::{BTreeMap, VecDeque};

use rankcast_wire::{Epoch, Seq};

use crate::ledger::{Ledger, Receipt};

/// How many of the latest batches are remembered one by one.
const MAX_RECEIPTS: usize = 16_384;
/// So are this many of each publisher's, which is all that one call can leave in doubt.
const IN_DOUBT: u64 = 256;

/// What the log says of a request.
#[derive(Debug, PartialEq, Eq)]
pub enum Standing {
    /// It is the publisher's next.
    Next,
    /// This earlier request has to come first.
    Early(u64),
    /// It is in the log, with this number and fingerprint if they are still known.
    Logged(Option<(Seq, [u8; 8])>),
    /// It is from before the publisher resumed past a gap, and may or may not have been sent.
    Forgotten,
}

/// The ledger, and receipts for the latest batches.
pub struct Register {
    pub ledger: Ledger,
    /// The log has been restarted, or may have taken the place of a stream that was deleted or renamed.
    pub is_restarted: bool,
    /// See [`rankcast_wire::api::Term::succeeded`].
    pub succeeded: Epoch,
    receipts: BTreeMap<(String, u64), (Seq, [u8; 8])>,
    /// The latest of `receipts`, oldest first. The rest are among their publishers' last.
    order: VecDeque<(String, u64)>,
}

impl Register {
    /// Goes on from a ledger and its latest batches, newest first.
    pub fn new(ledger: Ledger, receipts: Vec<(Seq, Receipt)>, is_restarted: bool, succeeded: Epoch) -> Self {
        let mut register =
            Self { ledger, is_restarted, succeeded, receipts: BTreeMap::new(), order: VecDeque::new() };
        receipts.into_iter().rev().for_each(|(seq, receipt)| register.remember(seq, receipt));
        register
    }

    fn remember(&mut self, seq: Seq, Receipt { publisher, request, fingerprint }: Receipt) {
        self.order.push_back((publisher.clone(), request));
        self.receipts.insert((publisher.clone(), request), (seq, fingerprint));
        if let Some(oldest) = (self.order.len() > MAX_RECEIPTS).then(|| self.order.pop_front()).flatten()
            && !(1..=oldest.1.saturating_add(IN_DOUBT - 1)).contains(&self.last(&oldest.0))
        {
            self.receipts.remove(&oldest);
        }
        self.forget(publisher, request.saturating_sub(IN_DOUBT));
    }

    /// Drops a publisher's receipts up to a request, except those among the latest of all.
    fn forget(&mut self, publisher: String, up_to: u64) {
        let latest = self.order.front().and_then(|first| self.receipts.get(first)).map_or(0, |&(seq, _)| seq);
        let mut first = (publisher, 0);
        while let Some((key, &(seq, _))) = self.receipts.range(&first..).next()
            && key.0 == first.0
            && key.1 <= up_to
            && seq < latest
        {
            first.1 = key.1;
            self.receipts.remove(&first);
        }
    }

    /// Gives a batch the next number.
    pub fn number(&mut self, receipt: Receipt) -> Seq {
        let seq = self.ledger.next;
        if let Some((displaced, _)) = self.ledger.displaced_by(&receipt.publisher) {
            self.forget(displaced.clone(), u64::MAX);
        }
        self.ledger.record(seq, receipt.borrowed());
        self.remember(seq, receipt);
        seq
    }

    /// A publisher's last request, or 0.
    pub fn last(&self, publisher: &str) -> u64 {
        self.ledger.publishers.get(publisher).map_or(0, |known| known.last)
    }

    pub fn standing(&self, publisher: &str, request: u64) -> Standing {
        match self.ledger.publishers.get(publisher).filter(|known| request <= known.last) {
            Some(known) if request == known.last => Standing::Logged(Some((known.seq, known.fingerprint))),
            Some(known) => match self.receipts.get(&(publisher.into(), request)).copied() {
                None if request < known.first => Standing::Forgotten,
                receipt => Standing::Logged(receipt),
            },
            None if request == self.last(publisher) + 1 => Standing::Next,
            None => Standing::Early(self.last(publisher) + 1),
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
            });
        }
    }

    #[test]
    fn what_a_call_can_leave_in_doubt_outlasts_any_number_of_other_batches_and_no_more_does() {
        let register = &mut Register::new(Ledger::default(), Vec::new(), false, 0);
        send(register, "away", 1000);
        send(register, "busy", 3 * MAX_RECEIPTS as u64);
        let first = 1001 - IN_DOUBT;
        assert_eq!(register.standing("away", first), Standing::Logged(Some((first, first.to_le_bytes()))));
        assert_eq!(register.receipts.len(), MAX_RECEIPTS + IN_DOUBT as usize);
        send(register, "away", IN_DOUBT);
        assert_eq!(register.receipts.len(), MAX_RECEIPTS);

        // Those of a displaced id go with it.
        (0..3000).for_each(|run| send(register, &format!("tmp~{run}"), 10));
        let displaced = register.receipts.keys().filter(|(publisher, _)| register.last(publisher) == 0);
        assert!(displaced.clone().all(|key| register.order.contains(key)) && displaced.count() > 0);
    }
}
