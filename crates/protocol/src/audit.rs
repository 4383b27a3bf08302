//! A receiver's audit lane: runs the auditor, and tells the other lanes what it finds.

use std::collections::BTreeMap;

use rankcast_evidence::{Auditor, Verdict};
use rankcast_topology::{NodeId, all_operators};
use rankcast_wire::{Budget, Event, Identity, Lane, Time};

use crate::{Input, Machine, Note, Output, lanes, mesh::docket::takes_proofs_under};

pub struct AuditLane {
    me: Identity,
    auditor: Auditor,
    unverifiable: BTreeMap<NodeId, Budget>,
}

impl AuditLane {
    pub fn new(me: &Identity) -> Self {
        Self { me: me.clone(), auditor: Auditor::new(me), unverifiable: BTreeMap::new() }
    }

    fn tell(&mut self, verdicts: impl IntoIterator<Item = Verdict>, out: &mut Output) {
        for verdict in verdicts {
            match verdict {
                Verdict::Proof { proof, terms, conviction } => {
                    if !takes_proofs_under(&self.me.mesh, terms.plan().mesh.signer) {
                        self.auditor.forget(|key| key == conviction.key);
                    }
                    out.notes.push((Lane::Mesh, Note::Proof(Box::new((*proof, terms.plan().clone())))))
                }
                Verdict::HeldProof { proof, terms } => {
                    out.notes.push((Lane::Mesh, Note::HeldProof(Box::new((*proof, terms.plan().clone())))))
                }
                Verdict::Sighting(sighting) => out.notes.push((Lane::Mesh, Note::Sighting(sighting))),
                Verdict::Distrust { link, key } => {
                    let told =
                        lanes(&self.me.mesh, self.me.node).into_iter().filter(|&lane| lane != Lane::Audit);
                    out.notes.extend(told.map(|lane| (lane, Note::Distrust(link, key))));
                }
                Verdict::Unverifiable { relay } => {
                    out.notes.push((Lane::Mesh, Note::Unverifiable));
                    if self.unverifiable.entry(relay).or_insert(Budget::new(0.05, 1)).take(out.io.now, 1) {
                        out.io.event(Event::Unverifiable { relay: self.me.mesh.node_name(relay) });
                    }
                }
            }
        }
    }
}

impl Machine for AuditLane {
    fn handle(&mut self, input: Input, out: &mut Output) {
        match input {
            Input::Note(Note::Audit(job)) => self.auditor.submit(*job, &mut out.io),
            Input::Note(Note::Convicted(key)) => self.auditor.convicted(key),
            Input::Topology(mesh) => {
                // Proofs that no other node would take any more must be made again.
                let before = std::mem::replace(&mut self.me.mesh, mesh);
                if all_operators(&before)
                    .chain([before.signer])
                    .any(|key| !takes_proofs_under(&self.me.mesh, key))
                {
                    self.auditor.forget(|_| true);
                }
            }
            Input::Message { link, bytes, .. } => {
                let verdict = self.auditor.message(link, &bytes, &mut out.io);
                self.tell(verdict, out);
            }
            Input::Tick => {
                let verdicts = self.auditor.tick(&mut out.io);
                self.tell(verdicts, out);
            }
            _ => {}
        }
    }

    fn deadline(&self) -> Option<Time> {
        self.auditor.deadline()
    }
}
