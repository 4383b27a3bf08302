//! When to turn the live feed off.
//!
//! Far behind, live batches would only be dropped for want of memory, and their coded packets take the
//! capacity and the time that catching up needs. So the feed goes off as soon as one is dropped.
//!
//! In a *quick* mesh every link has room to spare, and a repair costs less than a live batch. There the feed goes
//! off once memory is bound to fill before the gap has closed, since a live feed starves repair at a busy node. It
//! comes back as soon as the lag is small.
//!
//! Otherwise it comes back when the lag is small and has stopped shrinking. So the first receiver of a region
//! waits a little for the others, whose catching up its feed would end, and one that was left behind after all
//! turns its own on while memory can bridge the lag.

use std::time::Duration;

use rankcast_wire::Time;

/// So many seconds of the declared rate are far behind, even if memory would hold them.
const FAR_SECONDS: u64 = 4;
const LEAST_FAR: u64 = 8;
/// A lag is small if it is this part of a second, and of memory. Twice as much is a gap.
const SMALL_PART: u64 = 8;
/// Repair's progress with a gap is judged over this long.
const SETTLE: Duration = Duration::from_millis(250);
/// Without a repair for this long the feed comes back on, and stays on for as long unless one arrives.
const STALLED: Duration = Duration::from_secs(4);
/// Whether the lag shrinks is judged over this long.
const TREND: Duration = Duration::from_millis(1500);
/// A receiver with no feed asks for heads once it nears the end, so often that a small lag shows, within these
/// bounds. With heartbeats alone it would turn the feed on further short than memory holds at the full rate.
const POLLS: [Duration; 2] = [Duration::from_millis(25), Duration::from_millis(100)];

/// How the foremost subscription stands.
#[derive(Clone, Copy)]
pub(super) struct Need {
    /// The batches that it has yet to get, and those of them that need repair.
    pub lag: u64,
    pub missing: u64,
    /// Whether its client is reading.
    pub awaited: bool,
}

impl Need {
    /// Whether memory with `room` fills before the gap has closed, if things go on as they have since `before`.
    fn overflows(self, before: Self, room: u64) -> bool {
        let held = |need: Self| need.lag.saturating_sub(need.missing);
        let (came, closed) =
            (held(self).saturating_sub(held(before)), before.missing.saturating_sub(self.missing));
        came.saturating_mul(self.missing) > room.saturating_sub(held(self)).saturating_mul(closed)
    }
}

/// Whether the live feed is wanted.
#[derive(Default)]
pub(super) struct Feed {
    off: bool,
    /// While there is a gap: how things stood, and when to judge what has come of it.
    gap: Option<(Need, Time)>,
    /// When the feed went off or a repair arrived, whichever is later.
    progress: Time,
    on_until: Time,
    next_poll: Time,
    /// How many were missing when the trend was last judged, and when that was.
    mark: Option<(u64, Time)>,
    /// The batches that memory holds, and that count as far behind, as near enough to poll, and as a small lag.
    room: u64,
    far: u64,
    near: u64,
    small: u64,
    quick: bool,
    poll: Option<Duration>,
}

impl Feed {
    /// Sizes the limits for `rate` batches a second, of which memory has `room` for so many.
    pub fn size(&mut self, rate: u64, room: u64, quick: bool) {
        (self.room, self.quick) = (room, quick);
        self.far = (FAR_SECONDS * rate).min(room).max(LEAST_FAR);
        self.near = self.far + rate;
        self.small = (if quick { rate.min(room) } else { self.far } / SMALL_PART).max(LEAST_FAR / 2);
        let poll = Duration::from_millis(1000 * self.small / (2 * rate)).clamp(POLLS[0], POLLS[1]);
        // More polls than batches would cost the mesh more than the feed does.
        self.poll = (u128::from(rate) * poll.as_millis() >= 1000).then_some(poll);
    }

    pub fn is_on(&self) -> bool {
        !self.off
    }

    /// A repair has arrived.
    pub fn repaired(&mut self, now: Time) {
        (self.progress, self.on_until) = (now, now);
    }

    /// A head has just shown how far the log reaches.
    pub fn measured(&mut self, Need { lag, missing, .. }: Need, now: Time) {
        self.off &= !(self.quick && lag <= self.small);
        let (before, at) = *self.mark.get_or_insert((missing, now));
        if now.since(at) >= TREND {
            self.off &= missing > self.far || missing + self.far / 16 < before;
            self.mark = Some((missing, now));
        }
    }

    /// Takes whether a batch has just `spilled` out of memory. Returns whether to ask for a head.
    pub fn update(&mut self, need: Need, spilled: bool, now: Time) -> bool {
        let may_stop = !self.off && need.awaited && now >= self.on_until;
        let least_gap = if self.quick { 2 * self.small } else { self.far };
        let has_gap = may_stop && need.missing > least_gap;
        self.gap = has_gap.then(|| self.gap.unwrap_or((need, now + SETTLE)));
        let hopeless = self.gap.take_if(|(_, due)| *due <= now).is_some_and(|(before, _)| {
            need.missing > if self.quick { self.room } else { self.far } || need.overflows(before, self.room)
        });
        if self.off && now.since(self.progress) >= STALLED {
            (self.off, self.on_until) = (false, now + STALLED);
        } else if hopeless || (may_stop && spilled) {
            (self.off, self.progress, self.mark, self.gap) = (true, now, None, None);
        }
        let poll = self.poll.filter(|_| self.off && now >= self.next_poll);
        if let Some(poll) = poll {
            self.next_poll = now + poll;
        }
        poll.is_some() && need.missing <= self.near
    }

    pub fn deadline(&self) -> Option<Time> {
        match (self.off, self.poll) {
            (true, Some(_)) => Some(self.next_poll),
            (true, None) => Some(self.progress + STALLED),
            (false, _) => self.gap.map(|(_, due)| due),
        }
    }
}
