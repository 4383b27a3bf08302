//! The simulator's publishers, recorders and operator. They retry as the client library does.

use std::{
    collections::{BTreeMap, VecDeque},
    iter::Peekable,
    ops::RangeInclusive,
};

use bytes::Bytes;
use rankcast_sim::WALL_START;
use rankcast_topology::{NodeId, StreamId};
use rankcast_wire::{
    History, Lane,
    api::{Answer, Delivery, GapCause, Outcome, Publish, Reply, Request, Start, StreamState, Term, Ticket},
    encode,
};

use super::{
    Stage,
    confirming::Confirming,
    states::{Reader, ReaderStates},
};
use crate::{
    load::{Load, PUBLISHER, WINDOW},
    records::{Got, Manifest, Micros, Published, Received, SECOND, Stamped, digest, micros, seconds},
    scenario::{SlowReader, Trigger},
};

/// How long a source may owe an answer before the next one is tried, as in the client library.
const PATIENCE: Micros = 30 * SECOND;
/// How long the library's pings take to find that a source is frozen. It then tries the next.
const PING: Micros = 3 * SECOND;
/// How many of a call's offers the service lets await their outcome.
const OUTSTANDING: usize = 256;
/// How long a client waits after a failure.
const BACK_OFF: Micros = SECOND / 20;
/// The batches that a recorder lets its receiver send ahead, as a feed does.
const CREDIT: u32 = 64;

/// What a ticket was for.
#[derive(Clone)]
enum Errand {
    Publish {
        stream: usize,
        request: u64,
    },
    Subscribe {
        stream: usize,
        reader: usize,
    },
    Takeover {
        stream: StreamId,
    },
    /// Waits for a source to become the writer.
    Lookout {
        stream: usize,
        known: Option<Term>,
    },
    Apply(Bytes),
}

struct Publisher {
    sources: Vec<NodeId>,
    load: Option<Peekable<Load>>,
    /// Offered, and not yet acknowledged.
    pending: VecDeque<Publish>,
    /// How many of those the current source has been sent.
    sent: usize,
    /// When to send again after a failure, or else when to give the current source up.
    until: Micros,
    backing_off: bool,
    confirming: Option<Confirming>,
    /// The latest epoch that a source has announced.
    epoch: u64,
}

/// A slow reader of one stream. It is recorded as it is handed each batch, and gives credit as it reads them.
struct Reading {
    pace: SlowReader,
    /// When it will have read what it has been handed, in seconds after the load began.
    ready: f64,
}

pub struct Clients {
    publishers: Vec<Publisher>,
    open: BTreeMap<(NodeId, Ticket), Errand>,
    tickets: Ticket,
    /// Errands to run again, by when.
    later: VecDeque<(Micros, NodeId, Errand)>,
    states: ReaderStates,
    slow_readers: BTreeMap<Reader, Reading>,
    /// The credit that slow readers will return, by when, and the stream that it is for.
    credits: BTreeMap<(Micros, NodeId, Ticket), (usize, u32)>,
    dead: Vec<NodeId>,
    /// The history of each reader's position.
    histories: BTreeMap<Reader, History>,
    /// That of its position after the beginning or the gap that comes next.
    next_histories: BTreeMap<Reader, History>,
}

/// A scenario's streams keep their order in its topology.
fn lane(stream: usize) -> Lane {
    Lane::Stream(StreamId(stream as u8))
}

fn tickets_at(node: NodeId) -> RangeInclusive<(NodeId, Ticket)> {
    (node, 0)..=(node, Ticket::MAX)
}

