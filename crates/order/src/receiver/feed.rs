//! When to turn the live feed off.
//!
//! Far behind, live batches would only be dropped for want of memory, and their coded packets take the
//! capacity and the time that catching up needs. So the feed goes off as soon as one is dropped.
//!
//! In a *quick* mesh, where every link has room to spare and a repair costs less than a live batch, nothing is
//! lost by that. There it goes off for any gap that lasts, since a live feed starves repair at a busy node, and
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
/// In a quick mesh, a gap of this part of a second or of memory turns the feed off, and half of that is a small lag.
const QUICK_PART: u64 = 4;
/// A gap that repair clears within this long is no reason to turn the feed off.
const SETTLE: Duration = Duration::from_millis(250);
/// The same in a quick mesh, on top of two round trips to the log.
const QUICK_SETTLE: Duration = Duration::from_millis(50);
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
    /// How far the log is.
    pub distance: Duration,
}

/// Whether the live feed is wanted.
#[derive(Default)]
pub(super) struct Feed {
    off: bool,
    settles: Option<Time>,
    settled: bool,
    /// When the feed went off or a repair arrived, whichever is later.
    progress: Time,
    on_until: Time,
    next_poll: Time,
    /// How many were missing when the trend was last judged, and when that was.
    mark: Option<(u64, Time)>,
    /// The missing batches that count as far behind, as near enough to poll, and as a gap in a quick mesh.
    far: u64,
    near: u64,
    quick_gap: Option<u64>,
    poll: Option<Duration>,
}

impl Feed {
    /// Sizes the limits for `rate` batches a second, of which memory has `room` for so many.
    pub fn size(&mut self, rate: u64, room: u64, quick: bool) {
        self.far = (FAR_SECONDS * rate).min(room).max(LEAST_FAR);
        self.near = self.far + rate;
        self.quick_gap = quick.then_some((rate.min(room) / QUICK_PART).max(LEAST_FAR));
        let gap = self.quick_gap.unwrap_or(self.far / QUICK_PART);
        let poll = Duration::from_millis(1000 * gap / (4 * rate)).clamp(POLLS[0], POLLS[1]);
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
        let was_off = self.off;
        self.off &= self.quick_gap.is_none_or(|gap| lag > gap / 2);
        let (before, at) = *self.mark.get_or_insert((missing, now));
        if now.since(at) >= TREND {
            self.off &= missing > self.far || missing + self.far / 16 < before;
            self.mark = Some((missing, now));
        }
        if was_off && !self.off {
            self.settles = None;
        }
    }

    /// Takes whether a batch has just `spilled` out of memory. Returns whether to ask for a head.
    pub fn update(&mut self, need: Need, spilled: bool, now: Time) -> bool {
        let (gap, settle) =
            self.quick_gap.map_or((self.far, SETTLE), |gap| (gap, QUICK_SETTLE + 4 * need.distance));
        let may_stop = now >= self.on_until;
        self.settles = (may_stop && need.missing > gap).then(|| self.settles.unwrap_or(now + settle));
        self.settled = self.settles.is_some_and(|at| at <= now);
        if self.off && now.since(self.progress) >= STALLED {
            (self.off, self.on_until) = (false, now + STALLED);
        } else if !self.off && may_stop && need.awaited && (spilled || self.settled) {
            (self.off, self.progress, self.mark) = (true, now, None);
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
            (false, _) => self.settles.filter(|_| !self.settled),
        }
    }
}
