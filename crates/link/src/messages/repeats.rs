//! Sends copies of what QUIC resends, where the link has room.
//!
//! Each loss of a packet holds up its stream for another round trip. On a long and very lossy path, some packet
//! is always being lost for the third or fourth time. A copy costs only the share that is lost, and squares that chance.

use std::{collections::VecDeque, sync::atomic::Ordering::Relaxed, time::Duration};

use bytes::Bytes;
use quinn_proto::{Connection, ConnectionStats};
use rankcast_wire::{Time, earliest};

use super::congestion::HOST_DELAY;
use crate::{Gate, Terms, liveness::LEAST_PATIENCE};

/// The last copy waits for this part of a round trip, to get clear of a burst. QUIC gives its original up after an eighth.
const SPACING: u32 = 16;
/// A copy that is this part of a round trip late is dropped, as QUIC sends the packet again in any case.
const OVERDUE: u32 = 8;
/// A resending on a longer path costs more of the 3 s that a repair may take. So each such part of a round trip adds
/// a copy, and copies as many bytes again of what follows.
pub(super) const LONG: Duration = Duration::from_millis(400);
/// These leave one in a thousand of what a path that loses a quarter has to resend.
const MOST_COPIES: u128 = 4;
/// So that copying ends soon after the loss does.
const MOST_OWED: u64 = 256 << 10;
/// Loss is remembered for this many round trips, in which a packet can be lost again several times.
const MEMORY: u32 = 16;
/// A long link that loses a tenth of this many packets copies everything. Copies hide the loss, so that lasts for the
/// whole [`MEMORY`].
const JUDGED: u64 = 120;
/// Where little is sent, one burst takes a packet with all its copies. So such a link copies a small one, like a request or a
/// heartbeat, this often. That outlasts most runs of 30 losses.
const SMALL_COPIES: usize = 48;
const SMALL_BYTES: usize = 300;
/// Those stop while this many copies wait, as there are then enough packets between a packet and its last copy.
const CROWD: usize = 4 * SMALL_COPIES;
/// A full packet gets up to this many where the window has room, and leaves room for so many others to get as many.
const SPARE_COPIES: usize = 16;
const SHARERS: usize = 4;
/// A link that loses that much copies over this part of a round trip instead, so that other packets come between.
const LOSSY_SPACING: u32 = 4;
/// QUIC's probes back off, so a run of losses stops a quiet link for seconds, however short it is. After heavy loss, an
/// unanswered ping is therefore followed by up to so many, which outlast most runs of 30, one way and back.
const MOST_PINGS: u32 = 64;
/// Heavy loss counts for at least this long for that, since it takes a quiet link seconds to show again.
const LEAST_MEMORY: Duration = Duration::from_secs(5);

pub(crate) struct Repeats {
    /// The packets that had been sent and lost when loss was last judged, and when it was last a tenth.
    judged: (u64, u64),
    heavy_at: Option<Time>,
    /// The percentage of frames that was last missing, in the worse direction, and when it was last a tenth.
    missing: (u8, Option<Time>),
    /// How many pieces of messages QUIC has sent.
    stream_frames: u64,
    /// How many packets QUIC has lost, when it last did, and when a ping should follow what has been sent since.
    lost_packets: u64,
    lost_at: Option<Time>,
    ping_at: Option<Time>,
    /// How many acknowledgements have come, and the pings since the last.
    acks: u64,
    pings: u32,
    declared_round_trip: Duration,
    /// How late a copy may go.
    patience: Duration,
    /// The bytes that are yet to be copied.
    owed: u64,
    /// Each batch with its segment size, and when it is due.
    waiting: VecDeque<(Time, Bytes, usize)>,
}

impl Repeats {
    /// A session's first datagram may end the handshake. QUIC resends it after three round trips, and a silent neighbour
    /// is given up after two and some time. So it is copied too, where that time is under a round trip.
    pub(crate) fn new(terms: &Terms) -> Self {
        let (owed, waiting) = ((terms.round_trip > LEAST_PATIENCE).into(), VecDeque::new());
        Self {
            judged: (0, 0),
            heavy_at: None,
            missing: (0, None),
            stream_frames: 0,
            lost_packets: 0,
            lost_at: None,
            ping_at: None,
            acks: 0,
            pings: 0,
            declared_round_trip: terms.round_trip + terms.full_exchange(),
            patience: Duration::ZERO,
            owed,
            waiting,
        }
    }

