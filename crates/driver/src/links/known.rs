//! Which links a node holds open: those of its topology, and former ones.
//!
//! A neighbour that has yet to get a version knows only the links of its own. So a link that a version removes,
//! renames or moves lingers until its far end has caught up and the new links work, however long that takes. It
//! carries only `Hello` and topologies. After that it is silent, but opens again for each new version, and for a
//! neighbour that is back with an old disk.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use bytes::Bytes;
use rankcast_link::Terms;
use rankcast_protocol::MeshMessage as Message;
use rankcast_topology::{End, KnownLinks, Link, LinkId, Mesh, NodeId, PublicKey, Wiring};
use rankcast_wire::{Lane, Time, Topic, decode, encode};

use super::search::Search;

/// A link that keeps its id and addresses connects again this much later, by when its far end has mostly changed too.
const SETTLE: Duration = Duration::from_millis(500);
/// A former link that has done its work stays this long, and four round trips more, for its last `Hello` to arrive.
const GRACE: Duration = Duration::from_secs(1);
/// A new version opens silent links for this long, as it may correct one that cut their far ends off. That allows for
/// many tries at a handshake, and leaves no knocking on a line that has been taken away.
const REOPEN: Duration = Duration::from_secs(60);
/// Each takes 50 bytes of a handshake's first datagram, which must hold them all.
const MAX_FORMER_IDS: usize = 8;
/// Former links are held under ids from here up, as a link that moves keeps its own. No topology comes near it.
const FIRST_FORMER_SLOT: u32 = 1 << 31;
/// The slot of a link that is tried at another address.
const TRIAL_SLOT: LinkId = LinkId(u32::MAX);

/// Whether a slot holds a link that the topology no longer has.
pub fn is_former(slot: LinkId) -> bool {
    slot.0 >= FIRST_FORMER_SLOT
}

/// Whether a lingering link may carry a message.
pub fn may_linger(lane: Lane, topic: Topic, bytes: &[u8]) -> bool {
    (lane, topic) == (Lane::Mesh, Topic::Gossip)
        && matches!(
            decode(bytes),
            Some(Message::Hello { .. } | Message::Topology(_) | Message::TopologyChange { .. })
        )
}

/// One node's present and former links.
pub struct Known {
    node: NodeId,
    mesh: Mesh,
    /// Oldest first.
    former: Vec<Former>,
    search: Search,
    /// As in [`KnownLinks`].
    pub dismissed: Option<(PublicKey, u64)>,
    next_slot: u32,
    settle_at: Time,
    /// When [`Known::plan`] next has something to change.
    due: Time,
}

struct Former {
    slot: LinkId,
    id: LinkId,
    link: Link,
    near: SocketAddr,
    far: End,
    /// Whether the topology has another link to the far node.
    has_successor: bool,
    /// Whether the far end has said on it that it holds this topology.
    caught_up: bool,
    /// `NEVER` until it has done its work.
    closes: Time,
}

impl Former {
    fn grace(&self) -> Duration {
        GRACE + 8 * self.link.delay
    }

    fn is_in(&self, mesh: &Mesh, node: NodeId) -> bool {
        mesh.links.get(&self.id).and_then(|link| link.seen_from(node)).is_some_and(|(near, far)| {
            (near.address, far.address, far.node) == (self.near, self.far.address, self.far.node)
        })
    }
}

/// The links to hold open, each under its slot.
pub struct Plan {
    /// What each is built from.
    pub wanted: BTreeMap<LinkId, Terms>,
    settled: bool,
}

impl Plan {
    /// The slot in which a link that is open goes on, if any. It is told of what can change while it runs.
    pub fn slot_for(&self, slot: LinkId, link: &rankcast_link::Link) -> Option<LinkId> {
        let open = link.terms();
        let ends = |terms: &Terms| (terms.near, terms.far, terms.peer, terms.dials);
        let (&to, terms) = self.wanted.iter().find(|(_, terms)| ends(terms) == ends(open))?;
        link.gate().set_sparse(terms.sparse);
        link.gate().set_measures(terms.measures);
        let unchanged = || {
            *terms
                == Terms {
                    former_ids: terms.former_ids.clone(),
                    sparse: terms.sparse,
                    addressed_only: terms.addressed_only,
                    measures: terms.measures,
                    ..open.clone()
                }
        };
        (is_former(to) || to == slot && (!self.settled || unchanged())).then_some(to)
    }
}

impl Known {
    /// Starts from what an earlier run [saved](Known::to_bytes), under whichever version.
    pub fn new(node: NodeId, mesh: &Mesh, saved: &[u8]) -> Self {
        let (former, search, settle_at, due) = Default::default();
        let saved = KnownLinks::from_bytes(saved).filter(|known| known.deployment == mesh.deployment);
        let dismissed = saved.as_ref().and_then(|known| known.dismissed);
        let mut links = Self {
            node,
            mesh: mesh.clone(),
            former,
            search,
            dismissed,
            next_slot: FIRST_FORMER_SLOT,
            settle_at,
            due,
        };
        links.retire(saved.map(|known| known.links).unwrap_or_default());
        links
    }

