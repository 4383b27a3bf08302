//! Holds a stream to the room that it has. It is sure of its declared rate, and may borrow idle room beyond that.
//! See journal/lending.md.
//!
//! | limit | protects | rate, over the declared one | burst |
//! |---|---|---|---|
//! | `batches`, `bytes` | disks, memory and catching up | 1.2, or more if all of the room is declared | 2 s |
//! | `peak` | processors, and links of unknown capacity | 3, or what declared nodes have | 100 ms |
//! | `wire` | capped links | the stream's share of the fullest | what that link queues |

use std::time::Duration;

use rankcast_plan::Room;
use rankcast_topology::{RECORD_BYTES, Stream, StreamId, Topology};
use rankcast_wire::{Budget, MAX_BATCH_BYTES, MAX_FLIGHT_GENERATIONS, Time};

/// How far above its declared rate any stream may run for good, so that it can work off a backlog.
const SLACK: f64 = 1.2;
/// How many seconds of its declared rate a stream may run ahead of that, or how many usual batches if that is more...
const AHEAD: (f64, f64) = (2.0, 32.0);
/// ...and how many times as fast, where nothing says what nodes and links can take.
const PEAK: f64 = 3.0;
/// Where all links are capped, it may run ahead by at least this much, so that a stream of commands can carry a file.
const LEAST_AHEAD_BYTES: u64 = (MAX_FLIGHT_GENERATIONS * MAX_BATCH_BYTES) as u64;
/// No lasting rate is above half of what a receiver fetches at, or one that fell behind could not catch up. That is so
/// many times the declared rate, or so many batches a second.
const MOST_LASTING: (f64, f64) = (2.0, 200.0);
/// A stream that has been quiet may send this many microseconds' worth at once...
const BURST_US: f64 = 100_000.0;
/// ...or this many usual batches, if that is more.
const BURST_BATCHES: f64 = 64.0;
/// It may fill this share of the fullest link or node, and send this many microseconds of that link's time at once.
/// Beyond those, the link would shed packets.
const MOST_FILL: f64 = 0.92;
const MOST_QUEUE_US: f64 = 55_000.0;
/// Coefficients, padding and evidence cost a link about as much as this many more bytes in each batch.
const OVERHEAD_BYTES: f64 = 8_000.0;
/// No batch holds up the next for longer, in microseconds. That is the gap at the lowest rate, and well within
/// what publishers wait for an answer.
const LONGEST_WAIT_US: u64 = 1_000_000;
/// The share of a link to a keeper that batches can count on, beside headers, marks and packets that are sent again.
const LOG_FILL: f64 = 0.7;
/// A timer may be this many microseconds late at no cost to a stream that is held to its declared bytes.
const LATE_US: u64 = 10_000;

/// A token bucket whose tokens are microseconds.
struct Limit {
    budget: Budget,
    /// What batches have cost beyond the longest wait. Only other such batches wait for it.
    outsize: Budget,
    batch_us: f64,
    byte_us: f64,
    burst_us: u64,
}

impl Default for Limit {
    fn default() -> Self {
        let budget = Budget::new(1e6, 0);
        Self { budget, outsize: budget, batch_us: 0.0, byte_us: 0.0, burst_us: 0 }
    }
}

impl Limit {
    /// Has a batch of the `usual` length cost `usual_us`, as if every batch were `overhead` bytes longer.
    fn price(&mut self, usual_us: f64, (usual, overhead): (f64, f64), burst_us: f64) {
        self.byte_us = usual_us / (usual + overhead);
        (self.batch_us, self.burst_us) = (self.byte_us * overhead, burst_us as u64);
    }

    fn cost(&self, len: u32) -> u64 {
        (self.batch_us + self.byte_us * f64::from(len)) as u64
    }

    fn charge(&mut self, len: u32, at: Time, now: Time) {
        self.charge_us(self.cost(len), at, now);
    }

    fn charge_us(&mut self, cost: u64, at: Time, now: Time) {
        self.budget.charge(at, cost.min(LONGEST_WAIT_US));
        self.outsize.charge(now, cost.saturating_sub(LONGEST_WAIT_US));
    }

    fn owed(&self, now: Time) -> u64 {
        self.budget.holds_at(0).0.saturating_sub(now.0)
    }

    fn opens(&self) -> Time {
        Time(self.budget.holds_at(0).0.saturating_sub(self.burst_us - 1))
    }

    /// How long a batch of this length is too large.
    fn refuses_for(&self, len: u32, now: Time) -> Duration {
        let wait = self.outsize.holds_at(0).since(now + Duration::from_micros(self.burst_us));
        if self.cost(len) > LONGEST_WAIT_US { wait } else { Duration::ZERO }
    }
}

