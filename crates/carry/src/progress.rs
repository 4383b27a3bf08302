//! When to stop waiting for a generation's packets.

use std::{ops::Range, time::Duration};

use rankcast_plan::Feed;
use rankcast_topology::LinkId;
use rankcast_wire::Time;

use crate::{generations::Generations, route::Route};

/// After this long without a packet, no more are in transit from a parent that has finished.
const QUIET: Duration = Duration::from_millis(2);
/// Packets that keep coming, as over a slow link, stretch a wait up to this many times.
const STRETCH: u32 = 10;

/// How far each of a node's feeds has got with one flight.
#[derive(Debug)]
pub struct Progress {
    feeds: Vec<Sending>,
    heard: Time,
}

#[derive(Clone, Copy, Debug, Default)]
struct Sending {
    begun: Generations,
    finished: Generations,
}

impl Progress {
    /// Nothing waits for a dormant feed, until that begins to send.
    pub fn new(feeds: &[Feed]) -> Self {
        let finished = |feed: &Feed| if feed.is_dormant() { Generations::ALL } else { Generations::NONE };
        let sending = |feed| Sending { begun: Generations::NONE, finished: finished(feed) };
        Self { feeds: feeds.iter().map(sending).collect(), heard: Time(0) }
    }

    /// For a flight of which no more is expected.
    pub fn over(feeds: usize) -> Self {
        let over = Sending { begun: Generations::ALL, finished: Generations::ALL };
        Self { feeds: vec![over; feeds], heard: Time(0) }
    }

    /// Notes that frames came.
    pub fn hear(&mut self, now: Time) {
        self.heard = now;
    }

    /// Notes how far a feed has got with a parcel. Returns the generations that it has just finished.
    pub fn note(&mut self, feed: usize, generations: Generations, finished: Generations) -> Generations {
        let sending = &mut self.feeds[feed];
        let news = finished & !(sending.finished & sending.begun);
        sending.begun |= generations;
        // A second emission of a generation opens it again.
        sending.finished = sending.finished & !generations | finished;
        news
    }

    /// Stops waiting for the route's feeds over a link.
    pub fn give_up(&mut self, route: &Route, link: LinkId) {
        for (sending, _) in
            self.feeds.iter_mut().zip(&route.feeds).filter(|(_, feed)| feed.link == Some(link))
        {
            sending.finished = Generations::ALL;
        }
    }

    /// The generations that all of `feeds` have finished.
    pub fn exhausted(&self, feeds: Range<usize>) -> Generations {
        self.feeds[feeds].iter().fold(Generations::ALL, |all, sending| all & sending.finished)
    }

    /// The generations that one of `feeds` is in the middle of sending.
    pub fn in_transit(&self, feeds: Range<usize>) -> Generations {
        self.feeds[feeds]
            .iter()
            .fold(Generations::NONE, |any, sending| any | sending.begun & !sending.finished)
    }

    /// When the flight will have fallen quiet.
    pub fn quiet_at(&self) -> Time {
        self.heard + QUIET
    }

    /// When to give up on more packets for a generation that has waited `since` then.
    pub fn give_up_at(&self, since: Time, wait: Duration, exhausted: bool) -> Time {
        let at = if exhausted { self.quiet_at() } else { self.heard + wait };
        at.min(since + wait * STRETCH)
    }
}
