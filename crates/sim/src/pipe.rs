//! One direction of a link as the link layer runs it: paced, frames first, messages sent again
//! until they arrive.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use rankcast_protocol::Input;
use rankcast_topology::LinkId;
use rankcast_wire::{Lane, LinkHealth, SEAL_BYTES, Time, Topic, is_repair};

use crate::wire::{Fate, Wire, serialise_ns};

const IP_AND_UDP: usize = 28;
const QUIC_BYTES: usize = 32;
const MESSAGE_CHUNK: usize = 1400;
/// Messages get one turn in this many on a busy link.
const MESSAGE_TURN: u32 = 10;
/// As in the real pacer, a frame may wait this long beyond the time that the link needs for `FLIGHT_BYTES`.
const FRAME_PATIENCE: Duration = Duration::from_millis(100);
const FLIGHT_BYTES: usize = 160_000;
const QUEUE_BYTES: usize = 32 << 20;
/// How far ahead of the clock the pacer may send.
const SLICE_NS: u64 = 1_000_000;

struct Message {
    bytes: Bytes,
    unsent: usize,
    arrives: Time,
}

#[derive(Default)]
struct Channel {
    queue: VecDeque<Message>,
    queued_bytes: usize,
    last_arrival: Time,
}

pub struct Pipe {
    pub wire: Wire,
    /// The capacity that the topology declares.
    pub declared: Option<u64>,
    /// What the far end has seen.
    pub health: LinkHealth,
    /// IP bytes sent.
    pub sent: u64,
    pub pump_due: bool,
    /// Those of the live feed and the log, then those of repairs.
    frames: [VecDeque<(Time, Lane, Bytes)>; 2],
    channels: BTreeMap<(Topic, Lane), Channel>,
    free_at_ns: u64,
    turn: u32,
    losing: bool,
}

/// An input for the far end, and when it gets there.
pub type Arrival = (Time, Lane, Input);

impl Pipe {
    pub fn new(wire: Wire, declared: Option<u64>) -> Self {
        Self {
            wire,
            declared,
            health: LinkHealth::default(),
            sent: 0,
            pump_due: false,
            frames: Default::default(),
            channels: BTreeMap::new(),
            free_at_ns: 0,
            turn: 0,
            losing: false,
        }
    }

    pub fn queue_frames(&mut self, now: Time, lane: Lane, frames: Vec<Bytes>) {
        let repair = frames.first().is_some_and(|frame| is_repair(frame));
        self.frames[usize::from(repair)].extend(frames.into_iter().map(|frame| (now, lane, frame)));
    }

    pub fn queue_message(&mut self, lane: Lane, topic: Topic, bytes: Bytes) {
        let channel = self.channels.entry((topic, lane)).or_default();
        if channel.queued_bytes + bytes.len() <= QUEUE_BYTES {
            channel.queued_bytes += bytes.len();
            channel.queue.push_back(Message { unsent: bytes.len(), bytes, arrives: Time(0) });
        }
    }

    /// Forgets whatever waits, as a connection does when it ends.
    pub fn clear(&mut self) {
        self.frames = Default::default();
        self.channels.clear();
    }

    /// Sends what the pacer allows, and says when to go on. Messages wait unless `acknowledged`.
    pub fn pump(
        &mut self,
        now: Time,
        link: LinkId,
        acknowledged: bool,
        arrivals: &mut Vec<Arrival>,
    ) -> Option<Time> {
        let capacity = self.declared.into_iter().chain(self.wire.conditions.capacity).min();
        self.free_at_ns = self.free_at_ns.max(now.0 * 1000);
        let flight =
            Duration::from_nanos(capacity.map_or(0, |capacity| serialise_ns(FLIGHT_BYTES, capacity)));
        for frames in &mut self.frames {
            while frames.pop_front_if(|(queued, ..)| now.since(*queued) > FRAME_PATIENCE + flight).is_some() {
            }
        }
        while self.free_at_ns < now.0 * 1000 + SLICE_NS {
            self.turn = (self.turn + 1) % MESSAGE_TURN;
            let messages_turn = acknowledged && (self.frames[0].is_empty() || self.turn == 0);
            let message = if messages_turn { self.send_chunk(now, link, arrivals) } else { None };
            let len = message.or_else(|| self.send_frame(now, link, arrivals))?;
            self.sent += len as u64;
            self.free_at_ns += capacity.map_or(0, |capacity| serialise_ns(len, capacity));
        }
        Some(Time(self.free_at_ns / 1000))
    }

    fn send_frame(&mut self, now: Time, link: LinkId, arrivals: &mut Vec<Arrival>) -> Option<usize> {
        let (_, lane, frame) = self.frames.iter_mut().find_map(VecDeque::pop_front)?;
        let len = frame.len() + SEAL_BYTES + IP_AND_UDP;
        let fate = self.wire.pass(now, len);
        let Fate::Arrives { at, flip: None } = fate else {
            self.health.damaged += u64::from(fate != Fate::Lost);
            self.health.lost += 1;
            self.health.loss_runs += u64::from(!std::mem::replace(&mut self.losing, true));
            return Some(len);
        };
        self.losing = false;
        self.health.received += 1;
        match arrivals.last_mut() {
            Some((last, same, Input::Frames { frames, .. }))
                if *same == lane && at >= *last && frames.len() < 44 =>
            {
                *last = at;
                frames.push(frame);
            }
            _ => arrivals.push((at, lane, Input::Frames { link, frames: vec![frame] })),
        }
        Some(len)
    }

    fn send_chunk(&mut self, now: Time, link: LinkId, arrivals: &mut Vec<Arrival>) -> Option<usize> {
        // Lanes take turns within the most urgent topic that has work.
        let busy = || self.channels.iter().filter(|(_, channel)| !channel.queue.is_empty());
        let urgent = busy().next()?.0.0;
        let (&(topic, lane), _) =
            busy().filter(|(key, _)| key.0 == urgent).min_by_key(|(_, c)| c.last_arrival)?;
        let channel = self.channels.get_mut(&(topic, lane))?;
        let message = channel.queue.front_mut()?;
        let chunk = message.unsent.min(MESSAGE_CHUNK);
        let len = chunk + QUIC_BYTES + IP_AND_UDP;
        let arrives = match self.wire.pass(now, len.min(self.wire.conditions.mtu.map_or(len, usize::from))) {
            Fate::Arrives { at, flip: None } => {
                message.unsent -= chunk;
                Ok(at)
            }
            _ => Err(now + 3 * self.wire.conditions.delay + Duration::from_millis(2)),
        };
        message.arrives = message.arrives.max(arrives.unwrap_or_else(|sent_again| sent_again));
        if let Some(message) = channel.queue.pop_front_if(|message| message.unsent == 0 && arrives.is_ok()) {
            channel.queued_bytes -= message.bytes.len();
            channel.last_arrival = channel.last_arrival.max(message.arrives);
            arrivals.push((channel.last_arrival, lane, Input::Message { link, topic, bytes: message.bytes }));
        }
        Some(len)
    }
}
