//! Real writers and keepers, on simulated links and disks, in virtual time.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rankcast_log::{Keeper, Writer};
use rankcast_plan::{Dealer, Turn};
use rankcast_topology::{
    Format, Founding, Hash, LinkId, Mesh, NodeId, Role, Sample, SecretKey, StreamId, Topology, Verified,
};
use rankcast_wire::{
    Action, Counter, Event, Extent, Identity, Lane, Outbox, Time,
    api::{Answer, Request, Ticket},
    disk::{self, MemoryDisk},
    moves::Move,
};

use crate::checker::Checker;

pub const STREAM: StreamId = StreamId(0);
/// Short, so that expiry is part of every run.
pub const RETENTION: Duration = Duration::from_secs(6);
/// Hosts 0 and 1 are two copies of the first source, 2 is its standby, and keepers follow.
pub const SOURCE: usize = 0;
pub const TWIN: usize = 1;
pub const STANDBY: usize = 2;
pub const KEEPER: usize = 3;

pub const DISK_DELAY_US: u64 = 1000;

pub fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub enum Process {
    Writer(Box<Writer>),
    Keeper(Box<Keeper>),
}

pub struct Host {
    pub name: String,
    pub node: NodeId,
    /// The keys in its folder beside the one that its name gives.
    pub held_keys: Vec<SecretKey>,
    pub mesh: Mesh,
    pub disk: MemoryDisk,
    /// The longest that a disk operation takes, in microseconds.
    pub disk_delay: u64,
    /// How many disk operations it has asked for.
    pub disk_ops: u64,
    pub process: Option<Process>,
    pub paused_until: Time,
    /// How many parts in a million its clock gains.
    pub fast_ppm: u64,
    /// When its clock last stood still.
    frozen: std::ops::Range<Time>,
    run: u64,
    started: Time,
    /// When its disk has done all that it was asked. Setting it makes the disk hang.
    pub disk_free: Time,
    /// While this is set, a keeper's disk fails every read, and still takes writes.
    pub failing_reads: bool,
    /// While this is set, it fails the reads of all that this earlier copy of it holds.
    pub unreadable: Option<MemoryDisk>,
    /// Whether it has no room even for a file's name.
    pub refuses_empty_files: bool,
    /// Until this time its reads hang.
    pub reads_free: Time,
    /// How much later than the others it gets a new topology.
    pub topology_delay: Duration,
}

impl Host {
    /// Whether a keeper's disk fails an operation that it would otherwise carry out.
    fn refuses(&mut self, op: &disk::Op) -> bool {
        match (op, &mut self.unreadable) {
            (disk::Op::Append { parts, .. }, _) => self.refuses_empty_files && parts.is_empty(),
            (disk::Op::Read { file, offset, .. }, Some(copy)) => {
                let op = disk::Op::Read { file: file.clone(), offset: *offset, len: 1 };
                let read = copy.apply(disk::Request { token: 0, op }).result;
                matches!(read, Ok(disk::Outcome::Read(byte)) if !byte.is_empty())
            }
            _ => false,
        }
    }
}

enum Input {
    Tick,
    Message(LinkId, Bytes),
    Frame(LinkId, Bytes),
    LinkUp(LinkId),
    LinkDown(LinkId),
    Dismissal(u64),
    /// A disk operation of one run.
    Disk(u64, disk::Request),
    /// The answer to a read of one run.
    ReadDone(u64, disk::Done),
    Request(Request),
    Mesh(Mesh),
    Witness(u64, u64),
    Hearsay(u64, u64),
    Read(std::ops::Range<u64>),
}

