//! What a driver asks of a real machine.

use std::{
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use rankcast_driver::{Class, Datagrams, Host, Report, Route, Started};
use rankcast_link::{Link, Terms};
use rankcast_protocol::{Input, Machine, Output};
use rankcast_topology::{LinkId, Mesh};
use rankcast_wire::{
    Action, Counter, Counters, Entropy, Identity, Lane, Time,
    api::{Answer, Request},
};

use super::Thread;
use crate::{
    Unavailable, clock, consumers,
    mailbox::{DriverMail, Mail, NetMail},
    memos,
    net::{Net, Outlet},
    shared::lock,
};

/// The same call gave the node its seed, and Linux does not fail it afterwards. Every nonce has that seed in it too.
fn system_entropy() -> u128 {
    let mut bytes = [0; 16];
    _ = getrandom::fill(&mut bytes);
    u128::from_le_bytes(bytes)
}

impl Thread {
    fn net(&mut self) -> &mut Net {
        self.net.as_mut().expect("only worker 0 deals with links")
    }

    /// What the driver should hear of some mail, if anything.
    fn pass_on(&mut self, mail: Mail) -> Option<DriverMail> {
        let ask = |lane, request| Some(DriverMail::Input(lane, Input::Request(request)));
        match mail {
            Mail::Driver(mail) => Some(mail),
            Mail::Input(lane, input) => Some(DriverMail::Input(lane, input)),
            Mail::Call(lane, ticket, request, caller) => {
                let Some(callers) = self.callers.get_mut(&lane) else {
                    caller.finish(Answer::Failed(Unavailable::NoLane.to_string()));
                    return None;
                };
                callers.add(ticket, caller);
                ask(lane, request)
            }
            Mail::Credit(lane, ticket, unsent) => {
                ask(lane, Request::Credit { ticket, credit: unsent.swap(0, SeqCst) })
            }
            Mail::Read(lane, ticket, next) => {
                ask(lane, Request::Read { ticket, next: Some(next.swap(0, SeqCst)) })
            }
            Mail::Unsubscribe(lane, ticket) => self
                .callers
                .get_mut(&lane)?
                .remove(ticket)
                .then(|| ask(lane, Request::Unsubscribe { ticket }))?,
            Mail::Net(mail) => self.net().take(mail).map(DriverMail::Links),
        }
    }
}

impl Host<Arc<Outlet>> for Thread {
    fn now(&self) -> Time {
        clock::now()
    }

    fn wall(&self) -> u64 {
        clock::wall()
    }

    fn count(&mut self, counter: Counter, by: u64) {
        self.shared.count(counter, by);
    }

    fn totals(&self) -> Counters {
        self.shared.totals()
    }

    fn read(&mut self, socket: usize) -> Option<Datagrams> {
        self.reader.read(socket, &self.shared)
    }

    fn socket_room(&self, streams: usize) -> usize {
        self.reader.room(streams)
    }

    fn send(&mut self, outlet: &Arc<Outlet>, waited: Duration, batch: &mut [u8], segment: usize) {
        self.held.send(self.index, outlet, waited, batch, segment);
    }

    fn lead(&self, outlet: &Arc<Outlet>) -> Duration {
        outlet.lead(self.index)
    }

    fn send_unlinked(&mut self, route: Route, datagram: &mut [u8]) {
        self.net().send_unlinked(route, datagram);
    }

    fn next_mail(&mut self) -> Option<DriverMail> {
        loop {
            let mail = self.inbox.next()?;
            if let Some(mail) = self.pass_on(mail) {
                return Some(mail);
            }
        }
    }

    fn post(&mut self, worker: usize, mail: DriverMail) {
        self.shared.mailboxes[worker].post(Mail::Driver(mail));
    }

    fn adopt(&mut self, mesh: &Mesh, mail: Vec<(usize, DriverMail)>) {
        let mut view = lock(&self.shared.view);
        for (worker, mail) in mail {
            self.shared.mailboxes[worker].post(Mail::Driver(mail));
        }
        view.mesh = mesh.clone();
    }

    fn offer(&mut self, worker: usize, mail: DriverMail, class: Class, bytes: usize) -> bool {
        self.shared.mailboxes[worker].offer(Mail::Driver(mail), class, bytes)
    }

    fn start_lane(&mut self, identity: &Identity, lane: Lane) -> Started {
        let mut machine = rankcast_protocol::machine(identity, lane);
        if let Some(wrap) = &self.wrap {
            machine = wrap(identity, lane, machine);
        }
        self.callers.entry(lane).or_default();
        let memo = if let Lane::Stream(stream) = lane { self.shared.memos.get(stream) } else { None };
        let briefing = consumers::briefing(&self.shared, &identity.mesh, lane);
        let inputs = memo.map(Input::Memo).into_iter().chain([Input::Tick]).chain(briefing).collect();
        Started { machine, start: self.shared.ticket(), entropy: Entropy::new(system_entropy), inputs }
    }

    fn end_lane(&mut self, lane: Lane) {
        self.callers.remove(&lane);
        lock(&self.shared.lane_totals[self.index]).end(lane);
    }

    fn handle(&mut self, machine: &mut dyn Machine, input: Input, out: &mut Output) {
        (out.io.now, out.io.wall) = (clock::now(), clock::wall());
        machine.handle(input, out);
        if let Some(clock) = out.clock.take() {
            *lock(&self.shared.stream_clock) = clock;
        }
        if let (Some(memo), Lane::Stream(stream)) = (out.memo.take(), out.io.lane) {
            memos::put(&self.shared, stream, memo);
        }
        consumers::keep_records(&self.shared, out);
        lock(&self.shared.lane_totals[self.index]).set(out.io.lane, &out.io.counters);
        // Through a backlog, earlier flights must leave while later ones are worked on.
        self.held.release(self.index);
    }

    fn act(&mut self, start: u64, out: &mut Output) -> Option<Input> {
        let (shared, callers, mut disk) = (&self.shared, self.callers.get_mut(&out.io.lane)?, Vec::new());
        for action in out.io.actions.drain(..) {
            match action {
                Action::Frames { .. } | Action::Message { .. } => {
                    unreachable!("the driver has sent them")
                }
                Action::Disk(request) => disk.push(request),
                Action::Reply(reply) => callers.answer(reply, out.io.now),
                Action::Event(event) => shared.events.event(event),
                Action::Adopt(mesh) => shared.mailboxes[0].post(Mail::Net(NetMail::Adopt(mesh))),
            }
        }
        if !disk.is_empty() {
            shared.disk.request(out.io.lane, start, disk);
        }
        callers.next_credit().map(Input::Request)
    }

    fn open_link(&mut self, slot: LinkId, terms: Terms) -> Option<(Link, Arc<Outlet>)> {
        self.net().open_link(slot, terms)
    }

    fn report(&mut self, report: Report<'_, Arc<Outlet>>) {
        self.net().report(report);
    }
}
