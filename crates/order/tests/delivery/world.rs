//! A seeded mesh of the real components, with a perfect log and a stand-in for the live path.
//!
//! Wall clocks stand still, so serials never rest on them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rankcast_order::{Receiver, Writing, frames::join, message::RepairMessage};
use rankcast_topology::{Format, LinkId, Mesh, NodeId, Role, Sample};
use rankcast_wire::{
    Action, Age, Counter, Event, Extent, Flight, Generation, Identity, Outbox, Seq, Time, Topic,
    api::{Answer, Delivery, Request, Start},
    charter::Vote,
    decode,
    flow::{Gauge, URGE},
};

use crate::{
    client::Client,
    liar::Liar,
    line::Line,
    log::Log,
    node::{Node, Side, any_side},
};

const CREDIT: u32 = 64;
const DISK_READ: Duration = Duration::from_millis(1);
/// How often the writer and the keepers are told of the log while nothing else happens.
const BACKGROUND: Duration = Duration::from_millis(100);

pub enum Input {
    Tick,
    Message(LinkId, Topic, Bytes),
    Link(LinkId, bool),
    Mesh(Mesh),
    Committed(Flight),
    Read(u64, Vec<Flight>),
    Live(Generation),
    Failed(u64),
    Request(Request),
}

/// How the live path treats receivers.
pub struct Live {
    pub delay: Duration,
    pub jitter: Duration,
    /// The share of batches that are lost.
    pub loss: f64,
    /// Whether the receiver is told of each loss.
    pub hints: bool,
    /// The receivers that get nothing.
    pub cut: BTreeSet<NodeId>,
    /// The share of a capped link that it takes while a receiver beyond it wants it.
    pub share: f64,
}

pub struct World {
    pub now: Duration,
    pub mesh: Mesh,
    pub log: Log,
    pub live: Live,
    pub clients: Vec<Client>,
    /// Each node with the neighbours whose repairs it found false.
    pub accused: BTreeSet<(NodeId, NodeId)>,
    pub events: Vec<(NodeId, Event)>,
    pub liars: BTreeMap<NodeId, Liar>,
    /// Keepers that are stuck at an old extent, and whether they count toward a quorum. A writer that is stuck still marks.
    pub stuck: BTreeMap<NodeId, (Extent, bool)>,
    /// Whether the writer goes without word from its keepers.
    pub halted: bool,
    /// Keepers whose reads never end.
    pub hung_disks: BTreeSet<NodeId>,
    /// The share of messages that are dropped, as when a queue is full.
    pub drops: f64,
    /// The share of repairs' frames that are lost, and how many repairs have gone as frames.
    pub frame_loss: f64,
    pub framed: usize,
    /// Messages and bytes sent.
    pub sent: BTreeMap<(NodeId, Topic), (usize, usize)>,
    pub rng: ChaCha8Rng,
    nodes: BTreeMap<NodeId, Node>,
    killed: BTreeMap<NodeId, Node>,
    cut: BTreeSet<LinkId>,
    up: BTreeSet<LinkId>,
    /// When each link will have sent what a node has queued on a topic.
    busy: BTreeMap<(LinkId, NodeId, Topic), Duration>,
    /// Until when a parent ends the feed on a link, for the sake of a backlog.
    urged: BTreeMap<LinkId, Duration>,
    queue: BTreeMap<(Duration, u64), (NodeId, Input)>,
    queued: u64,
}

pub fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

impl World {
    /// Starts every node. The node `s` writes.
    pub fn new(sample: &Sample, seed: u64) -> Self {
        let mesh = sample.mesh();
        let mut world = Self {
            now: Duration::ZERO,
            log: Log::new(mesh.node_named("s").unwrap()),
            live: Live {
                delay: ms(5),
                jitter: ms(0),
                loss: 0.0,
                hints: false,
                cut: BTreeSet::new(),
                share: 0.0,
            },
            clients: Vec::new(),
            accused: BTreeSet::new(),
            events: Vec::new(),
            liars: BTreeMap::new(),
            stuck: BTreeMap::new(),
            halted: false,
            hung_disks: BTreeSet::new(),
            drops: 0.0,
            frame_loss: 0.0,
            framed: 0,
            sent: BTreeMap::new(),
            rng: ChaCha8Rng::seed_from_u64(seed),
            nodes: BTreeMap::new(),
            killed: BTreeMap::new(),
            cut: BTreeSet::new(),
            up: BTreeSet::new(),
            busy: BTreeMap::new(),
            urged: BTreeMap::new(),
            queue: BTreeMap::new(),
            queued: 0,
            mesh: mesh.clone(),
        };
        mesh.nodes.values().for_each(|node| world.start(&node.name));
        world.run(ms(500));
        world
    }