pub struct World {
    pub now: Time,
    pub rng: ChaCha8Rng,
    pub hosts: Vec<Host>,
    pub mesh: Mesh,
    /// The share of messages that are lost.
    pub loss: f64,
    /// The share of frames that are lost on top of that.
    pub frame_loss: f64,
    /// How many microseconds each byte of a message holds its link for.
    pub byte_us: u64,
    /// The directions that lose everything.
    pub cut: BTreeSet<(usize, usize)>,
    /// When each direction has delivered what it holds. Setting it stalls the direction.
    pub clear: BTreeMap<(usize, usize), Time>,
    pub answers: BTreeMap<Ticket, Answer>,
    pub alarms: Vec<(usize, String, String)>,
    pub takeovers: Vec<(Time, Event)>,
    /// How many entries keepers have lacked after they were sent, and how many frames were sent.
    pub resent: u64,
    pub frames: usize,
    pub checker: Checker,
    agenda: BTreeMap<(Time, u64), (usize, Input)>,
    /// The places in the agenda of the messages that wait for a paused host.
    unread: BTreeSet<(Time, u64)>,
    serial: u64,
}

/// A source, a standby, and one more keeper than the stream uses, all linked.
fn topology(keepers: usize) -> Topology {
    let mut sample = Sample::new().stream("s", &["r"]).standby("t", &["r"]).receiver("x", &["r"]);
    for number in 4..=keepers + 1 {
        let name = format!("s-k{number}");
        let earlier: Vec<_> = (1..number).map(|number| format!("s-k{number}")).collect();
        let neighbours: Vec<_> = earlier.iter().map(String::as_str).chain(["s", "t", "r"]).collect();
        sample = sample.attach(&name, Role::Relay, &neighbours);
    }
    let mut topology = Topology::clone(&sample.mesh());
    let ids: Vec<_> =
        (1..=keepers).map(|number| topology.node_named(&format!("s-k{number}")).unwrap()).collect();
    let stream = topology.streams.get_mut(&STREAM).unwrap();
    (stream.keepers, stream.rate, stream.batch_bytes, topology.retention) = (ids, 200, 500, RETENTION);
    topology
}

impl World {
    /// A new deployment. The twin and the spare keeper are not started.
    pub fn new(seed: u64, keepers: usize) -> Self {
        Self::at_format(seed, keepers, Format::NEWEST)
    }

    /// The same under another format of the topology. `LOG_FORMAT` picks one for all tests.
    pub fn at_format(seed: u64, keepers: usize, format: Format) -> Self {
        let mesh =
            Mesh::new(Verified::sign(Topology { format, ..topology(keepers) }, &Sample::key("operator")));
        let names =
            ["s", "s", "t"].map(String::from).into_iter().chain((1..=keepers + 1).map(|k| format!("s-k{k}")));
        let host = |name: String| Host {
            node: mesh.node_named(&name).unwrap(),
            name,
            held_keys: Vec::new(),
            mesh: mesh.clone(),
            disk: MemoryDisk::default(),
            disk_delay: DISK_DELAY_US,
            disk_ops: 0,
            process: None,
            paused_until: Time(0),
            fast_ppm: 0,
            frozen: Time(0)..Time(0),
            run: 0,
            started: Time(0),
            disk_free: Time(0),
            failing_reads: false,
            unreadable: None,
            refuses_empty_files: false,
            reads_free: Time(0),
            topology_delay: Duration::ZERO,
        };
        let mut world = Self {
            now: Time(0),
            rng: ChaCha8Rng::seed_from_u64(seed),
            hosts: names.map(host).collect(),
            mesh: mesh.clone(),
            loss: 0.0,
            frame_loss: 0.0,
            byte_us: 0,
            cut: BTreeSet::new(),
            clear: BTreeMap::new(),
            answers: BTreeMap::new(),
            alarms: Vec::new(),
            takeovers: Vec::new(),
            resent: 0,
            frames: 0,
            checker: Checker::default(),
            agenda: BTreeMap::new(),
            unread: BTreeSet::new(),
            serial: 0,
        };
        [SOURCE, STANDBY].into_iter().chain(world.keepers()).for_each(|host| world.start(host));
        world
    }

