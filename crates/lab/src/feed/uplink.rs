//! Wraps a real relay's lane, so that it sends a tape's frames on time and hears from the tape's origin.

use std::{
    mem,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use rankcast_protocol::{Input, Machine, Output};
use rankcast_wire::{Action, Time, Topic, earliest};

use super::{Cast, author::START, origin::Origin, prepare::Tape};

pub struct Uplink {
    tape: Tape,
    origin: Origin,
    /// When the load begins, on this machine's clock.
    zero: Time,
    begun: bool,
    played: usize,
    /// The most microseconds that any flight has left late.
    late: Arc<AtomicU64>,
}

struct Playing {
    uplink: Uplink,
    relay: Box<dyn Machine>,
}

impl Uplink {
    pub fn new(cast: &Cast, tape: Tape, zero: Time, late: Arc<AtomicU64>) -> Self {
        Self { origin: Origin::new(cast, &tape), tape, zero, begun: false, played: 0, late }
    }

    pub fn around(self, relay: Box<dyn Machine>) -> Box<dyn Machine> {
        Box::new(Playing { uplink: self, relay })
    }
}

impl Machine for Playing {
    fn handle(&mut self, input: Input, out: &mut Output) {
        let Self { uplink: Uplink { tape, origin, zero, begun, played, late }, relay } = self;
        let (link, now) = (tape.link, Time((out.io.now.0 + START.0).saturating_sub(zero.0)));
        if !mem::replace(begun, true) {
            relay.handle(Input::Link { link, up: true }, out);
            relay.handle(Input::Message { link, topic: Topic::Plan, bytes: tape.plan.clone() }, out);
        }
        relay.handle(input, out);
        origin.set_time(now);
        // The tape is kept whole, since giving memory back would hold the sending up.
        while let Some(take) = tape.takes.get(*played).filter(|take| take.closed <= now) {
            origin.commit(&take.flight);
            take.parcels.iter().for_each(|(link, frames)| out.io.frames(*link, frames.clone()));
            late.fetch_max(now.0 - take.closed.0, Relaxed);
            *played += 1;
        }
        loop {
            let upstream =
                |action: &mut Action| matches!(action, Action::Message { link: to, .. } if *to == link);
            for action in out.io.actions.extract_if(.., upstream) {
                if let Action::Message { topic, bytes, .. } = action {
                    origin.message(topic, &bytes);
                }
            }
            let inputs = origin.advance();
            if inputs.is_empty() {
                return;
            }
            inputs.into_iter().for_each(|input| relay.handle(input, out));
        }
    }

    fn deadline(&self) -> Option<Time> {
        let Uplink { tape, origin, zero, played, .. } = &self.uplink;
        let own = earliest([origin.deadline(), tape.takes.get(*played).map(|take| take.closed)]);
        earliest([
            self.relay.deadline(),
            own.map(|at| Time(at.0.saturating_add(zero.0).saturating_sub(START.0))),
        ])
    }
}