impl Clients {
    pub fn new(stage: &Stage) -> Self {
        let (mesh, scenario) = (stage.deployment.mesh(), &stage.records.manifest.scenario);
        let publisher = |(&id, stream): (&StreamId, &rankcast_topology::Stream)| Publisher {
            confirming: scenario.streams[usize::from(id.0)]
                .traffic
                .confirm
                .then(|| Confirming::new(mesh, id)),
            sources: stream.sources.clone(),
            load: None,
            pending: VecDeque::new(),
            sent: 0,
            until: 0,
            backing_off: false,
            epoch: 0,
        };
        let (mut open, mut slow_readers) = (BTreeMap::new(), BTreeMap::new());
        for (node, &id) in scenario.nodes.iter().zip(mesh.nodes.keys()) {
            for (stream, _) in scenario.streams.iter().enumerate().filter(|(_, stream)| node.takes(stream)) {
                for (reader, slow) in node.readers() {
                    open.insert((id, open.len() as Ticket), Errand::Subscribe { stream, reader });
                    slow_readers
                        .extend(slow.map(|pace| ((id, stream, reader), Reading { pace, ready: 0.0 })));
                }
            }
        }
        for (stream, listed) in mesh.streams.values().enumerate().filter(|(_, it)| it.sources.len() > 1) {
            for &source in &listed.sources {
                open.insert((source, open.len() as Ticket), Errand::Lookout { stream, known: None });
            }
        }
        let publishers = mesh.streams.iter().map(publisher).collect();
        Self {
            publishers,
            tickets: open.len() as Ticket,
            open,
            later: VecDeque::new(),
            states: ReaderStates::default(),
            slow_readers,
            credits: BTreeMap::new(),
            dead: Vec::new(),
            histories: BTreeMap::new(),
            next_histories: BTreeMap::new(),
        }
    }

    pub fn begin(&mut self, manifest: &Manifest) {
        for (publisher, stream) in self.publishers.iter_mut().zip(&manifest.scenario.streams) {
            publisher.load = Some(Load::new(manifest, stream).peekable());
        }
    }

    pub fn deadline(&mut self) -> Option<Micros> {
        let open = self.publishers.iter_mut().filter(|publisher| publisher.pending.len() < WINDOW);
        open.filter_map(|publisher| Some(publisher.load.as_mut()?.peek()?.at))
            .chain(self.states.deadline())
            .min()
    }

    pub fn tick(&mut self, stage: &mut Stage) {
        while let Some((_, node, errand)) = self.later.pop_front_if(|(at, ..)| *at <= stage.now()) {
            self.run(stage, node, errand);
        }
        while let Some(due) = self.credits.first_entry().filter(|due| due.key().0 <= stage.now()) {
            let ((_, node, ticket), (stream, credit)) = due.remove_entry();
            stage.world.request(node, lane(stream), Request::Credit { ticket, credit });
        }
        while let Some(((node, stream, reader), state)) = self.states.news(stage.now()) {
            stage.received(node, stream, reader, got(&Delivery::State(state)));
        }
        (0..self.publishers.len()).for_each(|stream| self.publish(stage, stream));
    }

    fn ticket(&mut self, node: NodeId, errand: Errand) -> Ticket {
        self.tickets += 1;
        self.open.insert((node, self.tickets), errand);
        self.tickets
    }

