//! A parent's side of repair: it serves each child's cursor from a store, and says what the store lacks.

mod downlink;
mod unacked;

use std::{
    collections::BTreeMap,
    ops::{ControlFlow, Range},
};

use downlink::{Downlink, Pass};
use rangemap::RangeSet;
use rankcast_topology::LinkId;
use rankcast_wire::{Counter, MAX_FLIGHT_GENERATIONS, Outbox, Seq, Time};
pub(super) use unacked::least_window;

use super::{
    Reader,
    held::Held,
    parcel::Packer,
    want::{Busy, Want, count, overlap},
};
use crate::{
    fetch::{Owner, by_link},
    heads::Heads,
    message::{Class, MAX_HOLES, RepairMessage},
    routes::Routes,
    store::Store,
};

/// A child's backlog that is expiring gets so many shares of an uplink. The rest lets the others gain little, and lose nothing yet.
const EXPIRING_WEIGHT: f64 = 8.0;

/// The most answers that one input sets off. The node's pulses and its other streams wait until those have left.
const BURST_ANSWERS: usize = 64;

#[derive(Default)]
pub(crate) struct Server {
    children: BTreeMap<LinkId, Downlink>,
    packer: Packer,
    busy: Busy,
    /// The child that got the last answer of a pass which could not serve all. The next pass begins after it.
    last_served: Option<LinkId>,
    /// The time of the last pass, and what it left of [`BURST_ANSWERS`]. One input may bring many passes.
    burst: (Time, usize),
}

impl Server {
    /// Takes a child's cursor or its request by key, and returns the runs in it that are new. Any other message is handed back.
    pub fn take(
        &mut self,
        link: LinkId,
        message: RepairMessage,
        heads: &Heads,
        routes: &Routes,
        out: &mut Outbox,
    ) -> ControlFlow<Vec<Range<Seq>>, RepairMessage> {
        if !matches!(message, RepairMessage::Cursor(_) | RepairMessage::Ask { .. }) {
            return ControlFlow::Continue(message);
        }
        let Some(peer) = routes.peer(link) else { return ControlFlow::Break(Vec::new()) };
        let child = self.children.entry(link).or_insert_with(|| Downlink::new(link));
        if !child.affords(&message, routes, out.now) {
            out.count(Counter::Throttled, 1);
            return ControlFlow::Break(Vec::new());
        }
        let before = RangeSet::from_iter(child.holes.iter().map(|hole| hole.seqs.clone()));
        if let RepairMessage::Cursor(cursor) = message {
            let current = heads.known(routes).held.end.saturating_sub(2 * routes.near_the_head());
            child.restate(cursor, current, peer, &mut self.packer, out);
        } else if let RepairMessage::Ask { ask, framed } = message {
            child.ask(ask, framed, routes, out);
        }
        ControlFlow::Break(
            child.holes.iter().flat_map(|hole| before.gaps(&hole.seqs)).take(MAX_HOLES).collect(),
        )
    }

    /// A link came up or went down, which ends its cursor.
    pub fn link(&mut self, link: LinkId) {
        self.children.remove(&link);
    }

    /// What all children want and have not been sent.
    pub fn holes(&self) -> impl Iterator<Item = (LinkId, &Want)> {
        self.children.iter().flat_map(|(&link, child)| child.holes.iter().map(move |hole| (link, hole)))
    }

    pub fn holes_of(&self, link: LinkId) -> &[Want] {
        self.children.get(&link).map_or(&[], |child| &child.holes)
    }

    /// Sends each child as much as its link takes. Some get `parts` in place of batches that the store lacks.
    pub fn serve(
        &mut self,
        store: &mut Store<Held>,
        parts: impl Fn(LinkId) -> bool,
        routes: &Routes,
        out: &mut Outbox,
    ) {
        let has_work = self.holes().any(|(_, hole)| hole.class >= Class::Backlog);
        let is_busy = self.busy.update(has_work, out);
        let answers = if self.burst.0 < out.now { BURST_ANSWERS } else { self.burst.1 };
        let pass = &mut Pass { store, packer: &mut self.packer, routes, is_busy, answers };
        let mut waiting =
            Vec::from_iter(self.children.iter_mut().filter(|(_, child)| !child.holes.is_empty()));
        let first = waiting.partition_point(|&(&link, _)| Some(link) <= self.last_served);
        waiting.rotate_left(first);
        for (&link, child) in waiting {
            let had_answers = pass.answers > 0;
            child.serve(pass, parts(link), out);
            if had_answers && pass.answers == 0 {
                self.last_served = Some(link);
            }
            if cfg!(debug_assertions) {
                child.check();
            }
        }
        self.burst = (out.now, pass.answers);
        self.packer.end_pass();
    }

    /// What the store lacks of what each child will need next. All of them together are fetched for about `room` batches ahead.
    /// One that takes them as they come needs no room for them, so it gets what it can take in two round trips besides.
    /// It refuses what a restart of the log has given up, and leaves alone what lies far beyond the log's end.
    pub fn lacks(
        &mut self,
        store: &Store<Held>,
        room: u64,
        heads: &Heads,
        routes: &Routes,
        out: &mut Outbox,
    ) -> Vec<Reader> {
        let void = self
            .holes()
            .flat_map(|(link, hole)| heads.voids().iter().map(move |void| (link, overlap(void, &hole.seqs))));
        self.refuse(void.filter(|(_, seqs)| !seqs.is_empty()).collect(), out);
        let (now, within) = (out.now, 0..heads.known(routes).held.end.saturating_add(routes.most_wanted()));
        let children = self.children.iter().filter(|(_, child)| !child.holes.is_empty());
        let share = (room / children.clone().count().max(1) as u64).max(MAX_FLIGHT_GENERATIONS as u64);
        let reader = |(&link, child): (&LinkId, &Downlink)| {
            let mut left = (share + child.pace(routes, now)).min(routes.most_wanted());
            let holes = child.holes.iter().map(|hole| hole.of(overlap(&hole.seqs, &within)));
            let next = holes.filter(|hole| !hole.seqs.is_empty()).map_while(|hole| {
                let some = count(&hole.seqs).min(left);
                left -= some;
                (some > 0).then(|| hole.of(hole.seqs.start..hole.seqs.start + some))
            });
            let wants = next.flat_map(|hole| store.gaps(hole.seqs.clone()).map(move |gap| hole.of(gap)));
            let expires = child.holes.iter().any(|hole| hole.class == Class::Expiring);
            Reader {
                owner: Owner::Link(link),
                weight: if expires { EXPIRING_WEIGHT } else { 1.0 },
                wants: wants.take(MAX_HOLES).collect(),
            }
        };
        children.map(reader).collect()
    }

    /// Tells children that these runs cannot be had.
    pub fn refuse(&mut self, runs: Vec<(LinkId, Range<Seq>)>, out: &mut Outbox) {
        for (link, runs) in by_link(runs) {
            self.children.entry(link).and_modify(|child| child.refuse(runs, out));
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.children.values().filter(|child| !child.holes.is_empty()).filter_map(|child| child.due).min()
    }
}
