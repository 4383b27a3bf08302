//! The node's sockets and links, which worker 0 runs.

mod adopt;
pub(crate) mod advice;
pub(crate) mod backlog;
mod change;
mod dismissals;
mod drops;
pub(crate) mod links;
mod outlet;
mod search;
pub(crate) mod shelf;
mod socket;
mod upkeep;

use std::{collections::BTreeMap, fs, net::SocketAddr, sync::Arc};

pub(crate) use adopt::Saving;
pub(crate) use backlog::Run;
use backlog::{Backlog, ROUND_WORK, read_round};
use bytes::Bytes;
use links::{Links, is_former, may_linger};
pub(crate) use outlet::Outlet;
use rankcast_link::{Event, Keyring, Kind, Link, runs};
use rankcast_protocol::Input;
use rankcast_topology::{LinkId, Mesh, SecretKey};
use rankcast_wire::{Counter, Lane, Time, Topic, earliest};
use rustix::event::{PollFd, PollFlags};
use shelf::{Read, Shelf};
pub(crate) use socket::{Batch, READ_BYTES, Socket, listen_ahead};

use crate::{
    Error, Folder, clock,
    folder::{self, Keys},
    hooks::MakeShaper,
    mailbox::{Class, Mail, NetMail},
    shared::Shared,
    sizing,
    worker::Worker,
};

/// What may wait for worker 0: 37 ms of the full load.
pub const BACKLOG_BYTES: usize = 32 << 20;

pub(crate) struct Net {
    shared: Arc<Shared>,
    mesh: Mesh,
    key: SecretKey,
    keys: Keys,
    keyring: Keyring,
    saving: Saving,
    known: Links,
    /// What the folder holds of them, or soon will.
    known_saved: Bytes,
    shaper: Option<Box<MakeShaper>>,
    sockets: Vec<Arc<Socket>>,
    links: BTreeMap<LinkId, Slot>,
    /// Each link by its near and far address.
    routes: BTreeMap<(SocketAddr, SocketAddr), LinkId>,
    backlog: Backlog,
    /// Other workers' frames from the socket that is being read. Joined, they wake those workers less.
    passing: Backlog,
    shelf: Shelf,
    buffer: Vec<u8>,
    upkeep: upkeep::Upkeep,
    drops: drops::Drops,
    dismissals: dismissals::Dismissals,
    /// When to try again for a link whose port could not be bound.
    retry_at: Option<Time>,
}

struct Slot {
    link: Link,
    outlet: Arc<Outlet>,
    /// Whether it has had input since it last advanced.
    stirred: bool,
    /// When its shaper next lets something go.
    shaper_at: Option<Time>,
    /// Whether the topology no longer has it, or its session is under a former id. Lanes take it to be down.
    lingers: bool,
}

impl Net {
    /// Binds the node's ports.
    pub(crate) fn new(
        shared: Arc<Shared>,
        folder: &Folder,
        shaper: Option<Box<MakeShaper>>,
        saving: Saving,
    ) -> Result<Self, Error> {
        // Without it, the node only lacks its former links.
        let known_saved = Bytes::from(fs::read(folder.path.join(folder::KNOWN_LINKS)).unwrap_or_default());
        let mut net = Self {
            shared,
            mesh: folder.mesh.clone(),
            key: folder.key.clone(),
            keys: Keys::read(&folder.path),
            keyring: Keyring::default(),
            saving,
            known: Links::new(folder.node, &folder.mesh, &known_saved),
            known_saved,
            shaper,
            sockets: Vec::new(),
            links: BTreeMap::new(),
            routes: BTreeMap::new(),
            backlog: Backlog::new(BACKLOG_BYTES),
            passing: Backlog::new(BACKLOG_BYTES),
            shelf: Shelf::new(sizing::stocked_bytes(&folder.mesh, folder.node).min(BACKLOG_BYTES)),
            buffer: Vec::new(),
            upkeep: upkeep::Upkeep::new(folder),
            drops: drops::Drops::new(),
            dismissals: Default::default(),
            retry_at: None,
        };
        net.show_keys();
        let plan = net.known.plan(clock::now());
        match net.add_links(plan, &BTreeMap::new()) {
            // It is tried again, and the other links carry the traffic meanwhile.
            Err(error) if error.is_missing_address() && !net.links.is_empty() => {
                net.alarm("cannot_listen", None, error.to_string());
            }
            added => added?,
        }
        net.publish(clock::now());
        Ok(net)
    }

