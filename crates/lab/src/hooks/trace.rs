//! Notes when a sample of the batches passes a node, and what let each go on. `scripts/where_the_time_goes.py` reads that.

use std::sync::{Arc, Mutex};

use rankcast_carry::Parcel;
use rankcast_dilation::uncharged;
use rankcast_protocol::{Input, Machine, Output};
use rankcast_topology::{LinkId, Mesh, NodeId};
use rankcast_wire::{
    Action, Counter, Identity, Lane, Seq, Time,
    api::{Answer, Delivery, Reply},
};

use crate::records::{Cause, Mark, Micros, Passage, Stamped, is_traced};

/// One node's marks that have not been saved. Clones share them.
#[derive(Clone, Default)]
pub struct Trace(Arc<Mutex<Vec<Stamped<Mark>>>>);

impl Trace {
    pub fn wrap(&self, identity: &Identity, lane: Lane, machine: Box<dyn Machine>) -> Box<dyn Machine> {
        let Lane::Stream(stream) = lane else { return machine };
        let (mesh, stream) = (identity.mesh.clone(), identity.mesh.stream_name(stream));
        Box::new(Traced { machine, trace: self.clone(), mesh, node: identity.node, stream })
    }

    pub fn take(&self) -> Vec<Stamped<Mark>> {
        std::mem::take(&mut self.0.lock().expect("no holder panics"))
    }
}

struct Traced {
    machine: Box<dyn Machine>,
    trace: Trace,
    mesh: Mesh,
    node: NodeId,
    stream: String,
}

/// The number of a batch that an action delivers, if that is one of the sample.
fn delivered(action: &Action) -> Option<Seq> {
    let Action::Reply(Reply { answer: Answer::Delivery(Delivery::Batch { batch, .. }), .. }) = action else {
        return None;
    };
    Some(batch.seq()).filter(|&seq| is_traced(seq))
}

impl Traced {
    fn neighbour(&self, link: LinkId) -> String {
        self.mesh.neighbour(self.node, link).map_or_else(String::new, |far| self.mesh.node_name(far.node))
    }

    /// The flights whose manifests these actions send, and the batches that they deliver.
    fn passages<'a>(&self, actions: impl Iterator<Item = &'a Action>) -> Vec<Passage> {
        let mut passages = Vec::new();
        for action in actions {
            passages.extend(delivered(action).map(|seq| Passage::Decoded { seq }));
            let Action::Frames { link, frames, .. } = action else { continue };
            let manifest = Vec::from_iter(frames.iter().filter(|it| Parcel::is_manifest(it)).cloned());
            let header = Parcel::parse(&manifest).and_then(|parcel| parcel.label.header.peek().ok());
            let Some(seqs) = header.map(|header| header.seqs()) else { continue };
            match passages.last_mut() {
                Some(Passage::Sent { first, to, .. }) if *first == seqs.start => {
                    to.push(self.neighbour(*link))
                }
                _ => passages.push(Passage::Sent {
                    first: seqs.start,
                    next: seqs.end,
                    to: vec![self.neighbour(*link)],
                }),
            }
        }
        passages
    }
}

impl Machine for Traced {
    fn handle(&mut self, input: Input, out: &mut Output) {
        let (cause, link) = match &input {
            Input::Frames { link, .. } => (Cause::Frames, Some(*link)),
            Input::Message { link, .. } => (Cause::Message, Some(*link)),
            Input::Tick => (Cause::Timer, None),
            Input::Request(_) => (Cause::Client, None),
            _ => (Cause::Other, None),
        };
        let (earlier, flights) = (out.io.actions.len(), out.io.counters[Counter::Flights]);
        self.machine.handle(input, out);
        let (actions, closed) =
            (out.io.actions.iter().skip(earlier), out.io.counters[Counter::Flights] - flights);
        if closed == 0
            && !actions.clone().any(|it| matches!(it, Action::Frames { .. }) || delivered(it).is_some())
        {
            return;
        }
        // Reading the node's clock has a dilated thread pay for the work that it has just done.
        let at = (out.io.wall + rankcast_node::now().since(out.io.now).as_micros() as u64) as Micros;
        uncharged(|| {
            let passages = (0..closed).map(|_| Passage::Closed).chain(self.passages(actions));
            let marks = passages.map(|passage| {
                let (stream, from) = (self.stream.clone(), link.map(|link| self.neighbour(link)));
                Stamped { at, what: Mark { stream, began_us: out.io.wall as Micros, cause, from, passage } }
            });
            self.trace.0.lock().expect("no holder panics").extend(marks);
        });
    }

    fn deadline(&self) -> Option<Time> {
        self.machine.deadline()
    }
}
