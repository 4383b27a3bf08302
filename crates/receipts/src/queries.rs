//! The newest query that a node has heard, and the ways back to its writer.

use std::{collections::BTreeMap, time::Duration};

use rankcast_topology::{LinkId, Mesh, Rejected, Signed, StreamId, Verified};
use rankcast_wire::{Budget, Counter, Outbox, Time};

use crate::message::Query;

/// A query stands for three of the writer's renewals.
pub(crate) const QUERY_LIFE: Duration = Duration::from_secs(3);
/// With two ways back, neither a lost packet nor one bad relay holds a receipt up.
const WAYS: usize = 2;
/// Honest neighbours send false signatures only while a new key spreads, and then at most one for each query.
const FORGERIES_A_SECOND: u64 = 20;

#[derive(Default)]
pub(crate) struct Queries {
    /// With when it lapses. It is kept beyond that, so that no replay passes for news.
    newest: Option<(Verified<Query>, Time)>,
    /// The links that brought it, in order, and then those that brought only the one before. A neighbour passes a query
    /// on unless it had it from this node, so each has a way back of its own.
    ways: Vec<LinkId>,
    /// How many brought it.
    brought: usize,
    forgeries: BTreeMap<LinkId, Budget>,
}

impl Queries {
    /// Returns the query if it is true and new.
    pub fn take(
        &mut self,
        link: LinkId,
        signed: Signed<Query>,
        (mesh, stream): (&Mesh, StreamId),
        out: &mut Outbox,
    ) -> Option<Verified<Query>> {
        if let Some((newest, _)) = &self.newest {
            if *newest.signed() == signed {
                self.brought_by(link);
                return None;
            }
            signed.peek().ok().filter(|query| query.number > newest.number)?;
        }
        let signer = |query: &Query| {
            mesh.source_key(stream, query.writer)
                .filter(|_| (query.deployment, query.stream) == (mesh.deployment, stream))
        };
        let query = self.check(link, out, || signed.verify(signer))?;
        self.ways.truncate(std::mem::take(&mut self.brought));
        self.brought_by(link);
        self.newest = Some((query.clone(), out.now + QUERY_LIFE));
        Some(query)
    }

    /// Takes this node's own query.
    pub fn post(&mut self, query: Verified<Query>, now: Time) {
        (self.newest, self.ways, self.brought) = (Some((query, now + QUERY_LIFE)), Vec::new(), 0);
    }

    /// Checks a signature, unless the link has lately brought many false ones.
    pub fn check<T>(
        &mut self,
        link: LinkId,
        out: &mut Outbox,
        verify: impl FnOnce() -> Result<T, Rejected>,
    ) -> Option<T> {
        let forgeries =
            self.forgeries.entry(link).or_insert(Budget::new(FORGERIES_A_SECOND as f64, FORGERIES_A_SECOND));
        if !forgeries.has(out.now, 1) {
            out.count(Counter::Throttled, 1);
            return None;
        }
        let forged = |_: &Rejected| {
            forgeries.charge(out.now, 1);
            out.count(Counter::Malformed, 1);
        };
        verify().inspect_err(forged).ok()
    }

    fn brought_by(&mut self, link: LinkId) {
        if !self.ways[..self.brought].contains(&link) {
            self.ways.retain(|&way| way != link);
            self.ways.insert(self.brought, link);
            self.brought += 1;
        }
    }

    pub fn standing(&self, now: Time) -> Option<&Verified<Query>> {
        self.newest.as_ref().filter(|(_, lapses)| now < *lapses).map(|(query, _)| query)
    }

    /// The links to send letters on.
    pub fn ways(&self) -> &[LinkId] {
        &self.ways[..self.ways.len().min(WAYS)]
    }

    /// Every link that has lately brought a query.
    pub fn all_ways(&self) -> &[LinkId] {
        &self.ways
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.brought -= usize::from(self.ways[..self.brought].contains(&link));
        self.ways.retain(|&way| way != link);
    }

    /// Forgets a query whose key has been replaced, whatever number a thief gave it.
    pub fn set_mesh(&mut self, mesh: &Mesh) {
        self.newest
            .take_if(|(query, _)| mesh.source_key(query.stream, query.writer) != Some(query.signed_by()));
        self.forgeries.clear();
    }
}
