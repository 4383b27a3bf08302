//! Which of a child's feeds runs. Where two do, they race, and the loser is sent away at once.
//!
//! ```text
//!        a dormant feed brings a flight that the usual one brings late: that is muted, and the other woken
//! Usual ═══════════════════════════════════════════════════════════════════════════════════════════════▶ Detour
//!    ▲────────── the muted feed is called, or is on time once the hold is over: it runs again ──────────────┘
//! ```
//!
//! An awake feed brings flights uncalled, so calls no longer show whether it is needed. The child times one such flight
//! after another instead. If its usual feeds bring that in time, the awake one has lost. If not, the child calls all the
//! same, which keeps the feed awake: an outage then costs a wait only at its start.

use std::{ops::Range, time::Duration};

use rankcast_plan::Feed;
use rankcast_topology::LinkId;
use rankcast_wire::{Seq, Time};

use super::offers::LONGEST_STATE;

/// A usual feed is relied on again once it has left out no flight for this long. Otherwise each drop would cost a wait.
const UNRELIABLE: Duration = Feed::GRACE.saturating_mul(10);
/// A relay that is relieved of its children is soon on time, and late again if they all return. Each return costs
/// second copies, so a detour that keeps up is held for this long. See journal/handover.md.
const HOLD: Duration = Duration::from_secs(4);

#[derive(Debug, Default)]
pub struct Race {
    lead: Lead,
    timed: Option<Timed>,
    /// The last flight that the usual feeds missed, and the link that brought it.
    missed: Option<(Seq, LinkId)>,
    /// How far the usual feeds have come, and until when they are not relied on.
    reached: Seq,
    unreliable_until: Time,
    /// The end of the last detour's hold.
    held_until: Time,
}

#[derive(Clone, Copy, Debug, Default)]
enum Lead {
    #[default]
    Usual,
    /// It `lapses` when the parents forget what they were told.
    Detour { link: LinkId, lapses: Time },
}

/// A flight that a dormant feed has brought, and when the usual ones should have too.
#[derive(Clone, Copy, Debug)]
pub struct Timed {
    pub end: Seq,
    pub link: LinkId,
    pub due: Time,
}

impl Race {
    /// The dormant feed that runs in place of a muted one.
    pub fn detour(&self, now: Time) -> Option<LinkId> {
        match self.lead {
            Lead::Detour { link, lapses } if now < lapses => Some(link),
            _ => None,
        }
    }

    /// Begins or renews a detour.
    pub fn hand_over(&mut self, link: LinkId, now: Time) {
        if self.detour(now).is_none() {
            self.held_until = now + HOLD;
        }
        self.lead = Lead::Detour { link, lapses: now + LONGEST_STATE };
    }

    pub fn hand_back(&mut self) {
        (self.lead, self.timed, self.missed) = (Lead::Usual, None, None);
    }

    pub fn is_held(&self, now: Time) -> bool {
        now < self.held_until
    }

    /// Whether the usual feeds run, and bring every flight.
    pub fn usual_suffice(&self, now: Time) -> bool {
        self.detour(now).is_none() && now >= self.unreliable_until
    }

    /// Times a flight, unless another is being timed.
    pub fn time(&mut self, flight: Timed) {
        self.timed.get_or_insert(flight);
    }

    /// The usual feeds have offered all of the flight that ends there. Returns the feed that has lost by that.
    pub fn covered(&mut self, end: Seq) -> Option<LinkId> {
        self.timed.take_if(|timed| timed.end == end).map(|timed| timed.link)
    }

    /// The usual feeds have not brought the flight that ends there in time, and this link has.
    pub fn miss(&mut self, end: Seq, link: LinkId) {
        self.missed = self.missed.max(Some((end, link)));
    }

    /// The timed flight, once the usual feeds have missed it.
    pub fn take_missed(&mut self, now: Time) -> Option<Timed> {
        self.timed.take_if(|timed| timed.due <= now).inspect(|timed| self.miss(timed.end, timed.link))
    }

    /// A usual feed has brought these batches, or given notice of them while muted.
    pub fn reach(&mut self, seqs: Range<Seq>, now: Time) {
        if seqs.start > self.reached && self.detour(now).is_none() {
            self.unreliable_until = now + UNRELIABLE;
        }
        self.reached = self.reached.max(seqs.end);
    }

    /// The feed that has beaten a usual one which has only now come as far as `end`.
    pub fn winner(&self, end: Seq) -> Option<LinkId> {
        self.missed.filter(|&(missed, _)| missed >= end).map(|(_, link)| link)
    }

    pub fn deadline(&self) -> Option<Time> {
        self.timed.map(|timed| timed.due)
    }
}
