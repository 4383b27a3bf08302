//! Signs heads, as a source or a keeper.
//!
//! No node's own extent makes a fresh head: a keeper may lag, and a source may have been fenced without
//! knowing. So the signer polls a majority of the keepers after the nonces have arrived. One of those has
//! everything that was acknowledged by then.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankcast_topology::{Format, LinkId, NodeId, Role, SecretKey, Verified};
use rankcast_wire::{Epoch, Extent, Identity, Outbox, Time, Topic, encode};

use super::{head::MAX_NONCES, stops::Stops};
use crate::{
    Head, Nonce, Reading, Stamp,
    fetch::{Asked, refuse},
    message::HeadMessage,
    routes::Routes,
};

/// The least time from one poll to the next. Nonces that come meanwhile share a signature.
const POLL_SPACING: Duration = Duration::from_millis(5);
const POLL_LIFE: Duration = Duration::from_millis(500);

/// What a signer knows by itself.
#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    pub extent: &'a Extent,
    /// The epoch that it writes in, if it is the source.
    pub epoch: Option<Epoch>,
    /// Whether it is a keeper that counts toward a quorum.
    pub counts: bool,
}

/// A signer, and the nonces that wait for it.
pub(crate) struct Witness {
    key: SecretKey,
    /// Names its clock.
    run: u64,
    stops: Stops,
    waiting: Vec<(LinkId, Nonce)>,
    poll: Option<Poll>,
    /// The latest poll's number. It starts and moves at random, so that no answer from before a restart, or a restore, counts.
    polls: u64,
    next_poll: Time,
}

struct Poll {
    started: Time,
    nonces: Vec<(LinkId, Nonce)>,
    answers: BTreeMap<NodeId, (Extent, Option<Stamp>)>,
}

impl Witness {
    pub fn new(identity: &Identity) -> Self {
        let polls = identity.seed("polls").iter().fold(0, |number, &byte| number << 8 | u64::from(byte));
        Self {
            key: identity.key.clone(),
            run: polls,
            stops: Stops::default(),
            waiting: Vec::new(),
            poll: None,
            polls,
            next_poll: Time(0),
        }
    }

    /// Signs a heartbeat.
    pub fn heartbeat(&self, view: View, serial: u64, routes: &Routes, now: Time) -> Verified<Head> {
        Verified::sign(Head { serial, ..head(view, now, routes) }, &self.key)
    }

    /// A reading of its own clock.
    pub fn stamp(&self, time: Time) -> Stamp {
        Stamp { run: self.run, time, within_us: 0 }
    }

    pub fn take(&mut self, asked: Asked<Nonce>) {
        self.waiting.push((asked.link, asked.key));
    }

    /// Takes a keeper's answer to a poll.
    pub fn polled(&mut self, link: LinkId, number: u64, answer: (Extent, Option<Stamp>), routes: &Routes) {
        let keeper = routes.peer(link).filter(|peer| peer.role == Role::Keeper && number == self.polls);
        if let (Some(poll), Some(keeper)) = (&mut self.poll, keeper) {
            poll.answers.insert(keeper.node, answer);
        }
    }

    /// Ends the poll if it can, and starts the next. With no `view`, it refuses every nonce.
    pub fn pump(&mut self, view: Option<View>, routes: &Routes, out: &mut Outbox) {
        let Some(view) = view else {
            let polled = self.poll.take().into_iter().flat_map(|poll| poll.nonces);
            return refuse(polled.chain(self.waiting.drain(..)), out);
        };
        let majority = routes.declared().map_or(usize::MAX, |stream| stream.keepers.len() / 2 + 1);
        if let Some(poll) =
            self.poll.take_if(|poll| poll.answers.len() + usize::from(view.counts) >= majority)
        {
            self.answer(poll, view, routes, out);
        } else if let Some(poll) = self.poll.take_if(|poll| out.now >= poll.started + POLL_LIFE) {
            refuse(poll.nonces, out);
        }
        if self.poll.is_none() && !self.waiting.is_empty() && out.now >= self.next_poll {
            self.polls = self.polls.wrapping_add(1).wrapping_add(out.entropy.draw() as u64);
            for (link, _) in routes.peers().filter(|(_, peer)| peer.role == Role::Keeper) {
                out.send(link, Topic::Head, &HeadMessage::Poll(self.polls));
            }
            let nonces = std::mem::take(&mut self.waiting);
            self.poll = Some(Poll { started: out.now, nonces, answers: BTreeMap::new() });
            self.next_poll = out.now + POLL_SPACING;
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        match &self.poll {
            Some(poll) => Some(poll.started + POLL_LIFE),
            None => (!self.waiting.is_empty()).then_some(self.next_poll),
        }
    }

    fn answer(&mut self, poll: Poll, view: View, routes: &Routes, out: &mut Outbox) {
        // The earliest reading that follows every nonce gives receivers the tightest bound on ages.
        let mut merged = head(view, poll.started, routes);
        let mut stamps = Vec::from_iter(view.epoch.is_none().then(|| self.stamp(poll.started)));
        let within_us = u32::try_from(out.now.since(poll.started).as_micros()).unwrap_or(u32::MAX);
        for (extent, stamp) in poll.answers.into_values() {
            stamps.extend(stamp.map(|stamp| Stamp { within_us, ..stamp }));
            merged.extent.oldest = merged.extent.oldest.max(extent.oldest);
            if extent.next > merged.extent.next {
                (merged.extent.next, merged.extent.voids) = (extent.next, extent.voids);
            }
        }
        if routes.mesh.format >= Format::Three {
            if view.epoch.is_some() && !stamps.is_empty() {
                merged.stops = self.stops.polled(&stamps, poll.started, routes.mesh.retention).into();
            }
            merged.stamps = stamps;
        }
        for asked in poll.nonces.chunks(MAX_NONCES) {
            let nonces = asked.iter().map(|&(_, nonce)| nonce).collect();
            let fresh = Verified::sign(Head { nonces, ..merged.clone() }, &self.key);
            let bytes = encode(&HeadMessage::Fresh(fresh.signed().clone()));
            for link in asked.iter().map(|&(link, _)| link).collect::<BTreeSet<_>>() {
                out.send_bytes(link, Topic::Head, bytes.clone());
            }
        }
    }
}

fn head(view: View, time: Time, routes: &Routes) -> Head {
    Head {
        deployment: routes.mesh.deployment,
        stream: routes.stream,
        signer: routes.node,
        serial: 0,
        clock: view.epoch.map(|epoch| Reading { epoch, time }),
        extent: view.extent.clone(),
        nonces: Vec::new(),
        stamps: Vec::new(),
        stops: Vec::new(),
    }
}
