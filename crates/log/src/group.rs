//! A stream's sources and keepers, as one of them sees them.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    time::Duration,
};

use bytes::Bytes;
use rankcast_topology::{Failover, Link, LinkId, Mesh, NodeId, PublicKey, Role, Stream, StreamId};
use rankcast_wire::{
    Carriage, Counter, Event, Identity, Outbox, Time, Topic,
    charter::{LogStatus, Majority, Roll, Vote},
    encode,
    moves::{Move, addresses},
};

use crate::{epoch::era, message::Message, sighting::Sightings};

/// How often each member tells the others where it stands.
pub const BEAT: Duration = Duration::from_millis(100);
/// A member that has not been heard for this long is taken to be away.
pub const SILENCE: Duration = Duration::from_secs(1);
/// How often a writer that has a standby shows its keepers that it runs, unless links are narrow.
pub const KEEP_ALIVE: Duration = Duration::from_millis(50);
/// Both copies of that take about 160 B, and may have a fortieth of a link.
const KEEP_ALIVE_SPACING_BYTES: u64 = 40 * 160;
/// How long a neighbour may take to speak on a link that has come up, beyond its round trip.
const GREETING: Duration = Duration::from_millis(20);
/// How often one kind of alarm is repeated.
const ALARM_GAP: Duration = Duration::from_secs(10);

/// What a frame that holds a whole message starts with. Other frames start with a number that is never 0.
const HURRIED: [u8; 8] = [0; 8];

/// Takes the messages that were [hurried](Group::hurry) out of a run of frames, without their copies.
pub fn take_hurried(frames: &mut Vec<Bytes>) -> Vec<Bytes> {
    let hurried = frames.extract_if(.., |frame| frame.starts_with(&HURRIED));
    let mut messages: Vec<_> = hurried.map(|frame| frame.slice(HURRIED.len()..)).collect();
    messages.dedup();
    messages
}

/// Whether a keeper may copy across a link by frames. Their spares would take from a declared capacity.
pub fn is_uncapped(link: &Link) -> bool {
    link.ends.iter().all(|end| end.capacity.is_none())
}

/// A key with an address, in few enough bytes for every synced group. None is 0.
fn tag(key: PublicKey, address: SocketAddr) -> u32 {
    crc32fast::hash(&encode(&(key, address))).max(1)
}

fn tags(mesh: &Mesh, node: NodeId, key: PublicKey) -> impl Iterator<Item = u32> {
    addresses(mesh, node).map(move |address| tag(key, address))
}

/// What the keepers that are heard add up to, for operators.
pub fn status(heard: &BTreeMap<NodeId, Vote>) -> LogStatus {
    LogStatus {
        era: heard.values().map(|vote| era(vote.tip.0)).max().unwrap_or(0),
        charter: Vote::best_charter(heard.values()).map(|charter| (**charter).clone()),
        runs: heard.iter().map(|(&keeper, vote)| (keeper, vote.run.id)).collect(),
        ..LogStatus::default()
    }
}

/// The worst that the links to a neighbour declare.
#[derive(Clone, Copy, Default)]
struct WorstLink {
    bits_a_second: Option<u64>,
    loss: f64,
}

impl WorstLink {
    fn of_neighbours(mesh: &Mesh, node: NodeId) -> BTreeMap<NodeId, Self> {
        let mut all = BTreeMap::<_, Self>::new();
        for far in mesh.neighbours(node) {
            let (worst, link) = (all.entry(far.node).or_default(), &mesh.links[&far.link]);
            worst.bits_a_second =
                link.ends.iter().filter_map(|end| end.capacity).chain(worst.bits_a_second).min();
            worst.loss = worst.loss.max(link.loss.into());
        }
        all
    }
}

/// The members, and the links to them that work.
pub struct Group {
    pub me: NodeId,
    pub id: StreamId,
    pub stream: Stream,
    pub mesh: Mesh,
    /// The listed keepers, and then the spares. The log's charter says which of them vote.
    pub members: Vec<NodeId>,
    pub sightings: Sightings,
    /// The key that this node uses. A version may list one that it lacks.
    key: PublicKey,
    /// See [`crate::message::State::owner`].
    own_tag: u32,
    /// Its keys and addresses when it started. It may have stopped before it stored a new key's [`tag`].
    first_keys: Vec<PublicKey>,
    first_addresses: BTreeSet<SocketAddr>,
    /// When each came up.
    up: BTreeMap<LinkId, Time>,
    alarmed: BTreeMap<&'static str, Time>,
    worst: BTreeMap<NodeId, WorstLink>,
}