    pub fn id(&self, name: &str) -> NodeId {
        self.mesh.node_named(name).unwrap()
    }

    /// Boots a node's machine, with a clock that starts anew.
    pub fn start(&mut self, name: &str) {
        self.kill(name);
        self.killed.remove(&self.id(name));
        self.restart(name);
    }

    /// Starts a node's process again, on a machine that has run on.
    pub fn restart(&mut self, name: &str) {
        self.kill(name);
        let node = self.id(name);
        let identity = Identity {
            node,
            key: Sample::key(name),
            mesh: self.mesh.clone(),
            room: usize::MAX,
            held_keys: Vec::new(),
            entropy: self.rng.random(),
        };
        let mut started = Node::start(&identity, self.now, self.rng.random_range(0.99951..1.00049));
        self.killed.remove(&node).into_iter().for_each(|earlier| started.follow(earlier, self.now));
        self.nodes.insert(node, started);
        self.log.epoch += u64::from(node == self.log.writer);
        self.input(node, Input::Tick);
        self.relink();
    }

    pub fn runs(&self, name: &str) -> bool {
        self.nodes.contains_key(&self.id(name))
    }

    pub fn kill(&mut self, name: &str) {
        let node = self.id(name);
        self.killed.extend(self.nodes.remove_entry(&node));
        self.queue.retain(|_, (to, _)| *to != node);
        self.relink();
    }

    /// Freezes a node together with its clock, as when a virtual machine is paused.
    pub fn stop(&mut self, name: &str, span: Duration) {
        let node = self.id(name);
        self.nodes.get_mut(&node).unwrap().stop(self.now, span);
        self.after(span, node, Input::Tick);
    }

    /// Puts a node's wall clock forward.
    pub fn step_wall(&mut self, name: &str, by: Duration) {
        self.nodes.get_mut(&self.id(name)).unwrap().out.wall += by.as_micros() as u64;
    }

    /// Cuts or heals the link with this name.
    pub fn set_cut(&mut self, name: &str, cut: bool) {
        let link = *self.mesh.links.iter().find(|(_, link)| link.name == name).unwrap().0;
        _ = if cut { self.cut.insert(link) } else { self.cut.remove(&link) };
        self.relink();
    }

    fn relink(&mut self) {
        for (&id, link) in &self.mesh.clone().links {
            let up =
                !self.cut.contains(&id) && link.ends.iter().all(|end| self.nodes.contains_key(&end.node));
            if if up { self.up.insert(id) } else { self.up.remove(&id) } {
                self.queue.retain(|_, (_, input)| !matches!(input, Input::Message(on, ..) if *on == id));
                self.busy.retain(|&(on, ..), _| on != id);
                link.ends.iter().for_each(|end| self.input(end.node, Input::Link(id, up)));
            }
        }
    }

    /// Returns the index of a new client.
    pub fn subscribe(&mut self, name: &str, from: Start) -> usize {
        self.subscribe_as(name, from, false)
    }

    pub fn subscribe_as(&mut self, name: &str, from: Start, timely: bool) -> usize {
        let (node, ticket) = (self.id(name), self.clients.len());
        self.clients.push(Client { timely, ..Client::new(node) });
        self.input(
            node,
            Input::Request(Request::Subscribe { ticket: ticket as u64, from, credit: CREDIT, timely }),
        );
        ticket
    }

    /// Lets a client that had stopped read again.
    pub fn resume(&mut self, client: usize) {
        self.clients[client].reads = true;
        self.input(
            self.clients[client].node,
            Input::Request(Request::Credit { ticket: client as u64, credit: CREDIT }),
        );
    }

    /// Commits one flight, if the writer runs, and sends it live.
    pub fn publish(&mut self, count: u64, len: usize) {
        self.await_clock();
        self.publish_stamped(count, len, self.now, Time::NEVER);
    }

    /// A writer takes no batch while it has no clock to stamp it by.
    fn await_clock(&mut self) {
        let limit = self.now + secs(2);
        while self.nodes.contains_key(&self.log.writer) && self.reading().is_none() && self.now < limit {
            self.input(self.log.writer, Input::Tick);
            self.run(ms(1));
        }
    }

