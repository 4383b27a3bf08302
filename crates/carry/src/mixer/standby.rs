//! A stage that has only dormant children mixes most of a heavy stream only if one of them calls.
//!
//! It checks such a flight's statement, *parks* its packets, and gives notice as if it had mixed them. Anything unusual has
//! the flight mixed at once. That includes an error, which no receiver may ever see. See journal/parked-flights.md.

use std::time::Duration;

use rankcast_evidence::Terms;
use rankcast_plan::Feed;
use rankcast_wire::{Budget, Time};

use super::sampling::Sampling;
use crate::{
    format::Packet,
    gate::ParcelId,
    generations::Generations,
    route::{OwnStage, Route},
};

/// The generations that are mixed in any case: each second, and at once. They take a fiftieth of a core, and show whether
/// the feed is sound. A stream that is no heavier is never parked.
const SAMPLES: (f64, u64) = (150.0, 150);
/// How long nothing is parked after a false packet or a short generation, so that tallies tell the truth about a bad feed.
const WARY: Duration = Duration::from_secs(3);

/// Picks the flights to park.
#[derive(Debug)]
pub struct Standby {
    samples: Budget,
    wary_until: Time,
}

impl Default for Standby {
    fn default() -> Self {
        Self { samples: Budget::new(SAMPLES.0, SAMPLES.1), wary_until: Time(0) }
    }
}

impl Standby {
    pub fn parks(&mut self, terms: &Terms, route: &Route, now: Time) -> bool {
        matches!(&route.stages[..], [stage] if stage.children.is_empty() && stage.addressed.wanted(terms.header()).is_empty())
            && Feed::usual(&route.feeds).map(|feed| feed.packets.len() >= terms.header().code.n()).eq([true])
            && self.wary_until <= now
            && !self.samples.take(now, terms.header().generations.len() as u64)
    }

    /// Notes a false packet or a short generation.
    pub fn beware(&mut self, now: Time) {
        self.wary_until = now + WARY;
    }
}

/// Whether a relay's lie could end at this stage, unseen by any receiver.
pub fn ends_lies(stage: &OwnStage, route: &Route) -> bool {
    stage.children.is_empty() && route.feeds[stage.feeds.clone()].iter().any(|feed| feed.parent > 0)
}

/// One parcel's packets, unchecked.
#[derive(Debug, Default)]
pub struct Parked {
    pub parcel: Option<ParcelId>,
    pub packets: Vec<Packet>,
    counts: [usize; Generations::MOST as usize],
    pub bytes: usize,
    /// Whether the children have had notice of it.
    pub is_offered: bool,
}

impl Parked {
    pub fn add(&mut self, parcel: ParcelId, mut packets: Vec<Packet>) {
        for packet in &packets {
            self.counts[usize::from(packet.generation)] += 1;
            self.bytes += packet.bytes.len();
        }
        self.parcel = Some(parcel);
        self.packets.append(&mut packets);
    }

    /// Whether every generation decodes with no error.
    pub fn is_clean(&self, terms: &Terms, sampling: &mut Sampling) -> bool {
        Generations::below(terms.header().generations.len()).iter().all(|generation| {
            let packets = self.packets.iter().filter(|packet| packet.generation == generation);
            matches!(sampling.decode(terms, generation, packets.map(|packet| &packet.bytes[..])), Ok((_, 0)))
        })
    }

    /// Whether it has n packets of every generation.
    pub fn is_whole(&self, terms: &Terms) -> bool {
        self.counts
            .iter()
            .take(terms.header().generations.len())
            .all(|&count| count >= terms.header().code.n())
    }
}