impl Group {
    pub fn new(identity: &Identity, id: StreamId) -> Self {
        let mesh = identity.mesh.clone();
        let stream = mesh.streams.get(&id).expect("a lane's stream is in its topology").clone();
        let (me, key) = (identity.node, identity.key.public());
        let first_keys = identity.held_keys.iter().map(|held| held.public()).chain([key]).collect();
        let first_addresses = addresses(&mesh, me).collect();
        let own_tag = tags(&mesh, me, key).next().unwrap_or(0);
        Self {
            me,
            id,
            members: mesh.keepers_and_spares(id).collect(),
            worst: WorstLink::of_neighbours(&mesh, me),
            stream,
            mesh,
            sightings: Sightings::default(),
            key,
            own_tag,
            first_keys,
            first_addresses,
            up: BTreeMap::new(),
            alarmed: BTreeMap::new(),
        }
    }

    pub fn set_mesh(&mut self, mesh: Mesh) {
        if let Some(stream) = mesh.streams.get(&self.id) {
            self.members = mesh.keepers_and_spares(self.id).collect();
            self.stream = stream.clone();
            self.worst = WorstLink::of_neighbours(&mesh, self.me);
            self.mesh = mesh;
            self.set_key(self.key);
            self.sightings.keep_only(&self.members);
        }
    }

    pub fn set_key(&mut self, key: PublicKey) {
        (self.key, self.own_tag) = (key, tags(&self.mesh, self.me, key).next().unwrap_or(0));
    }

    pub fn set_link(&mut self, link: LinkId, up: bool, now: Time) {
        if up {
            self.up.insert(link, now);
        } else {
            self.up.remove(&link);
        }
    }

    /// What a claim or a poll may rest on, given the keepers that are heard now.
    pub fn roll(&self, heard: &BTreeMap<NodeId, Vote>) -> Roll {
        let charter = Vote::best_charter(heard.values());
        // Only a topology that has known a keeper can have deleted it.
        let is_deleted = |keeper: &NodeId| !self.members.contains(keeper) && self.mesh.has_given_out(*keeper);
        let known = charter.filter(|charter| charter.version <= self.mesh.version);
        let seated = known.iter().flat_map(|charter| charter.lists()).flat_map(|seats| seats.runs.keys());
        Roll {
            dropped: seated.copied().filter(is_deleted).collect(),
            era: self.stream.era,
            founders: self.mesh.founding(self.id).map(|founding| founding.seats).unwrap_or_default(),
            listed: self.stream.keepers.len(),
            charter: charter.cloned(),
            runs: heard.iter().map(|(&keeper, vote)| (keeper, vote.run)).collect(),
        }
    }

    pub fn own_tag(&self) -> u32 {
        self.own_tag
    }

    /// Whether a disk with this tag was written here, or where these moves led here from. A version may have come before
    /// the disk was read.
    pub fn owns(&self, owner: u32, moves: &[Move]) -> bool {
        let mut own = self.first_addresses.clone();
        while let Some(moved) = moves.iter().find(|it| own.contains(&it.to) && !own.contains(&it.from)) {
            own.insert(moved.from);
        }
        let first = self.first_keys.iter().flat_map(|&key| own.iter().map(move |&at| tag(key, at)));
        // Releases before 0.4.0 stored none.
        owner == 0 || first.chain(tags(&self.mesh, self.me, self.key)).any(|own| own == owner)
    }

    /// Who makes a majority, going by the best of these logs. An order gives up the seats of earlier eras.
    pub fn majority<'a>(&'a self, logs: impl IntoIterator<Item = &'a Vote>) -> Majority<'a> {
        let present = logs.into_iter().filter(|vote| era(vote.tip.0) >= self.stream.era);
        Majority { charter: Vote::best_charter(present).map(|it| &**it), listed: &self.stream.keepers }
    }

    /// The other keepers and spares.
    pub fn peers(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().copied().filter(|&keeper| keeper != self.me)
    }

    /// The bytes that the stream declares for a span of time.
    pub fn declared_bytes(&self, span: Duration) -> u64 {
        (f64::from(self.stream.rate) * f64::from(self.stream.batch_bytes) * span.as_secs_f64()) as u64
    }

    /// The declared round trip to a member.
    pub fn round_trip(&self, node: NodeId) -> Duration {
        let link = self.link_to(node).and_then(|link| self.mesh.links.get(&link));
        link.map_or(Duration::ZERO, |link| 2 * link.delay)
    }

