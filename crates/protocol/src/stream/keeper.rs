//! A keeper: holds the log, and serves repairs from it.

use rankcast_log::Served;
use rankcast_topology::StreamId;
use rankcast_wire::{Identity, Outbox, Time, Topic, earliest};

use super::bulletin::Bulletin;
use crate::{
    Input, Machine, Output,
    status::{State, StreamStatus},
};

/// The ticket of a read for a monitor. Those of repairs count up from 0.
const BACKFILL: u64 = u64::MAX;

pub struct Keeper {
    pub(super) log: rankcast_log::Keeper,
    pub(super) backfill: rankcast_history::Backfill,
    order: rankcast_order::Keeper,
    bulletin: Bulletin,
}

impl Keeper {
    pub fn new(me: &Identity, stream: StreamId) -> Self {
        Self {
            log: rankcast_log::Keeper::new(me, stream),
            backfill: rankcast_history::Backfill::new(&me.mesh, stream),
            order: rankcast_order::Keeper::new(me, stream),
            bulletin: Bulletin::new(stream),
        }
    }

    fn served(&mut self, served: Option<Served>, out: &mut Outbox) {
        match served {
            Some(Served { ticket: BACKFILL, flights }) => {
                self.backfill.read_done(&flights, flights.iter().map(|flight| flight.header().signer))
            }
            Some(Served { ticket, flights }) => self.order.read_done(ticket, &flights, out),
            None => {}
        }
    }

    pub(super) fn read_for_backfill(&mut self, out: &mut Outbox) {
        let served = self.backfill.next_read(out.now).and_then(|seqs| self.log.read(BACKFILL, seqs, out));
        self.served(served, out);
    }
}

impl Machine for Keeper {
    fn handle(&mut self, input: Input, out: &mut Output) {
        let io = &mut out.io;
        match input {
            Input::Message { link, topic: Topic::Log, bytes } => self.log.message(link, bytes, io),
            Input::Message { link, topic: topic @ (Topic::Head | Topic::Repair), bytes } => {
                self.order.message(link, topic, &bytes, io)
            }
            Input::Frames { link, frames } => self.log.frames(link, frames, io),
            Input::Disk(done) => {
                let served = self.log.disk(done, io);
                self.served(served, io);
            }
            Input::Link { link, up } => {
                self.log.link(link, up, io);
                self.order.link(link, up, io);
            }
            Input::Key(key) => {
                self.log.set_key(key.public());
                self.order.set_key(*key);
            }
            Input::Topology(mesh) => {
                self.backfill.set_mesh(&mesh);
                self.log.set_mesh(mesh.clone(), io);
                self.order.set_mesh(mesh, io);
            }
            Input::Memo(memo) => self.order.recall(&memo, io.now),
            Input::Tick => {
                self.log.tick(io);
                self.order.tick(io);
            }
            _ => {}
        }
        if let Some((question, insists)) = self.order.question() {
            let known = self.log.not_for(question.badge, question.first..question.end, insists);
            self.order.deny(known, |seq| self.log.history_before(seq), io);
        }
        self.order.set_stamp(self.log.stamp(), io);
        out.memo = self.order.memo(io.now).or(out.memo.take());
        let extent = self.log.extent();
        if let Some((extent, (vote, roll))) = extent.as_ref().zip(self.log.ballot()) {
            self.order.set_lost(self.log.lost(), self.log.away());
            self.order.set_addressed(self.log.has_addressed());
            self.order.set_roll(roll);
            self.order.set_due(self.log.due().unwrap_or(extent.oldest));
            self.order.set_extent(extent, self.log.history(), vote, io);
        }
        while let Some((served, signers)) = self.log.next_endorsed() {
            match served.ticket {
                BACKFILL => self.backfill.read_done(&served.flights, signers),
                _ => self.served(Some(served), io),
            }
        }
        while let Some(read) = self.order.next_read() {
            let served = self.log.read(read.ticket, read.seqs, io);
            self.served(served, io);
        }
        let now = io.now;
        let state = match self.log.counts() {
            true => State::Live,
            false if self.log.is_in_reserve(now) => State::Standby,
            false => State::Behind,
        };
        self.bulletin.post(
            || Some(StreamStatus { state, newest: extent.map_or(0, |extent| extent.next - 1), lag: 0 }),
            None,
            out,
        );
        self.bulletin.post_log(|| self.log.status(now), out);
    }

    fn deadline(&self) -> Option<Time> {
        earliest([self.log.deadline(), self.order.deadline(), self.bulletin.deadline()])
    }
}
