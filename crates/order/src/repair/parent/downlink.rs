//! One child's cursor, at its parent. The link pulls from it (F3).

use std::{ops::Range, time::Duration};

use rangemap::RangeSet;
use rankcast_topology::{LinkId, Role};
use rankcast_wire::{
    Budget, Counter, Generation, MAX_FLIGHT_GENERATIONS, Outbox, Seq, Time, Topic, encode,
    flow::{HOLD, Path, Priority, Room},
};

use super::unacked::Unacked;
use crate::{
    fetch::{ASK_LIFE, MAX_KEYS},
    frames::Cut,
    message::{Class, Cursor, MAX_HOLES, RepairMessage},
    repair::{
        Debounce,
        held::Held,
        keyed::{self, Keys},
        parcel::{Form, Packer},
        want::{CARRIAGE_LIFE, Meter, Want, count},
    },
    routes::{CATCH_UP, Peer, Routes},
    store::{Store, Stored},
};

/// The batches that a quiet link may draw at once: a few flights.
const BURST: u64 = 4 * MAX_FLIGHT_GENERATIONS as u64;

/// How a child asks.
enum Dialect {
    Cursor { busy: bool },
    Keys(Keys),
}

pub(super) struct Downlink {
    link: LinkId,
    dialect: Dialect,
    /// What it wants and has not been sent, in its order.
    pub holes: Vec<Want>,
    coded: bool,
    unacked: Unacked,
    /// The batches that it may draw, and how many a second that was made for.
    quota: (Budget, u64),
    served: Meter,
    /// What is left of its share of this node's time, in keys.
    work: Option<Budget>,
    /// When the link or the quota lets more go, if an answer waits for either.
    pub due: Option<Time>,
    /// Until when it gets messages, as frames did not get through.
    unframed_until: Time,
}

/// What all of a node's children are served with.
pub(super) struct Pass<'a> {
    pub store: &'a mut Store<Held>,
    pub packer: &'a mut Packer,
    pub routes: &'a Routes,
    /// Whether this node has no time for messages.
    pub is_busy: bool,
    /// How many more may be sent.
    pub answers: usize,
}

impl Downlink {
    pub fn new(link: LinkId) -> Self {
        Self {
            link,
            dialect: Dialect::Cursor { busy: false },
            holes: Vec::new(),
            coded: false,
            unacked: Unacked::default(),
            quota: (Budget::new(1.0, 0), 0),
            served: Meter::default(),
            work: None,
            due: None,
            unframed_until: Time(0),
        }
    }

    /// Whether its share of this node's time covers a message. All that may stand can be renewed twice a second, and all that
    /// is asked for can be cancelled. A cursor can be stated for each batch at top speed, and more often than [`Debounce`] lets
    /// an honest child.
    pub fn affords(&mut self, message: &RepairMessage, routes: &Routes, now: Time) -> bool {
        let (names, most) = match message {
            RepairMessage::Ask { ask, .. } => (ask.keys.len(), MAX_KEYS),
            RepairMessage::Cursor(cursor) => {
                (2 * CATCH_UP as usize + cursor.holes.len() / Debounce::FEW, usize::MAX)
            }
            _ => return true,
        };
        let standing = if let Dialect::Keys(keys) = &self.dialect { keys.len() } else { self.unacked.len() };
        let burst = 2 * routes.most_standing();
        let work = self
            .work
            .get_or_insert_with(|| Budget::new((burst + 2 * CATCH_UP * routes.top_speed()) as f64, burst));
        names <= most && work.take(now, (names + standing / MAX_KEYS) as u64)
    }

