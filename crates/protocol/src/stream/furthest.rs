//! The writer's furthest heartbeat, on the disk of a relay or a receiver. After a blackout, it may be all that can show a
//! source that its keepers' disks have gone back in time. Nothing waits for this file, and a node works without it.

use rankcast_order::Head;
use rankcast_topology::{Role, Signed, StreamId, Verified};
use rankcast_wire::{
    Budget, Outbox, Seq, decode,
    disk::{Done, Op, Outcome},
    encode,
};

/// The seconds between saves while a stream is busy. Receivers are many, and may have flash that wears out.
const RELAY_PERIOD_S: f64 = 5.0;
const RECEIVER_PERIOD_S: f64 = 60.0;
/// After a quiet spell, so many heartbeats are saved as they come.
const SAVES_AT_ONCE: u64 = 8;
/// More than a heartbeat takes.
const MAX_BYTES: usize = 64 << 10;

#[derive(PartialEq)]
enum Phase {
    Unread,
    Busy,
    Idle,
}

pub struct FurthestFile {
    file: String,
    phase: Phase,
    /// The number that the last save reached.
    saved: Seq,
    saves: Budget,
}

impl FurthestFile {
    pub fn new(stream: StreamId, role: Role) -> Self {
        let period = if role == Role::Receiver { RECEIVER_PERIOD_S } else { RELAY_PERIOD_S };
        let saves = Budget::new(1.0 / period, SAVES_AT_ONCE);
        Self { file: format!("furthest-{}", stream.0), phase: Phase::Unread, saved: 1, saves }
    }

    /// Reads the file at first, and from then on keeps it up with `furthest`.
    pub fn follow(&mut self, furthest: Option<&Verified<Head>>, out: &mut Outbox) {
        if self.phase == Phase::Unread {
            self.phase = Phase::Busy;
            out.disk(0, Op::Read { file: self.file.clone(), offset: 0, len: MAX_BYTES });
        } else if let Some(head) =
            furthest.filter(|head| self.phase == Phase::Idle && head.extent.next > self.saved)
            && self.saves.take(out.now, 1)
        {
            (self.phase, self.saved) = (Phase::Busy, head.extent.next);
            out.disk(0, Op::Replace { file: self.file.clone(), bytes: encode(head.signed()) });
        }
    }

    /// Takes the disk's answer. Returns what an earlier run saved, when that has been read.
    pub fn done(&mut self, done: Done) -> Option<Signed<Head>> {
        self.phase = Phase::Idle;
        let Ok(Outcome::Read(bytes)) = done.result else { return None };
        decode(&bytes)
    }
}
