//! The parent's end of its feeds.
//!
//! The child moves a feed among the first four states by signals, which hold for a [`LEASE`]. Only the parent ends one, and
//! it does so for as long as it finds a cause (F11).

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rankcast_plan::Feed;
use rankcast_topology::{Format, LinkId, Mesh};
use rankcast_wire::{
    BEAT, Counter, Outbox, Seq, Time,
    flow::{FeedEnd, Load},
};

use super::{Decline, Need, Word, offers::Offers, word::LAPSE};
use crate::format::{Packed, Signal};

/// The longest that a feed stays awake, dismissed or muted with no signal from its child.
pub const LEASE: Duration = Duration::from_millis(500);
/// A feed that did not fit is tried again after so long. Each try can fill its link for over a second.
const RETRY: Duration = Duration::from_secs(15);
/// A muted feed sends one parcel in so many as a sample, and at most so many bytes a second.
const SAMPLES: (u8, f64) = (4, 4e5);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum State {
    /// A usual feed sends every flight. A dormant one sends notices, and the flights that the child is certain to lack.
    #[default]
    Planned,
    /// A dormant feed sends every flight.
    Awake {
        until: Time,
    },
    /// A dormant feed sends only what is called for.
    Dismissed {
        until: Time,
    },
    /// A usual feed sends notices. Samples still go, so that audits keep covering a way that may be needed at any moment.
    Muted {
        until: Time,
    },
    Ended(FeedEnd),
}

#[derive(Debug, Default)]
struct Child {
    state: State,
    /// Whether nothing is sent to it. A node that only expects nothing to send still passes on what comes after all.
    is_cut: bool,
    /// Its last word, and until when that holds.
    declined: Option<(Decline, Time)>,
    /// The most that feeds have lately offered the link, and until when that is remembered.
    peak: (u64, Time),
    /// Since when they have offered more than it carries.
    unfit_since: Option<Time>,
    /// The parcels since the last sample, and when that is paid for.
    sampled: (u8, Time),
    offers: Offers,
}

#[derive(Debug, Default)]
pub struct Outbound {
    children: BTreeMap<LinkId, Child>,
    /// How long the node's declared memory holds the parcels that it offers.
    pub longest: Option<Duration>,
    /// The children whose requests wait on something further up. To end their feeds would free nothing, and add to that.
    pub starved: Vec<LinkId>,
    /// The parked flights that have been called for, which the relay must now mix and [offer](Self::offer).
    pub to_unpark: Vec<Seq>,
    called_until: Time,
    busy_until: Time,
}

impl Outbound {
    /// Takes a child's word. [`Self::review`] acts on it.
    pub fn hear(&mut self, link: LinkId, declined: Option<Decline>, now: Time) {
        self.children.entry(link).or_default().declined = declined.map(|why| (why, now + LAPSE));
    }

    /// Takes a child's signal. Returns whether it was one.
    pub fn signal(&mut self, link: LinkId, signal: Signal, out: &mut Outbox) -> bool {
        let (child, until) = (self.children.entry(link).or_default(), out.now + LEASE);
        let next = match signal {
            Signal::Notice(_) => return false,
            Signal::Mute => State::Muted { until },
            Signal::Wake => State::Awake { until },
            Signal::Call(flights) if flights.is_empty() => State::Dismissed { until },
            Signal::Call(flights) => {
                if !child.is_cut && child.offers.call(link, flights, &mut self.to_unpark, out) {
                    self.called_until = until;
                }
                if matches!(child.state, State::Awake { .. }) {
                    State::Awake { until }
                } else {
                    State::Planned
                }
            }
        };
        if child.end().is_none() {
            child.state = next;
        }
        true
    }

    pub fn forget(&mut self, link: LinkId) {
        self.children.remove(&link);
    }

    /// Ends and resumes feeds. `planned` has the links that plans feed, each with whether this node is supplied for it.
    /// While it `lacks_time`, that is what it says of any feed that it does not send, so that the child asks for less at once.
    pub fn review(
        &mut self,
        planned: &BTreeMap<LinkId, bool>,
        lacks_time: bool,
        mesh: &Mesh,
        out: &mut Outbox,
    ) {
        let (now, speaks) = (out.now, mesh.format >= Format::Seven);
        self.busy_until = if lacks_time { now + LAPSE } else { self.busy_until };
        let excuse = |why| if now < self.busy_until { FeedEnd::NoTime } else { why };
        planned.keys().for_each(|&link| _ = self.children.entry(link).or_default());
        for (&link, child) in &mut self.children {
            child.declined.take_if(|&mut (_, until)| until <= now);
            let is_declined = child
                .declined
                .is_some_and(|(why, _)| why == Decline::Unable || !self.starved.contains(&link));
            let own = planned.get(&link).filter(|_| speaks).and_then(|is_supplied| {
                child.misfit(link, out).or((!is_supplied).then_some(excuse(FeedEnd::Unfed)))
            });
            let end = if is_declined { Some(excuse(FeedEnd::Declined)) } else { own };
            child.is_cut = is_declined || matches!(end, Some(FeedEnd::NoRoom | FeedEnd::Backlog));
            if child.end() != end {
                child.state = end.map_or(State::Planned, State::Ended);
                out.count(
                    Counter::FeedsEnded,
                    u64::from(!is_declined && end.is_some_and(FeedEnd::is_shortage)),
                );
                if speaks {
                    Word::Ended(end).say(link, out);
                }
            }
        }
    }

