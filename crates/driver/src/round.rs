//! One turn of a worker's loop.

use std::sync::Arc;

use rankcast_topology::LinkId;
use rankcast_wire::{Counter, Identity, LinkHealth, Time, earliest};

use crate::{
    Host, Mail, Placement,
    backlog::{Entry, ROUND_WORK, read_round},
    links::Links,
    ticks::Ticks,
    worker::Worker,
};

/// The most mail in one round, so that sockets and timers get their turn.
const ROUND_MAIL: usize = 64;
/// Messages to send are cheap, and one that came in makes one for each link. If a round did not clear those
/// that other workers made, a busy relay would read ever further ahead of what it says.
const ROUND_SENDS: usize = 8192;
/// While nothing else waits, so many runs of a round are worked on as soon as they are read. That reuses a few buffers in
/// the core's cache, where a whole flight would not fit. The socket waits no longer for them than for a round's backlog.
const PROMPT_RUNS: usize = 4;

/// One worker's loop. Its host calls [`Driver::round`] whenever a socket is readable, mail waits, or the
/// [`Driver::deadline`] has come.
pub struct Driver<O> {
    worker: Worker<O>,
    /// Worker 0 has them.
    links: Option<Links<O>>,
    ticks: Ticks,
}

impl<O: Clone> Driver<O> {
    /// The driver of one worker. Worker 0 opens the links, with those that an earlier run has `known`.
    pub fn new(
        index: usize,
        placement: Arc<Placement>,
        identity: Identity,
        known: &[u8],
        host: &mut dyn Host<O>,
    ) -> Self {
        let mut links = (index == 0).then(|| Links::new(&identity, known));
        let mut worker = Worker::new(index, placement, identity);
        links.iter_mut().for_each(|links| links.rewire(&mut worker, host));
        Self { worker, links, ticks: Ticks::new(host.now()) }
    }

    /// Starts the lanes.
    pub fn start(&mut self, host: &mut dyn Host<O>) {
        self.worker.start_lanes(host);
        self.links.iter().for_each(|links| links.stop_dismissed_writer(&mut self.worker, host));
    }

    /// Each of the topology's links, whether it is up, and its health. Only worker 0 knows.
    pub fn links(&self) -> Vec<(LinkId, bool, LinkHealth)> {
        self.links.iter().flat_map(|links| links.health(&self.worker.identity.mesh)).collect()
    }

    /// When the next round is due, if nothing comes.
    pub fn deadline(&self) -> Option<Time> {
        if self.is_behind() {
            return Some(Time(0));
        }
        let lanes = self.ticks.wake(self.worker.lanes_deadline());
        earliest([lanes, self.worker.ports.deadline(), self.links.as_ref().map(Links::deadline)])
    }

    /// Whether it has work left over for the next round.
    pub fn is_behind(&self) -> bool {
        !(self.worker.backlog.is_empty() && self.worker.outgoing.is_empty())
    }

    /// Does about a millisecond of work at most. The round was `expected` to begin by then.
    pub fn round(&mut self, readable: &[usize], expected: Time, host: &mut dyn Host<O>) {
        let woke = host.now();
        self.ticks.woke(woke, expected);
        self.worker.load.woke(expected, woke);
        // What is due to leave does not wait for what has come since.
        self.worker.ports.release(host);
        self.worker.begin_slice(woke);
        let (mut drained, mut prompt) = (true, 0..PROMPT_RUNS);
        for &socket in readable {
            drained &= read_round(|| {
                let len = self.read(socket, host)?;
                if self.worker.backlog.is_one_full_run()
                    && prompt.next().is_some()
                    && self.worker.has_time(host)
                    && let Some(Entry::Run(run)) = self.worker.backlog.next()
                {
                    self.worker.open(run, host);
                }
                // A neighbour that gets no answer asks for a pulse ever more often, which would make reading last longer still.
                if let Some(links) = &mut self.links
                    && !self.worker.has_time(host)
                {
                    links.advance(&mut self.worker, host);
                    self.worker.begin_slice(host.now());
                }
                Some(len)
            });
        }
        self.work_off(host);
        drained &= self.read_mail(host) && self.worker.backlog.is_empty();
        let now = host.now();
        if self.ticks.allowed(now, drained) {
            self.worker.tick(now, host);
        }
        self.worker.ports.release(host);
        if let Some(links) = &mut self.links {
            links.advance(&mut self.worker, host);
        }
        self.worker.load.worked(host.now());
        if !self.worker.load.stalled.is_zero() {
            let stalled = std::mem::take(&mut self.worker.load.stalled);
            host.count(Counter::StalledMicroseconds, stalled.as_micros() as u64);
        }
    }

    /// Tells the neighbours that the node is going, so that they need not wait to find out.
    pub fn close(mut self, host: &mut dyn Host<O>) {
        self.links.into_iter().for_each(|links| links.close(&mut self.worker, host));
    }

    /// Returns the length of the socket's next batch, if it had one.
    fn read(&mut self, socket: usize, host: &mut dyn Host<O>) -> Option<usize> {
        let datagrams = host.read(socket)?;
        let len = datagrams.read.bytes.len();
        match &mut self.links {
            Some(links) => links.sort(datagrams, &mut self.worker, host),
            None => self.worker.claim(datagrams, host),
        }
        Some(len)
    }

    fn work_off(&mut self, host: &mut dyn Host<O>) {
        let mut work = 0;
        self.worker.begin_slice(host.now());
        while work < ROUND_WORK
            && (work == 0 || self.worker.has_time(host))
            && let Some(entry) = self.worker.backlog.next()
        {
            work += entry.work();
            match (entry, &mut self.links) {
                (Entry::Message(message), _) => self.worker.hear(message, host),
                (Entry::Run(run), Some(links)) if run.lane().is_none() => {
                    links.hear(run.link, run.reached, None, run.datagrams(), &mut self.worker, host);
                }
                (Entry::Run(run), _) => self.worker.open(run, host),
            }
        }
    }

    /// Returns whether that was all of it.
    fn read_mail(&mut self, host: &mut dyn Host<O>) -> bool {
        let (mut mails, mut sends) = (0, 0);
        while mails < ROUND_MAIL && sends < ROUND_SENDS {
            match (host.next_mail(), &mut self.links) {
                (None, _) => return true,
                (Some(Mail::Links(mail)), Some(links)) => {
                    sends += 1;
                    links.take(mail, &mut self.worker, host);
                }
                (Some(mail), _) => {
                    mails += 1;
                    self.worker.take(mail, host);
                }
            }
        }
        false
    }
}
