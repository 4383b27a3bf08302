//! Looks for a neighbour at an address that this node's topology does not list.
//!
//! A node with an old version may know only addresses that its neighbours have left. They still call it, from their new
//! ones. So a node tries one of its links that are down at the address that calls. The neighbour's key must answer,
//! and the link then carries only `Hello` and topologies.

use std::{collections::BTreeSet, net::SocketAddr, time::Duration};

use rankcast_link::Terms;
use rankcast_topology::{LinkId, Mesh, NodeId, Role};
use rankcast_wire::Time;

/// How long strays must have come to a node with a link down, before each try. Links that work are up well within that, and
/// whoever forges a sender's address gets a few handshakes sent there in that time at most.
const CUT_OFF: Duration = Duration::from_secs(3);
/// A try waits this long, and four round trips more, for the neighbour's `Hello`.
const PATIENCE: Duration = Duration::from_secs(3);
/// Then it waits this long for the version, which may be large and the link narrow.
const TRANSFER: Duration = Duration::from_secs(60);

/// One node's search, under one version.
#[derive(Default)]
pub(super) struct Search {
    /// The first stray since it last looked for a link to try.
    since: Option<Time>,
    /// The links that have been up since then. Their far ends may be cut off too, so they rule out no try of the others.
    up: BTreeSet<LinkId>,
    trial: Option<Trial>,
    /// How many there have been. Each takes the next link.
    tries: usize,
    /// Where a neighbour had no later version. It takes the link for a sound one, so that is not tried again.
    fruitless: Option<SocketAddr>,
}

struct Trial {
    terms: Terms,
    ends: Time,
    answered: bool,
}

/// Whether a link leads to the rest of the mesh. A receiver or a monitor may be cut off together with its relay.
fn leads_on(mesh: &Mesh, node: NodeId, link: LinkId) -> bool {
    mesh.neighbour(node, link).is_some_and(|far| !matches!(far.role, Role::Receiver | Role::Monitor))
}

impl Search {
    /// One of the topology's links is up.
    pub fn note_up(&mut self, link: LinkId) {
        self.up.extend(self.since.map(|_| link));
    }

    /// Notes a datagram that came by no open link. Returns whether a try begins.
    pub fn note_stray(&mut self, mesh: &Mesh, node: NodeId, route: [SocketAddr; 2], now: Time) -> bool {
        let [near, far] = route;
        if self.trial(now).is_some() || self.fruitless == Some(far) {
            return false;
        }
        if now < *self.since.get_or_insert(now) + CUT_OFF {
            return false;
        }
        self.since = None;
        let up = std::mem::take(&mut self.up);
        let links = Vec::from_iter(Terms::all(mesh, node).into_iter().filter(|terms| {
            terms.near == near && !up.contains(&terms.link) && leads_on(mesh, node, terms.link)
        }));
        if links.is_empty() || mesh.links.values().flat_map(|link| &link.ends).any(|end| end.address == far) {
            return false;
        }
        let terms = Terms { far, ..links[self.tries % links.len()].clone() };
        self.tries += 1;
        self.trial = Some(Trial { ends: now + PATIENCE + 4 * terms.round_trip, terms, answered: false });
        true
    }

    /// The neighbour has said whether it holds a later version.
    pub fn hear(&mut self, is_ahead: bool) {
        if !is_ahead {
            self.fruitless = self.trial.take().map(|trial| trial.terms.far).or(self.fruitless);
        } else if let Some(trial) = self.trial.as_mut().filter(|trial| !trial.answered) {
            (trial.ends, trial.answered) = (trial.ends + TRANSFER, true);
        }
    }

    /// The link that is being tried, and until when.
    pub fn trial(&self, now: Time) -> Option<(&Terms, Time)> {
        self.trial.as_ref().filter(|trial| now < trial.ends).map(|trial| (&trial.terms, trial.ends))
    }
}

#[cfg(test)]
mod tests {
    use rankcast_topology::Sample;

    use super::*;

    /// The seconds of a minute at which a try begins, with a stray from `far` in each.
    fn tries(
        far: impl Fn(&Terms) -> SocketAddr,
        each_second: impl Fn(&mut Search, &Mesh, &Terms),
    ) -> Vec<u64> {
        let mesh = Sample::new().stream("s", &["r"]).receiver("x", &["r"]).mesh();
        let (node, mut search) = (mesh.node_named("x").unwrap(), Search::default());
        let link = &Terms::all(&mesh, node)[0];
        let begins = |&second: &u64| {
            each_second(&mut search, &mesh, link);
            search.note_stray(&mesh, node, [link.near, far(link)], Time(second * 1_000_000))
        };
        (0..60).filter(begins).collect()
    }

    #[test]
    fn only_a_node_that_is_cut_off_tries_an_unlisted_address_and_not_again_where_nothing_was_newer() {
        let unlisted = |link: &Terms| SocketAddr::new(link.far.ip(), 9);
        assert!((5..=10).contains(&tries(unlisted, |_, _, _| {}).len()));
        assert_eq!(tries(unlisted, |search, _, it| search.note_up(it.link)), [0; 0]);
        assert_eq!(tries(|link| link.far, |_, _, _| {}), [0; 0]);
        assert_eq!(tries(unlisted, |search, _, _| search.hear(false)), [3]);
        assert_eq!(tries(unlisted, |search, _, _| search.hear(true)), [3]);
    }
}