    /// Notes a batch that was sent, and returns whether it holds a message. QUIC resends before it sends anything new.
    pub(crate) fn sent(
        &mut self,
        now: Time,
        gate: &Gate,
        quic: &Connection,
        batch: &[u8],
        segment: usize,
    ) -> bool {
        let round_trip = quic.min_rtt();
        let longest = self.longest(quic);
        let ConnectionStats { path, frame_tx, .. } = quic.stats();
        if std::mem::replace(&mut self.lost_packets, path.lost_packets) < path.lost_packets {
            self.lost_at = Some(now);
        }
        let heavy = 10 * (path.lost_packets - self.judged.1) >= JUDGED;
        if heavy || path.sent_packets - self.judged.0 >= JUDGED {
            self.judged = (path.sent_packets, path.lost_packets);
            self.heavy_at = if heavy { Some(now) } else { self.heavy_at };
        }
        self.watch_frames(now, gate, round_trip);
        self.plan_ping(now, quic);
        self.patience = longest / OVERDUE + HOST_DELAY;
        self.drop_overdue(now);
        let copies = 1 + (round_trip.as_millis() / LONG.as_millis()).min(MOST_COPIES - 1) as u32;
        self.owed = (self.owed + gate.idle_loss.swap(0, Relaxed) * u64::from(copies)).min(MOST_OWED);
        let lately = |at: Option<Time>| at.is_some_and(|at| now < at + MEMORY * longest);
        // Bare acknowledgements are many, and no window would show that their copies had filled the way back.
        let has_message = std::mem::replace(&mut self.stream_frames, frame_tx.stream) < frame_tx.stream;
        let is_lossy = lately(self.heavy_at) || has_message && lately(self.missing.1);
        let copies_all = round_trip >= LONG && is_lossy && gate.idle.load(Relaxed);
        if copies_all {
            self.owed = self.owed.max(batch.len() as u64);
        }
        if self.owed > 0 {
            let len = batch.len().min((self.owed as usize).next_multiple_of(segment));
            self.owed = self.owed.saturating_sub(len as u64);
            let batch = Bytes::copy_from_slice(&batch[..len]);
            let room = SMALL_COPIES.min(CROWD.saturating_sub(self.waiting.len())) as u32;
            let copies =
                if copies_all && has_message && len <= SMALL_BYTES { copies.max(room) } else { copies };
            let copies =
                if copies_all && has_message { copies.max(self.spare_copies(quic, len)) } else { copies };
            let spacing = if copies_all { LOSSY_SPACING } else { SPACING };
            for copy in 1..=copies {
                let due = now + round_trip / spacing * copy / copies;
                let at = self.waiting.partition_point(|&(other, ..)| other <= due);
                self.waiting.insert(at, (due, batch.clone(), segment));
            }
        }
        has_message
    }

    /// Drops the copies that the link has had no room for. Later, they would pass for reordering, and teach the neighbour to
    /// wait as long at every loss.
    fn drop_overdue(&mut self, now: Time) {
        while self.waiting.pop_front_if(|(due, ..)| *due + self.patience < now).is_some() {}
    }

    /// How many copies of so many bytes fit in a small part of the window. They thin out as more of them wait.
    fn spare_copies(&self, quic: &Connection, len: usize) -> u32 {
        let waiting: usize = self.waiting.iter().map(|(_, batch, _)| batch.len()).sum();
        let spare =
            (quic.congestion_state().window() as usize / LOSSY_SPACING as usize).saturating_sub(waiting);
        (spare / SHARERS / len).min(SPARE_COPIES) as u32
    }

    fn longest(&self, quic: &Connection) -> Duration {
        quic.min_rtt().max(self.declared_round_trip) + HOST_DELAY
    }

    fn plan_ping(&mut self, now: Time, quic: &Connection) {
        let (longest, acks) = (self.longest(quic), quic.stats().frame_rx.acks);
        if std::mem::replace(&mut self.acks, acks) < acks {
            self.pings = 0;
        }
        let within = |at: Option<Time>, memory| at.is_some_and(|at| now < at + memory);
        let insists = self.pings < MOST_PINGS
            && within(self.heavy_at.max(self.missing.1), LEAST_MEMORY.max(MEMORY * longest));
        let wait = if insists && self.pings > 0 { longest / SPACING } else { 2 * longest };
        self.ping_at = (insists || within(self.lost_at, MEMORY * longest)).then_some(now + wait);
    }

    /// Frames show loss sooner than QUIC does, above all to an end that sends only requests.
    fn watch_frames(&mut self, now: Time, gate: &Gate, round_trip: Duration) {
        let reports = gate.reports();
        let missing = reports.near.missing.max(reports.far.missing);
        // The figure stands still once frames stop, and counts late ones too. Copies alone are never as late as this.
        let is_reordered = reports.near.hold.max(reports.far.hold) > 2 * round_trip / SPACING;
        if std::mem::replace(&mut self.missing.0, missing) != missing && missing >= 10 && !is_reordered {
            self.missing.1 = Some(now);
        }
    }

    /// Puts a batch that is due in `buffer`, and returns its segment size.
    pub(crate) fn take(&mut self, now: Time, buffer: &mut Vec<u8>) -> Option<usize> {
        self.drop_overdue(now);
        let (_, batch, segment) = self.waiting.pop_front_if(|(due, ..)| *due <= now)?;
        buffer.extend_from_slice(&batch);
        Some(segment)
    }

    /// Whether a lossy link has been quiet for so long that a ping should find out what is lost. QUIC's own probes wait
    /// twice as long each time, and take a lost acknowledgement for a longer round trip.
    pub(crate) fn take_ping(&mut self, now: Time, gate: &Gate, quic: &mut Connection) -> bool {
        // QUIC has a timer only while something is unacknowledged.
        if self.ping_at.take_if(|at| *at <= now).is_none() || quic.poll_timeout().is_none() {
            return false;
        }
        if self.pings > 0 && self.acks < quic.stats().frame_rx.acks {
            self.plan_ping(now, quic);
            return false;
        }
        self.pings = MOST_PINGS.min(self.pings + 1);
        gate.pings.store(self.pings.into(), Relaxed);
        // A window that has shrunk below what is in flight may have no room for this one yet.
        self.plan_ping(now, quic);
        true
    }

    pub(crate) fn deadline(&self) -> Option<Time> {
        earliest([self.waiting.front().map(|&(due, ..)| due), self.ping_at])
    }
}