    /// Takes a statement of its cursor. No hole below `current` counts as current, whatever the child says.
    pub fn restate(
        &mut self,
        cursor: Cursor,
        current: Seq,
        peer: Peer,
        packer: &mut Packer,
        out: &mut Outbox,
    ) {
        let stated = cursor.holes.into_iter().take(MAX_HOLES).filter(|hole| !hole.seqs.is_empty());
        self.holes = Vec::from_iter(stated.map(|hole| Want {
            class: if hole.seqs.start < current { hole.class.max(Class::Backlog) } else { hole.class },
            until: out.now + Duration::from_millis(hole.life_ms.into()).min(ASK_LIFE),
            seqs: hole.seqs,
        }));
        (self.dialect, self.coded, self.due) = (Dialect::Cursor { busy: cursor.busy }, cursor.coded, None);
        let lacks = RangeSet::from_iter(self.holes.iter().map(|hole| hole.seqs.clone()));
        for track in self.unacked.settle(
            cursor.acks,
            &lacks,
            (self.least_round_trip(peer, out), cursor.busy || out.is_overloaded()),
            out.now,
        ) {
            let serial = packer.serial(track);
            self.unacked.push(serial, 0..0, 0, out.now);
            let ping = encode(&RepairMessage::Ping(serial));
            match serial.is_framed() {
                true => out.frames_at(
                    serial.priority(),
                    self.link,
                    self.cut(peer, out).frames(serial.number, &[ping]),
                ),
                false => out.send_at(serial.priority(), self.link, Topic::Repair, ping),
            }
        }
        let holes = self.holes.iter().flat_map(|hole| hole.without(&self.unacked.seqs));
        self.holes = holes.take(MAX_HOLES).collect();
    }

    /// Takes a request by key.
    pub fn ask(&mut self, ask: crate::message::Ask<Seq>, framed: bool, routes: &Routes, out: &mut Outbox) {
        let mut keys = match std::mem::replace(&mut self.dialect, Dialect::Cursor { busy: false }) {
            Dialect::Keys(keys) => keys,
            Dialect::Cursor { .. } => Keys::default(),
        };
        (self.coded, self.unacked) = (ask.coded, Unacked::default());
        keys.take(self.link, ask, framed, routes, out);
        (self.holes, self.dialect) = (keys.holes(), Dialect::Keys(keys));
    }

    fn remove(&mut self, seqs: &RangeSet<Seq>) {
        self.holes = match &mut self.dialect {
            Dialect::Keys(keys) => keys.without(seqs),
            _ => self.holes.iter().flat_map(|hole| hole.without(seqs)).take(MAX_HOLES).collect(),
        };
    }

    /// Tells the child that these cannot be had. That follows the answers of the backlog, so it need await no more of them.
    pub fn refuse(&mut self, mut runs: Vec<Range<Seq>>, out: &mut Outbox) {
        runs.truncate(MAX_HOLES);
        self.remove(&runs.iter().cloned().collect());
        match self.dialect {
            Dialect::Keys(_) => keyed::refuse(self.link, runs, out),
            Dialect::Cursor { .. } => out.send(self.link, Topic::Repair, &RepairMessage::Refused(runs)),
        }
    }

    /// How many batches it takes while this node fetches more.
    pub fn pace(&self, routes: &Routes, now: Time) -> u64 {
        self.served.read(routes.two_round_trips() + HOLD, now)
    }

    fn lacks_current(&self) -> u64 {
        let current = self.holes.iter().filter(|hole| hole.class == Class::Current);
        current.fold(0, |sum, hole| sum.saturating_add(count(&hole.seqs)))
    }

    fn cut(&self, peer: Peer, out: &Outbox) -> Cut {
        // The far end's reports come late when a loss begins.
        peer.cut.losing(out.path(self.link).loss.max(self.unacked.loss / 2.0))
    }

    fn least_round_trip(&self, peer: Peer, out: &Outbox) -> Duration {
        out.path(self.link).least_round_trip.max(2 * peer.delay)
    }