    /// Starts over with a stream that declares 96 MB a second.
    pub fn declare_heavy(&mut self) {
        self.order(|stream| (stream.rate, stream.batch_bytes) = (2000, 48_000));
        for host in self.keepers().into_iter().chain([SOURCE]) {
            self.kill(host);
            self.hosts[host].mesh = self.mesh.clone();
            self.start(host);
        }
    }

    /// The hosts that the newest topology makes keepers.
    pub fn keepers(&self) -> Vec<usize> {
        let listed = &self.mesh.streams[&STREAM].keepers;
        (KEEPER..self.hosts.len()).filter(|&host| listed.contains(&self.hosts[host].node)).collect()
    }

    pub fn writer(&self, host: usize) -> Option<&Writer> {
        match &self.hosts[host].process {
            Some(Process::Writer(writer)) => Some(writer),
            _ => None,
        }
    }

    pub fn keeper(&self, host: usize) -> Option<&Keeper> {
        match &self.hosts[host].process {
            Some(Process::Keeper(keeper)) => Some(keeper),
            _ => None,
        }
    }

    pub fn extent(&self, host: usize) -> Option<Extent> {
        self.writer(host).map_or_else(|| self.keeper(host)?.extent(), Writer::extent)
    }

    /// What a host's clock reads. Each run's starts at zero.
    pub fn clock(&self, host: usize) -> Time {
        let Host { started, fast_ppm, .. } = self.hosts[host];
        Time(self.now.0.saturating_sub(started.0) * (1_000_000 + fast_ppm) / 1_000_000)
    }

    pub fn alarmed(&self, host: usize, kind: &str) -> bool {
        self.alarms.iter().any(|alarm| alarm.0 == host && alarm.1 == kind)
    }

    fn schedule(&mut self, at: Time, host: usize, input: Input) {
        self.serial += 1;
        self.agenda.insert((at, self.serial), (host, input));
    }

    pub fn identity(&mut self, host: usize) -> Identity {
        let Host { name, node, mesh, held_keys, .. } = &self.hosts[host];
        Identity {
            node: *node,
            key: Sample::key(name),
            mesh: mesh.clone(),
            room: usize::MAX,
            held_keys: held_keys.clone(),
            entropy: self.rng.random(),
        }
    }

    /// Starts a process, unless one runs there.
    pub fn start(&mut self, host: usize) {
        if self.hosts[host].process.is_some() {
            return;
        }
        let identity = self.identity(host);
        let process = if host < KEEPER {
            let mut writer = Writer::new(&identity, STREAM);
            let mut out = Outbox::new(Lane::Stream(STREAM));
            writer.set_plan(Dealer::new([(Hash([1; 32]), Turn::ONLY)]).unwrap(), &mut out);
            out.actions.into_iter().for_each(|action| self.act(host, action));
            Process::Writer(Box::new(writer))
        } else {
            Process::Keeper(Box::new(Keeper::new(&identity, STREAM)))
        };
        let this = &mut self.hosts[host];
        (this.process, this.started, this.paused_until) = (Some(process), self.now, self.now);
        for far in identity.mesh.neighbours(identity.node) {
            self.schedule(self.now, host, Input::LinkUp(far.link));
        }
        self.spread_mesh(host);
    }

    /// Kills a process. What it has sent still arrives.
    pub fn kill(&mut self, host: usize) {
        let this = &mut self.hosts[host];
        (this.process, this.run) = (None, this.run + 1);
    }

    /// Kills a process, and loses or tears what it has not synced.
    pub fn cut_power(&mut self, host: usize) {
        self.kill(host);
        self.hosts[host].disk.crash(|| self.rng.random());
    }

