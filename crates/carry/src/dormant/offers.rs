//! The parent's side: the parcels that it keeps for dormant children, and its notices of them.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use rankcast_plan::{Feed, TopUps};
use rankcast_topology::LinkId;
use rankcast_wire::{Counter, Outbox, Seq, Time};

use super::{Need, calls::ROUNDS};
use crate::format::{Packed, Signal};

/// How long a parcel is kept beyond the link's round trip. After that a receiver asks for a repair anyway.
const KEEP: Duration = Duration::from_millis(100);
/// So many are kept for longer, as a child on a slow link waits longer before it calls.
const LEAST_KEPT: usize = 4;
/// A call that comes within this time of a spell's end continues the spell.
const RELAPSE: Duration = Feed::GRACE.saturating_mul(4);
/// The longest that a feed stays awake, dismissed or muted with no word from its child.
pub const LONGEST_STATE: Duration = Duration::from_millis(500);
/// A muted feed's samples take a quarter of a light stream, and under a hundredth of one at the full rate.
const BETWEEN_SAMPLES: u8 = 3;
const SAMPLE_BYTES_A_SECOND: f64 = 4e5;

#[derive(Debug, Default)]
pub struct Offers {
    /// The parked flights that have been called for, which the relay must now mix and [offer](Offers::offer).
    pub to_unpark: Vec<Seq>,
    children: BTreeMap<LinkId, Child>,
    called_until: Time,
    /// How long the node's declared memory holds its parcels.
    pub longest: Option<Duration>,
}

#[derive(Debug, Default)]
struct Child {
    /// Oldest first.
    kept: VecDeque<Kept>,
    /// When the last notice left, and since when a flight has waited for the next.
    told: Time,
    untold: Option<Time>,
    /// The latest flights that it has called for. What is emitted of them later goes at once.
    called: VecDeque<Seq>,
    state: State,
    /// Until then its usual feeds are offered as dormant ones are.
    muted_until: Time,
    /// The parcels held back since their last sample, and when that is paid for.
    sampled: (u8, Time),
}

/// What a child gets without calling for it. Once `until` has passed, the feed is as if dormant.
#[derive(Clone, Copy, Debug, Default)]
enum State {
    /// The flights that it is certain to lack.
    #[default]
    Dormant,
    /// Every flight, for as long again as its spell of calls has lasted. So a hiccup costs few bytes, and an outage few waits.
    Awake { since: Time, until: Time },
    /// Nothing.
    Dismissed { until: Time },
}

impl State {
    fn sends_uncalled(self, need: Need, now: Time) -> bool {
        match self {
            Self::Awake { until, .. } if now < until => true,
            Self::Dismissed { until } if now < until => false,
            _ => need == Need::Certain,
        }
    }

    fn after_call(self, now: Time) -> Self {
        let (since, until) = match self {
            Self::Awake { since, until } if now < until + RELAPSE => (since, until),
            _ => (now, now),
        };
        Self::Awake { since, until: until.max(now + now.since(since).min(LONGEST_STATE)) }
    }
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
    /// Takes a parcel of the flight that ends there, for a child that is so far away.
    pub fn offer(
        &mut self,
        child: (LinkId, Duration),
        flight: (Seq, Need),
        parcel: Arc<Packed>,
        out: &mut Outbox,
    ) {
        self.keep(child, flight, Some(parcel), out);
    }

    /// The same for a flight that has no parcel until it is called for.
    pub fn offer_parked(&mut self, child: (LinkId, Duration), end: Seq, out: &mut Outbox) {
        self.keep(child, (end, Need::Unlikely), None, out);
    }

    /// Whether a child would be sent the flight that ends there, though it seemed unlikely to lack it.
    pub fn is_awaited(&self, link: LinkId, end: Seq, now: Time) -> bool {
        self.children.get(&link).is_some_and(|child| child.awaits(end, Need::Unlikely, now))
    }

