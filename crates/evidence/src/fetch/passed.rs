//! The requests that a relay has passed on. It passes back one answer to each, and no other.

use std::collections::{BTreeMap, VecDeque};

use rankcast_topology::{LinkId, MAX_BATCH_BYTES, Mesh};
use rankcast_wire::Time;

use super::{Route, patience};
use crate::statement::offsets;

/// The most requests that are open for one link: many times what an honest crowd has on its way at once.
const MOST_OPEN: usize = 3_000;
/// Covers an answer's route and lengths, and the 8 KiB that open the widest slice.
const BESIDE_PACKETS: usize = 10 << 10;

/// The link that a request left by, its number, and its route.
type Key = (LinkId, u64, Vec<LinkId>);

fn key(route: &Route) -> Key {
    (route.links[usize::from(route.hop)], route.id, route.links.clone())
}

#[derive(Debug, Default)]
pub(super) struct Passed {
    /// Each with the size of the largest true answer.
    open: BTreeMap<Key, usize>,
    /// By the link that they came over, so that no neighbour displaces another's. Oldest first, each with
    /// when its auditor stops waiting.
    came: BTreeMap<LinkId, VecDeque<(Time, Key)>>,
}

impl Passed {
    /// Notes a request for the packets `used`, which came over `link` and leaves on `route`.
    pub fn add(&mut self, link: LinkId, route: &Route, used: &[u8], mesh: &Mesh, now: Time) {
        let key = key(route);
        let largest = offsets(used).count() * mesh.code.packet_len(MAX_BATCH_BYTES) + BESIDE_PACKETS;
        self.open.insert(key.clone(), largest);
        self.came.entry(link).or_default().push_back((now + patience(mesh, &route.links), key));
        self.expire(now);
    }

    /// Whether so many requests that left by a link still await their answers.
    pub fn awaits(&mut self, link: LinkId, count: usize, now: Time) -> bool {
        self.expire(now);
        let open = self.open.range((link, 0, Vec::new())..).take_while(|((left_by, ..), _)| *left_by == link);
        open.take(count).count() == count
    }

    /// Whether an answer of `bytes` is to an open request, which it then closes.
    pub fn answered(&mut self, route: &Route, bytes: usize, now: Time) -> bool {
        self.expire(now);
        self.open.remove(&key(route)).is_some_and(|largest| bytes <= largest)
    }

    fn expire(&mut self, now: Time) {
        self.came.retain(|_, came| {
            while let crowded = came.len() > MOST_OPEN
                && let Some((_, key)) = came.pop_front_if(|(until, _)| crowded || *until <= now)
            {
                self.open.remove(&key);
            }
            !came.is_empty()
        });
    }
}