    /// What a later run needs.
    pub fn to_bytes(&self) -> Bytes {
        let former = self.former.iter().map(|former| (former.id, former.link.clone()));
        let links = former.chain(self.present()).collect();
        KnownLinks { deployment: self.mesh.deployment, links, dismissed: self.dismissed }.to_bytes().into()
    }

    /// Moves to a newer version.
    pub fn follow(&mut self, mesh: &Mesh, now: Time) {
        let before = self.present().collect();
        (self.mesh, self.settle_at, self.due) = (mesh.clone(), now + SETTLE, now);
        self.search = Search::default();
        self.retire(before);
        for former in &mut self.former {
            (former.caught_up, former.closes) = (false, former.closes.max(now + REOPEN));
        }
    }

    /// When the next [`Known::plan`] is due.
    pub fn deadline(&self) -> Time {
        self.due
    }

    /// What should be open now. A former link with the addresses of another shares its slot, and so never blocks it.
    pub fn plan(&mut self, now: Time) -> Plan {
        let present = Terms::all(&self.mesh, self.node);
        // A neighbour with an old disk finds this node's new address by searching, and then asks for the link's old id.
        for former in self
            .former
            .iter_mut()
            .filter(|it| it.closes <= now && present.iter().all(|terms| terms.near != it.near))
        {
            if let Some(successor) =
                present.iter().find(|it| it.far == former.far.address && it.link != former.id)
            {
                former.near = successor.near;
                let own = former.link.ends.iter_mut().filter(|end| end.node == self.node);
                own.for_each(|end| end.address = successor.near);
            }
        }
        // Nothing listens at an address that the node has left.
        self.former.retain(|former| now < former.closes || present.iter().any(|it| it.near == former.near));
        let mut wanted: BTreeMap<_, _> = present.into_iter().map(|terms| (terms.link, terms)).collect();
        for former in &self.former {
            let Some(terms) = Terms::of(&self.mesh, self.node, former.id, &former.link) else { continue };
            let is_moved_successor = |other: &&mut Terms| {
                other.far == terms.far
                    && other.near != terms.near
                    && other.link != former.id
                    && other.former_ids.len() < MAX_FORMER_IDS
            };
            let present = wanted.range_mut(..LinkId(FIRST_FORMER_SLOT)).map(|(_, other)| other);
            present.filter(is_moved_successor).take(1).for_each(|other| other.former_ids.push(former.id));
            match wanted.values_mut().find(|other| (other.near, other.far) == (terms.near, terms.far)) {
                Some(other) if other.former_ids.len() < MAX_FORMER_IDS => other.former_ids.push(former.id),
                None if now < former.closes => drop(wanted.insert(former.slot, terms)),
                _ => {}
            }
        }
        let is_free = |terms: &Terms| wanted.values().all(|it| (it.near, it.far) != (terms.near, terms.far));
        let trial = self.search.trial(now).filter(|(terms, _)| is_free(terms));
        wanted.extend(trial.map(|(terms, _)| (TRIAL_SLOT, terms.clone())));
        let changes = self.former.iter().map(|former| former.closes).chain([self.settle_at]);
        let changes = changes.chain(trial.map(|(_, ends)| ends));
        self.due = changes.filter(|&at| now < at).min().unwrap_or(Time::NEVER);
        Plan { wanted, settled: self.settle_at <= now }
    }

    /// What to say on a lingering link when it comes up, and after each new version.
    pub fn hello(&self) -> Bytes {
        encode(&Message::Hello { version: self.mesh.version, topology: self.mesh.hash(), named: Vec::new() })
    }

    /// Notes a message that a lingering link brought. Returns whether to answer with a hello: the far end has just
    /// caught up, and heard the last one too early for that to tell it the same of this end.
    pub fn hear(&mut self, slot: LinkId, bytes: &[u8]) -> bool {
        let Some(Message::Hello { version, topology, .. }) = decode(bytes) else { return false };
        if slot == TRIAL_SLOT {
            self.search.hear(version > self.mesh.version);
            self.due = Time(0);
        }
        let same = topology == self.mesh.hash();
        let awaited = self.former.iter().find(|it| same && it.slot == slot && !it.caught_up);
        let Some(node) = awaited.map(|former| former.far.node) else { return false };
        self.former.iter_mut().filter(|it| it.far.node == node).for_each(|it| it.caught_up = true);
        true
    }

