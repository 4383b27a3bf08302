//! One running node of any role, with a clock of its own.

use std::time::Duration;

use bytes::Bytes;
use rankcast_order::{Keeper, Receiver, Relay, Source};
use rankcast_topology::{Role, StreamId};
use rankcast_wire::{Identity, Lane, Outbox, Time};

pub enum Side {
    Source(Box<Source>),
    Keeper(Box<Keeper>),
    Relay(Box<Relay>),
    Receiver(Box<Receiver>),
}

/// Calls a method that every side has.
macro_rules! any_side {
    ($side:expr, $it:ident => $call:expr) => {
        match $side {
            Side::Source($it) => $call,
            Side::Keeper($it) => $call,
            Side::Relay($it) => $call,
            Side::Receiver($it) => $call,
        }
    };
}
pub(crate) use any_side;

pub struct Node {
    pub side: Side,
    pub out: Outbox,
    /// The true time of its next tick.
    pub wake: Option<Duration>,
    /// Until when it and its clock stand still.
    pub stopped_until: Duration,
    pub memo: Option<Bytes>,
    started: Duration,
    /// Its clock's rate.
    speed: f64,
}

impl Node {
    pub fn start(identity: &Identity, started: Duration, speed: f64) -> Self {
        let stream = StreamId(0);
        let side = match identity.mesh.nodes[&identity.node].role {
            Role::Source => Side::Source(Source::new(identity, stream).into()),
            Role::Keeper => Side::Keeper(Keeper::new(identity, stream).into()),
            Role::Receiver => Side::Receiver(Receiver::new(identity, stream).into()),
            _ => Side::Relay(Relay::new(identity, stream).into()),
        };
        Self {
            side,
            out: Outbox::new(Lane::Stream(stream)),
            wake: None,
            stopped_until: started,
            memo: None,
            started,
            speed,
        }
    }

    /// Puts a process that has just started on the machine of an `earlier` one.
    pub fn follow(&mut self, earlier: Self, now: Duration) {
        (self.started, self.speed, self.memo) = (earlier.started, earlier.speed, earlier.memo);
        (self.stopped_until, self.wake) =
            (earlier.stopped_until, earlier.wake.filter(|_| now < earlier.stopped_until));
        let now = self.clock(now);
        match (&mut self.side, &self.memo) {
            (Side::Source(source), Some(memo)) => source.recall(memo, now),
            (Side::Keeper(keeper), Some(memo)) => keeper.recall(memo, now),
            _ => {}
        }
    }

    pub fn keep_memo(&mut self) {
        let memo = match &mut self.side {
            Side::Source(source) => source.memo(self.out.now),
            Side::Keeper(keeper) => keeper.memo(self.out.now),
            _ => None,
        };
        self.memo = memo.or(self.memo.take());
    }

    pub fn stop(&mut self, now: Duration, span: Duration) {
        (self.started, self.stopped_until, self.wake) = (self.started + span, now + span, Some(now + span));
    }

    pub fn clock(&self, now: Duration) -> Time {
        Time(0) + (now.max(self.stopped_until) - self.started).mul_f64(self.speed)
    }

    /// The true time at which its clock will have passed `time`.
    pub fn when(&self, time: Time) -> Duration {
        self.started + Duration::from_micros(time.0 + 1).div_f64(self.speed)
    }
}
