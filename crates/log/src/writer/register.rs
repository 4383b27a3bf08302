//! The writer's record of requests, up to the last that it has numbered.

use std::collections::{BTreeMap, VecDeque};

use rankcast_wire::Seq;

use crate::ledger::{Ledger, Receipt};

/// How many of the latest batches are remembered one by one.
const MAX_RECEIPTS: usize = 16_384;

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
    receipts: BTreeMap<(String, u64), (Seq, [u8; 8])>,
    order: VecDeque<(String, u64)>,
}

impl Register {
    /// Goes on from a ledger and its latest batches, newest first.
    pub fn new(ledger: Ledger, receipts: Vec<(Seq, Receipt)>, is_restarted: bool) -> Self {
        let mut register = Self { ledger, is_restarted, receipts: BTreeMap::new(), order: VecDeque::new() };
        receipts.into_iter().rev().for_each(|(seq, receipt)| register.remember(seq, receipt));
        register
    }

    fn remember(&mut self, seq: Seq, Receipt { publisher, request, fingerprint }: Receipt) {
        self.order.push_back((publisher.clone(), request));
        self.receipts.insert((publisher, request), (seq, fingerprint));
        if self.order.len() > MAX_RECEIPTS {
            self.order.pop_front().and_then(|oldest| self.receipts.remove(&oldest));
        }
    }

    /// Gives a batch the next number.
    pub fn number(&mut self, receipt: Receipt) -> Seq {
        let seq = self.ledger.next;
        self.ledger.record(seq, &receipt);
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
