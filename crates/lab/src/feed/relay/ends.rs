//! The lanes that stand in for sources and receivers around the relay that is measured.

use std::{
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use rankcast_carry::{Collected, Collector};
use rankcast_plan::BoundPlan;
use rankcast_protocol::{Input, Machine, Output};
use rankcast_wire::{Identity, Outbox, Time, Topic};

use crate::{feed::author::Author, load::Due};

/// When each of a stream's batches was first decoded at one receiver.
pub type Arrivals = Arc<Mutex<Vec<Option<Time>>>>;

/// When the load begins, once all the nodes have met.
pub type Zero = Arc<OnceLock<Time>>;
/// How often a player looks whether that is known.
const LOOK: Duration = Duration::from_millis(100);

/// Sends each flight as soon as its last batch is due.
pub struct Player {
    pub author: Author,
    pub load: Arc<[Due]>,
    pub flight: usize,
    pub zero: Zero,
    pub next_look: Time,
}

impl Player {
    fn next(&self) -> std::ops::Range<usize> {
        let sent = self.author.offers.len();
        sent..self.load.len().min(sent + self.flight)
    }

    fn due(&self, zero: Time) -> Option<Time> {
        self.load[self.next()].last().map(|due| Time(zero.0 + due.at as u64))
    }
}

impl Machine for Player {
    fn handle(&mut self, input: Input, out: &mut Output) {
        self.next_look = out.io.now + LOOK;
        let due = self.zero.get().and_then(|&zero| self.due(zero));
        match input {
            Input::Link { link, up: true } => {
                out.io.send_bytes(link, Topic::Plan, self.author.plan_message())
            }
            Input::Tick if due.is_some_and(|at| at <= out.io.now) => {
                let next = self.next();
                self.author.send(&self.load[next], &mut out.io);
            }
            _ => {}
        }
    }

    fn deadline(&self) -> Option<Time> {
        self.zero.get().map_or(Some(self.next_look), |&zero| self.due(zero))
    }
}

/// Decodes as a receiver does, and notes each batch that matches its signed header. It repairs nothing.
pub struct Sink {
    collector: Collector,
    arrivals: Arrivals,
}

impl Sink {
    pub fn new(me: &Identity, plan: BoundPlan, arrivals: Arrivals) -> Self {
        let mut collector = Collector::new(me, plan.plan.stream);
        let mut out = Outbox::new(rankcast_wire::Lane::Stream(plan.plan.stream));
        _ = collector.add_plan(plan, &mut out);
        Self { collector, arrivals }
    }
}

impl Machine for Sink {
    fn handle(&mut self, input: Input, out: &mut Output) {
        let Collected { batches, .. } = match input {
            Input::Frames { link, frames } => self.collector.frames(link, frames, &mut out.io),
            Input::Tick => self.collector.tick(&mut out.io),
            _ => return,
        };
        let (mut arrivals, now) = (self.arrivals.lock().expect("no holder panics"), rankcast_node::now());
        for batch in batches {
            arrivals[batch.seq() as usize - 1].get_or_insert(now);
        }
    }

    fn deadline(&self) -> Option<Time> {
        self.collector.deadline()
    }
}