    fn keep(
        &mut self,
        (link, delay): (LinkId, Duration),
        (end, need): (Seq, Need),
        parcel: Option<Arc<Packed>>,
        out: &mut Outbox,
    ) {
        let (child, now) = (self.children.entry(link).or_default(), out.now);
        let keep = (KEEP + 2 * delay).min(self.longest.unwrap_or(Duration::MAX));
        while child.kept.len() >= LEAST_KEPT
            && child.kept.pop_front_if(|kept| now.since(kept.made) > keep).is_some()
        {}
        let mut kept = Kept { end, made: now, need, parcel, sent: (0, now) };
        if child.awaits(end, need, now) {
            kept.send(link, out);
        }
        if let Some(parked) = child.kept.iter_mut().rfind(|it| it.end == end && it.parcel.is_none()) {
            *parked = Kept { made: parked.made, ..kept };
            return;
        }
        let is_urgent = need != Need::Unlikely && kept.sent.0 == 0;
        child.kept.push_back(kept);
        // Flights share a notice for no longer than the plan lets a child wait.
        if is_urgent || now >= child.told + Feed::GRACE {
            child.tell(link, out);
        } else {
            child.untold.get_or_insert(now);
        }
    }

    /// Answers a child's call, or takes its dismissal. It gets no parcel more than [`ROUNDS`] times.
    pub fn call(&mut self, link: LinkId, flights: Vec<(Seq, u8)>, out: &mut Outbox) {
        let (child, now) = (self.children.entry(link).or_default(), out.now);
        if flights.is_empty() {
            child.state = State::Dismissed { until: now + LONGEST_STATE };
        }
        for (end, round) in flights {
            child.muted_until = now;
            if !child.called.contains(&end) {
                child.called.truncate(Signal::MOST_FLIGHTS);
                child.called.push_front(end);
                child.state = child.state.after_call(now);
            }
            for kept in child.kept.iter_mut().filter(|kept| kept.end == end) {
                self.called_until = now + LONGEST_STATE;
                let (times, last) = kept.sent;
                if times == 0 || times <= round.min(ROUNDS - 1) && now.since(last) >= Feed::GRACE {
                    kept.send(link, out);
                }
                self.to_unpark.extend(kept.parcel.is_none().then_some(end));
            }
        }
    }

    /// Whether a child has lately called for a flight that it was offered.
    pub fn is_called(&self, now: Time) -> bool {
        now < self.called_until
    }

    /// Takes a child's word that its usual feed comes too late to be of use.
    pub fn mute(&mut self, link: LinkId, now: Time) {
        let child = self.children.entry(link).or_default();
        (child.state, child.muted_until) = (State::Dormant, now + LONGEST_STATE);
    }

    /// Takes a child's word that its feed is to run, be that a dormant or a muted one.
    pub fn wake(&mut self, link: LinkId, now: Time) {
        let child = self.children.entry(link).or_default();
        (child.state, child.muted_until) = (State::Awake { since: now, until: now + LONGEST_STATE }, now);
    }

    pub fn is_muted(&self, link: LinkId, now: Time) -> bool {
        self.children.get(&link).is_some_and(|child| now < child.muted_until)
    }

    /// Whether a usual feed's next parcel is only to be offered. Samples still go, so that audits keep covering a way that
    /// may be needed again at any moment.
    pub fn holds_back(&mut self, link: LinkId, bytes: u64, now: Time) -> bool {
        let Some(child) = self.children.get_mut(&link).filter(|child| now < child.muted_until) else {
            return false;
        };
        let (held, paid) = child.sampled;
        let is_sample = held >= BETWEEN_SAMPLES && now >= paid;
        child.sampled = match is_sample {
            true => (0, now + Duration::from_secs_f64(bytes as f64 / SAMPLE_BYTES_A_SECOND)),
            false => (held.saturating_add(1), paid),
        };
        !is_sample
    }

    /// Sends the notices that no later flight has taken along.
    pub fn tick(&mut self, out: &mut Outbox) {
        for (&link, child) in &mut self.children {
            while child.kept.pop_front_if(|kept| out.now.since(kept.made) > TopUps::LIFETIME).is_some() {}
            if child.deadline().is_some_and(|due| due <= out.now) {
                child.tell(link, out);
            }
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.children.values().filter_map(Child::deadline).min()
    }
}

impl Child {
    fn awaits(&self, end: Seq, need: Need, now: Time) -> bool {
        self.state.sends_uncalled(need, now) || self.called.contains(&end)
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

    fn deadline(&self) -> Option<Time> {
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
