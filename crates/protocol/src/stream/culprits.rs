//! Finds who made the errors that a stream's lane has corrected outside a receiver's live decoder.

use bytes::Bytes;
use rankcast_carry::MissingPlan;
use rankcast_evidence::{Tainted, Terms, TrailAuditor};
use rankcast_order::{Corrected, SpoiledPart};
use rankcast_topology::Role;
use rankcast_wire::{Budget, Generation, Identity, Lane};

use super::plans::Plans;
use crate::{Note, Output, mesh::docket::takes_proofs_under};

/// Requests a second for the plans of parts. They spend a link's quota for plans, of which this is a tenth, and a plan
/// that finds it empty is dropped.
const PLAN_REQUESTS: f64 = 5.0;

/// It remembers whom it has convicted. Start a new one with each topology, since proofs that rest on a former
/// operator may have to be made again.
pub struct Culprits {
    auditor: TrailAuditor,
    plan_requests: Budget,
}

impl Default for Culprits {
    fn default() -> Self {
        Self { auditor: TrailAuditor::default(), plan_requests: Budget::new(PLAN_REQUESTS, 1) }
    }
}

impl Culprits {
    pub fn audit(&mut self, tainted: &Tainted, me: &Identity, plans: &mut Plans, out: &mut Output) {
        // Nobody would take the proof, and the liar would count as convicted here.
        if !takes_proofs_under(&me.mesh, tainted.terms.plan().mesh.signer) {
            return;
        }
        let proofs = self.auditor.audit(tainted, &mut out.io);
        plans.follow_up(Vec::new(), proofs, out);
    }

    pub fn stored(
        &mut self,
        Corrected { batch, rank, trail }: Corrected,
        me: &Identity,
        plans: &mut Plans,
        out: &mut Output,
    ) {
        if let Some(tainted) = tainted(batch, rank, trail, plans) {
            self.audit(&tainted, me, plans, out);
        }
    }

    pub fn part(&mut self, part: SpoiledPart, me: &Identity, plans: &mut Plans, out: &mut Output) {
        let (SpoiledPart { link, sender, batch, rank, root, trail }, hash) =
            (&part, part.batch.header().plan);
        match tainted(batch.clone(), *rank, trail.clone(), plans) {
            None if !self.plan_requests.take(out.io.now, 1) => {}
            // A node that was away has missed plans. With this one, it can judge the parts that follow.
            None => {
                let relays = me.mesh.neighbours(me.node).iter().filter(|far| far.role == Role::Relay);
                plans.follow_up(
                    relays.map(|far| MissingPlan { hash, link: far.link }).collect(),
                    Vec::new(),
                    out,
                );
            }
            Some(tainted) if tainted.is_signed_for(*root) => self.audit(&tainted, me, plans, out),
            Some(_) => out.notes.push((Lane::Mesh, Note::Distrust(*link, *sender))),
        }
    }
}

fn tainted(batch: Generation, rank: usize, trail: Bytes, plans: &Plans) -> Option<Tainted> {
    let terms = Terms::new(batch.header().clone(), plans.get(batch.header().plan)?.clone())?;
    Some(Tainted { terms, batch, rank, trails: vec![trail] })
}