    fn publish(&mut self, stage: &mut Stage, stream: usize) {
        let (now, publisher) = (stage.now(), &mut self.publishers[stream]);
        publisher.confirming.iter_mut().for_each(|confirming| confirming.tick(&mut stage.world, now));
        let valid_for_ms = stage.records.manifest.scenario.streams[stream].traffic.valid_for_ms;
        while publisher.pending.len() < WINDOW
            && let Some(due) = publisher.load.as_mut().and_then(|load| load.next_if(|due| due.at <= now))
        {
            let (payload, offered) = due.make();
            stage.published(stream, offered);
            publisher.pending.push_back(Publish {
                publisher: PUBLISHER.into(),
                request: due.request,
                resumes: false,
                repeats: false,
                epoch: None,
                made: None,
                valid_for_ms,
                to: due.to,
                payload,
            });
        }
        if publisher.backing_off && now < publisher.until {
            return;
        }
        if publisher.sent == 0 {
            (publisher.backing_off, publisher.until) = (false, now + PATIENCE);
        }
        let source = publisher.sources[0];
        let frozen = stage
            .world
            .paused_since(source)
            .is_some_and(|since| stage.world.now().since(since).as_micros() as Micros > PING);
        if now > publisher.until || frozen || self.dead.contains(&source) {
            return self.fail_over(now, stream);
        }
        publisher.pending.iter_mut().take(1).for_each(|oldest| oldest.resumes = true);
        let unsent: Vec<_> =
            publisher.pending.range(publisher.sent..).take(OUTSTANDING - publisher.sent).cloned().collect();
        publisher.sent += unsent.len();
        for publish in unsent {
            let ticket = self.ticket(source, Errand::Publish { stream, request: publish.request });
            stage.world.request(source, lane(stream), Request::Publish { ticket, publish });
        }
    }

    fn fail_over(&mut self, now: Micros, failed: usize) {
        let publisher = &mut self.publishers[failed];
        publisher.sources.rotate_left(1);
        (publisher.sent, publisher.backing_off, publisher.until) = (0, true, now + BACK_OFF);
        self.open.retain(|_, errand| !matches!(errand, Errand::Publish { stream, .. } if *stream == failed));
    }

    /// Moves at once to a source that writes in a later epoch.
    fn follow(&mut self, now: Micros, stream: usize, source: NodeId, epoch: u64) {
        if epoch > self.publishers[stream].epoch {
            while self.publishers[stream].sources[0] != source {
                self.fail_over(now, stream);
            }
            (self.publishers[stream].epoch, self.publishers[stream].backing_off) = (epoch, false);
        }
    }

    /// A dead node ignores the errand, and gets it again when it starts.
    fn run(&mut self, stage: &mut Stage, node: NodeId, errand: Errand) {
        let ticket = self.ticket(node, errand.clone());
        let (lane, request) = match errand {
            Errand::Publish { stream, .. } => return self.fail_over(stage.now(), stream),
            Errand::Subscribe { stream, reader } => {
                let next = stage.progress.position(&stage.deployment.mesh().node_name(node), stream, reader);
                let history = self.histories.get(&(node, stream, reader)).copied().unwrap_or_default();
                (
                    lane(stream),
                    Request::Subscribe {
                        ticket,
                        from: Start::After { next, history },
                        credit: CREDIT,
                        timely: false,
                    },
                )
            }
            Errand::Takeover { stream } => (Lane::Stream(stream), Request::Takeover { ticket }),
            Errand::Lookout { stream, known } => (lane(stream), Request::Term { ticket, known }),
            Errand::Apply(topology) => (Lane::Mesh, Request::Apply { ticket, topology }),
        };
        stage.world.request(node, lane, request);
    }

    pub fn take_over(&mut self, stage: &mut Stage, node: NodeId) {
        let mut streams = stage.deployment.mesh().streams.iter();
        if let Some((&stream, _)) = streams.find(|(_, stream)| stream.sources.contains(&node)) {
            self.run(stage, node, Errand::Takeover { stream });
        }
    }

    /// Offers the newest topology to these nodes.
    pub fn apply_topology(&mut self, stage: &mut Stage, audience: &[NodeId]) {
        let topology = encode(stage.deployment.mesh().signed());
        audience.iter().for_each(|&node| self.run(stage, node, Errand::Apply(topology.clone())));
    }

    pub fn died(&mut self, stage: &mut Stage, node: NodeId) {
        self.dead.push(node);
        for (_, errand) in self.open.range(tickets_at(node)) {
            if let Errand::Subscribe { stream, reader } = *errand {
                self.states.report(stage.now(), (node, stream, reader), StreamState::Silent);
            }
        }
    }