    /// Sends what the store holds of its holes, in their order, until the link is full. It gets `parts` too, or does not.
    pub fn serve(&mut self, pass: &mut Pass, parts: bool, out: &mut Outbox) {
        self.holes.retain(|hole| out.now < hole.until);
        self.due.take_if(|due| *due <= out.now || self.holes.is_empty());
        let Some(peer) = pass.routes.peer(self.link).filter(|_| self.due.is_none()) else { return };
        // A relay may ask for several receivers, each at its own position.
        let quota = pass.routes.top_speed() * if peer.role == Role::Receiver { 1 } else { CATCH_UP };
        if self.quota.1 != quota {
            self.quota = (Budget::new(quota as f64, BURST), quota);
        }
        // What goes before a feed must not make new holes in it. So it is little, or the link has room for both.
        let (Path { rate, feed_rate, .. }, stream) = (out.path(self.link), stream_bytes(pass.routes));
        let (is_few, has_room) = (
            feed_rate == 0 || self.lacks_current() <= 2 + pass.routes.batches_in(4 * HOLD),
            feed_rate == 0 || rate.is_none_or(|rate| feed_rate + stream <= rate),
        );
        let mut sent = RangeSet::new();
        'holes: for Want { mut seqs, class, .. } in self.holes.clone() {
            let priority = if class == Class::Current && is_few || class == Class::Ahead && has_room {
                Priority::Current
            } else {
                Priority::Backlog
            };
            while let Some(seq) =
                next_answer(pass.store, seqs.clone(), parts && class != Class::Ahead, self.link)
            {
                if let Some(run) = sent.get(&seq) {
                    seqs.start = Range::<Seq>::clone(run).end;
                    continue;
                }
                let Some(form) = self.admit(pass, peer, priority, out) else { break 'holes };
                let answered = self.answer(seq..seqs.end, form, peer, pass, out);
                (seqs.start, pass.answers) = (answered.end, pass.answers - 1);
                sent.insert(answered);
            }
        }
        if !sent.is_empty() {
            self.remove(&sent);
        }
    }

    /// How the next answer goes (F6), if it may go now.
    fn admit(&mut self, pass: &Pass, peer: Peer, priority: Priority, out: &mut Outbox) -> Option<Form> {
        let (now, routes, (quota, rate)) = (out.now, pass.routes, self.quota);
        if pass.answers == 0 {
            self.due = Some(now + Duration::from_micros(1));
            return None;
        }
        if !quota.has(now, 1) {
            // It waits for what comes in a tenth of the link's hold, which keeps flights together.
            let some = (rate as f64 * HOLD.as_secs_f64() / 10.0) as u64;
            self.due = Some(quota.holds_at(some.clamp(1, BURST / 2)));
            return None;
        }
        if let Room::At(at) = out.room(self.link, priority) {
            // A feed that has given way must not come back to starve the readers that it left behind.
            let strands = out.is_urged(self.link) && self.lacks_current() > 0;
            if strands || self.holes.iter().any(|hole| hole.class == Class::Expiring) {
                out.urge(self.link);
            }
            self.due = Some(at);
            return None;
        }
        let (framed, is_numbered) = match &self.dialect {
            Dialect::Keys(keys) => (keys.framed, false),
            &Dialect::Cursor { busy } => {
                // Messages cost more time than most frames that are lost do.
                // But spares take room, which is what a backlog lacks on a link that cannot carry it at top speed.
                let is_tight =
                    out.path(self.link).rate.is_some_and(|rate| rate < CATCH_UP * routes.load as u64);
                let busy = (busy || pass.is_busy) && (!is_tight || out.is_overloaded() && !crate::routes::knob(4));
                let is_in_vain = self.unacked.failing_since.is_some_and(|since| now >= since + 3 * ASK_LIFE);
                if is_in_vain || !busy && self.unacked.loss > 0.5 {
                    (self.unacked.loss, self.unacked.failing_since) = (0.0, None);
                    self.unframed_until = now + CARRIAGE_LIFE;
                }
                let framed = (busy || routes.is_heavy()) && now >= self.unframed_until;
                let least = self.least_round_trip(peer, out);
                if self.unacked.len() >= routes.most_standing() as usize
                    || framed && !self.unacked.has_room_for_frames(least, routes, now)
                {
                    return None;
                }
                (framed, true)
            }
        };
        // A child that asks by key takes a second to miss an answer.
        let is_lean = is_numbered && priority == Priority::Backlog;
        let cut = framed.then(|| self.cut(peer, out).lean(is_lean));
        Some(Form { coded: self.coded, cut, priority, is_numbered })
    }

