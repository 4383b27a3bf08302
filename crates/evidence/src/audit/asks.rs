//! An auditor's requests that are still open.

use std::collections::{BTreeMap, BTreeSet};

use rankcast_topology::{LinkId, NodeId};
use rankcast_wire::{Budget, Identity, Lane, Outbox, Time};

use super::{
    hold_off::{hold_off, span},
    lots::Lots,
};
use crate::{
    Terms,
    fetch::{Hold, Message, Route, Router, SHARE, Want, patience},
    statement::offsets,
};

#[derive(Debug)]
struct Ask<T> {
    holder: NodeId,
    route: Vec<LinkId>,
    /// The lowest cap on that route, in bits a second.
    narrowest: Option<u64>,
    /// The packets that it asks for.
    bytes: usize,
    until: Time,
    purpose: T,
}

/// Requests, each with what it is for. One takes a single answer, and only from the link that it left by, so
/// nobody can make the auditor check more than it asked for.
#[derive(Debug)]
pub(super) struct Asks<T> {
    node: NodeId,
    lots: Lots,
    router: Router,
    /// The milliseconds for which answers fill their share of capped links.
    room: Budget,
    open: BTreeMap<(u64, LinkId), Ask<T>>,
    /// Those of them that have yet to leave, by when they will and their ids.
    unsent: BTreeMap<(Time, u64), (LinkId, Lane, Message)>,
}

impl<T: Copy + PartialEq> Asks<T> {
    pub fn new(identity: &Identity) -> Self {
        Self {
            node: identity.node,
            lots: Lots::new(identity, "packet requests"),
            router: Router::default(),
            room: Budget::new(1_000.0, 1_000),
            open: BTreeMap::new(),
            unsent: BTreeMap::new(),
        }
    }

    /// A number that nobody else can foresee.
    pub fn draw(&mut self) -> u64 {
        self.lots.draw()
    }

    /// Asks a relay by each of its routes, which avoid the `shunned` where they can. One true answer is enough, so in a
    /// crowd the others are hedges, which leave only if the shortest is slow.
    pub fn send(
        &mut self,
        terms: &Terms,
        (holder, shunned): (NodeId, &BTreeSet<NodeId>),
        want: &Want,
        purpose: T,
        out: &mut Outbox,
    ) {
        let (mesh, lane) = (&terms.plan().mesh, Lane::Stream(terms.header().stream));
        let Want::Packets { generation, used, .. } = want;
        let bytes = offsets(used).count() * terms.shape(*generation).map_or(0, |shape| shape.packet_len());
        let mut routes = self.router.routes(mesh, self.node, holder, shunned);
        let (crowd, held) = (terms.plan().plan.sinks(), Hold::sure_time(mesh, holder, terms.header().stream));
        let (start, lead) = (out.now + hold_off(crowd, held / 3, self.draw()), span(crowd, held / 6));
        routes.sort_by_key(|route| patience(mesh, route));
        for (nth, route) in routes.into_iter().enumerate() {
            let at = if nth == 0 { start } else { start + lead };
            let (id, first, until) = (self.draw(), route[0], at + patience(mesh, &route));
            let ask = Message::Ask(Route { id, links: route.clone(), hop: 0 }, want.clone());
            self.unsent.insert((at, id), (first, lane, ask));
            let ends = route.iter().flat_map(|link| &mesh.links[link].ends);
            let narrowest = ends.filter_map(|end| end.capacity).min();
            self.open.insert((id, first), Ask { holder, route, narrowest, bytes, until, purpose });
        }
        self.flush(out);
    }

    pub fn flush(&mut self, out: &mut Outbox) {
        for (_, (link, lane, ask)) in self.unsent.extract_if(..=(out.now, u64::MAX), |_, _| true) {
            ask.send(link, lane, out);
        }
    }

    fn cancel_hedges(&mut self, purpose: T) {
        self.unsent.retain(|&(_, id), &mut (link, ..)| {
            self.open.extract_if((id, link)..=(id, link), |_, ask| ask.purpose == purpose).next().is_none()
        });
    }

    /// Whether answers have lately kept within their share of the links that they crossed.
    pub fn has_room(&self, now: Time) -> bool {
        self.room.has(now, 1)
    }

    /// Closes a request, and returns its purpose. `is_true` judges the answer, if that can still be done.
    pub fn answered(
        &mut self,
        id: u64,
        link: LinkId,
        (bytes, now): (usize, Time),
        is_true: impl FnOnce(T) -> Option<bool>,
    ) -> Option<T> {
        let Ask { holder, route, narrowest, purpose, .. } = self.open.remove(&(id, link))?;
        self.room.charge(now, share_millis(bytes, narrowest));
        match is_true(purpose) {
            Some(true) => {
                self.router.worked(holder, &route);
                self.cancel_hedges(purpose);
            }
            Some(false) => self.router.failed(holder, &route),
            None => {}
        }
        Some(purpose)
    }

    pub fn expire(&mut self, now: Time) {
        for (_, ask) in self.open.extract_if(.., |_, ask| ask.until <= now) {
            // A capped link may have had no room for it.
            self.room.charge(now, share_millis(ask.bytes, ask.narrowest));
            self.router.failed(ask.holder, &ask.route);
        }
    }

    pub fn purposes(&self) -> impl Iterator<Item = &T> {
        self.open.values().map(|ask| &ask.purpose)
    }

    pub fn deadline(&self) -> Option<Time> {
        self.open.values().map(|ask| ask.until).chain(self.unsent.keys().next().map(|&(at, _)| at)).min()
    }
}

/// For how long so many bytes fill the share of a link with this cap. It is a turn's worth at most, so that a huge false
/// answer cannot use up more.
fn share_millis(bytes: usize, cap: Option<u64>) -> u64 {
    (cap.map_or(0.0, |bits| 8_000.0 * bytes as f64 / (SHARE * bits as f64)) as u64).min(2_000)
}
