//! A deployment in a temporary folder, and nodes whose lanes do as a test says.

use std::{
    collections::BTreeMap,
    fs,
    net::{Ipv4Addr, SocketAddr},
    num::NonZeroU8,
    path::PathBuf,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU32, Ordering::Relaxed},
        mpsc,
    },
    thread::sleep,
    time::{Duration, Instant},
};

use bytes::Bytes;
use rankcast_node::{Config, Folder, Hooks, Node, folder, start};
use rankcast_protocol::{Input, Machine, Output};
use rankcast_topology::{LinkId, Mesh, PublicKey, Sample, StreamId};
use rankcast_wire::{
    Action, Lane, Time, Topic,
    api::{Answer, Delivery, Reply, Request},
    disk,
};
use tempfile::TempDir;

pub const STREAM: Lane = Lane::Stream(StreamId(0));

/// A loopback address that no other test uses.
pub fn address() -> SocketAddr {
    static NEXT: AtomicU32 = AtomicU32::new(1);
    let (pid, next) = (std::process::id(), NEXT.fetch_add(1, Relaxed));
    (Ipv4Addr::new(127, 200, (next / 250) as u8, (1 + next % 250) as u8), 10_000 + (pid % 20_000) as u16)
        .into()
}

pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < Duration::from_secs(20), "never happened: {what}");
        sleep(Duration::from_millis(5));
    }
}

/// The relay `r`, with the receivers `x` and `y`, and a stream whose nodes seldom run.
pub struct Site {
    root: TempDir,
    pub sample: Sample,
    pub mesh: Mesh,
}

impl Site {
    pub fn new() -> Self {
        Self::with(|_| {})
    }

    pub fn with(change: impl FnOnce(&mut Sample)) -> Self {
        let mut sample = Sample::new().stream("s", &["r"]).receiver("x", &["r"]).receiver("y", &["r"]);
        sample.draft.nodes.iter_mut().for_each(|node| node.address = Some(address()));
        change(&mut sample);
        Self { root: TempDir::new().unwrap(), mesh: sample.mesh(), sample }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    pub fn folder(&self, name: &str) -> Folder {
        if !self.path(name).exists() {
            Folder::create(self.path(name), &Config::new(name), &Sample::key(name), &self.mesh).unwrap();
        }
        Folder::open(self.path(name)).unwrap()
    }

    pub fn start(&self, name: &str, threads: u8) -> Puppet {
        let mut folder = self.folder(name);
        folder.config.threads = NonZeroU8::new(threads);
        Puppet::start(folder, Hooks::default())
    }

    pub fn link(&self, name: &str) -> LinkId {
        *self.mesh.links.iter().find(|(_, link)| link.name == name).unwrap().0
    }

    pub fn address(&self, name: &str) -> SocketAddr {
        self.sample.draft.nodes.iter().find(|node| node.name == name).unwrap().address.unwrap()
    }

    pub fn next_version(&mut self, change: impl FnOnce(&mut Sample)) {
        change(&mut self.sample);
        self.mesh = self.sample.after(&self.mesh);
    }

    pub fn events(&self, name: &str) -> String {
        fs::read_to_string(self.path(name).join(folder::EVENTS)).unwrap()
    }
}

/// What one lane has been given.
#[derive(Default)]
pub struct Seen {
    pub keys: Vec<PublicKey>,
    pub links: BTreeMap<LinkId, Vec<bool>>,
    pub frames: Vec<(LinkId, Bytes)>,
    pub messages: Vec<(Topic, Bytes)>,
    pub disk: Vec<disk::Done>,
    pub versions: Vec<u64>,
    pub ticks: Vec<Time>,
    pub credit: u32,
    pub unsubscribed: bool,
    pub deadline: Option<Time>,
    /// How long the lane takes over each run of frames, which it then does not keep.
    pub labour: Option<Duration>,
    orders: Vec<Action>,
}

type Lanes = Arc<Mutex<BTreeMap<Lane, Seen>>>;

struct Strings(Lane, Lanes);

impl Machine for Strings {
    fn handle(&mut self, input: Input, out: &mut Output) {
        let mut lanes = self.1.lock().unwrap();
        let seen = lanes.entry(self.0).or_default();
        match input {
            Input::Tick => {
                seen.ticks.push(out.io.now);
                seen.deadline = None;
            }
            Input::Link { link, up } => seen.links.entry(link).or_default().push(up),
            Input::Frames { .. } if let Some(labour) = seen.labour => {
                drop(lanes);
                std::thread::sleep(labour);
            }
            Input::Frames { link, frames } => {
                seen.frames.extend(frames.into_iter().map(|frame| (link, frame)))
            }
            Input::Message { topic, bytes, .. } => seen.messages.push((topic, bytes)),
            Input::Disk(done) => seen.disk.push(done),
            Input::Key(key) => seen.keys.push(key.public()),
            Input::Topology(mesh) => seen.versions.push(mesh.version),
            Input::Request(Request::Status { ticket }) => {
                out.io.actions.append(&mut seen.orders);
                out.io.reply(Reply { ticket, answer: Answer::Status(String::new()) });
            }
            Input::Request(Request::Subscribe { ticket, .. }) => {
                out.io.reply(Reply { ticket, answer: Answer::Delivery(Delivery::Begin(0)) });
            }
            Input::Request(Request::Credit { credit, .. }) => seen.credit += credit,
            Input::Request(Request::Unsubscribe { .. }) => seen.unsubscribed = true,
            _ => {}
        }
    }

