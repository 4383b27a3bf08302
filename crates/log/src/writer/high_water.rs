//! The highest epoch and number that a source knows to have been used, on its own disk. Keepers whose disks have all been
//! lost or put back cannot tell, and would have those numbers used again.
//!
//! It also notes whom the writer stands in for, which must outlast a power cut.
//!
//! Only an epoch's first batch waits for this file, and a source works without it.

use std::time::Duration;

use rankcast_topology::DeploymentId;
use rankcast_wire::{
    Budget, Epoch, Outbox, Seq, Time, decode,
    disk::{Done, Op, Outcome},
};

use crate::{
    entry::{frame, open_frame},
    group::{Group, SILENCE},
    message::StandIn,
};

/// A busy stream is noted this often, which spares a small disk. Shorter spells are noted as soon as they end.
const PERIOD: Duration = Duration::from_secs(1);
const SAVES_AT_ONCE: u64 = 64;
/// More than the file holds.
const MAX_BYTES: usize = 128;

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Unread,
    /// A disk that hangs is waited for until this time.
    Reading(Time),
    Idle,
    Saving(Seq),
}

pub struct HighWater {
    phase: Phase,
    /// The file says that everything below this number has been used.
    saved: Seq,
    /// The epoch in the last save that has ended, and in the last that has begun.
    noted: Epoch,
    noting: Epoch,
    saved_at: Time,
    saves: Budget,
}

/// Positions name a stream, so the file does too: a topology that was signed anew may give it another id.
fn file(group: &Group) -> String {
    format!("high-water-{}", group.stream.name.to_lowercase())
}

impl HighWater {
    pub fn new() -> Self {
        let saves = Budget::new(1.0 / PERIOD.as_secs_f64(), SAVES_AT_ONCE);
        Self { phase: Phase::Unread, saved: 1, noted: 0, noting: 0, saved_at: Time(0), saves }
    }

    /// Whether the file is still worth waiting for.
    pub fn is_awaited(&self, now: Time) -> bool {
        matches!(self.phase, Phase::Reading(until) if now < until)
    }

    /// Whether `epoch` is about to be in the file. Its numbers may lag, but an epoch that has used any must be there.
    pub fn is_noting(&self, epoch: Epoch, now: Time) -> bool {
        epoch > self.noted && matches!(self.phase, Phase::Saving(_)) && now < self.saved_at + SILENCE
    }

    /// Reads the file at first, and from then on keeps it up with `epoch` and `next`. While more is `committing`, a save
    /// is outdated before it ends, and only takes time from the commits.
    pub fn follow(
        &mut self,
        (epoch, next): (Epoch, Seq),
        stand_in: Option<StandIn>,
        committing: bool,
        group: &Group,
        out: &mut Outbox,
    ) {
        let due = next > self.saved && (!committing || out.now >= self.saved_at + PERIOD);
        if self.phase == Phase::Unread {
            self.phase = Phase::Reading(out.now + SILENCE);
            out.disk(0, Op::Read { file: file(group), offset: 0, len: MAX_BYTES });
        } else if self.phase == Phase::Idle && (epoch > self.noted || (due && self.saves.take(out.now, 1))) {
            (self.phase, self.noting, self.saved_at) = (Phase::Saving(next), epoch, out.now);
            out.disk(
                0,
                Op::Replace {
                    file: file(group),
                    bytes: frame(&(group.mesh.deployment, next, epoch, stand_in)),
                },
            );
        }
    }

    /// Takes the disk's answer. Returns what earlier runs noted, when that has been read.
    pub fn done(
        &mut self,
        done: Done,
        group: &mut Group,
        out: &mut Outbox,
    ) -> Option<(Epoch, Seq, Option<StandIn>)> {
        self.noted = self.noting;
        match (std::mem::replace(&mut self.phase, Phase::Idle), done.result) {
            (Phase::Saving(next), Ok(_)) => self.saved = next,
            (Phase::Saving(_), Err(cause)) => {
                let detail = format!("data/{} cannot be saved: {cause}. Check the disk", file(group));
                group.alarm("disk", detail, out);
            }
            (_, Ok(Outcome::Read(bytes))) => {
                let ((deployment, next), rest) = open_frame::<(DeploymentId, Seq)>(&bytes)?;
                if deployment == group.mesh.deployment {
                    // Releases before 0.4.0 noted no epoch.
                    (self.noted, self.saved) = (decode(&rest).unwrap_or(0), next);
                    let stand_in = decode::<(Epoch, Option<StandIn>)>(&rest).and_then(|(_, it)| it);
                    return Some((self.noted, next, stand_in));
                }
            }
            // A new source has no file.
            _ => {}
        }
        None
    }
}