    /// The stream clock, as the writer shows it to publishers.
    pub fn reading(&self) -> Option<Time> {
        let writer = self.nodes.get(&self.log.writer)?;
        let Side::Source(source) = &writer.side else { return None };
        source
            .clock(writer.clock(self.now))
            .filter(|clock| clock.epoch == self.log.epoch)
            .map(|clock| clock.at(writer.clock(self.now)))
    }

    /// Commits batches that were made at an earlier true time, to which their publisher gave this stamp.
    pub fn publish_stamped(&mut self, count: u64, len: usize, made: Duration, stamp: Time) {
        if let Some(writer) = self.nodes.get_mut(&self.log.writer).filter(|_| stamp != Time::NEVER)
            && let (now, Side::Source(source)) = (writer.clock(self.now), &mut writer.side)
            && source.doubts(stamp, now)
        {
            self.await_clock();
        }
        let Some(reading) = self.reading() else { return };
        let flight = self.log.commit(count, len, &self.mesh, stamp.min(reading), made);
        self.input(self.log.writer, Input::Committed(flight.clone()));
        let fed: Vec<_> = self.fed().collect();
        for (node, batch) in
            fed.into_iter().flat_map(|node| flight.generations().map(move |batch| (node, batch)))
        {
            let delay = self.live.delay + self.live.jitter.mul_f64(self.rng.random());
            if !self.rng.random_bool(self.live.loss) {
                self.after(delay, node, Input::Live(batch));
            } else if self.live.hints {
                self.after(delay, node, Input::Failed(batch.seq()));
            }
        }
    }