/// A stream within its declared rate and mean size passes, however its sizes are mixed or ordered.
///
/// `batches` and `bytes` count from a batch's arrival, so neither loses its credit while a batch waits for the
/// other. `peak` and `wire` count from its departure, and are linear in the size, so any mix costs what its mean does.
#[derive(Default)]
pub struct Admission {
    batches: Limit,
    bytes: Limit,
    peak: Limit,
    wire: Limit,
    /// The declared length of a batch, and the microseconds between two.
    usual: u32,
    gap_us: f64,
    room: Room,
    charged_at: Time,
    /// When the last batch alone is paid for, at just the declared bytes a second.
    paid_at: Time,
    last_len: u32,
    /// When a batch last found nothing owed. A wait before that was not for admission, and earns no credit.
    idle_at: Time,
    /// What lone batches have taken ahead of their time, in bytes on a link, since a batch last went on time.
    lent: f64,
}

impl Admission {
    pub fn new(topology: &Topology, id: StreamId, stream: &Stream) -> Self {
        let mut admission = Self::default();
        admission.adjust(topology, id, stream, None);
        admission
    }

    /// Takes a new topology, or a new plan's room. What has been charged stands.
    pub fn adjust(&mut self, topology: &Topology, id: StreamId, stream: &Stream, room: Option<Room>) {
        self.room = room.unwrap_or(self.room);
        let (rate, usual) = (f64::from(stream.rate.max(1)), f64::from(stream.batch_bytes.max(1)));
        (self.usual, self.gap_us) = (usual as u32, 1e6 / rate);
        let Room { fullest_link, are_links_capped, fullest_node, overhead_bytes, .. } = self.room;
        let (links, nodes) = ((MOST_FILL / fullest_link).max(1.0), fullest_node.map(|fill| MOST_FILL / fill));
        let declared = nodes.zip(topology.keepers_headroom(id)).filter(|_| are_links_capped);
        let lasting = declared.map_or(SLACK, |(nodes, keepers)| nodes.min(links).min(SLACK * keepers));
        let lasting = lasting.clamp(SLACK, MOST_LASTING.0.max(MOST_LASTING.1 / rate));
        let peak =
            nodes.map_or(PEAK, |nodes| if are_links_capped { nodes } else { nodes.min(PEAK) }).max(lasting);

        let burst = BURST_BATCHES.max(SLACK * BURST_US / self.gap_us);
        let (ahead, batch_us) = ((AHEAD.0 * rate).max(AHEAD.1), self.gap_us / lasting);
        let spare_disk = topology.keep_bytes(id).saturating_sub(topology.keeper_room(id, 0));
        let least_bytes = if are_links_capped { LEAST_AHEAD_BYTES.min(spare_disk / 2) } else { 0 };
        (self.batches.batch_us, self.batches.burst_us) = (batch_us, (ahead * batch_us) as u64);
        self.bytes.price(batch_us, (usual, 0.0), ahead.max(least_bytes as f64 / usual) * batch_us);
        self.peak.price(self.gap_us / peak, (usual, OVERHEAD_BYTES), (burst * self.gap_us / peak).max(1.0));
        self.wire.price(
            self.gap_us / links,
            (usual, overhead_bytes.unwrap_or(OVERHEAD_BYTES)),
            MOST_QUEUE_US,
        );
    }

    /// The declared length of a batch.
    pub fn usual_bytes(&self) -> usize {
        self.usual as usize
    }

    /// How many batches take a burst's time.
    pub fn batches_in_a_burst(&self) -> usize {
        (BURST_US / self.batches.batch_us) as usize
    }

    fn limits(&self) -> [&Limit; 4] {
        [&self.batches, &self.bytes, &self.peak, &self.wire]
    }

    /// When the next batch may go.
    pub fn opens(&self) -> Time {
        // A debt may be from when a burst was larger.
        let repaid = self.limits().map(Limit::opens).into_iter().fold(Time(0), Time::max);
        repaid.min(self.charged_at + Duration::from_micros(LONGEST_WAIT_US))
    }

    /// The same with no burst, for when the keepers' links are full, and carry so many bytes a second. It may go as fast
    /// as they surely do, to make up for lost time, and always at the declared bytes.
    pub fn opens_evenly(&self, bytes_a_second: u64) -> Time {
        let crossing = f64::from(self.last_len) / (LOG_FILL * bytes_a_second.max(1) as f64);
        self.opens().max(self.paid_at.min(self.charged_at + Duration::from_secs_f64(crossing)))
    }