    /// Notes that one of the topology's links is up. Nothing else ends a former one, since a version whose links do
    /// not work can be corrected only by the old ones.
    pub fn note_up(&mut self, link: LinkId, now: Time) {
        self.search.note_up(link);
        for former in self.former.iter_mut().filter(|it| now + it.grace() < it.closes) {
            let leads_there =
                self.mesh.neighbour(self.node, link).is_some_and(|it| it.node == former.far.node);
            if leads_there || former.caught_up && !former.has_successor {
                former.closes = now + former.grace();
                self.due = self.due.min(former.closes);
            }
        }
    }

    /// Notes a datagram that came by no open link.
    pub fn note_stray(&mut self, near: SocketAddr, far: SocketAddr, now: Time) {
        if self.search.note_stray(&self.mesh, self.node, [near, far], now) {
            self.due = now;
        }
        for former in self.former.iter_mut().filter(|it| (it.near, it.far.address) == (near, far)) {
            // The far end closes a little later, and must not open this one again meanwhile.
            if former.closes + 2 * former.grace() < now {
                (former.caught_up, former.closes, self.due) = (false, Time::NEVER, now);
            }
        }
    }

    fn present(&self) -> impl Iterator<Item = (LinkId, Link)> {
        self.mesh.neighbours(self.node).iter().map(|far| (far.link, self.mesh.links[&far.link].clone()))
    }

    /// Whether the topology has a link at a former one's addresses.
    fn is_renamed(&self, former: &Former) -> bool {
        let mut ends = self
            .mesh
            .neighbours(self.node)
            .iter()
            .filter_map(|far| self.mesh.links[&far.link].seen_from(self.node));
        ends.any(|(near, far)| (near.address, far.address) == (former.near, former.far.address))
    }

    /// Keeps those of these links that the topology no longer has, and any by which a neighbour can learn that both have moved.
    fn retire(&mut self, mut known: Vec<(LinkId, Link)>) {
        let addresses = |link: &Link| link.ends.each_ref().map(|end| end.address);
        for (id, link) in self.mesh.links_to_former_addresses(self.node) {
            let mut held = known.iter().map(|(_, link)| link).chain(self.former.iter().map(|it| &it.link));
            if held.all(|held| addresses(held) != addresses(&link)) {
                known.insert(0, (id, link));
            }
        }
        for (id, link) in known {
            let Some((near, far)) = link.seen_from(self.node) else { continue };
            let (slot, near, far) = (LinkId(self.next_slot), near.address, far.clone());
            let (has_successor, caught_up, closes) = (false, false, Time::NEVER);
            let former = Former { slot, id, link, near, far, has_successor, caught_up, closes };
            if !former.is_in(&self.mesh, self.node) {
                // Of the links that a neighbour has left behind, only the latest are kept, and as many that were merely
                // renamed as a handshake has room for.
                let renamed = self
                    .former
                    .iter()
                    .rev()
                    .filter(|it| it.far.node == former.far.node && self.is_renamed(it));
                let renamed = Vec::from_iter(renamed.take(MAX_FORMER_IDS - 1).map(|it| it.slot));
                self.former.retain(|older| {
                    older.far.node != former.far.node
                        || older.closes == Time::NEVER
                        || renamed.contains(&older.slot)
                });
                self.former.push(former);
                self.next_slot += 1;
            }
        }
        if !self.former.is_empty() {
            let wiring = Wiring::new(&self.mesh);
            self.former.retain(|it| !it.is_in(&self.mesh, self.node) && wiring.can_keep(&it.link));
            let neighbours = self.mesh.neighbours(self.node);
            for former in &mut self.former {
                former.has_successor = neighbours.iter().any(|far| far.node == former.far.node);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rankcast_topology::Sample;

    use super::*;

    #[test]
    fn a_link_that_is_renamed_again_and_again_answers_to_its_latest_ids() {
        let mut sample = Sample::new().stream("s", &["r"]).receiver("x", &["r"]);
        let mut mesh = sample.mesh();
        let node = mesh.node_named("x").unwrap();
        let (mut links, mut ids) = (Known::new(node, &mesh, &[]), Vec::new());
        for round in 0..2 * MAX_FORMER_IDS as u32 {
            ids.push(mesh.neighbours(node)[0].link);
            sample.draft.links.last_mut().unwrap().name += "x";
            mesh = sample.draft.sign(Some(&mesh), &Sample::key("operator")).unwrap();
            let (now, link) = (Time(0) + 2 * REOPEN * round, mesh.neighbours(node)[0].link);
            links.follow(&mesh, now);
            links.note_up(link, now);
            let wanted = links.plan(now + REOPEN).wanted;
            assert_eq!(wanted.len(), 1);
            assert_eq!(wanted[&link].former_ids, ids[ids.len().saturating_sub(MAX_FORMER_IDS)..]);
        }
    }
}
