//! Two ends and the wire between them.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rankcast_link::{Channel, Event, Keyring, Kind, Link, Terms, runs};
use rankcast_topology::{LinkId, Sample, StreamId};
use rankcast_wire::{Lane, Time, Topic, earliest, flow::Priority};

pub const LANE: Lane = Lane::Stream(StreamId(0));
/// The end that dials comes first.
pub const NAMES: [&str; 2] = ["s", "r"];

pub fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

pub fn keyring(names: &[&str]) -> Keyring {
    let keys = Keyring::default();
    keys.set(&names.iter().map(|name| Sample::key(name)).collect::<Vec<_>>());
    keys
}

pub struct End {
    pub link: Link,
    pub channel: Option<Channel>,
    pub changes: Vec<(Time, bool)>,
    pub frames: Vec<(Time, Lane, Bytes)>,
    pub messages: Vec<(Time, Lane, Topic, Bytes)>,
    pub refusals: Vec<&'static str>,
    pub too_narrow: bool,
    /// Whether its last session was only for topologies.
    pub is_former: bool,
    pub paused: bool,
    /// Whether it copies frames to open them, as a node does that holds too many of its reads.
    pub copies: bool,
    /// How long datagrams wait for it once they have arrived.
    pub lag: Duration,
    /// Everything that it has sent.
    pub sent: Vec<Vec<u8>>,
    /// What is on its way to it.
    inbound: VecDeque<(Time, Vec<u8>)>,
}

impl End {
    pub fn new(now: Time, terms: Terms, keys: &Keyring) -> Self {
        let (changes, frames, messages, refusals, sent, inbound) = Default::default();
        let link = Link::new(now, terms, keys, ChaCha8Rng::seed_from_u64(now.0).random());
        Self {
            link,
            channel: None,
            changes,
            frames,
            messages,
            refusals,
            too_narrow: false,
            is_former: false,
            paused: false,
            copies: false,
            lag: Duration::ZERO,
            sent,
            inbound,
        }
    }

    pub fn receive(&mut self, now: Time, datagram: &[u8]) {
        self.link.gate().note_arrival(Time(now.0 - self.lag.as_micros() as u64), datagram, datagram.len());
        for (kind, run) in runs(datagram, datagram.len()) {
            match (kind, &mut self.channel) {
                (Kind::Frames(lane), Some(channel)) => {
                    let mut frames = Vec::new();
                    if self.copies {
                        channel.open(now, lane, run, run.len(), &mut frames);
                    } else {
                        channel.open_in_place(now, lane, run.to_vec(), run.len(), &mut frames);
                    }
                    self.frames.extend(frames.into_iter().map(|frame| (now, lane, frame)));
                }
                (Kind::Frames(_), None) => {}
                (Kind::Messages | Kind::Session, _) => {
                    _ = self.link.receive(now, Time(now.0 - self.lag.as_micros() as u64), run)
                }
            }
            self.take_events(now);
        }
    }

    fn take_events(&mut self, now: Time) {
        while let Some(event) = self.link.event() {
            match event {
                Event::Up(session) => {
                    self.is_former = session.is_former;
                    self.channel = Some(Channel::new(session, self.link.gate().clone()));
                    self.changes.push((now, true));
                }
                Event::Down => {
                    self.channel = None;
                    self.changes.push((now, false));
                }
                Event::Message { lane, topic, bytes } => self.messages.push((now, lane, topic, bytes)),
                Event::Refused(cause) => self.refusals.push(cause),
                Event::TooNarrow => self.too_narrow = true,
            }
        }
    }

    fn seal(&mut self, lane: Lane, frames: &[Bytes]) {
        if let Some(channel) = &mut self.channel {
            let keep = |batch: &mut [u8], segment| self.sent.extend(batch.chunks(segment).map(Vec::from));
            channel.seal(lane, frames, &mut [0; _], keep);
        }
    }

    fn step(&mut self, now: Time) {
        while let Some((_, datagram)) = self.inbound.pop_front_if(|(at, _)| *at + self.lag <= now) {
            self.receive(now, &datagram);
        }
        self.link.advance(now);
        self.take_events(now);
        while let Some((lane, frames)) = self.link.gate().release(now) {
            self.seal(lane, &frames);
        }
        let mut batch = Vec::new();
        while let Some(segment) = self.link.transmit(now, &mut batch) {
            self.sent.extend(batch.chunks(segment).map(Vec::from));
        }
    }