    /// Puts back a process's memory from a world with the same seed that has run for less long.
    pub fn restore(&mut self, host: usize, mut earlier: World, clock_goes_back: bool) {
        self.kill(host);
        let this = &mut self.hosts[host];
        this.process = earlier.hosts[host].process.take();
        if clock_goes_back {
            this.started = earlier.hosts[host].started + self.now.since(earlier.now);
        }
        // Its disk goes on with what it had been asked.
        let (run, was) = (this.run, earlier.hosts[host].run);
        for (_, input) in earlier.agenda.into_values().filter(|&(to, _)| to == host) {
            match input {
                Input::Disk(of, request) if of == was => {
                    self.schedule(self.now, host, Input::Disk(run, request))
                }
                Input::ReadDone(of, done) if of == was => {
                    self.schedule(self.now, host, Input::ReadDone(run, done))
                }
                Input::LinkUp(_) => self.schedule(self.now, host, input),
                _ => {}
            }
        }
    }

    pub fn wipe(&mut self, host: usize) {
        self.kill(host);
        self.hosts[host].disk = MemoryDisk::default();
    }

    /// Signs a new topology, which reaches each host in its own time.
    pub fn order(&mut self, change: impl FnOnce(&mut rankcast_topology::Stream)) {
        self.amend(|topology| change(topology.streams.get_mut(&STREAM).unwrap()));
    }

    /// The same, for a change to anything.
    pub fn amend(&mut self, change: impl FnOnce(&mut Topology)) {
        self.sign(change);
        (0..self.hosts.len()).for_each(|host| self.spread_mesh(host));
    }

    /// Signs a new topology, and gives it to nobody.
    pub fn sign(&mut self, change: impl FnOnce(&mut Topology)) {
        self.sign_on(&Vec::from_iter(0..self.hosts.len()), change);
    }

    /// The same, by an operator who reaches only these hosts. A rise of the era that comes with no order of its own gets
    /// one as from `log restart`, which names the listed keepers that run there, if those are a majority.
    pub fn sign_on(&mut self, side: &[usize], change: impl FnOnce(&mut Topology)) {
        let mut topology = Topology::clone(&self.mesh);
        topology.version += 1;
        change(&mut topology);
        let stream = &topology.streams[&STREAM];
        if stream.era > self.mesh.streams[&STREAM].era && topology.order(STREAM) == self.mesh.order(STREAM) {
            let named = |&host: &usize| {
                let run = self.keeper(host)?.ballot()?.0?.run.id;
                Some((self.hosts[host].node, Some(run))).filter(|(node, _)| stream.keepers.contains(node))
            };
            let order = Founding { writer: None, seats: side.iter().filter_map(named).collect() };
            let is_named = 2 * order.seats.len() > stream.keepers.len();
            topology.extensions.orders = is_named.then_some((STREAM, order)).into_iter().collect();
        }
        topology.record_turnover(&self.mesh);
        self.mesh = Mesh::new(Verified::sign(topology, &Sample::key("operator")));
    }

    /// Lists these keepers, and makes spares of those that leave, as `apply` asks where a quorum needs their seats.
    pub fn relist(&mut self, keepers: &[usize]) {
        let keepers = Vec::from_iter(keepers.iter().map(|&host| self.hosts[host].node));
        self.amend(|topology| {
            let spares = topology.keepers_and_spares(STREAM).filter(|node| !keepers.contains(node)).collect();
            topology.extensions.spares.insert(STREAM, spares);
            topology.streams.get_mut(&STREAM).unwrap().keepers = keepers;
        });
    }

    /// The hosts that have seats in the latest charter that a source has heard of.
    pub fn seated(&self, source: usize) -> Vec<usize> {
        let charter = self.writer(source).unwrap().roll().charter.clone().unwrap();
        (KEEPER..self.hosts.len()).filter(|&host| charter.names(self.hosts[host].node)).collect()
    }

    /// Gives a host the newest topology, soon.
    pub fn spread_mesh(&mut self, host: usize) {
        let at = self.now + ms(self.rng.random_range(0..200)) + self.hosts[host].topology_delay;
        self.schedule(at, host, Input::Mesh(self.mesh.clone()));
    }