    fn deadline(&self) -> Option<Time> {
        self.1.lock().unwrap().get(&self.0)?.deadline
    }
}

pub struct Puppet {
    pub node: Node,
    lanes: Lanes,
}

impl Puppet {
    pub fn start(folder: Folder, mut hooks: Hooks) -> Self {
        let lanes = Lanes::default();
        let shared = lanes.clone();
        hooks.machine = Some(Box::new(move |identity, lane, _| {
            shared.lock().unwrap().entry(lane).or_default().keys.push(identity.key.public());
            Box::new(Strings(lane, shared.clone()))
        }));
        Self { node: start(folder, hooks).unwrap(), lanes }
    }

    pub fn seen<T>(&self, lane: Lane, look: impl FnOnce(&mut Seen) -> T) -> T {
        look(self.lanes.lock().unwrap().entry(lane).or_default())
    }

    pub fn wait(&self, lane: Lane, what: &str, holds: impl Fn(&Seen) -> bool) {
        eventually(what, || self.seen(lane, |seen| holds(seen)));
    }

    pub fn wait_link(&self, lane: Lane, link: LinkId, up: bool) {
        self.wait(lane, "a link's change", |seen| {
            seen.links.get(&link).and_then(|ups| ups.last()) == Some(&up)
        });
    }

    /// Has a lane ask for these, and waits until it has.
    pub fn act(&self, lane: Lane, actions: impl IntoIterator<Item = Action>) {
        self.seen(lane, |seen| seen.orders.extend(actions));
        let (done, answer) = mpsc::channel();
        let status = |ticket| Request::Status { ticket };
        self.node.handle().request(lane, status, move |_| done.send(()).unwrap()).unwrap();
        answer.recv().unwrap();
    }

    /// Sends messages until one reaches `other`, as a busy machine may take a link down at any time.
    pub fn reaches(&self, other: &Puppet, lane: Lane, link: LinkId) {
        other.seen(lane, |seen| seen.messages.clear());
        eventually("a message", || {
            self.act(lane, [Action::message(link, lane, Topic::Head, "hello".into())]);
            other.seen(lane, |seen| seen.messages.contains(&(Topic::Head, "hello".into())))
        });
    }

    pub fn adopt(&self, mesh: &Mesh) {
        self.act(Lane::Mesh, [Action::Adopt(mesh.clone())]);
        eventually("adoption", || self.node.handle().mesh().version == mesh.version);
    }
}