    /// The same, to the furthest keeper that it reaches.
    pub fn longest_round_trip(&self) -> Duration {
        self.peers().map(|keeper| self.round_trip(keeper)).max().unwrap_or_default()
    }

    /// How long so many bytes take on the narrowest link to any of these members.
    pub fn slowest_crossing(&self, bytes: u64, members: &[NodeId]) -> Duration {
        let narrowest = members.iter().filter_map(|member| self.worst.get(member)?.bits_a_second).min();
        Duration::from_micros(narrowest.map_or(0, |bits| bytes * 8_000_000 / bits.max(1)))
    }

    /// Whether a standby replaces a failed writer by itself.
    pub fn fails_over(&self) -> bool {
        self.mesh.extensions.failover == Failover::Auto && self.stream.sources.len() > 1
    }

    /// Whether this writer is replaced if it fails. One that has left the stream is, by a lone source too.
    pub fn replaces(&self, writer: Option<NodeId>) -> bool {
        let has_left = writer.is_some_and(|writer| !self.stream.sources.contains(&writer));
        self.fails_over() || has_left && self.mesh.extensions.failover == Failover::Auto
    }

    /// The time between keep-alives on the link to a member.
    pub fn keep_alive_gap(&self, member: NodeId) -> Duration {
        KEEP_ALIVE.max(self.slowest_crossing(KEEP_ALIVE_SPACING_BYTES, &[member]))
    }

    /// The silence after which a keeper takes a source for failed: three keep-alives, one more for each 5% of loss, and a
    /// round trip for jitter.
    pub fn failure_timeout(&self, source: Option<NodeId>) -> Duration {
        let Some(source) = source else { return 3 * KEEP_ALIVE };
        let missed = 3 + self.worst.get(&source).map_or(0, |worst| (worst.loss * 20.0) as u32);
        missed * self.keep_alive_gap(source) + self.round_trip(source)
    }

    /// A message's sender, the message, and the bytes after it.
    pub fn receive(
        &mut self,
        link: LinkId,
        bytes: &Bytes,
        out: &mut Outbox,
    ) -> Option<(NodeId, Message, Bytes)> {
        let from = self.mesh.neighbour(self.me, link).map(|far| far.node);
        let is_source = from.is_some_and(|from| self.stream.sources.contains(&from));
        let is_member = from.is_some_and(|from| self.members.contains(&from));
        let entitled = Message::parse(bytes).filter(|(message, _)| match message {
            Message::Claim(_)
            | Message::Append
            | Message::Mark(..)
            | Message::Sighted(_)
            | Message::Greeting(..)
            | Message::Account(_)
            | Message::AskReceipts { .. }
            | Message::KeepAlive { .. }
            | Message::Endorsed { .. } => is_source,
            _ => is_member || (is_source && message.is_copying()),
        });
        let from = from.filter(|_| is_source || is_member);
        match (from, entitled) {
            (Some(from), Some((Message::Claim(claim), _))) if !claim.unpacks => self.note_outdated(from, out),
            (Some(from), None) if Message::is_outdated(bytes) => self.note_outdated(from, out),
            // Its word on what has expired goes by an older release or an older `keep_s`.
            (_, Some((Message::Gossip(gossip), _)))
                if gossip.holdings.is_none() && self.keeps_due_batches() => {}
            (Some(from), Some((message, rest))) => return Some((from, message, rest)),
            _ => out.count(Counter::Malformed, 1),
        }
        None
    }

    fn note_outdated(&mut self, node: NodeId, out: &mut Outbox) {
        let detail = format!(
            "{} runs a release before 0.6.0, which cannot keep a log together with this one. Upgrade all of the stream's \
             sources and keepers",
            self.mesh.node_name(node)
        );
        self.alarm("log_outdated", detail, out);
    }

    /// A link to `node` that works.
    pub fn link_to(&self, node: NodeId) -> Option<LinkId> {
        let mut links = self.mesh.neighbours(self.me).iter();
        links.find(|far| far.node == node && self.up.contains_key(&far.link)).map(|far| far.link)
    }

    /// Whether batches are kept past the retention time.
    pub fn keeps_due_batches(&self) -> bool {
        self.mesh.keep(self.id) > self.mesh.retention
    }

    /// Whether a link to a relay works.
    pub fn has_relay(&self) -> bool {
        self.mesh
            .neighbours(self.me)
            .iter()
            .any(|far| far.role == Role::Relay && self.up.contains_key(&far.link))
    }