    /// Sends a client's request. Its answer appears in `answers`.
    pub fn ask(&mut self, host: usize, request: impl FnOnce(Ticket) -> Request) -> Ticket {
        let ticket = self.serial;
        self.schedule(self.now, host, Input::Request(request(ticket)));
        ticket
    }

    /// Sends a client's request, and runs until it is answered.
    pub fn call(&mut self, host: usize, request: impl FnOnce(Ticket) -> Request) -> Answer {
        let ticket = self.ask(host, request);
        let answer = |_| {
            self.run(ms(1));
            self.answers.remove(&ticket)
        };
        (0..15_000).find_map(answer).expect("every request is answered")
    }

    /// Shows a source that an epoch was opened and committed all below `next`, as a relay would.
    pub fn witness(&mut self, host: usize, epoch: u64, next: u64) {
        self.schedule(self.now, host, Input::Witness(epoch, next));
    }

    /// The same, under a key that has been revoked.
    pub fn hearsay(&mut self, host: usize, epoch: u64, next: u64) {
        self.schedule(self.now, host, Input::Hearsay(epoch, next));
    }

    /// Takes a host's links to relays down, or brings them up. The unlisted keeper passes for one.
    pub fn set_relay(&mut self, host: usize, up: bool) {
        let mesh = self.mesh.clone();
        for far in mesh.neighbours(self.hosts[host].node).iter().filter(|far| far.role == Role::Relay) {
            self.schedule(
                self.now,
                host,
                if up { Input::LinkUp(far.link) } else { Input::LinkDown(far.link) },
            );
        }
    }

    /// Shows a source that a version has dismissed it.
    pub fn dismiss(&mut self, host: usize, version: u64) {
        self.schedule(self.now, host, Input::Dismissal(version));
    }

    /// Stops a host's clock for a while, as a pause of its virtual machine does.
    pub fn freeze(&mut self, host: usize, span: Duration) {
        self.hosts[host].paused_until = self.now + span;
        self.hosts[host].frozen = self.now..self.now + span;
        self.run(span - ms(1));
        self.hosts[host].started = self.hosts[host].started + span;
    }

    /// Reads from a keeper, and shows the checker what it serves.
    pub fn read(&mut self, host: usize, seqs: std::ops::Range<u64>) {
        self.schedule(self.now, host, Input::Read(seqs));
    }

    /// Links keep their order, so messages that wait for a host come sooner if its pause is cut short.
    fn hasten_unread(&mut self) {
        for place @ (at, serial) in std::mem::take(&mut self.unread) {
            if let Some((host, message)) = self.agenda.remove(&place) {
                let place = (self.hosts[host].paused_until.max(self.now).min(at), serial);
                self.agenda.insert(place, (host, message));
                self.unread.insert(place);
            }
        }
    }

    pub fn run(&mut self, span: Duration) {
        self.hasten_unread();
        let end = self.now + span;
        loop {
            let queued = self.agenda.first_key_value().map(|(&(at, _), _)| at).filter(|&at| at <= end);
            let due = (0..self.hosts.len()).filter_map(|host| Some((self.deadline(host)?, host))).min();
            let ((at, serial), (host, input)) =
                match due.filter(|&(at, _)| at <= end && queued.is_none_or(|first| at < first)) {
                    Some((at, host)) => ((at, 0), (host, Input::Tick)),
                    None if queued.is_none() => break,
                    None => self.agenda.pop_first().unwrap(),
                };
            self.now = self.now.max(at);
            match self.hosts[host].paused_until {
                until if until > self.now => {
                    self.unread.extend(matches!(input, Input::Message(..)).then_some((until, serial)));
                    self.agenda.insert((until, serial), (host, input));
                }
                _ => self.handle(host, input),
            }
        }
        self.now = end;
    }

