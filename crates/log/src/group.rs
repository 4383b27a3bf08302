//! A stream's sources and keepers, as one of them sees them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use rankcast_topology::{Format, Link, LinkId, Mesh, NodeId, PublicKey, Role, Stream, StreamId};
use rankcast_wire::{Counter, Event, History, Identity, Outbox, Time, Topic, encode};
use serde::Serialize;

use crate::{
    message::{Message, State, Trailer},
    roster::Roster,
    sighting::Sightings,
};

/// How often each member tells the others where it stands.
pub const BEAT: Duration = Duration::from_millis(100);
/// A member that has not been heard for this long is taken to be away.
pub const SILENCE: Duration = Duration::from_secs(1);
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

/// Whether entries may cross a link as frames. Their spares would take from a declared capacity.
pub fn is_uncapped(link: &Link) -> bool {
    link.ends.iter().all(|end| end.capacity.is_none())
}

/// A node's key with each of its addresses, in few enough bytes for every synced group. None is 0.
fn tags(mesh: &Mesh, node: NodeId, key: PublicKey) -> impl Iterator<Item = u32> {
    let ends = mesh.neighbours(node).iter().flat_map(|far| &mesh.links[&far.link].ends);
    let own = ends.filter(move |end| end.node == node);
    own.map(move |end| crc32fast::hash(&encode(&(key, end.address))).max(1))
}

/// The members, and the links to them that work.
pub struct Group {
    pub me: NodeId,
    pub id: StreamId,
    pub stream: Stream,
    pub mesh: Mesh,
    /// This run has seen operators restart the log for these very keepers, and has missed no version since. Any other
    /// order may have been carried out before a disk was put back, or by other keepers.
    pub ordered: bool,
    /// An order came across one skipped version, with the same keepers at both ends. Any majority that can have carried
    /// it out holds one of them, so all together can tell.
    pub ordered_for_all: bool,
    pub sightings: Sightings,
    /// The key that this node uses. A version may list one that it lacks.
    key: PublicKey,
    /// See [`State::owner`].
    own_tag: u32,
    /// The [`tags`] that its disk may have had when it started. It may have stopped before it stored a new key's.
    first_tags: BTreeSet<u32>,
    /// When each came up.
    up: BTreeMap<LinkId, Time>,
    alarmed: BTreeMap<&'static str, Time>,
}

impl Group {
    pub fn new(identity: &Identity, id: StreamId) -> Self {
        let mesh = identity.mesh.clone();
        let stream = mesh.streams.get(&id).expect("a lane's stream is in its topology").clone();
        let (me, key) = (identity.node, identity.key.public());
        let keys = identity.held_keys.iter().copied().chain([key]);
        // Earlier releases stored none. Every keeper has run a later one before format 4, so such a disk is a backup.
        let untagged = (mesh.format < Format::Four).then_some(0);
        let first_tags = keys.flat_map(|key| tags(&mesh, me, key)).chain(untagged).collect();
        let own_tag = tags(&mesh, me, key).next().unwrap_or(0);
        Self {
            me,
            id,
            ordered: false,
            ordered_for_all: false,
            stream,
            mesh,
            sightings: Sightings::default(),
            key,
            own_tag,
            first_tags,
            up: BTreeMap::new(),
            alarmed: BTreeMap::new(),
        }
    }