    /// Whether a lone batch may go ahead of its time, which jobs then make up. No more is lent than one full batch costs.
    pub fn can_lend(&self, len: u32) -> bool {
        self.lent + f64::from(len) <= MAX_BATCH_BYTES as f64
    }

    /// Takes the length of a batch that went early, or `None` for one that went on time.
    pub fn note_loan(&mut self, early: Option<u32>) {
        self.lent = early.map_or(0.0, |len| self.lent + f64::from(len) + OVERHEAD_BYTES);
    }

    /// Why a batch is too large for now, if it is.
    pub fn refusal(&self, len: u32, now: Time) -> Option<String> {
        let wait = self.limits().map(|limit| limit.refuses_for(len, now)).into_iter().max()?;
        (!wait.is_zero()).then(|| {
            format!(
                "a batch of {len} bytes is far above what the stream declares, and the last such is not paid for until {} s \
                 from now; offer it then, or raise the stream's `batch_bytes`",
                wait.as_secs() + 1
            )
        })
    }

    /// The microseconds by which the stream has run ahead, for a later writer. That has no plan at first, so this leaves out
    /// what capped links have allowed beyond the usual.
    pub fn owed(&self, now: Time) -> u64 {
        let beyond = self.bytes.burst_us.saturating_sub(self.batches.burst_us);
        self.batches.owed(now).max(self.bytes.owed(now).saturating_sub(beyond))
    }

    /// Takes on what an earlier writer owed, and the batches that it admitted after it had said so.
    pub fn resume(&mut self, owed: u64, later_batches: u64, now: Time) {
        self.charged_at = now;
        // Word may be old, and so miss any number of batches that have long been paid for.
        let burst_us = BURST_US.max(AHEAD.1 * self.batches.batch_us) as u64;
        let owed = owed.saturating_add(((later_batches as f64 * self.batches.batch_us) as u64).min(burst_us));
        let most = self.batches.burst_us + burst_us;
        [&mut self.batches, &mut self.bytes].into_iter().for_each(|it| it.budget.charge(now, owed.min(most)));
        [&mut self.peak, &mut self.wire]
            .into_iter()
            .for_each(|it| it.budget.charge(now, owed.min(it.burst_us)));
    }

    /// Where flights keep apart, their overhead goes by the time since the last batch. So batches that have queued behind a
    /// large one cost only their bytes, as they leave together.
    fn wire_cost(&self, len: u32, now: Time) -> u64 {
        let Limit { batch_us, byte_us, .. } = self.wire;
        if self.room.flight_gap.is_zero() {
            return self.wire.cost(len);
        }
        let record_us = byte_us * RECORD_BYTES as f64;
        let gaps = now.since(self.charged_at).min(self.room.flight_gap).as_micros() as f64 / self.gap_us;
        (byte_us * f64::from(len) + record_us + (batch_us - record_us) * gaps) as u64
    }

    /// Charges for a batch that has waited since it `arrived`.
    pub fn charge(&mut self, len: u32, arrived: Time, now: Time) {
        if self.limits().iter().all(|limit| limit.owed(now) == 0) {
            self.idle_at = now;
        }
        let since = arrived.max(self.idle_at);
        [&mut self.batches, &mut self.bytes].into_iter().for_each(|limit| limit.charge(len, since, now));
        self.peak.charge(len, now, now);
        self.wire.charge_us(self.wire_cost(len, now), now, now);
        (self.charged_at, self.last_len) = (now, len);
        let cost = ((self.gap_us * f64::from(len) / f64::from(self.usual)) as u64).min(LONGEST_WAIT_US);
        self.paid_at = Time(self.paid_at.0.clamp(now.0.saturating_sub(LATE_US), now.0) + cost);
    }
}

#[cfg(test)]
mod tests {
    use rankcast_topology::Sample;

    use super::*;

    const RATE: u64 = 20;

    fn admission(rate: u32, batch_bytes: u32, keep_mb: Option<u32>, room: Room) -> Admission {
        let mut sample = Sample::new().stream("s", &["r"]);
        let stream = &mut sample.draft.streams[0];
        (stream.rate, stream.batch_bytes, stream.keep_mb) = (rate, batch_bytes, keep_mb);
        let (mesh, mut admission) = (sample.mesh(), Admission::default());
        admission.adjust(&mesh, StreamId(0), &mesh.streams[&StreamId(0)], Some(room));
        admission
    }