    fn deadline(&self, host: usize) -> Option<Time> {
        let deadline = self.writer(host).map_or_else(|| self.keeper(host)?.deadline(), Writer::deadline)?;
        let Host { started, paused_until, fast_ppm, .. } = self.hosts[host];
        Some(Time(started.0 + (deadline.0 * 1_000_000).div_ceil(1_000_000 + fast_ppm)).max(paused_until))
    }

    fn handle(&mut self, host: usize, input: Input) {
        let refused = matches!(&input, Input::Disk(_, request) if self.hosts[host].refuses(&request.op));
        let now = self.clock(host);
        let Host { process: Some(process), name, node, mesh, disk, run, .. } = &mut self.hosts[host] else {
            return;
        };
        let out = &mut Outbox { now, ..Outbox::new(Lane::Stream(STREAM)) };
        let (mut released, mut served) = (Vec::new(), None);
        match (process, input) {
            (_, Input::Mesh(newer)) if newer.version <= mesh.version => {}
            (Process::Writer(writer), Input::Tick) => writer.tick(out),
            (Process::Writer(writer), Input::Message(link, bytes)) => {
                released = writer.message(link, bytes, out)
            }
            (Process::Writer(writer), Input::Frame(link, frame)) => {
                released = writer.frames(link, &mut vec![frame], out)
            }
            (Process::Writer(writer), Input::LinkUp(link)) => writer.link(link, true, out),
            (Process::Writer(writer), Input::Request(request)) => writer.request(request, out),
            (Process::Writer(writer), Input::Witness(epoch, next)) => writer.witness(epoch, next, out),
            (Process::Writer(writer), Input::Hearsay(epoch, next)) => writer.hearsay(epoch, next, out),
            (Process::Writer(writer), Input::Disk(of, request)) if of == *run => {
                writer.disk(disk.apply(request), out)
            }
            (Process::Writer(writer), Input::LinkDown(link)) => writer.link(link, false, out),
            (Process::Writer(writer), Input::Dismissal(version)) => writer.dismiss(version, out),
            (Process::Keeper(keeper), Input::LinkDown(link)) => keeper.link(link, false, out),
            (Process::Keeper(keeper), Input::Tick) => keeper.tick(out),
            (Process::Keeper(keeper), Input::Message(link, bytes)) => keeper.message(link, bytes, out),
            (Process::Keeper(keeper), Input::Frame(link, frame)) => keeper.frames(link, vec![frame], out),
            (Process::Keeper(keeper), Input::LinkUp(link)) => keeper.link(link, true, out),
            (Process::Keeper(keeper), Input::Read(seqs)) => served = keeper.read(0, seqs, out),
            (Process::Keeper(keeper), Input::Disk(of, request)) if of == *run => {
                let is_read = matches!(request.op, disk::Op::Read { .. });
                let mut done = if refused {
                    disk::Done { token: request.token, result: Err("Input/output error".into()) }
                } else {
                    disk.apply(request)
                };
                if is_read {
                    if self.hosts[host].failing_reads {
                        done.result = Err("Input/output error".into());
                    }
                    // Other operations overtake it.
                    let at = self.hosts[host].reads_free.max(self.now + ms(1));
                    return self.schedule(at, host, Input::ReadDone(of, done));
                }
                served = keeper.disk(done, out);
            }
            (Process::Keeper(keeper), Input::ReadDone(of, done)) if of == *run => {
                served = keeper.disk(done, out)
            }
            (process, Input::Mesh(newer)) => {
                for op in Move::between(mesh, &newer, *node).into_iter().map(Move::note) {
                    disk.apply(disk::Request { token: 0, op });
                }
                *mesh = newer.clone();
                match process {
                    Process::Writer(writer) => writer.set_mesh(newer, out),
                    Process::Keeper(keeper) => {
                        keeper.set_key(Sample::key(name).public());
                        keeper.set_mesh(newer, out);
                    }
                }
            }
            _ => {}
        }
        self.writer(host).inspect(|writer| writer.check_invariants());
        self.keeper(host).inspect(|keeper| keeper.check_invariants());
        self.resent += out.counters[Counter::Resent];
        for flight in &released {
            self.checker.released(flight, self.acknowledged_at(host, flight.header().epoch));
        }
        let mut served = Vec::from_iter(served);
        if let Some(Process::Keeper(keeper)) = &mut self.hosts[host].process {
            served.extend(std::iter::from_fn(|| keeper.next_endorsed()).map(|(served, _)| served));
        }
        served.iter().flat_map(|served| &served.flights).for_each(|flight| self.checker.saw(flight));
        if let Some(extent) = self.extent(host) {
            self.checker.expired(extent.oldest, self.now);
        }
        std::mem::take(&mut out.actions).into_iter().for_each(|action| self.act(host, action));
    }

