//! The rate of a line, as the spacing of arrivals shows it (the *packet pair* method).
//!
//! No datagram can follow another more closely than the line takes to send it. Loss and idleness only widen the gap, so the
//! closest of a few is the line's own, however much is lost.

use std::{ops::Range, time::Duration};

use rankcast_wire::Time;

use crate::datagram::{PULSE, slot_in};

/// A shorter datagram takes too little time to show anything.
pub(super) const TIMED_BYTES: usize = 512;
/// Hosts take datagrams that come closer together than this in one batch, so lines above 60 Mbit/s count as unlimited.
const RESOLUTION: Duration = Duration::from_micros(200);
/// The bytes a second of such a line.
pub(crate) const FASTEST_TIMED: f64 = 1500.0 / RESOLUTION.as_secs_f64();
/// So many gaps are remembered.
pub(super) const GAPS: usize = 12;
/// Jitter shortens some gaps. So the closest counts only if it beats the upper quartile by this factor.
pub(super) const OUTLIER: f64 = 1.3;
/// On a trickle, a dozen gaps go back to before the fade. So they count for this long.
const FRESH: Duration = Duration::from_millis(1_200);
/// Delivery is measured in spans of so many bytes, within these bounds on their time. A full path fills them all alike, and runs of
/// loss do not.
const SPAN: (usize, Range<Duration>) = (32_000, Duration::from_millis(15)..Duration::from_millis(100));
/// It is steady if the rates of so many spans in a row lie within this factor.
const STEADY: (usize, f64) = (8, 1.5);
/// A full path is never idle for as long as so many bytes take.
const IDLE_BYTES: f64 = 4_500.0;
/// With fewer bytes a second, a span holds too few datagrams to tell, and pulses alone would be steady.
const LEAST_STEADY: u32 = 32_000;

/// What has arrived at this end, in bytes a second.
#[derive(Clone, Copy, Default)]
pub(crate) struct Arrivals {
    /// By the closest spacing. It is `u32::MAX` if no limit shows, and 0 if too little has been timed of late.
    pub line: u32,
    /// In the last span, and whether the spans before it were like it.
    pub delivered: u32,
    pub is_steady: bool,
    /// It is reported only to a neighbour that probes a shaper.
    pub tally: Option<Tally>,
}

/// The low bits of all the bytes that had arrived with the last long datagram, and of its time in microseconds.
#[derive(Clone, Copy, Default)]
pub(crate) struct Tally(pub [u32; 2]);

impl Tally {
    /// The bytes and the time since an `earlier` one. One that was overtaken on its way shows nothing.
    pub fn since(self, earlier: Self) -> (f64, Duration) {
        let [bytes, micros] = [0, 1].map(|at| self.0[at].wrapping_sub(earlier.0[at]).cast_signed().max(0));
        (bytes.into(), Duration::from_micros(micros as u64))
    }
}

#[derive(Default)]
pub(crate) struct Spacing {
    /// What IP and UDP add to a datagram.
    headers: usize,
    /// When the last datagram came that was long enough to time, and the bytes of shorter ones since.
    pub timed: Time,
    between: usize,
    /// The low bits of all bytes up to that datagram.
    total: u32,
    /// The rates that the last gaps have shown with when, and how many there have been.
    rates: [(Time, u32); GAPS],
    gaps: usize,
    /// When this span began with its bytes so far, and the rates of the last few, the latest first.
    span: (Time, usize),
    means: [u32; STEADY.0],
    last: Time,
}

impl Spacing {
    pub fn new(headers: usize) -> Self {
        Self { headers, ..Self::default() }
    }

    /// Takes a read, in datagrams of `segment` bytes.
    pub fn note(&mut self, reached: Time, read: &[u8], segment: usize) {
        let per_second = |bytes: usize, time: Duration| (bytes as f64 / time.as_secs_f64()) as u32;
        let bytes = read.len() + read.len().div_ceil(segment.max(1)) * self.headers;
        let gap = reached.since(self.last);
        self.last = self.last.max(reached);
        if gap > SPAN.1.start && gap.as_secs_f64() * f64::from(self.means[0]) > IDLE_BYTES {
            self.means[1..].fill(0);
        }
        self.span.1 += bytes;
        if reached >= self.span.0 + if self.span.1 >= SPAN.0 { SPAN.1.start } else { SPAN.1.end } {
            self.means.rotate_right(1);
            (self.means[0], self.span) = (per_second(self.span.1, reached.since(self.span.0)), (reached, 0));
        }
        // A short datagram can overtake the one before it, and a padded pulse travels alone.
        if read.len() < TIMED_BYTES && self.between < 2 * TIMED_BYTES || slot_in(read) == Some(PULSE) {
            self.between += bytes;
        // Another thread may have read a later one first.
        } else if reached >= self.timed {
            let (gap, bytes) = (
                reached.since(std::mem::replace(&mut self.timed, reached)),
                bytes + std::mem::take(&mut self.between),
            );
            let is_instant = gap < RESOLUTION || read.len() >= segment + TIMED_BYTES;
            self.rates[self.gaps % GAPS] =
                (reached, if is_instant { u32::MAX } else { per_second(bytes, gap) });
            self.gaps += 1;
            self.total = self.total.wrapping_add(bytes as u32);
        } else {
            self.total = self.total.wrapping_add(bytes as u32);
        }
    }

    pub fn arrivals(&self, now: Time) -> Arrivals {
        let mut rates = self.rates.map(|(at, rate)| if now < at + FRESH { rate } else { 0 });
        rates.sort_unstable();
        let line = match &rates[rates.partition_point(|&rate| rate == 0)..] {
            fresh @ &[_, _, .., highest] => {
                let quartile = fresh[fresh.len() * 3 / 4];
                if f64::from(highest) > OUTLIER * f64::from(quartile) { highest } else { quartile }
            }
            _ => 0,
        };
        let (least, most) =
            self.means.iter().fold((u32::MAX, 0), |(least, most), &it| (least.min(it), most.max(it)));
        let is_steady = least >= LEAST_STEADY
            && f64::from(most) < STEADY.1 * f64::from(least)
            && now < self.span.0 + 2 * SPAN.1.end;
        let tally = Some(Tally([self.total, self.timed.0 as u32]));
        Arrivals { line, delivered: self.means[0], is_steady, tally }
    }
}
