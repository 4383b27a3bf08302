//! A stream lane that costs nearly nothing, so that only the interface in front of it is timed.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use rankcast_node::Hooks;
use rankcast_protocol::{Input, Machine, Output};
use rankcast_topology::{Hash, StreamId};
use rankcast_wire::{
    Flight, FlightHeader, Hashed, Identity, Lane, MAX_FLIGHT_GENERATIONS, Seq, Tie, Ties, Time,
    api::{Answer, Delivery, Outcome, Publish, Reply, Request, Ticket},
};

/// The file in the deployment's folder with the batch that stand-ins deliver, and expect to be offered.
pub const PAYLOAD: &str = "payload";

pub fn hooks(grid: &Path) -> Hooks {
    let file = grid.join(PAYLOAD);
    let wrap = move |me: &Identity, lane, real| -> Box<dyn Machine> {
        let Lane::Stream(stream) = lane else { return real };
        let (me, file, readers) = (me.clone(), file.clone(), BTreeMap::new());
        Box::new(StandIn { me, stream, file, expected: Bytes::new(), readers })
    };
    Hooks { machine: Some(Box::new(wrap)), ..Hooks::default() }
}

struct StandIn {
    me: Identity,
    stream: StreamId,
    file: PathBuf,
    expected: Bytes,
    /// Each subscription's next number, and its batch.
    readers: BTreeMap<Ticket, (Seq, Hashed)>,
}

impl StandIn {
    fn deliver(&mut self, ticket: Ticket, credit: u32, out: &mut Output) {
        let Some((next, batch)) = self.readers.get_mut(&ticket) else { return };
        for batches in vec![batch.clone(); credit as usize].chunks(MAX_FLIGHT_GENERATIONS) {
            let header = FlightHeader {
                deployment: self.me.mesh.deployment,
                stream: self.stream,
                signer: self.me.node,
                epoch: 1,
                plan: Hash::default(),
                code: self.me.mesh.code,
                accepted: Time(0),
                wall: 0,
                first: *next,
                generations: Vec::new(),
                lineage: None,
                version: None,
                counts: None,
            };
            *next += batches.len() as u64;
            for batch in Flight::sign(header, batches.to_vec(), &self.me.key).batches() {
                let delivery = Delivery::Batch { batch, age: Some(Default::default()), stale: false };
                out.io.reply(Reply { ticket, answer: Answer::Delivery(delivery) });
            }
        }
    }
}

impl Machine for StandIn {
    fn handle(&mut self, input: Input, out: &mut Output) {
        let Input::Request(request) = input else { return };
        match request {
            Request::LastRequest { ticket, .. } => {
                self.expected = fs::read(&self.file).unwrap().into();
                out.io.reply(Reply { ticket, answer: Answer::LastRequest(Default::default()) })
            }
            Request::Publish { ticket, publish } => {
                assert!(publish.payload == self.expected);
                out.io.reply(Reply {
                    ticket,
                    answer: Answer::Outcome(Outcome::Committed(Some(publish.request))),
                });
            }
            Request::Subscribe { ticket, credit, .. } => {
                let (publisher, payload) = ("bench".into(), fs::read(&self.file).unwrap().into());
                let batch = Publish {
                    publisher,
                    request: 1,
                    resumes: false,
                    repeats: false,
                    epoch: None,
                    made: None,
                    valid_for_ms: None,
                    to: Default::default(),
                    payload,
                };
                self.readers.insert(ticket, (1, Hashed::new(batch)));
                let tie = Tie {
                    epochs: (1, 1),
                    floor: Time(0),
                    most: Time(0),
                    drawn: out.io.now,
                    lapses: Time::NEVER,
                };
                out.io.reply(Reply {
                    ticket,
                    answer: Answer::Ties(Ties { list: vec![tie], ..Ties::default() }),
                });
                out.io.reply(Reply { ticket, answer: Answer::Delivery(Delivery::Begin(1)) });
                self.deliver(ticket, credit, out);
            }
            Request::Credit { ticket, credit } => self.deliver(ticket, credit, out),
            Request::Unsubscribe { ticket } => drop(self.readers.remove(&ticket)),
            _ => {}
        }
    }

    fn deadline(&self) -> Option<Time> {
        None
    }
}
