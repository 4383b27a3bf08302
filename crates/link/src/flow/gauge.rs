//! How much more a link wants of one lane (F3).

use std::{
    fmt,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use rankcast_wire::{
    Lane, Time,
    flow::{Gauge, HOLD, MOST_HELD, Path, Priority, Room},
};

use crate::Gate;

/// Messages have this much room even while their window is small, as it may double before the lane looks again.
const LEAST_BYTES: f64 = 128e3;
/// A lane asks no more often than this.
const POLL: Duration = Duration::from_millis(1);

/// One lane's view of a link. Each lane has its own room, so a busy one cannot keep another out.
pub struct LaneGauge {
    gate: Arc<Gate>,
    lane: Lane,
    /// For each priority, the bytes of the lane's messages that have yet to leave.
    unsent: [AtomicUsize; 4],
}

impl LaneGauge {
    /// The gauge of a lane that has sent nothing yet.
    pub fn new(gate: Arc<Gate>, lane: Lane) -> Arc<Self> {
        Arc::new(Self { gate, lane, unsent: Default::default() })
    }

    /// Counts a message of so many bytes against the lane's room.
    pub fn ticket(self: &Arc<Self>, priority: Priority, bytes: usize) -> Ticket {
        self.unsent[priority as usize].fetch_add(bytes, Relaxed);
        Ticket { priority, bytes, gauge: Some(self.clone()) }
    }
}

impl fmt::Debug for LaneGauge {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("LaneGauge").field("unsent", &self.unsent).finish_non_exhaustive()
    }
}

impl Gauge for LaneGauge {
    fn path(&self) -> Path {
        self.gate.outlook().path
    }

    fn room(&self, now: Time, priority: Priority, coming: usize) -> Room {
        let (rate, loan, frames) = Some(self.gate.scheduler())
            .map(|it| (it.rate(), it.loan(now), it.queued(self.lane, priority)))
            .expect("it is some");
        let (message_rate, messages) =
            (self.gate.outlook().message_rate.min(rate), self.unsent[priority as usize].load(Relaxed));
        let most = (rate * HOLD.as_secs_f64()).min(LEAST_BYTES.max(message_rate * HOLD.as_secs_f64())).ceil();
        match ((most + loan) as usize).min(MOST_HELD).checked_sub(frames + messages + coming) {
            Some(room @ 1..) => Room::Now(room),
            _ => {
                let drain = (frames + coming) as f64 / rate + messages as f64 / message_rate;
                Room::At(now + Duration::from_secs_f64(drain.min(HOLD.as_secs_f64()) / 2.0).max(POLL))
            }
        }
    }

    fn urge(&self, until: Time) {
        let mut outlook = self.gate.outlook();
        outlook.urged_until = outlook.urged_until.max(until);
    }

    fn urged_until(&self) -> Time {
        self.gate.outlook().urged_until
    }
}

/// A message's priority, and its place in its lane's room, which is free again once it has left or been dropped.
pub struct Ticket {
    pub(crate) priority: Priority,
    bytes: usize,
    gauge: Option<Arc<LaneGauge>>,
}

impl Ticket {
    /// So many of its bytes have left.
    pub(crate) fn release(&mut self, bytes: usize) {
        let bytes = bytes.min(self.bytes);
        self.bytes -= bytes;
        self.gauge
            .iter()
            .for_each(|gauge| _ = gauge.unsent[self.priority as usize].fetch_sub(bytes, Relaxed));
    }
}

impl From<Priority> for Ticket {
    /// One that takes no room.
    fn from(priority: Priority) -> Self {
        Self { priority, bytes: 0, gauge: None }
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.release(self.bytes);
    }
}
