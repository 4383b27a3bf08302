//! The parcels that a parent keeps for a child to call for, and its notices of them.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use rankcast_plan::{Feed, TopUps};
use rankcast_topology::LinkId;
use rankcast_wire::{Counter, Outbox, Seq, Time};

use super::{Need, calls::ROUNDS};
use crate::format::{Packed, Signal};

/// A parcel is kept so long beyond the link's round trip, after which a receiver asks for a repair anyway. So many are kept
/// for longer, as a child on a slow link waits longer before it calls.
const KEPT: (Duration, usize) = (Duration::from_millis(100), 4);

#[derive(Debug, Default)]
pub struct Offers {
    /// Oldest first.
    kept: VecDeque<Kept>,
    /// When the last notice left, and since when a flight has waited for the next.
    told: Time,
    untold: Option<Time>,
    /// The latest flights that were called for. What is emitted of them later goes at once.
    called: VecDeque<Seq>,
}

#[derive(Debug)]
struct Kept {
    end: Seq,
    made: Time,
    need: Need,
    /// None while its flight is parked.
    parcel: Option<Arc<Packed>>,
    /// How often it has been sent, and when it last was.
    sent: (u8, Time),
}

impl Offers {
    /// Takes a parcel of the flight that ends there, and sends it if it `is_awaited`.
    pub fn keep(
        &mut self,
        (link, delay): (LinkId, Duration),
        longest: Duration,
        (end, need): (Seq, Need),
        parcel: Option<Arc<Packed>>,
        is_awaited: bool,
        out: &mut Outbox,
    ) {
        let now = out.now;
        while self.kept.len() >= KEPT.1
            && self
                .kept
                .pop_front_if(|kept| now.since(kept.made) > (KEPT.0 + 2 * delay).min(longest))
                .is_some()
        {}
        let mut kept = Kept { end, made: now, need, parcel, sent: (0, now) };
        if is_awaited {
            kept.send(link, out);
        }
        if let Some(parked) = self.kept.iter_mut().rfind(|it| it.end == end && it.parcel.is_none()) {
            *parked = Kept { made: parked.made, ..kept };
            return;
        }
        self.kept.push_back(kept);
        self.untold.get_or_insert(now);
        // Flights share a notice for no longer than the plan lets a child wait.
        if need != Need::Unlikely && !is_awaited || now >= self.told + Feed::GRACE {
            self.tell(link, out);
        }
    }

    /// Answers a call, with no parcel more than [`ROUNDS`] times. Returns whether any of its flights was on offer.
    pub fn call(
        &mut self,
        link: LinkId,
        flights: Vec<(Seq, u8)>,
        to_unpark: &mut Vec<Seq>,
        out: &mut Outbox,
    ) -> bool {
        let mut was_offered = false;
        for (end, round) in flights {
            if !self.was_called(end) {
                self.called.truncate(Signal::MOST_FLIGHTS);
                self.called.push_front(end);
            }
            for kept in self.kept.iter_mut().filter(|kept| kept.end == end) {
                let (times, last) = kept.sent;
                if times == 0 || times <= round.min(ROUNDS - 1) && out.now.since(last) >= Feed::GRACE {
                    kept.send(link, out);
                }
                to_unpark.extend(kept.parcel.is_none().then_some(end));
                was_offered = true;
            }
        }
        was_offered
    }

    pub fn was_called(&self, end: Seq) -> bool {
        self.called.contains(&end)
    }

    /// Sends the notice that no later flight has taken along.
    pub fn tick(&mut self, link: LinkId, out: &mut Outbox) {
        while self.kept.pop_front_if(|kept| out.now.since(kept.made) > TopUps::LIFETIME).is_some() {}
        if self.deadline().is_some_and(|due| due <= out.now) {
            self.tell(link, out);
        }
    }

    /// Each flight is in two notices or more, if others follow it.
    fn tell(&mut self, link: LinkId, out: &mut Outbox) {
        let now = out.now;
        let span = now.since(self.untold.take().unwrap_or(now)) + 2 * Feed::GRACE;
        let recent = self.kept.iter().rev().take_while(|kept| now.since(kept.made) <= span);
        let age = |kept: &Kept| match kept.need {
            Need::Unlikely => now.since(kept.made).as_millis().try_into().unwrap_or(u8::MAX),
            Need::Likely | Need::Certain => u8::MAX,
        };
        for some in Vec::from_iter(recent.map(|kept| (kept.end, age(kept)))).chunks(Signal::MOST_FLIGHTS) {
            out.frames(link, Signal::Notice(some.to_vec()).frames());
        }
        self.told = now;
    }

    pub fn deadline(&self) -> Option<Time> {
        self.untold.map(|since| since + Feed::GRACE)
    }
}

impl Kept {
    fn send(&mut self, link: LinkId, out: &mut Outbox) {
        let Some(parcel) = &self.parcel else { return };
        self.sent = (self.sent.0 + 1, out.now);
        out.count(Counter::DormantBytesSent, parcel.evidence_bytes + parcel.packet_bytes);
        Packed::clone(parcel).send(link, out);
    }
}