    pub(crate) fn sockets(&self) -> impl Iterator<Item = PollFd<'_>> {
        self.sockets.iter().map(|socket| PollFd::new(&**socket, PollFlags::IN))
    }

    pub(crate) fn deadline(&self) -> Time {
        if !self.backlog.is_empty() {
            return Time(0);
        }
        let links = self.links.values().flat_map(|slot| [Some(slot.link.deadline()), slot.shaper_at]);
        earliest(links.chain([self.retry_at, Some(self.known.deadline()), self.drops.deadline()]))
            .map_or(self.upkeep.at, |at| at.min(self.upkeep.at))
    }

    /// Reads from each of these sockets, and works on the backlog. Returns whether nothing is left.
    pub(crate) fn receive(&mut self, readable: &[usize], local: &mut Worker) -> bool {
        let mut drained = true;
        for &socket in readable {
            drained &= read_round(|| self.read(socket, local));
            self.pass_on();
        }
        self.work_off(local);
        drained && self.backlog.is_empty()
    }

    /// Returns the length of the socket's next batch, if it had one.
    fn read(&mut self, socket: usize, local: &mut Worker) -> Option<usize> {
        let near = self.sockets[socket].address;
        let batch = self.sockets[socket].receive(&mut self.shelf.buffer).unwrap_or_else(|error| {
            self.shared.events.log("receive_error", format!("cannot receive on {near}: {error}"));
            None
        });
        let Batch { from, bytes, segment, dropped, reached } = batch?;
        let len = bytes.len();
        let dismissal = dismissals::parse(&bytes[..segment.min(len)]);
        if dropped > 0 {
            self.drops.add(&self.sockets[socket], dropped);
            self.explain_drops(clock::now());
        }
        if let Some(notice) = dismissal {
            self.take_dismissal(notice, from, local);
            return Some(len);
        }
        self.dismiss_caller(socket, from);
        match self.routes.get(&(near, from)).filter(|_| len > 0) {
            Some(&link) => {
                let read = self.shelf.take(len);
                self.sort(link, read, segment, reached, local);
            }
            None => {
                self.shared.count(Counter::Stray, len.div_ceil(segment).max(1) as u64);
                self.known.note_stray(near, from, reached);
            }
        }
        Some(len)
    }

    fn sort(&mut self, link: LinkId, read: Read, segment: usize, reached: Time, local: &mut Worker) {
        for (kind, bytes) in runs(&read.bytes, segment) {
            // A part would hold on to all of the read.
            let part = || if bytes.len() == read.bytes.len() { read.clone() } else { Read::copy(bytes) };
            let run = || Run::new(link, kind, part(), segment, reached);
            let taken = match kind {
                _ if self.backlog.is_passed_by(kind) => {
                    self.hear(link, reached, bytes.chunks(segment), local);
                    true
                }
                Kind::Frames(lane) if self.shared.placement.opener(lane) != 0 => self.passing.offer(run()),
                _ => self.backlog.offer(run()),
            };
            if !taken {
                self.shed(link, bytes.len().div_ceil(segment));
            }
        }
    }

    fn pass_on(&mut self) {
        while let Some(run @ Run { link, kind: Kind::Frames(lane), .. }) = self.passing.next() {
            let (weight, datagrams) = (run.weight(), run.datagrams().count());
            if !self.shared.mailbox(lane).offer(Mail::Datagrams(lane, run), Class::Frames, weight) {
                self.shed(link, datagrams);
            }
        }
    }

    fn shed(&mut self, link: LinkId, datagrams: usize) {
        self.shared.count(Counter::FramesShed, datagrams as u64);
        self.links.entry(link).and_modify(|slot| slot.outlet.gate.excuse_loss(datagrams as u64));
    }

    fn work_off(&mut self, local: &mut Worker) {
        let mut work = 0;
        while work < ROUND_WORK
            && let Some(run) = self.backlog.next()
        {
            work += run.work();
            match run.kind {
                Kind::Frames(lane) => local.open(lane, run),
                Kind::Messages | Kind::Session => self.hear(run.link, run.reached, run.datagrams(), local),
            }
        }
    }

    /// Gives a link its own datagrams.
    fn hear<'a>(
        &mut self,
        link: LinkId,
        reached: Time,
        datagrams: impl Iterator<Item = &'a [u8]>,
        local: &mut Worker,
    ) {
        let (Some(slot), now) = (self.links.get_mut(&link), clock::now()) else { return };
        let stray = datagrams.filter(|datagram| !slot.link.receive(now, reached, datagram)).count();
        slot.stirred = true;
        self.shared.count(Counter::Stray, stray as u64);
        // Frames right behind these may need the session that these began.
        self.dispatch(link, local);
    }

    pub(crate) fn take(&mut self, mail: NetMail, local: &mut Worker) {
        match mail {
            NetMail::Send { link, lane, topic, bytes } => {
                let sent = self.links.get_mut(&link).is_some_and(|slot| {
                    slot.stirred = true;
                    (!slot.lingers || may_linger(lane, topic, &bytes))
                        && slot.link.send(clock::now(), lane, topic, bytes)
                });
                self.shared.count(Counter::MessagesDropped, (!sent).into());
            }
            NetMail::Adopt(mesh) => {
                self.saving.save_topology(mesh);
                self.saving.read_keys();
            }
            NetMail::Saved(mesh, key) => self.saved(mesh, key.map(|key| *key), local),
            NetMail::Keys(keys) => self.keys_read(*keys, local),
        }
    }

    /// Runs the links that have had input or are due.
    pub(crate) fn advance(&mut self, local: &mut Worker) {
        let now = clock::now();
        let mut advanced = Vec::new();
        for (&id, slot) in &mut self.links {
            if slot.stirred || slot.link.deadline() <= now {
                slot.advance(&mut self.buffer);
                advanced.push(id);
            } else if slot.shaper_at.is_some_and(|at| at <= now) {
                slot.shaper_at = slot.outlet.release(now);
            }
        }
        advanced.into_iter().for_each(|link| self.dispatch(link, local));
        if self.known.deadline() <= now || self.retry_at.is_some_and(|at| at <= now) {
            self.rewire(local);
        }
        self.explain_drops(now);
        if self.upkeep.at <= now {
            self.keep_up(now, local);
        }
    }

    /// Tells the neighbours that the node is going, so that they need not wait to find out.
    pub(crate) fn close(mut self) {
        self.links.values_mut().for_each(|slot| slot.close(&mut self.buffer));
    }

    /// Passes a link's events on.
    fn dispatch(&mut self, link: LinkId, local: &mut Worker) {
        while let Some(slot) = self.links.get_mut(&link)
            && let Some(event) = slot.link.event()
        {
            if let Event::Up(session) = &event {
                slot.lingers = is_former(link) || session.is_former;
            }
            match event {
                Event::Up(_) if slot.lingers => slot.greet(&self.known),
                Event::Message { lane, topic, bytes } if slot.lingers => {
                    if may_linger(lane, topic, &bytes) {
                        if self.known.hear(link, &bytes) {
                            slot.greet(&self.known);
                        }
                        let len = bytes.len();
                        self.offer(lane, Mail::Lingering(link, bytes), Class::Messages, len, local);
                    }
                }
                Event::Down if slot.lingers => {}
                _ if is_former(link) => {}
                Event::Message { lane, topic, bytes } => {
                    let (len, mail) = (bytes.len(), Mail::Input(lane, Input::Message { link, topic, bytes }));
                    let passed = self.offer(lane, mail, Class::Messages, len, local);
                    self.shared.count(Counter::MessagesDropped, (!passed).into());
                }
                Event::Up(session) => {
                    let outlet = slot.outlet.clone();
                    self.backlog.drop_frames(link);
                    self.broadcast(local, || Mail::Up(link, session.clone(), outlet.clone()));
                    self.report_state(link, true);
                }
                Event::Down => {
                    self.broadcast(local, || Mail::Down(link));
                    self.report_state(link, false);
                }
                Event::Refused(cause) => self.report_refusal(link, cause),
                Event::TooNarrow => self.report_narrow(link),
            }
        }
    }

    /// Hands mail to a lane: at once if it runs on this thread, or else if its worker has room.
    fn offer(&self, lane: Lane, mail: Mail, class: Class, bytes: usize, local: &mut Worker) -> bool {
        if self.shared.placement.worker(lane) != 0 {
            return self.shared.mailbox(lane).offer(mail, class, bytes);
        }
        local.take(mail);
        true
    }

    fn broadcast(&self, local: &mut Worker, mail: impl Fn() -> Mail) {
        self.shared.mailboxes[1..].iter().for_each(|mailbox| mailbox.post(mail()));
        local.take(mail());
    }
}

impl Slot {
    /// Whether lanes may use it.
    fn is_up(&self) -> bool {
        self.link.is_up() && !self.lingers
    }

    fn greet(&mut self, known: &Links) {
        self.stirred |= self.link.send(clock::now(), Lane::Mesh, Topic::Gossip, known.hello());
    }

    fn advance(&mut self, buffer: &mut Vec<u8>) {
        self.stirred = false;
        self.shaper_at = self.outlet.advance(&mut self.link, buffer);
    }

    fn close(&mut self, buffer: &mut Vec<u8>) {
        self.advance(buffer);
        self.outlet.close(&mut self.link);
        self.stirred = true;
    }
}