    pub fn started(&mut self, stage: &mut Stage, node: NodeId) {
        self.dead.retain(|&dead| dead != node);
        let lost: Vec<_> = self.open.extract_if(tickets_at(node), |_, _| true).collect();
        for (_, errand) in lost {
            self.run(stage, node, errand);
        }
    }

    pub fn reply(&mut self, stage: &mut Stage, node: NodeId, Reply { ticket, answer }: Reply) {
        if let Some(stream) = Confirming::stream_of(ticket) {
            let confirming = self.publishers[stream].confirming.as_mut();
            let (at, mesh) = (stage.now(), stage.deployment.mesh());
            let news = confirming.and_then(|confirming| confirming.answered(ticket, answer, mesh, at));
            return news.into_iter().for_each(|what| stage.published(stream, Stamped { at, what }));
        }
        let Some(errand) = self.open.get(&(node, ticket)).cloned() else { return };
        match (&errand, &answer) {
            (&Errand::Subscribe { stream, reader }, Answer::Lease(until)) => {
                return self.states.renew(
                    stage.now(),
                    (node, stream, reader),
                    (WALL_START + until.0) as Micros,
                );
            }
            (&Errand::Subscribe { stream, reader }, Answer::Delivery(delivery)) => {
                return self.delivered(stage, (node, stream, reader), ticket, delivery);
            }
            (&Errand::Subscribe { stream, reader }, &Answer::History(history)) => {
                self.next_histories.insert((node, stream, reader), history);
                return;
            }
            (
                _,
                Answer::Ties(_)
                | Answer::ClockLost
                | Answer::Cancelled { .. }
                | Answer::Outlived(_)
                | Answer::Awaited(_),
            ) => {
                return;
            }
            _ => {}
        }
        self.open.remove(&(node, ticket));
        match (errand, answer) {
            (Errand::Publish { stream, request }, Answer::Outcome(Outcome::Committed(seq))) => {
                self.acknowledged(stage, stream, request, seq);
            }
            (Errand::Publish { stream, request }, Answer::Addressed(seq, to)) => {
                let (at, mesh) = (stage.now(), stage.deployment.mesh());
                let receivers = to.receivers(mesh).filter(|_| mesh.version > 1);
                if let Some(receivers) =
                    receivers.map(|all| all.into_iter().map(|it| mesh.node_name(it)).collect())
                {
                    stage
                        .published(stream, Stamped { at, what: Published::Addressed { request, receivers } });
                }
                self.acknowledged(stage, stream, request, Some(seq));
            }
            // Nobody else uses the publisher's id, so the number is enough.
            (Errand::Publish { stream, request }, Answer::Outcome(Outcome::Unchecked)) => {
                self.acknowledged(stage, stream, request, None);
            }
            (Errand::Lookout { stream, .. }, Answer::Term(known)) => {
                known.inspect(|term| self.follow(stage.now(), stream, node, term.epoch));
                self.run(stage, node, Errand::Lookout { stream, known });
            }
            (Errand::Publish { stream, .. }, _) => self.fail_over(stage.now(), stream),
            (errand @ (Errand::Subscribe { .. } | Errand::Takeover { .. }), Answer::Failed(_)) => {
                if let Errand::Subscribe { stream, reader } = errand {
                    self.states.report(stage.now(), (node, stream, reader), StreamState::Silent);
                }
                self.later.push_back((stage.now() + BACK_OFF, node, errand));
            }
            _ => {}
        }
    }

