//! A simulated publisher's waits for its receipts.

use std::{collections::BTreeMap, sync::Arc};

use rankcast_sim::World;
use rankcast_topology::{Mesh, NodeId, StreamId};
use rankcast_wire::{
    Lane, Seq,
    api::{Answer, Request, Ticket},
    receipt::Wait,
};

use crate::{
    load::CONFIRM_SLICE,
    records::{Micros, Published, SECOND},
};

/// The other clients' tickets are below this. Above it, the stream's id comes next.
const FIRST_TICKET: Ticket = 1 << 63;
/// How many waits the service keeps open for one call.
const OPEN: usize = 8192;
/// When an answer is overdue, and how long the next source is left alone after a failure.
const OVERDUE: Micros = CONFIRM_SLICE.as_micros() as Micros + SECOND / 4;
const BACK_OFF: Micros = SECOND / 20;

struct Unconfirmed {
    request: u64,
    seq: Seq,
    lacking: Arc<[NodeId]>,
}

pub struct Confirming {
    stream: StreamId,
    everyone: Arc<[NodeId]>,
    /// The one that is asked comes first.
    sources: Vec<NodeId>,
    /// By request.
    unasked: BTreeMap<u64, Unconfirmed>,
    /// With when.
    asked: BTreeMap<Ticket, (Micros, Unconfirmed)>,
    ticket: Ticket,
    resumes: Micros,
}

impl Confirming {
    pub fn new(mesh: &Mesh, stream: StreamId) -> Self {
        let (everyone, sources) = (mesh.receivers(stream).collect(), mesh.streams[&stream].sources.clone());
        let ((unasked, asked, resumes), ticket) =
            (Default::default(), FIRST_TICKET | Ticket::from(stream.0) << 48);
        Self { stream, everyone, sources, unasked, asked, ticket, resumes }
    }

    /// The place of the stream whose wait has this ticket.
    pub fn stream_of(ticket: Ticket) -> Option<usize> {
        Some((ticket.checked_sub(FIRST_TICKET)? >> 48) as usize)
    }

    pub fn committed(&mut self, request: u64, seq: Seq, source: NodeId) {
        while self.sources[0] != source {
            self.move_on();
        }
        self.unasked.insert(request, Unconfirmed { request, seq, lacking: self.everyone.clone() });
    }

    fn move_on(&mut self) {
        self.sources.rotate_left(1);
        self.unasked.extend(std::mem::take(&mut self.asked).into_values().map(|(_, it)| (it.request, it)));
    }

    pub fn tick(&mut self, world: &mut World, now: Micros) {
        if self.asked.values().next().is_some_and(|(at, _)| now > at + OVERDUE) {
            self.move_on();
        }
        while now >= self.resumes
            && self.asked.len() < OPEN
            && let Some((_, batch)) = self.unasked.pop_first()
        {
            let wait = Wait {
                seq: batch.seq,
                who: batch.lacking.clone(),
                is_for_all: Arc::ptr_eq(&batch.lacking, &self.everyone),
                beside_all: [].into(),
                sent_to: None,
                taken_by: None,
                replies: false,
                timeout: CONFIRM_SLICE,
            };
            self.ticket += 1;
            self.asked.insert(self.ticket, (now, batch));
            world.request(
                self.sources[0],
                Lane::Stream(self.stream),
                Request::Wait { ticket: self.ticket, wait },
            );
        }
    }

    /// Returns the line for the publisher's log, if the answer is news.
    pub fn answered(
        &mut self,
        ticket: Ticket,
        answer: Answer,
        mesh: &Mesh,
        now: Micros,
    ) -> Option<Published> {
        let (_, batch) = self.asked.remove(&ticket)?;
        let Answer::Waited(waited) = answer else {
            self.unasked.insert(batch.request, batch);
            self.resumes = now + BACK_OFF;
            self.move_on();
            return None;
        };
        let (request, lacking) = (batch.request, waited.ok()?.lacking);
        let names = || lacking.iter().map(|&node| mesh.node_name(node)).collect();
        let news =
            (lacking.len() < batch.lacking.len()).then(|| Published::Confirmed { request, lacking: names() });
        if !lacking.is_empty() {
            self.unasked.insert(request, Unconfirmed { lacking: lacking.into(), ..batch });
        }
        news
    }
}