    pub fn set_mesh(&mut self, mesh: Mesh) {
        if let Some(stream) = mesh.streams.get(&self.id) {
            // A new key may be a new machine under an old name.
            let keys = |mesh: &Mesh, stream: &Stream| {
                BTreeMap::from_iter(
                    stream.keepers.iter().map(|&id| (id, mesh.nodes.get(&id).map(|node| node.key))),
                )
            };
            let same = keys(&self.mesh, &self.stream) == keys(&mesh, stream);
            let (step, raised) = (mesh.version.abs_diff(self.mesh.version), stream.era > self.stream.era);
            self.ordered = step <= 1 && (raised || (self.ordered && same));
            self.ordered_for_all = same && ((step == 2 && raised) || (step <= 1 && self.ordered_for_all));
            self.stream = stream.clone();
            self.mesh = mesh;
            self.set_key(self.key);
            self.sightings.keep_only(&self.stream.keepers);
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

    pub fn roster(&self) -> Roster {
        let keepers = self.stream.keepers.iter().copied().collect();
        Roster { version: self.mesh.version, era: self.stream.era, keepers, ..Roster::default() }
    }

    pub fn own_tag(&self) -> u32 {
        self.own_tag
    }

    /// Whether a disk with this tag was written here. A version may have come before the disk was read.
    pub fn owns(&self, tag: u32) -> bool {
        self.first_tags.contains(&tag) || tags(&self.mesh, self.me, self.key).any(|own| own == tag)
    }

    /// How many keepers are a majority.
    pub fn quorum(&self) -> usize {
        self.stream.keepers.len() / 2 + 1
    }

    /// The other keepers.
    pub fn peers(&self) -> impl Iterator<Item = NodeId> {
        self.stream.keepers.iter().copied().filter(|&keeper| keeper != self.me)
    }

    /// Whether a keeper's topology has this one's era and keepers. Majorities of different sets of
    /// keepers need not overlap, so only such states count.
    pub fn agrees(&self, state: &State) -> bool {
        let keepers = &self.stream.keepers;
        state.era == self.stream.era
            && state.incarnations.len() == keepers.len()
            && keepers.iter().all(|keeper| state.incarnations.contains_key(keeper))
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

    /// A message's sender, the message, and the bytes after it.
    pub fn receive(&self, link: LinkId, bytes: &Bytes, out: &mut Outbox) -> Option<(NodeId, Message, Bytes)> {
        let parsed = self.mesh.neighbour(self.me, link).zip(Message::parse(bytes));
        let is_source = parsed.as_ref().is_some_and(|(from, _)| self.stream.sources.contains(&from.node));
        let entitled = parsed.filter(|(from, (message, _))| match message {
            Message::Claim { .. }
            | Message::Append
            | Message::Mark(..)
            | Message::Account(_)
            | Message::Endorsed { .. } => is_source,
            _ => self.stream.keepers.contains(&from.node) || (is_source && message.is_copying()),
        });
        if entitled.is_none() {
            out.count(Counter::Malformed, 1);
        }
        entitled.map(|(from, (message, rest))| (from.node, message, rest))
    }

    /// A link to `node` that works.
    pub fn link_to(&self, node: NodeId) -> Option<LinkId> {
        let mut links = self.mesh.neighbours(self.me).iter();
        links.find(|far| far.node == node && self.up.contains_key(&far.link)).map(|far| far.link)
    }

    /// When every relay next to this node has had time to say what it knows, as it does when its link comes up.
    pub fn relays_heard_at(&self) -> Time {
        let is_relay = |node| self.mesh.nodes.get(&node).is_some_and(|node| node.role == Role::Relay);
        let heard_at = |link| Some(*self.up.get(&link)? + 2 * self.mesh.links.get(&link)?.delay + GREETING);
        let relays = self.mesh.neighbours(self.me).iter().filter(|far| is_relay(far.node));
        relays.map(|far| heard_at(far.link).unwrap_or(Time::NEVER)).max().unwrap_or_default()
    }

    /// A trailer with what is known of some keepers' clocks.
    pub fn trailer(&self, history: History, keepers: &[NodeId], now: Time) -> Trailer {
        Trailer { history, sightings: self.sightings.tell(keepers, now), ..Trailer::default() }
    }

    /// Takes a trailer's sightings, and returns its history.
    pub fn take_trailer(&mut self, trailer: Option<Trailer>, now: Time) -> History {
        let Trailer { history, sightings, .. } = trailer.unwrap_or_default();
        self.sightings.hear(sightings, &self.stream.keepers, now);
        history
    }

    /// Sends a message, if a link works.
    pub fn send(&self, to: NodeId, message: &impl Serialize, out: &mut Outbox) {
        if let Some(link) = self.link_to(to) {
            out.send(link, Topic::Log, message);
        }
    }

    /// Sends a short message as a frame, which costs half as much and may be lost or overtaken.
    /// A copy goes in the same system call.
    pub fn hurry(&self, to: NodeId, message: &impl Serialize, out: &mut Outbox) {
        if let Some(link) = self.link_to(to) {
            out.frames(link, vec![encode(&(HURRIED, message)); 2]);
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