    fn delivered(&mut self, stage: &mut Stage, who: Reader, ticket: Ticket, delivery: &Delivery) {
        let ((node, stream, reader), now, zero) = (who, stage.now(), stage.records.manifest.zero);
        let told = self.next_histories.remove(&who);
        match delivery {
            Delivery::State(state) => return self.states.report(now, who, *state),
            Delivery::Begin(_) => self.states.begin(who),
            Delivery::Batch { batch, .. } => {
                self.histories.insert(who, batch.history());
                let read = self.slow_readers.get_mut(&who).map_or(now, |reading| {
                    reading.ready = reading.pace.ready_after(reading.ready.max(seconds(now - zero)));
                    zero + micros(reading.ready)
                });
                self.credits.entry((read, node, ticket)).or_insert((stream, 0)).1 += 1;
            }
            Delivery::Gap { cause: GapCause::Passed, .. } => {
                _ = self.histories.insert(who, told.unwrap_or(0))
            }
            Delivery::Gap { .. } => drop(self.histories.remove(&who)),
        }
        stage.received(node, stream, reader, got(delivery));
    }

    /// Acknowledgements count in the order of their requests. One out of turn is asked for again.
    fn acknowledged(&mut self, stage: &mut Stage, stream: usize, request: u64, seq: Option<u64>) {
        let (at, publisher) = (stage.now(), &mut self.publishers[stream]);
        if publisher.pending.pop_front_if(|oldest| oldest.request == request).is_none() {
            return self.fail_over(at, stream);
        }
        (publisher.sent, publisher.until) = (publisher.sent - 1, at + PATIENCE);
        if let Some((confirming, seq)) = publisher.confirming.as_mut().zip(seq) {
            confirming.committed(request, seq, publisher.sources[0]);
        }
        stage.published(stream, Stamped { at, what: Published::Acknowledged { request, seq } });
    }

    /// Records the batches that were due, and that push-back kept from being sent.
    pub fn finish(&mut self, stage: &mut Stage) {
        for (stream, publisher) in self.publishers.iter_mut().enumerate() {
            publisher.load.take().into_iter().flatten().for_each(|due| stage.published(stream, due.make().1));
        }
    }
}

/// What a recorder logs of a delivery.
pub fn got(delivery: &Delivery) -> Got {
    match delivery {
        Delivery::Begin(seq) => Got::Begin { seq: *seq },
        Delivery::Batch { batch, age, stale } => Got::Batch {
            seq: batch.seq(),
            request: batch.info().request,
            len: batch.payload().len() as u32,
            hash: digest(batch.payload()),
            age: age.map(|age| age.as_micros() as Micros),
            stale: *stale,
        },
        Delivery::Gap { seqs, cause: GapCause::Ambiguous, .. } => {
            Got::Ambiguous { first: seqs.start, next: seqs.end }
        }
        Delivery::Gap { seqs, cause: GapCause::Expired, .. } => {
            Got::Expired { first: seqs.start, next: seqs.end }
        }
        Delivery::Gap { seqs, cause: GapCause::LogRestarted | GapCause::Diverged, .. } => {
            Got::Voided { first: seqs.start, next: seqs.end }
        }
        Delivery::Gap { seqs, cause: GapCause::Passed, .. } => {
            Got::Passed { first: seqs.start, next: seqs.end }
        }
        Delivery::Gap { cause: GapCause::Unvouched, .. } => Got::Unvouched,
        Delivery::State(StreamState::Live) => Got::Live,
        Delivery::State(StreamState::Behind) => Got::Behind,
        Delivery::State(StreamState::Silent) => Got::Silent,
    }
}

impl Stage {
    fn published(&mut self, stream: usize, line: Stamped<Published>) {
        let name = self.records.manifest.scenario.streams[stream].name.clone();
        if matches!(line.what, Published::Acknowledged { .. }) {
            self.triggers.push(Trigger::Ack(name.clone()));
        }
        self.progress.published(stream, line.at, &line.what);
        self.records.published.entry(name).or_default().push(line);
    }

    fn received(&mut self, node: NodeId, stream: usize, reader: usize, got: Got) {
        let (at, name, what) =
            (self.now(), self.deployment.mesh().node_name(node), Received { stream, reader, got });
        self.progress.received(&name, at, &what);
        self.records.received.entry(name).or_default().push(Stamped { at, what });
    }
}
