//! When to turn the live feed off.
//!
//! Far behind, live batches would only be dropped for want of memory, and their coded packets take the
//! capacity and the time that catching up needs. So the feed goes off as soon as one is dropped.
//!
//! Where every link has room to spare, it comes back as soon as the lag is small. Elsewhere it comes back when the
//! lag is small and has stopped shrinking. So the first receiver of a region waits a little for the others, whose
//! catching up its feed would end, and one that was left behind after all turns its own on while memory can bridge the lag.

use std::time::Duration;

use rankcast_wire::Time;

/// So many seconds of the declared rate are far behind, even if memory would hold them.
const FAR_SECONDS: u64 = 4;
const LEAST_FAR: u64 = 8;
/// A lag that repair clears within this long is no reason to turn the feed off.
const SETTLE: Duration = Duration::from_millis(250);
/// Without a repair for this long the feed comes back on, and stays on for as long unless one arrives.
const STALLED: Duration = Duration::from_secs(4);
/// Whether the lag shrinks is judged over this long.
const TREND: Duration = Duration::from_millis(1500);
/// A lag is small if it is this part of far behind. Memory then holds the live feed while the rest is repaired.
const SMALL: u64 = 8;
/// A receiver with no feed asks for heads once it nears the end, so often that a small lag shows, within these
/// bounds. With heartbeats alone it would turn the feed on further short than memory holds at the full rate.
const POLLS: [Duration; 2] = [Duration::from_millis(25), Duration::from_millis(100)];

/// Whether the live feed is wanted.
#[derive(Default)]
pub(super) struct Feed {
    off: bool,
    far_since: Option<Time>,
    settles: Option<Time>,
    /// When the feed went off or a repair arrived, whichever is later.
    progress: Time,
    on_until: Time,
    next_poll: Time,
    /// How many were missing when the trend was last judged, and when that was.
    mark: Option<(u64, Time)>,
    /// The missing batches that count as far behind, and as near enough to poll.
    far: u64,
    near: u64,
    poll: Option<Duration>,
    ample: bool,
}

impl Feed {
    /// Sizes the limits for `rate` batches a second, of which memory has `room` for so many, on links that
    /// may be `ample`.
    pub fn size(&mut self, rate: u64, room: u64, ample: bool) {
        self.far = (FAR_SECONDS * rate).min(room).max(LEAST_FAR);
        (self.near, self.ample) = (self.far + rate, ample);
        let poll = Duration::from_millis(1000 * self.far / (2 * SMALL * rate)).clamp(POLLS[0], POLLS[1]);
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

    /// A head has just shown how many batches are missing, and how many the foremost subscription has yet to get.
    pub fn measured(&mut self, missing: u64, lag: u64, now: Time) {
        self.off &= !(self.ample && lag <= self.far / SMALL);
        let (before, at) = *self.mark.get_or_insert((missing, now));
        if now.since(at) >= TREND {
            self.off &= missing > self.far || missing + self.far / 16 < before;
            self.mark = Some((missing, now));
        }
    }

    /// Takes how many batches are known to be missing, whether one has just `spilled` out of memory, and whether
    /// a client is reading. Returns whether to ask for a head.
    pub fn update(&mut self, missing: u64, spilled: bool, awaited: bool, now: Time) -> bool {
        let far = missing > self.far && now >= self.on_until;
        self.far_since = far.then(|| self.far_since.unwrap_or(now));
        self.settles = self.far_since.map(|since| since + SETTLE).filter(|&at| now < at);
        if self.off && now.since(self.progress) >= STALLED {
            (self.off, self.on_until) = (false, now + STALLED);
        } else if !self.off && awaited && now >= self.on_until && (spilled || (far && self.settles.is_none()))
        {
            (self.off, self.progress, self.mark) = (true, now, None);
        }
        let poll = self.poll.filter(|_| self.off && now >= self.next_poll);
        if let Some(poll) = poll {
            self.next_poll = now + poll;
        }
        poll.is_some() && missing <= self.near
    }

    pub fn deadline(&self) -> Option<Time> {
        match (self.off, self.poll.is_some()) {
            (true, true) => Some(self.next_poll),
            (true, false) => Some(self.progress + STALLED),
            (false, _) => self.settles,
        }
    }
}
