//! The receiver's auditor, with a witness at each relay.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankcast_evidence::{
    Auditor, Job, Proof, Verdict, Witness,
    fetch::{Message, Want},
};
use rankcast_topology::{NodeId, StreamId};
use rankcast_wire::{Action, Event, Lane, Outbox};

use crate::{
    flight::Flight,
    grid::{Grid, node},
};

pub struct Desk<'a> {
    grid: &'a Grid,
    pub auditor: Auditor,
    pub out: Outbox,
    /// A relay with none neither answers nor forwards.
    witnesses: BTreeMap<NodeId, Witness>,
    pub verdicts: Vec<Verdict>,
    /// How often a request for a sketch has crossed a link.
    pub sketches_asked: usize,
}

impl<'a> Desk<'a> {
    pub fn new(grid: &'a Grid, silent: &[&str]) -> Self {
        let relays = grid.stages[1..].iter().map(|stage| node(stage)).filter(|relay| !silent.contains(relay));
        let witnesses = relays.map(|relay| grid.identity(relay)).map(|me| (me.node, Witness::new(&me)));
        let (auditor, out) = (Auditor::new(&grid.identity("x")), Outbox::new(Lane::Audit));
        Self { grid, auditor, out, witnesses: witnesses.collect(), verdicts: Vec::new(), sketches_asked: 0 }
    }

    /// Audits one generation of a flight that has just gone by.
    pub fn audit(&mut self, flight: &Flight, job: Job) {
        for (stage, variants) in self.grid.plan.plan.whole().stages.iter().zip(&flight.variants) {
            if let Some(witness) = self.witnesses.get_mut(&stage.node) {
                variants.iter().for_each(|variant| witness.keep(variant.sent.clone(), &mut self.out));
            }
        }
        self.auditor.submit(job, &mut self.out);
        self.wait(Duration::from_millis(100));
    }

    /// Lets time pass, and every message arrive.
    pub fn wait(&mut self, span: Duration) {
        self.out.now = self.out.now + span;
        let (mesh, x) = (&self.grid.plan.mesh, self.grid.identity("x").node);
        let mut actions = Vec::new();
        loop {
            self.verdicts.extend(self.auditor.tick(&mut self.out));
            actions.extend(self.out.actions.drain(..).map(|action| (x, action)));
            match actions.pop() {
                Some((_, Action::Event(event))) => assert!(matches!(event, Event::EntryLinks { .. })),
                Some((_, Action::Message { link, lane: Lane::Audit, bytes, .. })) => {
                    self.verdicts.extend(self.auditor.message(link, &bytes, &mut self.out));
                }
                Some((from, Action::Message { link, bytes, .. })) => {
                    let asks = matches!(
                        Message::read(&bytes),
                        Some(Message::Ask(_, Want::Packets { sketch: Some(_), .. }))
                    );
                    self.sketches_asked += usize::from(asks);
                    let to = mesh.neighbour(from, link).unwrap().node;
                    let mut out = Outbox { now: self.out.now, ..Outbox::new(Lane::Stream(StreamId(0))) };
                    self.witnesses.entry(to).and_modify(|witness| witness.message(link, &bytes, &mut out));
                    actions.extend(out.actions.into_iter().map(|action| (to, action)));
                }
                Some((_, action)) => panic!("an auditor has no use for {action:?}"),
                None => return,
            }
        }
    }

    pub fn proofs(&self) -> Vec<Proof> {
        let proof = |verdict: &Verdict| match verdict {
            Verdict::Proof { proof, .. } => Some(Proof::clone(proof)),
            _ => None,
        };
        self.verdicts.iter().filter_map(proof).collect()
    }

    /// The relays that its proofs convict.
    pub fn convicted(&self) -> BTreeSet<String> {
        convicted(self.grid, &self.proofs())
    }

    /// The relays that it named with no proof.
    pub fn witnessed(&self) -> BTreeSet<String> {
        let named = |verdict: &Verdict| match verdict {
            Verdict::Distrust { key, .. } => {
                self.grid.plan.mesh.nodes.values().find(|node| node.key == *key).map(|node| node.name.clone())
            }
            _ => None,
        };
        self.verdicts.iter().filter_map(named).collect()
    }
}

/// Checks proofs as any other node would.
pub fn convicted(grid: &Grid, proofs: &[Proof]) -> BTreeSet<String> {
    let verify = |proof| Proof::decode(&rankcast_wire::encode(proof)).unwrap().verify(&grid.plan).unwrap();
    proofs.iter().map(|proof| grid.plan.mesh.node_name(verify(proof).node)).collect()
}

pub fn names(names: &[&str]) -> BTreeSet<String> {
    names.iter().map(|&name| name.to_owned()).collect()
}