    /// Sends a part, or a parcel of one flight's generations, from the start of `seqs` on. Returns the numbers that it covers.
    fn answer(
        &mut self,
        seqs: Range<Seq>,
        form: Form,
        peer: Peer,
        pass: &mut Pass,
        out: &mut Outbox,
    ) -> Range<Seq> {
        let (covered, packed) = match pass.store.get_mut(seqs.start).expect("it has just been found") {
            Held::Part(packets, sent) => {
                sent.push(self.link);
                (packets.seqs(), pass.packer.part(packets, form))
            }
            Held::Whole(first) => {
                let first = first.clone();
                let parcel = self.parcel(first, seqs.end, form, peer, pass.store, out.now);
                (parcel[0].seq()..parcel[parcel.len() - 1].seqs().end, pass.packer.parcel(&parcel, form))
            }
        };
        static TR: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("TA").is_ok());
        if *TR { eprintln!("A {} {} {} s{} {:?} framed {} {:?} {}B unacked {}", out.now.0 / 1000 % 1000000, pass.routes.mesh.nodes[&pass.routes.node].name, pass.routes.mesh.nodes[&peer.node].name, pass.routes.stream.0, covered, form.cut.is_some(), form.priority, packed.bytes, self.unacked.len()); }
        self.quota.0.charge(out.now, count(&covered));
        self.served.add(count(&covered), pass.routes.two_round_trips() + HOLD, out.now);
        out.count(Counter::RepairsServed, count(&covered));
        if let Some(serial) = packed.serial {
            self.unacked.push(serial, covered.clone(), packed.bytes, out.now);
        }
        packed.send(self.link, form.priority, out);
        covered
    }

    fn parcel(
        &self,
        first: Generation,
        end: Seq,
        form: Form,
        peer: Peer,
        store: &Store<Held>,
        now: Time,
    ) -> Vec<Generation> {
        let (mut bytes, mut parcel) = (form.bytes(&first), vec![first]);
        while let Some(last) = parcel.last().filter(|last| last.seqs().end < end)
            && let Some(Held::Whole(next)) = store.get(last.seqs().end)
            && next.header().hash() == last.header().hash()
            && bytes + form.bytes(next) <= peer.parcel
            && self.quota.0.has(now, next.seq() + 1 - parcel[0].seq())
        {
            bytes += form.bytes(next);
            parcel.push(next.clone());
        }
        parcel
    }

    pub fn check(&self) {
        self.unacked.check();
        assert!(self.holes.len() <= MAX_HOLES);
        assert!(
            self.holes.iter().all(|hole| !hole.seqs.is_empty() && !self.unacked.seqs.overlaps(&hole.seqs))
        );
    }
}

/// What the stream brings in a second.
fn stream_bytes(routes: &Routes) -> u64 {
    routes.batches_in(Duration::from_secs(1)) * routes.batch_bytes() as u64
}

/// The lowest of `seqs` that the store can answer. A link is sent each part once, and the batch if it asks again.
fn next_answer(store: &Store<Held>, mut seqs: Range<Seq>, parts: bool, link: LinkId) -> Option<Seq> {
    while !seqs.is_empty() {
        let seq = if parts { store.first_from(seqs.start) } else { store.first_whole(seqs.clone()) }?;
        match store.get(seq).filter(|_| seq < seqs.end)? {
            Held::Part(packets, sent) if sent.contains(&link) => seqs.start = packets.seqs().end,
            _ => return Some(seq),
        }
    }
    None
}
