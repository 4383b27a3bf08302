//! Notes when a sample of the batches passes a node, and what let each go on. `scripts/where_the_time_goes.py` reads that.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::{Arc, Mutex, MutexGuard},
};

use rankcast_carry::Parcel;
use rankcast_dilation::uncharged;
use rankcast_link::Kind;
use rankcast_protocol::{Input, Machine, Output};
use rankcast_topology::{LinkId, Mesh, NodeId, SEAL_BYTES};
use rankcast_wire::{
    Action, Counter, Identity, Lane, Seq, Time,
    api::{Answer, Delivery, Reply},
};

use crate::records::{Cause, Mark, Micros, Passage, Stamped, is_traced};

/// Shorter frames are not counted, as a link makes some of its own.
const LEAST_FRAME: usize = 100;

/// One node's marks that have not been saved. Clones share them.
#[derive(Clone, Default)]
pub struct Trace(Arc<Mutex<Notes>>);

#[derive(Default)]
struct Notes {
    marks: Vec<Stamped<Mark>>,
    queues: BTreeMap<(LinkId, Lane), Queue>,
}

/// A lane's frames leave a link in their order, so counting both tells whose a datagram is. Frames that are shed spoil that.
#[derive(Default)]
struct Queue {
    offered: usize,
    sent: usize,
    flights: VecDeque<Leaving>,
}

/// A flight whose last frame has yet to leave.
struct Leaving {
    frames: Range<usize>,
    mark: Mark,
    /// The wall clock less the node's.
    offset: Micros,
}

/// Hears of what leaves on one link.
pub struct Tap(Trace, LinkId);

impl Tap {
    /// A batch was sealed by `now`, and has `passed` the node's card then.
    pub fn sent(&self, batch: &[u8], segment: usize, now: Time, passed: Time) {
        for (kind, run) in rankcast_link::runs(batch, segment) {
            let Kind::Frames(lane) = kind else { continue };
            let Notes { marks, queues } = &mut *self.0.notes();
            let Queue { sent, flights, .. } = queues.entry((self.1, lane)).or_default();
            *sent += run.chunks(segment.max(1)).filter(|it| it.len() >= LEAST_FRAME + SEAL_BYTES).count();
            for Leaving { mark, offset, .. } in flights.iter_mut().take_while(|it| it.frames.start < *sent) {
                if let Passage::Left { first_us, last_us, .. } = &mut mark.passage {
                    *last_us = now.0 as Micros + *offset;
                    first_us.get_or_insert(*last_us);
                }
            }
            while let Some(Leaving { mark, offset, .. }) = flights.pop_front_if(|it| it.frames.end <= *sent) {
                marks.push(Stamped { at: passed.0 as Micros + offset, what: mark });
            }
        }
    }
}

impl Trace {
    pub fn wrap(&self, identity: &Identity, lane: Lane, machine: Box<dyn Machine>) -> Box<dyn Machine> {
        let Lane::Stream(stream) = lane else { return machine };
        let (mesh, stream) = (identity.mesh.clone(), identity.mesh.stream_name(stream));
        Box::new(Traced { machine, trace: self.clone(), mesh, node: identity.node, stream })
    }

    pub fn take(&self) -> Vec<Stamped<Mark>> {
        std::mem::take(&mut self.notes().marks)
    }

    pub fn tap(&self, link: LinkId) -> Tap {
        Tap(self.clone(), link)
    }

    fn notes(&self) -> MutexGuard<'_, Notes> {
        self.0.lock().expect("no holder panics")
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

    /// The flights whose manifests these actions send, and the batches that they deliver. The flights get a second `mark` as they leave.
    fn passages<'a>(
        &self,
        actions: impl Iterator<Item = &'a Action>,
        mark: impl Fn(Passage) -> Mark,
        out: &Output,
    ) -> Vec<Passage> {
        let mut passages = Vec::new();
        for action in actions {
            passages.extend(delivered(action).map(|seq| Passage::Decoded { seq }));
            let Action::Frames { link, frames, .. } = action else { continue };
            let manifest = Vec::from_iter(frames.iter().filter(|it| Parcel::is_manifest(it)).cloned());
            let header = Parcel::parse(&manifest).and_then(|parcel| parcel.label.header.peek().ok());
            let mut notes = self.trace.notes();
            let Queue { offered, flights, .. } = notes.queues.entry((*link, out.io.lane)).or_default();
            let frames = *offered..*offered + frames.iter().filter(|it| it.len() >= LEAST_FRAME).count();
            *offered = frames.end;
            let Some(seqs) = header.map(|header| header.seqs()) else { continue };
            if seqs.clone().any(is_traced) {
                let (first, to) = (seqs.start, self.neighbour(*link));
                let mark = mark(Passage::Left { first, to, first_us: None, last_us: 0 });
                flights.push_back(Leaving {
                    frames,
                    mark,
                    offset: out.io.wall as Micros - out.io.now.0 as Micros,
                });
            }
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
            let mark = |passage| {
                let (stream, from) = (self.stream.clone(), link.map(|link| self.neighbour(link)));
                Mark { stream, began_us: out.io.wall as Micros, cause, from, passage }
            };
            let passages = (0..closed).map(|_| Passage::Closed).chain(self.passages(actions, mark, out));
            self.trace.notes().marks.extend(passages.map(|passage| Stamped { at, what: mark(passage) }));
        });
    }

    fn deadline(&self) -> Option<Time> {
        self.machine.deadline()
    }
}