    /// Publishes `rate` batches a second for a while, in flights of 5.
    pub fn load(&mut self, rate: u32, len: usize, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.publish(5, len);
            self.run(secs(5) / rate);
        }
    }

    fn fed(&self) -> impl Iterator<Item = NodeId> {
        let wants = |node: &Node| matches!(&node.side, Side::Receiver(receiver) if receiver.wants_live());
        self.nodes
            .iter()
            .filter(move |(id, node)| {
                wants(node) && !self.live.cut.contains(id) && !self.has_ended_feed(**id)
            })
            .map(|(&id, _)| id)
    }

    /// Whether a parent has ended the feed on a trunk, or on the receiver's own link.
    fn has_ended_feed(&self, receiver: NodeId) -> bool {
        let is_on_way = |end: NodeId| end == receiver || self.mesh.nodes[&end].role != Role::Receiver;
        let mut urged = self.urged.iter().filter(|&(_, &until)| self.now < until);
        urged.any(|(link, _)| self.mesh.links[link].ends.iter().all(|end| is_on_way(end.node)))
    }

    /// The bytes a second that the live feed leaves of a capped link.
    fn free(&self, from: NodeId, link: LinkId) -> Option<f64> {
        let (near, far) = self.mesh.links.get(&link)?.seen_from(from)?;
        // A receiver's own link carries no feed but its own.
        let is_last_hop = self.mesh.nodes[&far.node].role == Role::Receiver;
        let bits = near.capacity?;
        let is_fed = self.fed().any(|id| id == far.node || !is_last_hop);
        Some(bits as f64 / 8.0 * if is_fed { 1.0 - self.live.share } else { 1.0 })
    }

    fn gauges(&self, node: NodeId) -> BTreeMap<LinkId, Arc<dyn Gauge>> {
        let line = |link| {
            let busy = self.busy.get(&(link, node, Topic::Repair)).copied().unwrap_or_default();
            Some((link, Arc::new(Line::new(self.free(node, link)?, busy.saturating_sub(self.now))) as _))
        };
        self.mesh.neighbours(node).iter().filter_map(|far| line(far.link)).collect()
    }

    pub fn receiver(&self, name: &str) -> &Receiver {
        let Side::Receiver(receiver) = &self.nodes[&self.id(name)].side else {
            panic!("{name} is no receiver")
        };
        receiver
    }

    /// The age that a batch gets if it leaves a client's queue now, and its true age.
    pub fn age_at_hand_over(&self, client: usize, seq: Seq) -> (Age, Duration) {
        let (client, (made, flight)) = (&self.clients[client], self.log.holding(seq).unwrap());
        let now = self.nodes[&client.node].clock(self.now);
        (client.ties.age(flight.header().epoch, flight.header().accepted, now), self.now - *made)
    }

    pub fn wants_live(&self, name: &str) -> bool {
        self.receiver(name).wants_live()
    }

    pub fn counter(&self, name: &str, counter: Counter) -> u64 {
        self.nodes[&self.id(name)].out.counters[counter]
    }

    pub fn alarms(&self) -> Vec<&str> {
        let alarms = self.events.iter().filter_map(|(_, event)| match event {
            Event::Alarm { kind, .. } => Some(kind.as_str()),
            _ => None,
        });
        alarms.collect()
    }

    /// Demands that a client has had everything, and no gap.
    #[track_caller]
    pub fn assert_complete(&self, client: usize) {
        let client = &self.clients[client];
        assert_eq!((client.next, &client.gaps[..]), (self.log.extent.next, &[][..]));
    }

    pub fn after(&mut self, delay: Duration, node: NodeId, input: Input) {
        self.queued += 1;
        self.queue.insert((self.now + delay, self.queued), (node, input));
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while let Some(entry) = self.queue.first_entry().filter(|entry| entry.key().0 <= end) {
            let ((at, _), (node, input)) = entry.remove_entry();
            self.now = at;
            let outdated = matches!(input, Input::Tick)
                && self.nodes.get(&node).is_some_and(|node| node.wake != Some(at));
            if !outdated {
                self.input(node, input);
            }
        }
        self.now = end;
    }

    pub fn input(&mut self, id: NodeId, input: Input) {
        if let Some(node) = self.nodes.get(&id).filter(|node| self.now < node.stopped_until) {
            return self.after(node.stopped_until - self.now, id, input);
        }
        let Some(mut node) = self.nodes.remove(&id) else { return };
        node.out.now = node.clock(self.now);
        let ticked = matches!(input, Input::Tick);
        node.out.gauges = self.gauges(id);
        handle(&mut node.side, input, &mut node.out);
        if let Side::Receiver(receiver) = &mut node.side {
            receiver.set_fed(!self.has_ended_feed(id), &mut node.out);
        }
        self.tell_of_log(id, &mut node);
        let urged = node.out.gauges.keys().filter(|&&link| node.out.is_urged(link));
        self.urged.extend(urged.map(|&link| (link, self.now + 2 * URGE)));
        node.keep_memo();
        let false_link = match &mut node.side {
            Side::Relay(relay) => relay.next_false_link(),
            Side::Receiver(receiver) => receiver.next_false_link(),
            _ => None,
        };
        if let Some(sender) = false_link.and_then(|link| self.mesh.neighbour(id, link)) {
            self.accused.insert((id, sender.node));
        }
        let deadline = any_side!(&node.side, it => it.deadline());
        assert!(!ticked || deadline.is_none_or(|due| due > node.out.now), "a tick left work that is due");
        let logs = matches!(self.mesh.nodes[&id].role, Role::Source | Role::Keeper);
        let wakes = deadline
            .map(|due| node.when(due).max(self.now))
            .into_iter()
            .chain(logs.then(|| self.now + BACKGROUND));
        node.wake = node.wake.filter(|_| !ticked);
        if let Some(wake) = wakes.min().filter(|&wake| node.wake.is_none_or(|set| wake < set)) {
            node.wake = Some(wake);
            self.after(wake - self.now, id, Input::Tick);
        }
        let actions = std::mem::take(&mut node.out.actions);
        self.nodes.insert(id, node);
        actions.into_iter().for_each(|action| self.act(id, action));
    }

    fn tell_of_log(&mut self, id: NodeId, Node { side, out, .. }: &mut Node) {
        match side {
            Side::Source(source) if id == self.log.writer && !self.halted => {
                self.log.expire(self.now);
                let writing = Writing {
                    epoch: self.log.epoch,
                    extent: self.stuck.get(&id).map_or(&self.log.extent, |(extent, _)| extent).clone(),
                    history: 0,
                    due: self.log.due,
                    marked: (self.log.extent.next, 0),
                    confirmed: out.now,
                };
                source.set_writing(Some(writing), out);
            }
            Side::Keeper(keeper) => {
                let (extent, counts) = self
                    .stuck
                    .get(&id)
                    .map_or((&self.log.extent, true), |(extent, counts)| (extent, *counts));
                keeper.set_stamp(self.log.stamp_before(extent.next), out);
                keeper.set_due(self.log.due);
                let vote = Vote::stand_in(self.mesh.streams.values().next().unwrap());
                keeper.set_extent(extent, 0, counts.then_some(vote), out);
                while let Some(read) = keeper.next_read().filter(|_| !self.hung_disks.contains(&id)) {
                    self.after(DISK_READ, id, Input::Read(read.ticket, self.log.read(read.seqs, self.now)));
                }
            }
            _ => {}
        }
    }

    fn act(&mut self, node: NodeId, action: Action) {
        match action {
            Action::Message { link, topic, bytes, .. } => self.send(node, link, topic, bytes),
            Action::Frames { link, mut frames, .. } => {
                self.framed += 1;
                frames.retain(|_| !self.rng.random_bool(self.frame_loss));
                join(&frames)
                    .into_iter()
                    .for_each(|joined| self.send(node, link, Topic::Repair, joined.bytes));
            }
            Action::Event(event) => self.events.push((node, event)),
            Action::Reply(reply) => {
                let client = &mut self.clients[reply.ticket as usize];
                let earns = client.reads && matches!(reply.answer, Answer::Delivery(Delivery::Batch { .. }));
                client.take(reply.answer, &self.log, &self.mesh, self.now);
                if earns {
                    self.after(
                        Duration::ZERO,
                        node,
                        Input::Request(Request::Credit { ticket: reply.ticket, credit: 1 }),
                    );
                }
            }
            other => panic!("order has no use for {other:?}"),
        }
    }

    pub fn send(&mut self, from: NodeId, link: LinkId, topic: Topic, bytes: Bytes) {
        if let Some((delay, to, bytes)) = self.carry(from, link, topic, bytes) {
            self.after(delay, to, Input::Message(link, topic, bytes));
        }
    }

    /// When a message arrives, where, and as what.
    fn carry(
        &mut self,
        from: NodeId,
        link: LinkId,
        topic: Topic,
        bytes: Bytes,
    ) -> Option<(Duration, NodeId, Bytes)> {
        if topic == Topic::Repair && self.mesh.format < Format::Seven {
            use RepairMessage::{Ask, Batches, Lack, Lost};
            let is_old =
                matches!(decode(&bytes), Some(Ask { .. } | Lack(_) | Lost(_) | Batches { serial: None, .. }));
            assert!(is_old, "release 0.6.0 does not know {:?}", decode::<RepairMessage>(&bytes));
        }
        let sent = self.sent.entry((from, topic)).or_default();
        *sent = (sent.0 + 1, sent.1 + bytes.len());
        let message = match self.liars.get(&from) {
            Some(liar) => liar.rewrite(topic, bytes, &mut self.rng),
            None => Some((bytes, Duration::ZERO)),
        };
        let (bytes, held) =
            message.filter(|_| self.up.contains(&link) && !self.rng.random_bool(self.drops))?;
        let (_, far) = self.mesh.links[&link].seen_from(from).unwrap();
        let sending = self.free(from, link).map_or(0.0, |rate| bytes.len() as f64 / rate);
        let busy = self.busy.entry((link, from, topic)).or_default();
        *busy = self.now.max(*busy) + Duration::from_secs_f64(sending);
        let delay = *busy - self.now + held + self.mesh.links[&link].delay;
        Some((delay, far.node, bytes))
    }
}

fn handle(side: &mut Side, input: Input, out: &mut Outbox) {
    match (side, input) {
        (side, Input::Tick) => any_side!(side, it => it.tick(out)),
        (side, Input::Message(link, topic, bytes)) => {
            any_side!(side, it => { it.message(link, topic, &bytes, out); })
        }
        (side, Input::Link(link, up)) => any_side!(side, it => it.link(link, up, out)),
        (side, Input::Mesh(mesh)) => any_side!(side, it => it.set_mesh(mesh, out)),
        (Side::Source(source), Input::Committed(flight)) => source.committed(&flight, out),
        (Side::Keeper(keeper), Input::Read(ticket, flights)) => keeper.read_done(ticket, &flights, out),
        (Side::Receiver(receiver), Input::Live(batch)) => receiver.live([batch], out),
        (Side::Receiver(receiver), Input::Failed(seq)) => receiver.failed(seq, out),
        (Side::Receiver(receiver), Input::Request(request)) => receiver.request(request, out),
        _ => panic!("an input for another role"),
    }
}