    /// When every relay next to this node has had time to say what it knows, as it does when its link comes up.
    pub fn relays_heard_at(&self) -> Time {
        let is_relay = |node| self.mesh.nodes.get(&node).is_some_and(|node| node.role == Role::Relay);
        let heard_at = |link| Some(*self.up.get(&link)? + 2 * self.mesh.links.get(&link)?.delay + GREETING);
        let relays = self.mesh.neighbours(self.me).iter().filter(|far| is_relay(far.node));
        relays.map(|far| heard_at(far.link).unwrap_or(Time::NEVER)).max().unwrap_or_default()
    }

    /// Sends a message, if a link works.
    pub fn send(&self, to: NodeId, message: &Message, out: &mut Outbox) {
        self.send_by(Carriage::Reliable, to, message, out);
    }

    /// The same, by either of the carriages that keep the order.
    pub fn send_by(&self, carriage: Carriage, to: NodeId, message: &Message, out: &mut Outbox) {
        if let Some(link) = self.link_to(to) {
            out.send_by(carriage, link, Topic::Log, message.to_vec().into());
        }
    }

    /// Sends a short message as a frame, which costs half as much and may be lost or overtaken.
    /// A copy goes in the same system call.
    pub fn hurry(&self, to: NodeId, message: &Message, out: &mut Outbox) {
        if let Some(link) = self.link_to(to) {
            out.frames(link, vec![[&HURRIED[..], &message.to_vec()].concat().into(); 2]);
        }
    }

    /// Tells operators, unless it has just told them of the same kind of trouble.
    pub fn alarm(&mut self, kind: &'static str, detail: impl AsRef<str>, out: &mut Outbox) {
        if self.alarmed.get(kind).is_none_or(|&last| out.now.since(last) >= ALARM_GAP) {
            self.alarmed.insert(kind, out.now);
            let detail = format!("stream {}: {}", self.stream.name, detail.as_ref());
            out.event(Event::Alarm { kind: kind.into(), detail });
        }
    }
}

#[cfg(test)]
mod tests {
    use rankcast_topology::{Sample, Tagged};
    use rankcast_wire::{Action, Lane};

    use super::*;
    use crate::message::{Claim, Gossip, News};

    /// Whether a keeper takes a message from a neighbour, and what else it does.
    fn receive(from: &str, message: Message) -> (bool, Vec<Action>) {
        let mut sample = Sample::new().stream("s", &["r"]);
        sample.draft.streams[0].keep_s = Some(600);
        let mesh = sample.mesh();
        let [node, from] = ["s-k1", from].map(|name| mesh.node_named(name).unwrap());
        let link = mesh.neighbours(node).iter().find(|far| far.node == from).unwrap().link;
        let (key, held_keys, entropy) = (Sample::key("s-k1"), Vec::new(), Default::default());
        let mut group =
            Group::new(&Identity { node, key, mesh, room: usize::MAX, held_keys, entropy }, StreamId(0));
        assert!(group.keeps_due_batches());
        let mut out = Outbox::new(Lane::Stream(StreamId(0)));
        (group.receive(link, &message.to_vec().into(), &mut out).is_some(), out.actions)
    }

    #[test]
    fn a_claim_from_before_release_0_6_0_is_refused_with_an_alarm() {
        let claim = |unpacks| receive("s", Message::Claim(Tagged(Claim { unpacks, ..Claim::default() })));
        assert!(matches!(claim(true), (true, done) if done.is_empty()));
        let (is_taken, done) = claim(false);
        assert!(
            !is_taken
                && matches!(&done[..], [Action::Event(Event::Alarm { kind, .. })] if kind == "log_outdated")
        );
    }

    #[test]
    fn gossip_without_holdings_is_ignored_where_due_batches_are_kept() {
        let is_taken = |holdings| {
            let (vote, sightings, doubts) = Default::default();
            let news = News {
                vote,
                sightings,
                has_relay: true,
                doubt: None,
                doubts,
                invites: false,
                sealed_since: 0,
            };
            let state = Some(Default::default());
            let gossip = Gossip {
                state,
                news,
                cannot_serve: false,
                floor: 0,
                bequest: None,
                holdings,
                salvageable: None,
            };
            receive("s-k2", Message::Gossip(gossip)).0
        };
        assert!(is_taken(Some(Box::default())) && !is_taken(None));
    }
}
