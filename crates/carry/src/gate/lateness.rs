//! Whether a flight comes long after the heartbeat that spoke of it. That needs no clock but this node's own.

use std::{collections::VecDeque, time::Duration};

use rankcast_wire::{Seq, Time};

use crate::route::Route;

/// How far behind its plan a flight may reach a receiver. By then repair could have brought its batches.
const LATE: Duration = Duration::from_millis(250);
/// At a relay it is less, so that one whose receivers find it late knows whether its own input was.
const LATE_AT_RELAY: Duration = Duration::from_millis(125);
/// News is noted this often at most, and so many times: over 6 s, which is longer than any plan takes.
const NOTED: (Duration, usize) = (Duration::from_millis(25), 256);

/// When this node learnt that the log had reached each number, oldest first.
#[derive(Debug, Default)]
pub struct Lateness(VecDeque<(Time, Seq)>);

impl Lateness {
    /// Notes that the log has committed everything below `next`.
    pub fn committed(&mut self, next: Seq, now: Time) {
        if self.0.back().is_none_or(|&(at, known)| known < next && now.since(at) >= NOTED.0) {
            if self.0.len() == NOTED.1 {
                self.0.pop_front();
            }
            self.0.push_back((now, next));
        }
    }

    /// Whether the flight that starts at `first` is late now. It `ends` here if no child will see how late.
    pub fn is_late(&self, first: Seq, route: &Route, ends: bool, now: Time) -> bool {
        let allowed = route.transit + if ends { LATE } else { LATE_AT_RELAY };
        let heard = self.0.get(self.0.partition_point(|&(_, known)| known <= first));
        heard.is_some_and(|&(at, _)| now.since(at) > allowed)
    }
}
