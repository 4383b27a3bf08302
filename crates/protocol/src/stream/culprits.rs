//! Finds who made the errors that a stream's lane has corrected outside a receiver's live decoder.

use std::collections::VecDeque;

use bytes::Bytes;
use rankcast_carry::MissingPlan;
use rankcast_evidence::{Tainted, Terms, TrailAuditor};
use rankcast_order::{Corrected, SpoiledPart};
use rankcast_topology::{Hash, Role};
use rankcast_wire::{Budget, Generation, Identity, Lane};

use super::plans::Plans;
use crate::{Note, Output, mesh::docket::takes_proofs_under};

/// Requests a second for the plans that audits need. They spend a link's quota for plans, of which this is a tenth, and a plan
/// that finds it empty is dropped.
const PLAN_REQUESTS: f64 = 5.0;
/// The trails that may wait for their plans, each with its batch: more than the 20 that must name a liar, in 4 MiB at most.
const MOST_WAITING: usize = 32;

/// It remembers whom it has convicted. Start a new one with each topology, since proofs that rest on a former
/// operator may have to be made again.
pub struct Culprits {
    auditor: TrailAuditor,
    plan_requests: Budget,
    /// Oldest first.
    awaiting_plan: VecDeque<Corrected>,
}

impl Default for Culprits {
    fn default() -> Self {
        Self {
            auditor: TrailAuditor::default(),
            plan_requests: Budget::new(PLAN_REQUESTS, 1),
            awaiting_plan: VecDeque::new(),
        }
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

    pub fn stored(&mut self, corrected: Corrected, me: &Identity, plans: &mut Plans, out: &mut Output) {
        let Corrected { batch, rank, trail } = &corrected;
        if let Some(tainted) = tainted(batch.clone(), *rank, trail.clone(), plans) {
            return self.audit(&tainted, me, plans, out);
        }
        // No plans flow to a standby.
        self.ask_for_plan(batch.header().plan, me, plans, out);
        if self.awaiting_plan.len() == MOST_WAITING {
            self.awaiting_plan.pop_front();
        }
        self.awaiting_plan.push_back(corrected);
    }

    /// Audits the trails whose plans have come.
    pub fn resume(&mut self, me: &Identity, plans: &mut Plans, out: &mut Output) {
        for corrected in std::mem::take(&mut self.awaiting_plan) {
            match plans.get(corrected.batch.header().plan) {
                Some(_) => self.stored(corrected, me, plans, out),
                None => self.awaiting_plan.push_back(corrected),
            }
        }
    }

    fn ask_for_plan(&mut self, hash: Hash, me: &Identity, plans: &mut Plans, out: &mut Output) {
        if self.plan_requests.take(out.io.now, 1) {
            let relays = me.mesh.neighbours(me.node).iter().filter(|far| far.role == Role::Relay);
            plans.follow_up(
                relays.map(|far| MissingPlan { hash, link: far.link }).collect(),
                Vec::new(),
                out,
            );
        }
    }

    pub fn part(&mut self, part: SpoiledPart, me: &Identity, plans: &mut Plans, out: &mut Output) {
        let (SpoiledPart { link, sender, batch, rank, root, trail }, hash) =
            (&part, part.batch.header().plan);
        match tainted(batch.clone(), *rank, trail.clone(), plans) {
            // A node that was away has missed plans. With this one, it can judge the parts that follow.
            None => self.ask_for_plan(hash, me, plans, out),
            Some(tainted) if tainted.is_signed_for(*root) => self.audit(&tainted, me, plans, out),
            Some(_) => out.notes.push((Lane::Mesh, Note::Distrust(*link, *sender))),
        }
    }
}

fn tainted(batch: Generation, rank: usize, trail: Bytes, plans: &Plans) -> Option<Tainted> {
    let terms = Terms::new(batch.header().clone(), plans.for_audit(batch.header().plan)?.clone())?;
    Some(Tainted { terms, batch, rank, trails: vec![trail] })
}
