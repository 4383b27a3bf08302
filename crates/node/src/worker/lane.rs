//! One running lane, and the carrying out of what it asks.

use std::collections::{BTreeMap, VecDeque, btree_map::Entry};

use rankcast_protocol::{Input, Machine, Output};
use rankcast_wire::{
    Action, Counter, Counters, Entropy, Lane, Time,
    api::{Answer, Reply, Request, Ticket},
    disk,
};

use super::ports::Ports;
use crate::{
    clock,
    handle::{Callback, Caller},
    mailbox::{Class, Mail, NetMail},
    shared::{Shared, lock},
};

/// Notes are passed on unread, so these are guesses. One for the auditor holds a flight's packets.
const NOTE_BYTES: usize = 1 << 10;
const AUDIT_NOTE_BYTES: usize = 512 << 10;

pub(super) struct Running {
    /// Tells this start of the lane from earlier ones, whose disk results may still come.
    pub(super) start: u64,
    pub(super) callers: BTreeMap<Ticket, Caller>,
    machine: Box<dyn Machine>,
    out: Output,
    deadline: Option<Time>,
    disk: Vec<disk::Request>,
    /// Credit that callbacks have returned.
    credits: VecDeque<(Ticket, u32)>,
}

/// The same call gave the node its seed, and Linux does not fail it afterwards. Every nonce has that seed in it too.
fn system_entropy() -> u128 {
    let mut bytes = [0; 16];
    _ = getrandom::fill(&mut bytes);
    u128::from_le_bytes(bytes)
}

impl Running {
    pub(super) fn new(lane: Lane, machine: Box<dyn Machine>, start: u64) -> Self {
        let (callers, disk, credits) = Default::default();
        let mut out = Output::new(lane);
        out.io.entropy = Entropy::new(system_entropy);
        Self { start, callers, machine, out, deadline: None, disk, credits }
    }

    pub(super) fn deadline(&self) -> Option<Time> {
        self.deadline
    }

    pub(super) fn counters(&self) -> &Counters {
        &self.out.io.counters
    }

    pub(super) fn handle(&mut self, input: Input, shared: &Shared, ports: &mut Ports) {
        let mut next = Some(input);
        while let Some(input) = next {
            (self.out.io.now, self.out.io.wall) = (clock::now(), clock::wall());
            self.machine.handle(input, &mut self.out);
            if let Some(clock) = self.out.clock.take() {
                *lock(&shared.stream_clock) = clock;
            }
            if let (Some(memo), Lane::Stream(stream)) = (self.out.memo.take(), self.out.io.lane) {
                crate::memos::put(shared, stream, memo);
            }
            self.pass_notes(shared);
            let mut actions = std::mem::take(&mut self.out.io.actions);
            crate::wakes::gather(|| actions.drain(..).for_each(|action| self.act(action, shared, ports)));
            self.out.io.actions = actions;
            next = self
                .credits
                .pop_front()
                .map(|(ticket, credit)| Input::Request(Request::Credit { ticket, credit }));
        }
        if !self.disk.is_empty() {
            shared.disk.request(self.out.io.lane, self.start, std::mem::take(&mut self.disk));
        }
        self.deadline = self.machine.deadline();
    }

    fn pass_notes(&mut self, shared: &Shared) {
        for (lane, note) in self.out.notes.drain(..) {
            let bulky = lane == Lane::Audit && self.out.io.lane != Lane::Mesh;
            let (class, bytes) =
                if bulky { (Class::Audits, AUDIT_NOTE_BYTES) } else { (Class::Notes, NOTE_BYTES) };
            if !shared.mailbox(lane).offer(Mail::Input(lane, Input::Note(note)), class, bytes) {
                self.out.io.counters.add(Counter::NotesDropped, 1);
            }
        }
    }

    fn act(&mut self, action: Action, shared: &Shared, ports: &mut Ports) {
        let own = self.out.io.lane;
        match action {
            Action::Frames { link, frames } => {
                let Some(sender) = shared.placement.sender(link) else {
                    return ports.send(link, own, frames);
                };
                let (count, bytes) = (frames.len() as u64, frames.iter().map(|frame| frame.len()).sum());
                if !shared.mailboxes[sender].offer(Mail::Frames(link, own, frames), Class::Frames, bytes) {
                    self.out.io.count(Counter::FramesShed, count);
                }
            }
            Action::Message { link, lane, topic, bytes } => {
                let (len, mail) = (bytes.len(), Mail::Net(NetMail::Send { link, lane, topic, bytes }));
                // Only worker 0 knows which links linger, and the mesh lane answers on those too.
                let open = ports.is_up(link) || own == Lane::Mesh;
                if !(open && shared.mailboxes[0].offer(mail, Class::Messages, len)) {
                    self.out.io.count(Counter::MessagesDropped, 1);
                }
            }
            Action::Disk(request) => self.disk.push(request),
            Action::Reply(reply) => self.answer(reply),
            Action::Event(event) => shared.events.event(event),
            Action::Adopt(mesh) => shared.mailboxes[0].post(Mail::Net(NetMail::Adopt(mesh))),
        }
    }

    fn answer(&mut self, Reply { ticket, answer }: Reply) {
        let Entry::Occupied(mut caller) = self.callers.entry(ticket) else { return };
        let (
            Callback::Subscriber(callback),
            Answer::Delivery(_) | Answer::History(_) | Answer::Lease(_) | Answer::Ties(_) | Answer::ClockLost,
        ) = (&mut caller.get_mut().callback, &answer)
        else {
            return caller.remove().finish(answer);
        };
        match (callback(answer, self.out.io.now), self.credits.back_mut()) {
            (0, _) => {}
            (more, Some((last, credit))) if *last == ticket => *credit = credit.saturating_add(more),
            (more, _) => self.credits.push_back((ticket, more)),
        }
    }
}
