//! Imposes a link's conditions on every datagram that a real node sends.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use rankcast_node::{Shaper, Wire as Socket};
use rankcast_sim::{Card, Group, Wire};
use rankcast_wire::Time;

use super::trace::Tap;
use crate::scenario::{Conditions, LinkSpec};

/// The longest delay that frames spend before they are sealed. They wait there in order, so this bounds
/// how long they can outlast a change of the link's conditions.
const LONGEST_LEAD: Duration = Duration::from_millis(5);
/// A capped line lets this much of a batch go at once, when its last datagram is due. A real line spreads datagrams
/// out at no cost to their sender, whose thread the shaper would have to wake for each few.
const SPREAD: Duration = Duration::from_millis(4);
/// A batch that has passed its sender's card within so many microseconds goes at once, which spares it a copy and a timer.
const CARD_GRAIN: u64 = 100;
/// The buffers that a link keeps for reuse.
const SPARES: usize = 32;

/// What `from`'s datagrams meet on a link, in the simulator's terms.
pub fn wire_conditions(link: &LinkSpec, from: &str, conditions: Conditions) -> rankcast_sim::Conditions {
    rankcast_sim::Conditions {
        delay: Duration::from_secs_f64(conditions.delay_ms / 1e3),
        jitter: Duration::from_secs_f64(conditions.jitter_ms / 1e3),
        late: (conditions.late, Duration::from_secs_f64(conditions.late_ms / 1e3)),
        stall: Duration::from_secs_f64(conditions.stall_ms / 1e3),
        duplicates: conditions.duplicates,
        capacity: conditions.capacity_mbit[usize::from(link.ends[1] == from)].map(|mbit| (mbit * 1e6) as u64),
        queue: None,
        bucket: (conditions.bucket_kb * 1e3) as usize,
        mtu: Some(conditions.mtu),
        loss: conditions.loss,
        burst: conditions.burst,
        corruption: conditions.corruption,
        blocked: conditions.loss >= 1.0,
    }
}

/// The sending half of a node's network card. Clones share it.
#[derive(Clone)]
pub struct Nic(Arc<Mutex<Card>>);

impl Nic {
    pub fn new(mbit: u32) -> Self {
        Self(Arc::new(Mutex::new(Card::new(mbit))))
    }

    /// When a batch reaches its link, unless the card drops it.
    fn pass(&self, now: Time, len: usize, segment: usize, headers: usize) -> Option<Time> {
        let passed = self.0.lock().expect("no holder panics").pass(now, len, segment, headers)?;
        Some(now.max(Time(passed.0.saturating_sub(CARD_GRAIN))))
    }
}

/// One direction of a link, behind its sender's card if that has a limit. Clones share it.
#[derive(Clone)]
pub struct Line(Arc<Mutex<Wire>>, Option<Nic>);

impl Line {
    pub fn new(conditions: rankcast_sim::Conditions, seed: u64) -> Self {
        Self(Arc::new(Mutex::new(Wire::new(conditions, seed).coarse(SPREAD))), None)
    }

    pub fn behind(self, nic: Option<Nic>) -> Self {
        Self(self.0, nic)
    }

    fn wire(&self) -> MutexGuard<'_, Wire> {
        self.0.lock().expect("no holder panics")
    }

    pub fn set(&self, conditions: rankcast_sim::Conditions) {
        self.wire().conditions = conditions;
    }

    /// The bytes put on it, IP headers included.
    pub fn sent_bytes(&self) -> u64 {
        self.wire().sent_bytes()
    }

    /// A shaper for datagrams that each carry `headers` bytes of IP and UDP.
    pub fn shaper(&self, headers: usize) -> Box<dyn Shaper> {
        self.tapped_shaper(headers, None)
    }

    /// The same, which tells a trace of what it sends.
    pub fn tapped_shaper(&self, headers: usize, tap: Option<Tap>) -> Box<dyn Shaper> {
        Box::new(Delayed {
            line: self.clone(),
            headers,
            tap,
            held: BTreeMap::new(),
            batches: 0,
            spares: Vec::new(),
        })
    }
}

struct Delayed {
    line: Line,
    headers: usize,
    tap: Option<Tap>,
    /// Each batch with its segment size.
    held: BTreeMap<(Time, u64), (Vec<u8>, usize)>,
    batches: u64,
    spares: Vec<Vec<u8>>,
}

impl Shaper for Delayed {
    fn lead(&self) -> Duration {
        let rankcast_sim::Conditions { delay, jitter, capacity, .. } = self.line.wire().conditions;
        // Where datagrams get times of their own, they must be held one by one anyway.
        if delay <= LONGEST_LEAD && jitter.is_zero() && capacity.is_none() { delay } else { Duration::ZERO }
    }

