//! What each uplink owes a receiver that takes only what is addressed to it: its own batches, as they turn up by any way.
//!
//! Only signed batches that are its own count, and each once. So no uplink can make another seem to withhold, or hide that it
//! does so itself, by sending others' batches or old ones.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use rankcast_plan::Feed;
use rankcast_topology::LinkId;
use rankcast_wire::{Generation, Seq, Time};
use smallvec::SmallVec;

use crate::{gate::Gate, route::Route};

/// Any older batch counts as seen.
const REMEMBERED: usize = 4096;
/// How long after another way an uplink may bring a batch, beside the time that it takes on a narrow line.
const LATE: Duration = Duration::from_millis(250);
/// A batch is cited only this long after it turned up, by when the relays know whether they lacked it.
const CITED_AFTER: Duration = Duration::from_millis(600);
/// What a batch takes on a line beside twice its length, as parity and evidence.
const OVERHEAD_BYTES: usize = 4_000;

#[derive(Debug)]
struct Seen {
    at: Time,
    /// Each link that has brought it, and whether in time.
    brought_by: SmallVec<[(LinkId, bool); 2]>,
}

#[derive(Debug, Default)]
pub struct Owed {
    seen: BTreeMap<Seq, Seen>,
    forgotten_below: Seq,
    /// Those that may yet be cited, and from when, in the order in which they turned up.
    recent: VecDeque<(Seq, Time)>,
    /// For each uplink that the plans use: the first number that it owes, and how many batches it has owed since the last heartbeat.
    uplinks: BTreeMap<LinkId, (Seq, u64)>,
}

impl Owed {
    /// Notes true batches that a link has pushed, or that came by repair. Returns whether they may hold any news.
    pub fn add(&mut self, batches: &Generation, link: Option<LinkId>, gate: &mut Gate, now: Time) -> bool {
        let (mut is_news, mut came) = (false, 0);
        let allowed = LATE + link.map_or(Duration::ZERO, |link| crossing(batches, link, gate));
        for seq in batches.seqs() {
            if !self.seen.contains_key(&seq) {
                let is_own = batches.batch(seq).and_then(|batch| batch.is_for(gate.node, &gate.mesh));
                is_news |= is_own != Some(false);
                if is_own != Some(true) || seq < self.forgotten_below {
                    continue;
                }
                self.uplinks.values_mut().for_each(|(from, owed)| *owed += u64::from(*from <= seq));
                let slowest = self.uplinks.keys().map(|&link| crossing(batches, link, gate)).max();
                self.recent.push_back((seq, now + CITED_AFTER.max(LATE + slowest.unwrap_or_default())));
            }
            let seen = self.seen.entry(seq).or_insert(Seen { at: now, brought_by: SmallVec::new() });
            if let Some(link) = link.filter(|&link| seen.brought_by.iter().all(|&(by, _)| by != link)) {
                let is_in_time = now.since(seen.at) <= allowed;
                seen.brought_by.push((link, is_in_time));
                let is_owed = self.uplinks.get(&link).is_some_and(|&(from, _)| from <= seq);
                came += u64::from(is_owed && is_in_time);
            }
        }
        while self.seen.len() > REMEMBERED {
            self.forgotten_below = self.seen.pop_first().map_or(0, |(seq, _)| seq + 1);
        }
        self.recent.drain(..self.recent.len().saturating_sub(REMEMBERED));
        link.inspect(|&link| gate.tallies.links.entry(link).or_default().came += came);
        is_news
    }

    /// At a heartbeat which says that the log reaches `next`, tallies what has been owed. An uplink that is new owes from there on.
    pub fn committed(&mut self, next: Seq, gate: &mut Gate, now: Time) {
        let feeds = gate.newest_routes().flat_map(|route| &route.feeds).filter_map(|feed| feed.link);
        let mut planned = BTreeSet::from_iter(feeds);
        // While flights take turns among plans, only an uplink that all of them feed by the same links owes every batch.
        // No other could tell which of its inputs had the turn for a flight that never came, and pass the blame up.
        planned.retain(|&link| {
            let mut turns = gate.newest_routes().zip(gate.newest_routes().skip(1));
            !gate.down.contains(&link) && turns.all(|(one, next)| way_to(link, one) == way_to(link, next))
        });
        self.uplinks.retain(|link, _| planned.contains(link));
        while let Some((seq, _)) = self.recent.pop_front_if(|(_, due)| *due <= now) {
            let lacks = |link| self.seen.get(&seq).is_some_and(|it| !it.brought_by.contains(&(link, true)));
            for (&link, _) in self.uplinks.iter().filter(|&(&link, &(from, _))| from <= seq && lacks(link)) {
                let cited = &mut gate.tallies.links.entry(link).or_default().cited;
                cited.rotate_right(1);
                cited[0] = seq;
            }
        }
        let mut most = 0;
        for link in planned {
            let owed = std::mem::take(&mut self.uplinks.entry(link).or_insert((next, 0)).1);
            gate.tallies.links.entry(link).or_default().expected += owed;
            most = owed.max(most);
        }
        gate.tallies.expected += most;
        gate.tallies.enough += most;
    }

    /// A link came up or went down, so it owes nothing from before.
    pub fn link(&mut self, link: LinkId) {
        self.uplinks.remove(&link);
    }
}

/// An uplink, if a route uses it, and the links that usually feed it.
fn way_to(link: LinkId, route: &Route) -> BTreeSet<LinkId> {
    let (mut links, mut stages) = (BTreeSet::new(), BTreeSet::new());
    let mut open = Vec::from_iter(route.feeds.iter().filter(|feed| feed.link == Some(link)));
    while let Some(feed) = open.pop() {
        links.extend(feed.link);
        if let Some(stage) = route.plan.plan.stage(feed.parent).filter(|_| stages.insert(feed.parent)) {
            open.extend(Feed::usual(&stage.feeds));
        }
    }
    links
}

fn crossing(batches: &Generation, link: LinkId, gate: &Gate) -> Duration {
    let Some(link) = gate.mesh.links.get(&link) else { return Duration::ZERO };
    let bits = 8 * (2 * batches.payload().len() + OVERHEAD_BYTES);
    let capacity = link.seen_from(gate.node).and_then(|(_, far)| far.capacity);
    link.delay + Duration::from_secs_f64(capacity.map_or(0.0, |rate| bits as f64 / rate.max(1) as f64))
}