    /// A writer that is replaced while its clock stands still may answer what it had under way when it wakes. It cannot
    /// tell, and might as well have stopped between its last check and its answer. So that answer dates from the stop.
    fn acknowledged_at(&self, host: usize, epoch: u64) -> Time {
        let frozen = &self.hosts[host].frozen;
        let replaces = |(at, event): &(Time, Event)| {
            frozen.contains(at) && matches!(event, Event::Takeover { epoch: later, .. } if *later > epoch)
        };
        let has_just_woken = self.now < frozen.end + RETENTION / 8;
        if has_just_woken && self.takeovers.iter().any(replaces) { frozen.start } else { self.now }
    }

    /// The hosts that get what `host` sends on a link now.
    fn hearers(&mut self, host: usize, link: LinkId) -> Vec<usize> {
        let far = self.mesh.neighbour(self.hosts[host].node, link).unwrap().node;
        let reached = |&to: &usize| self.hosts[to].node == far && !self.cut.contains(&(host, to));
        (0..self.hosts.len()).filter(reached).filter(|_| !self.rng.random_bool(self.loss)).collect()
    }

    fn act(&mut self, host: usize, action: Action) {
        match action {
            Action::Message { link, bytes, .. } => {
                for to in self.hearers(host, link) {
                    let clear = self.clear.entry((host, to)).or_default();
                    *clear = Time(self.now.0 + self.rng.random_range(200..2000)).max(*clear);
                    clear.0 += self.byte_us * bytes.len() as u64;
                    let at = *clear;
                    self.schedule(at, to, Input::Message(link, bytes.clone()));
                }
            }
            // Frames wait out a stall too, but keep no order with each other or with messages.
            Action::Frames { link, frames, .. } => {
                self.frames += frames.len();
                for frame in frames {
                    for to in self.hearers(host, link) {
                        let clear = self.clear.get(&(host, to)).copied().unwrap_or_default();
                        let at = Time(self.now.max(clear).0 + self.rng.random_range(200..3000));
                        if !self.rng.random_bool(self.frame_loss) {
                            self.schedule(at, to, Input::Frame(link, frame.clone()));
                        }
                    }
                }
            }
            Action::Disk(request) => {
                let this = &mut self.hosts[host];
                this.disk_ops += 1;
                this.disk_free =
                    Time(this.disk_free.max(self.now).0 + self.rng.random_range(1..=this.disk_delay));
                let (at, run) = (this.disk_free, this.run);
                self.schedule(at, host, Input::Disk(run, request));
            }
            Action::Reply(reply) => {
                assert!(self.answers.insert(reply.ticket, reply.answer).is_none() || self.checker.may_repeat)
            }
            Action::Event(Event::Alarm { kind, detail }) => self.alarms.push((host, kind, detail)),
            Action::Event(event @ Event::Takeover { .. }) => self.takeovers.push((self.now, event)),
            other => panic!("unexpected {other:?}"),
        }
    }
}