    fn send(
        &mut self,
        now: Time,
        waited: Duration,
        batch: &mut [u8],
        segment: usize,
        socket: &mut Socket<'_>,
    ) {
        self.release(now, socket);
        let through = |nic: &Nic| nic.pass(now, batch.len(), segment, self.headers);
        let left = self.line.1.as_ref().map_or(Some(now), through);
        self.tap.iter().for_each(|tap| tap.sent(batch, segment, now, left.unwrap_or(now)));
        let Some(left) = left else { return };
        let groups = self.line.wire().send(left, batch, segment.max(1), self.headers, |len, any| any % len);
        for Group { at, span } in groups {
            let last = Time(at.0.saturating_sub(waited.as_micros() as u64));
            if last <= now {
                socket(&batch[span], segment);
            } else {
                let mut bytes = self.spares.pop().unwrap_or_default();
                bytes.extend_from_slice(&batch[span]);
                self.batches += 1;
                self.held.insert((last, self.batches), (bytes, segment));
            }
        }
    }

    fn release(&mut self, now: Time, socket: &mut Socket<'_>) {
        while let Some(entry) = self.held.first_entry().filter(|entry| entry.key().0 <= now) {
            let (mut bytes, segment) = entry.remove();
            socket(&bytes, segment);
            bytes.clear();
            if self.spares.len() < SPARES {
                self.spares.push(bytes);
            }
        }
    }

    fn deadline(&self) -> Option<Time> {
        self.held.keys().next().map(|key| key.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lossy_batch_is_delayed_whole_and_counted() {
        let conditions =
            rankcast_sim::Conditions { delay: Duration::from_millis(2), loss: 0.25, ..Default::default() };
        let line = Line::new(conditions, 1);
        let (mut shaper, mut sent) = (line.shaper(28), Vec::new());
        let mut batch: Vec<u8> = (0..40).flat_map(|datagram| [datagram; 100]).collect();
        shaper.send(Time(0), Duration::ZERO, &mut batch, 100, &mut |_, _| panic!("sent early"));
        assert_eq!((shaper.deadline(), line.sent_bytes()), (Some(Time(2000)), 40 * 128));
        shaper.release(Time(2000), &mut |bytes, _| sent.push(bytes.to_vec()));
        let [survivors] = &sent[..] else { panic!("{} batches", sent.len()) };
        assert!((2000..3800).contains(&survivors.len()));
        assert!(survivors.is_sorted() && survivors.chunks(100).all(|datagram| datagram[0] == datagram[99]));
    }

    #[test]
    fn a_capped_line_wakes_its_sender_once_for_a_batch_and_never_early() {
        let line =
            Line::new(rankcast_sim::Conditions { capacity: Some(160_000_000), ..Default::default() }, 1);
        let (mut shaper, mut sent) = (line.shaper(28), Vec::new());
        shaper.send(Time(0), Duration::ZERO, &mut [0; 40 * 1472], 1472, &mut |_, _| panic!("sent early"));
        assert_eq!(shaper.deadline(), Some(Time(3000)));
        shaper.release(Time(3000), &mut |bytes, _| sent.push(bytes.len()));
        assert_eq!(sent, [40 * 1472]);
    }

    #[test]
    fn a_nodes_lines_share_its_card() {
        let nic = Nic::new(160);
        let due = [1, 2].map(|seed| {
            let mut shaper = Line::new(Default::default(), seed).behind(Some(nic.clone())).shaper(28);
            shaper.send(Time(0), Duration::ZERO, &mut [0; 40 * 1472], 1472, &mut |_, _| panic!("sent early"));
            shaper.deadline()
        });
        assert_eq!(due, [3000, 6000].map(|passed| Some(Time(passed - CARD_GRAIN))));
    }

    #[test]
    fn a_lead_counts_toward_the_delay_and_each_datagram_still_meets_its_own_fate() {
        let ms = Duration::from_millis;
        let conditions = rankcast_sim::Conditions { delay: ms(2), loss: 0.25, ..Default::default() };
        let line = Line::new(conditions, 1);
        let (mut shaper, mut passed) = (line.shaper(28), Vec::new());
        assert_eq!(shaper.lead(), ms(2));
        shaper.send(Time(2000), ms(2), &mut [0; 4000], 100, &mut |bytes, _| passed.push(bytes.len()));
        assert!(matches!(passed[..], [2000..3800]) && shaper.deadline().is_none());

        line.set(rankcast_sim::Conditions { delay: ms(50), ..conditions });
        shaper.send(Time(2000), ms(2), &mut [0; 4000], 100, &mut |_, _| panic!("sent early"));
        assert_eq!((shaper.lead(), shaper.deadline()), (Duration::ZERO, Some(Time(50_000))));
    }
}