    fn deadline(&self) -> Option<Time> {
        let arrival = self.inbound.front().map(|&(at, _)| at + self.lag);
        earliest([Some(self.link.deadline()), self.link.gate().deadline(), arrival]).filter(|_| !self.paused)
    }
}

pub struct Pair {
    pub now: Time,
    pub ends: [End; 2],
    pub delay: Duration,
    /// The most that is added to it at random, which reorders datagrams.
    pub jitter: Duration,
    /// Whether jitter holds up the datagrams behind instead.
    pub in_order: bool,
    /// The share of datagrams that is held for longer still, and by how much.
    pub late: (f64, Duration),
    pub duplicates: f64,
    /// For what each end sends.
    pub loss: [f64; 2],
    /// The mean length of a run of losses, if they come in runs.
    pub burst: Option<f64>,
    /// Whether messages and their acknowledgements are all lost, while pulses pass.
    pub loses_messages: bool,
    pub damage: f64,
    /// Datagrams of this length or more are all damaged.
    pub damages_from: usize,
    /// An undeclared bottleneck: the time that each datagram takes, and the queue before it.
    pub bottleneck: Duration,
    pub queue: Duration,
    /// The bits a second of each end's line, if it has one. It has the same queue before it.
    pub line: [Option<u64>; 2],
    /// How long an idle line saves tokens for, which it then spends at once, as a shaper or a policer does.
    pub tokens: Duration,
    /// The bytes that each line has taken, with their IP headers.
    pub passed: [usize; 2],
    /// How many datagrams have found that queue full.
    pub overflowed: usize,
    pub max_datagram: usize,
    pub random: ChaCha8Rng,
    losing: [bool; 2],
    carried: [usize; 2],
    line_free_at: [Time; 2],
    /// When each end's last datagram left the bottleneck, and when it arrived unless it was late.
    last: [(Time, Time); 2],
}

impl Pair {
    /// Two ends that have not yet met.
    pub fn new(change: impl Fn(&mut Terms)) -> Self {
        let (mesh, now) = (Sample::new().stream("s", &["r"]).mesh(), Time(1_000_000));
        let ends = NAMES.map(|name| {
            let mut terms = Terms::new(&mesh, mesh.node_named(name).unwrap(), LinkId(0)).unwrap();
            terms.dials = name == NAMES[0];
            change(&mut terms);
            End::new(now, terms, &keyring(&[name]))
        });
        let random = ChaCha8Rng::seed_from_u64(1);
        Self {
            now,
            ends,
            delay: ms(1),
            jitter: Duration::ZERO,
            in_order: false,
            late: (0.0, Duration::ZERO),
            duplicates: 0.0,
            loss: [0.0; 2],
            burst: None,
            losing: [false; 2],
            loses_messages: false,
            damage: 0.0,
            damages_from: usize::MAX,
            bottleneck: Duration::ZERO,
            queue: ms(10),
            line: [None; 2],
            tokens: Duration::ZERO,
            passed: [0; 2],
            overflowed: 0,
            line_free_at: Default::default(),
            max_datagram: 65_535,
            random,
            carried: [0; 2],
            last: Default::default(),
        }
    }

    /// A link that is up and has gone idle.
    pub fn settled(change: impl Fn(&mut Terms)) -> Self {
        let mut pair = Self::new(change);
        pair.run(ms(2_000));
        assert_eq!(pair.up(), [true; 2]);
        pair
    }

    pub fn up(&self) -> [bool; 2] {
        self.ends.each_ref().map(|end| end.link.is_up())
    }

    pub fn restart(&mut self, end: usize, keys: &[&str]) {
        self.ends[end] = End::new(self.now, self.ends[end].link.terms().clone(), &keyring(keys));
        self.carried[end] = 0;
    }

    pub fn offer(&mut self, from: usize, lane: Lane, frames: Vec<Bytes>) {
        let is_repair = frames.first().is_some_and(|frame| rankcast_wire::is_repair(frame));
        let priority = if is_repair { Priority::Backlog } else { Priority::Feed };
        self.offer_at(from, lane, priority, frames);
    }

    pub fn offer_at(&mut self, from: usize, lane: Lane, priority: Priority, frames: Vec<Bytes>) {
        if let Some(frames) = self.ends[from].link.gate().offer(self.now, lane, priority, frames) {
            self.ends[from].seal(lane, &frames);
        }
    }

    pub fn send(&mut self, from: usize, lane: Lane, topic: Topic, message: impl Into<Bytes>) -> bool {
        self.ends[from].link.send(self.now, lane, topic, message.into())
    }