    /// The longest wait, in seconds, in each half of a long run that repeats these sizes at the declared rate.
    fn longest_waits(sizes: &[u32], fill: f64) -> [f64; 2] {
        let batch_bytes = sizes.iter().sum::<u32>().div_ceil(sizes.len() as u32);
        let mut admission =
            admission(RATE as u32, batch_bytes, None, Room { fullest_link: fill, ..Room::default() });
        let (mut now, mut longest) = (Time(0), [0.0; 2]);
        for (at, &len) in (0..20_000).zip(sizes.iter().cycle()) {
            let arrived = Time(at * 1_000_000 / RATE);
            now = now.max(arrived).max(admission.opens());
            admission.charge(len, arrived, now);
            let longest = &mut longest[usize::from(at >= 10_000)];
            *longest = now.since(arrived).as_secs_f64().max(*longest);
        }
        longest
    }

    /// How many full batches an endless job gets through in each of ten seconds, at a declared 1,000.
    fn each_second(keep_mb: Option<u32>, room: Room) -> [u32; 10] {
        let (mut admission, mut now, mut admitted) =
            (admission(1000, 48_000, keep_mb, room), Time(0), [0; 10]);
        while let Some(count) = admitted.get_mut(now.0 as usize / 1_000_000) {
            *count += 1;
            admission.charge(48_000, Time(0), now);
            now = now.max(admission.opens());
        }
        admitted
    }

    fn is_near(count: u32, expected: u32) -> bool {
        count.abs_diff(expected) <= expected / 100
    }

    #[test]
    fn with_no_room_declared_a_stream_runs_ahead_by_two_seconds_and_is_then_pushed_back() {
        let admitted = each_second(None, Room::default());
        assert!(is_near(admitted[0], 3120) && is_near(admitted[9], 1200), "{admitted:?}");
        assert!(is_near(admitted.iter().sum(), 12_000 + 2000), "{admitted:?}");
    }

    #[test]
    fn it_borrows_for_good_only_what_links_nodes_and_disks_all_declare() {
        let ample =
            Room { fullest_link: 0.1, are_links_capped: true, fullest_node: Some(0.1), ..Room::default() };
        // The retention time takes 5,357 MB.
        for (keep_mb, room, expected) in [
            (Some(50_000), ample, 2000),
            (Some(50_000), Room { fullest_link: 0.92 / 1.5, ..ample }, 1500),
            (Some(50_000), Room { fullest_node: Some(0.92 / 1.4), ..ample }, 1400),
            (Some(8036), ample, 1800),
            (None, ample, 1200),
            (Some(50_000), Room { are_links_capped: false, ..ample }, 1200),
            (Some(50_000), Room { fullest_node: None, ..ample }, 1200),
        ] {
            let admitted = each_second(keep_mb, room);
            assert!(is_near(admitted[9], expected), "{keep_mb:?} {room:?}: {admitted:?}");
        }
    }

    #[test]
    fn it_never_runs_ahead_of_a_full_link_or_node() {
        let link = each_second(None, Room { fullest_link: 0.92, ..Room::default() });
        let node = each_second(None, Room { fullest_node: Some(0.92), ..Room::default() });
        assert!(is_near(link[0], 1055) && is_near(node[0], 1320), "{link:?} {node:?}");
    }

    #[test]
    fn a_stream_of_commands_carries_a_file_at_once_only_over_links_that_have_the_room() {
        let taken = |fullest_link, are_links_capped| {
            let mut admission =
                admission(20, 200, None, Room { fullest_link, are_links_capped, ..Room::default() });
            let mut now = Time(1);
            let goes = |_: &u32| {
                now = now.max(admission.opens());
                let goes = now < Time(1_000_000) && admission.refusal(48_000, now).is_none();
                admission.charge(48_000, now, now);
                goes
            };
            (0..).take_while(goes).count()
        };
        assert!(taken(0.01, true) >= 10, "{}", taken(0.01, true));
        assert!(taken(0.01, false) == 1 && taken(0.9, true) <= 4);
    }

    #[test]
    fn no_mix_or_order_of_sizes_makes_a_stream_within_its_declaration_wait_ever_longer() {
        for fill in [0.0, 0.5, 0.9] {
            for (large, small) in [(1, 1), (1, 4), (4, 1), (1, 99), (10, 40), (100, 400), (400, 100)] {
                let sizes = [vec![48_000; large], vec![100; small]].concat();
                let [early, late] = longest_waits(&sizes, fill);
                let period = sizes.len() as f64 / RATE as f64;
                assert!(
                    late <= early + 0.01 && late < period,
                    "{large} + {small} at {fill}: {early}, {late}"
                );
            }
        }
    }
}
