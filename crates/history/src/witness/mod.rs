//! The side of those who are asked.

mod backfill;
mod commits;
mod marks;

use std::collections::BTreeMap;

pub use backfill::Backfill;
pub use commits::Commits;
pub(crate) use marks::MARKS_IN_AN_ANSWER;
pub use marks::Marks;
use rankcast_receipts::message::LetterKey;
use rankcast_topology::{LinkId, Mesh, NodeId, Role, SecretKey, StreamId};
use rankcast_wire::{Counter, Identity, Outbox, Time};

use crate::{
    Post,
    courier::send,
    message::{Answer, Ask, Envelope, LEAST_ROOM, MOST_ROOM, Sealed, Tell},
};

/// Takes monitors' questions about one stream, and sends the answers back.
pub struct Desk {
    me: Identity,
    stream: StreamId,
    is_watched: bool,
    keys: BTreeMap<NodeId, LetterKey>,
    /// By the link that brought each too, so that a liar's replay displaces none that came another way.
    open: BTreeMap<(NodeId, LinkId), Open>,
}

struct Open {
    ask: Ask,
    way_back: Vec<LinkId>,
    until: Time,
}

impl Desk {
    /// The desk for one stream.
    pub fn new(me: &Identity, stream: StreamId) -> Self {
        let (keys, open) = Default::default();
        let mut desk = Self { me: me.clone(), stream, is_watched: false, keys, open };
        desk.set_mesh(&me.mesh);
        desk
    }

    /// Whether any monitor may ask, so that there is a point in noting anything.
    pub fn is_watched(&self) -> bool {
        self.is_watched
    }

    fn take(&mut self, link: LinkId, bytes: &[u8], now: Time) -> Option<()> {
        let Envelope { mut route, letter, .. } = Envelope::parse(link, bytes)?;
        if !self.keys.contains_key(&letter.from) {
            let monitor = self.me.mesh.nodes.get(&letter.from).filter(|node| node.role == Role::Monitor)?;
            self.keys.insert(letter.from, LetterKey::new(&self.me, self.stream, monitor.key)?);
        }
        let mut ask = Ask::open(&letter, &self.keys[&letter.from])?;
        ask.room = ask.room.clamp(LEAST_ROOM as u32, MOST_ROOM as u32);
        route.reverse();
        let until = now + ask.hold();
        self.open.insert((letter.from, link), Open { ask, way_back: route, until });
        Some(())
    }

    /// Sends what `answer` has for each open question. One that has waited long enough is told that there is nothing.
    pub fn pump(&mut self, mut answer: impl FnMut(&Ask) -> Option<Answer>, out: &mut Outbox) {
        self.open.retain(|(monitor, _), Open { ask, way_back, until }| {
            let Some(answer) = answer(ask).or((*until <= out.now).then_some(NOTHING)) else { return true };
            let letter = Tell(ask.id, answer).seal(self.me.node, &self.keys[monitor]);
            let envelope = Envelope { stream: self.stream, route: std::mem::take(way_back), hop: 0, letter };
            send(&envelope, &self.me.mesh, self.me.node, out);
            false
        });
    }
}

impl Post for Desk {
    fn deadline(&self) -> Option<Time> {
        self.open.values().map(|open| open.until).min()
    }

    fn message(&mut self, link: LinkId, bytes: &[u8], out: &mut Outbox) {
        if self.take(link, bytes, out.now).is_none() {
            out.count(Counter::Malformed, 1);
        }
    }

    fn set_mesh(&mut self, mesh: &Mesh) {
        let before = std::mem::replace(&mut self.me.mesh, mesh.clone());
        self.is_watched = mesh.nodes.values().any(|node| node.role == Role::Monitor);
        self.keys.retain(|&monitor, _| mesh.key(monitor) == before.key(monitor));
        self.open.retain(|(monitor, _), _| self.keys.contains_key(monitor));
    }

    fn set_key(&mut self, key: &SecretKey) {
        (self.me.key, self.keys, self.open) = (key.clone(), BTreeMap::new(), BTreeMap::new());
    }
}

const NOTHING: Answer = Answer::Commits { covers: 0..0, commits: Vec::new(), restarts: Vec::new() };