    /// Runs with a frame from the dialer every 10 ms.
    pub fn run_busy(&mut self, span: Duration) {
        for _ in 0..span.as_millis() / 10 {
            if !self.ends[0].paused {
                self.offer(0, LANE, vec![Bytes::from_static(b"frame")]);
            }
            self.run(ms(10));
        }
    }

    /// Keeps repairs waiting for so many milliseconds, and returns the MB a second that arrived.
    pub fn refill(&mut self, span: u64) -> u64 {
        let (message, mut arrived) = (Bytes::from(vec![0; 100_000]), 0);
        for _ in 0..span {
            while self.send(0, LANE, Topic::Repair, message.clone()) {}
            self.run(ms(1));
            arrived += self.ends[1].messages.drain(..).count() as u64;
        }
        self.assert_never_down();
        arrived * 100 / span
    }

    pub fn run(&mut self, span: Duration) {
        let until = self.now + span;
        loop {
            for from in 0..2 {
                if !self.ends[from].paused {
                    self.ends[from].step(self.now);
                    self.carry(from);
                }
            }
            if self.now == until {
                return;
            }
            let next = earliest(self.ends.iter().map(End::deadline)).unwrap_or(until);
            self.now = next.clamp(Time(self.now.0 + 1), until);
        }
    }

    fn carry(&mut self, from: usize) {
        while let Some(mut datagram) = self.ends[from].sent.get(self.carried[from]).cloned() {
            self.carried[from] += 1;
            if self.loses_messages && runs(&datagram, datagram.len()).any(|(kind, _)| kind == Kind::Messages)
            {
                continue;
            }
            if self.random.random_bool(self.damage) || datagram.len() >= self.damages_from {
                *datagram.last_mut().unwrap() ^= 1;
            }
            let Some(sent) = self.send_on_line(from, datagram.len()) else { continue };
            let through = sent.max(self.last[from].0 + self.bottleneck);
            let fits = datagram.len() <= self.max_datagram && through.since(sent) <= self.queue;
            if !self.loses(from) && fits {
                self.last[from].0 = through;
                if self.chance(self.duplicates) {
                    self.deliver(from, datagram.clone());
                }
                self.deliver(from, datagram);
            }
        }
    }

    /// When a datagram's last bit has left an end's line, unless its queue is full.
    fn send_on_line(&mut self, from: usize, len: usize) -> Option<Time> {
        let Some(bits) = self.line[from] else { return Some(self.now) };
        if self.line_free_at[from].since(self.now) > self.queue {
            self.overflowed += 1;
            return None;
        }
        let sending = Duration::from_micros((len as u64 + 28) * 8_000_000 / bits);
        self.line_free_at[from] =
            self.line_free_at[from].max(Time(self.now.0 - self.tokens.as_micros() as u64)) + sending;
        self.passed[from] += len + 28;
        Some(self.line_free_at[from].max(self.now))
    }

    /// Takes a datagram on from the bottleneck.
    fn deliver(&mut self, from: usize, datagram: Vec<u8>) {
        let (through, before) = self.last[from];
        let mut at = through + self.delay;
        if !self.jitter.is_zero() {
            at = at + self.jitter.mul_f64(self.random.random());
        }
        if self.in_order {
            at = at.max(before);
        }
        self.last[from].1 = at;
        if self.chance(self.late.0) {
            at = at + self.late.1;
        }
        let inbound = &mut self.ends[1 - from].inbound;
        inbound.insert(inbound.partition_point(|&(other, _)| other <= at), (at, datagram));
    }

    fn loses(&mut self, from: usize) -> bool {
        let loss = self.loss[from];
        let in_runs =
            |burst| if self.losing[from] { 1.0 - 1.0 / burst } else { loss / (burst * (1.0 - loss)) };
        self.losing[from] = self.random.random_bool(self.burst.map_or(loss, in_runs));
        self.losing[from]
    }

    fn chance(&mut self, share: f64) -> bool {
        share > 0.0 && self.random.random_bool(share)
    }

    /// How long after `since` an end last went up or down.
    pub fn changed(&self, end: usize, up: bool, since: Time) -> Duration {
        let &(at, state) = self.ends[end].changes.last().unwrap();
        assert!(state == up && at >= since, "end {end}: {:?} since {since:?}", self.ends[end].changes);
        at.since(since)
    }

    pub fn assert_never_down(&self) {
        self.ends.iter().for_each(|end| assert_eq!(end.changes.len(), 1, "{:?}", end.changes));
    }
}