    /// Whether nothing is sent over a link, as its child declines it or the link has no room.
    pub fn is_cut(&self, link: LinkId) -> bool {
        self.children.get(&link).is_some_and(|child| child.is_cut)
    }

    /// Those of `children` that are not [cut](Self::is_cut).
    pub fn fed<'a>(&self, children: impl Iterator<Item = &'a Feed>) -> Vec<&'a Feed> {
        children.filter(|child| child.link.is_none_or(|link| !self.is_cut(link))).collect()
    }

    /// Whether a usual feed over this link gets every flight.
    pub fn runs(&self, link: LinkId, now: Time) -> bool {
        self.children.get(&link).is_none_or(|child| !child.is_cut && !child.is_muted(now))
    }

    /// The children that fetch the stream by repair, or would rather.
    pub fn unfed(&self) -> impl Iterator<Item = LinkId> {
        self.children
            .iter()
            .filter(|(_, child)| child.is_cut || child.declined.is_some())
            .map(|(&link, _)| link)
    }

    /// Those of them that go without the feed whatever waits further up.
    pub fn refusing(&self) -> impl Iterator<Item = LinkId> {
        self.unfed().filter(|link| {
            let child = &self.children[link];
            child.declined.is_none_or(|(why, _)| why == Decline::Unable)
        })
    }

    /// Whether a child has lately called for a flight that it was offered, or keeps its feed awake.
    pub fn is_called(&self, now: Time) -> bool {
        now < self.called_until || self.children.values().any(|child| child.is_awake(now))
    }

    /// Whether a usual feed's next parcel, of so many bytes, is only to be offered.
    pub fn holds_back(&mut self, link: LinkId, bytes: u64, now: Time) -> bool {
        let Some(child) = self.children.get_mut(&link).filter(|child| child.is_muted(now)) else {
            return false;
        };
        let (held, paid) = (child.sampled.0.saturating_add(1), child.sampled.1);
        let is_sample = held >= SAMPLES.0 && now >= paid;
        child.sampled = if is_sample {
            (0, now + Duration::from_secs_f64(bytes as f64 / SAMPLES.1))
        } else {
            (held, paid)
        };
        !is_sample
    }

    /// Whether a child would be sent the flight that ends there with no further call.
    pub fn awaits(&self, link: LinkId, (end, need): (Seq, Need), now: Time) -> bool {
        let Some(child) = self.children.get(&link) else { return need == Need::Certain };
        let is_dismissed = matches!(child.state, State::Dismissed { until } if now < until);
        child.is_awake(now) || need == Need::Certain && !is_dismissed || child.offers.was_called(end)
    }

    /// Offers a flight to a child that is so far away. One that is parked has no parcel until it is called for.
    pub fn offer(
        &mut self,
        (link, delay): (LinkId, Duration),
        flight: (Seq, Need),
        parcel: Option<Arc<Packed>>,
        out: &mut Outbox,
    ) {
        let is_awaited = self.awaits(link, flight, out.now);
        // A second copy is work, and a shortage of time must not bring more work.
        if is_awaited || flight.1 != Need::Unlikely || out.load < Load::Late {
            self.children.entry(link).or_default().offers.keep(
                (link, delay),
                self.longest.unwrap_or(Duration::MAX),
                flight,
                parcel,
                is_awaited,
                out,
            );
        }
    }

    /// Sends the notices that are due.
    pub fn tick(&mut self, out: &mut Outbox) {
        self.children.iter_mut().for_each(|(&link, child)| child.offers.tick(link, out));
    }

    /// Panics if an invariant is broken.
    pub fn check(&self) {
        for child in self.children.values() {
            let is_unable = matches!(child.declined, Some((Decline::Unable, _)));
            assert!(child.end() != Some(FeedEnd::Declined) || child.declined.is_some(), "nobody declined it");
            assert!(!is_unable || child.is_cut, "a child gets a feed that it cannot take");
            assert!(child.end() != Some(FeedEnd::NoRoom) || child.unfit_since.is_some(), "the feed fits");
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.children.values().filter_map(|child| child.offers.deadline()).min()
    }
}

impl Child {
    fn end(&self) -> Option<FeedEnd> {
        if let State::Ended(why) = self.state { Some(why) } else { None }
    }

    fn is_awake(&self, now: Time) -> bool {
        matches!(self.state, State::Awake { until } if now < until)
    }

    fn is_muted(&self, now: Time) -> bool {
        matches!(self.state, State::Muted { until } if now < until)
    }

    /// Why the link has no room for the feed, if it has none.
    fn misfit(&mut self, link: LinkId, out: &Outbox) -> Option<FeedEnd> {
        let (path, now) = (out.path(link), out.now);
        // A feed that has ended offers nothing. It is tried again once its load may have fallen.
        if path.feed_rate >= self.peak.0 || now >= self.peak.1 {
            self.peak = (path.feed_rate, now + RETRY);
        }
        let needs = if self.end().is_some() { self.peak.0 } else { path.feed_rate };
        self.unfit_since =
            self.unfit_since.or(Some(now)).filter(|_| path.rate.is_some_and(|rate| needs > rate));
        if self.unfit_since.is_some_and(|since| now >= since + BEAT) {
            return Some(FeedEnd::NoRoom);
        }
        out.is_urged(link).then_some(FeedEnd::Backlog)
    }
}
