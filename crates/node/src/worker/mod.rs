//! A worker: a thread that sleeps until its driver has something to do.

mod callers;
mod host;
mod moderation;
mod shifts;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use callers::Callers;
use moderation::Moderation;
use rankcast_driver::Driver;
use rankcast_wire::{Identity, Lane, Time, earliest};
pub(crate) use shifts::Shifts;

use crate::{
    Error, clock,
    hooks::WrapMachine,
    mailbox::Inbox,
    net::{Held, Net, Outlet, Reader},
    shared::{Shared, lock},
    sizing, wakes,
};

/// The longest sleep. Sleeps stand still in a suspend, while the node's clock runs on.
const LONGEST_SLEEP: Duration = Duration::from_secs(1);

pub(crate) struct Worker {
    driver: Driver<Arc<Outlet>>,
    thread: Thread,
    /// Only where frames come over a capped link, as others have nothing to gain for the delay.
    moderation: Option<Moderation>,
    readable: Vec<usize>,
}

/// The machine, as one driver sees it.
struct Thread {
    index: usize,
    shared: Arc<Shared>,
    wrap: Option<Arc<WrapMachine>>,
    inbox: Inbox,
    reader: Reader,
    held: Held,
    /// For each lane that runs.
    callers: BTreeMap<Lane, Callers>,
    /// Worker 0 has it.
    net: Option<Net>,
}

impl Worker {
    /// Worker 0 is given the `net`, and binds the node's ports.
    pub(crate) fn new(
        (index, inbox): (usize, Inbox),
        shared: &Arc<Shared>,
        identity: &Identity,
        wrap: Option<Arc<WrapMachine>>,
        net: Option<Net>,
    ) -> Result<Self, Error> {
        let stock = sizing::stocked_bytes(&identity.mesh, identity.node, &shared.placement, index);
        let load = sizing::busiest_load(&identity.mesh, identity.node);
        let known = net.as_ref().map(|net| net.known.clone()).unwrap_or_default();
        let (reader, held, callers) = (Reader::new(index, stock, load), Held::default(), BTreeMap::new());
        let mut thread = Thread { index, shared: shared.clone(), wrap, inbox, reader, held, callers, net };
        let driver = Driver::new(index, shared.placement.clone(), identity.clone(), &known, &mut thread);
        if let Some(net) = &mut thread.net {
            net.check_start()?;
            lock(&shared.view).links = driver.links();
        }
        let moderation = sizing::has_capped_feed(&identity.mesh, identity.node).then(Moderation::default);
        Ok(Self { driver, thread, moderation, readable: Vec::new() })
    }

    /// Runs until the node stops.
    pub(crate) fn run(mut self) {
        self.start();
        while !self.thread.shared.is_stopped() {
            self.turn();
        }
        self.close();
    }

    fn start(&mut self) {
        self.driver.start(&mut self.thread);
    }

    /// How long it may sleep, if nothing comes.
    fn sleep(&mut self, now: Time) -> Duration {
        let Self { driver, thread, .. } = self;
        let reading = thread.reader.advance(now, &thread.shared);
        let spilled = thread.reader.spilled().next().map(|_| now);
        let deadline = earliest([driver.deadline(), thread.held.deadline(), reading, spilled]);
        deadline.map_or(LONGEST_SLEEP, |at| at.since(now).min(LONGEST_SLEEP))
    }

    /// Sleeps until there is work, and does a round of it.
    fn turn(&mut self) {
        let now = clock::now();
        let sleep = self.sleep(now);
        let Self { driver, thread, moderation, readable } = self;
        let sockets = thread.reader.sockets(&thread.shared);
        if let Some(rest) = moderation.as_ref().and_then(|moderation| moderation.rest(now)) {
            thread.inbox.wait(&[], sleep.min(rest), readable);
            thread.inbox.wait(sockets, Duration::ZERO, readable);
        } else {
            thread.inbox.wait(sockets, sleep, readable);
        }
        if thread.shared.vm_generation.has_ended() {
            thread
                .shared
                .events
                .log("snapshots", "the machine was loaded from a snapshot, so this run ends".into());
            thread.shared.restored.notify_one();
            return thread.shared.stop();
        }
        readable.splice(..0, thread.reader.spilled());
        let woke = moderation.as_mut().filter(|_| !sleep.is_zero()).map(|it| (it, clock::now()));
        thread.held.release(thread.index);
        wakes::gather(|| driver.round(readable, now + sleep, thread));
        let bytes = thread.reader.take_count();
        woke.into_iter().for_each(|(moderation, at)| moderation.woke(at, bytes));
    }

    fn close(mut self) {
        self.driver.close(&mut self.thread);
    }
}
