//! A keeper that has read its disk: how it answers sources, and what it writes and tells.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use rankcast_topology::NodeId;
use rankcast_wire::{Counter, Epoch, Extent, History, Outbox, Seq, Time, decode, disk};

use super::{
    Served, catch_up::CatchUp, doubt::LEASE, expiry::Retention, merge::Merge, probe::Probe, reads::Reads,
};
use crate::{
    entry::{Body, Entry},
    epoch::{Fence, Position, era},
    group::{BEAT, Group, SILENCE},
    message::{Bequest, Echo, Incarnation, Mark, Message, Promise, Report, Serial, State, Trailer},
    pieces::Arrivals,
    roster::Roster,
    store::{Label, Loaded, Sizing, Store, token},
};

/// How many of the latest batches a new writer is told the numbers of.
const PROMISED_RECEIPTS: usize = 4096;
/// The largest segment. Beside this many bytes a second, padding takes little room.
const HEAVY_BYTES: u64 = 32 << 20;

/// A claim that this run has granted.
#[derive(Clone, Copy, PartialEq)]
struct Grant {
    fence: Fence,
    run: u64,
}

/// The last word from another keeper.
pub struct Peer {
    pub state: State,
    pub heard: Time,
    /// See [`Trailer::first_known`].
    pub first_known: Option<Incarnation>,
    /// See [`Trailer::unmoved`].
    pub unmoved: Vec<NodeId>,
    /// See [`Trailer::saw_loss`].
    pub saw_loss: bool,
}

/// A running keeper. Its fields are ahead of the disk, so others hear only `store.synced()`.
pub struct Replica {
    pub store: Store,
    pub rng: ChaCha8Rng,
    pub fence: Fence,
    pub incarnations: BTreeMap<NodeId, Incarnation>,
    pub whole: bool,
    /// See [`State::holders`].
    pub holders: Roster,
    /// The topology's version that `incarnations` follows, or at a start some earlier one.
    pub version: u64,
    /// The index up to which the log is known to be committed.
    pub commit: u64,
    pub oldest: Seq,
    pub peers: BTreeMap<NodeId, Peer>,
    /// When each peer last spoke with a disk that answers reads.
    pub serving: BTreeMap<NodeId, Time>,
    /// The keepers that this run has seen join three, each with the era then and its first incarnation since, or else the default.
    pub joined: BTreeMap<NodeId, (u16, Incarnation)>,
    /// Its peers among three of which it has heard no new incarnation since it went to five, each with the era then.
    /// It is emptied whenever this keeper may have forgotten one.
    pub unmoved: BTreeMap<NodeId, u16>,
    /// The last era in which it heard a peer with a whole disk, and then without.
    pub lost_in: Option<u16>,
    /// The stream's sources since a mark last found it counting. It may have forgotten a promise to one that has left.
    pub sources: BTreeSet<NodeId>,
    /// Present until this incarnation counts.
    pub merge: Option<Merge>,
    pub catch_up: CatchUp,
    pub reads: Reads,
    pub probe: Probe,
    pub next_beat: Time,
    arrivals: Arrivals,
    /// What the last mark said is committed. It may have overtaken that entry's pieces.
    pub marked: (Position, History),
    /// Its entries after `commit` are of a history that has lost to another.
    pub forked: bool,
    grant: Option<Grant>,
    promise_due: bool,
    /// See [`Promise::fed`].
    fed: bool,
    pub echo: Option<Echo>,
    /// When the [`LEASE`] of the last mark ends. An earlier run may have given one.
    leased: Time,
    report_due: bool,
    serial: Serial,
    /// The writer last spoke in frames, so it takes them.
    hurried: bool,
    /// A mark came as a message since the last report. The writer may have missed frames.
    probed: bool,
    /// When the fence's holder was last heard.
    holder_heard: Time,
    pub retention: Retention,
}

impl Replica {
    pub fn new(label: Label, loaded: Loaded, mut rng: ChaCha8Rng, now: Time) -> Self {
        let State { incarnations, fence, whole, commit, oldest, mut holders, .. } = loaded.state.clone();
        // Releases before 0.4.0 stored only the keepers that they last saw.
        if holders.keepers.is_empty() && whole {
            (holders.era, holders.keepers) = (loaded.state.era, incarnations.keys().copied().collect());
        }
        let commit = if loaded.index.holds(commit) { commit.index } else { 0 };
        let retention = Retention::new(oldest, loaded.index.base().next, now);
        let mut catch_up = CatchUp::default();
        loaded.missing.iter().for_each(|&at| catch_up.note_damage(at, now));
        Self {
            store: Store::new(label, loaded),
            serial: Serial { run: rng.random(), count: 0 },
            rng,
            fence,
            incarnations,
            whole,
            version: holders.version,
            holders,
            commit,
            oldest: oldest.max(1),
            peers: BTreeMap::new(),
            serving: BTreeMap::new(),
            joined: BTreeMap::new(),
            unmoved: BTreeMap::new(),
            lost_in: None,
            sources: BTreeSet::new(),
            merge: Some(Merge::new(now)),
            catch_up,
            reads: Reads::default(),
            probe: Probe::default(),
            next_beat: now,
            arrivals: Arrivals::default(),
            marked: Default::default(),
            forked: false,
            grant: None,
            promise_due: false,
            fed: false,
            echo: None,
            leased: now + LEASE,
            report_due: false,
            hurried: false,
            probed: false,
            holder_heard: now,
            retention,
        }
    }

    pub fn committed(&self) -> Position {
        self.store.index().at(self.commit).0
    }

    pub fn extent(&self) -> Extent {
        let index = self.store.index();
        let next = index.at(self.commit).1;
        Extent { oldest: self.oldest, next: next.max(self.oldest), voids: index.voids(next) }
    }

    pub fn counts(&self) -> bool {
        self.merge.is_none()
            && !self.store.is_failing()
            && !self.store.is_hung()
            && self.store.synced().is_some_and(|state| state.counts)
    }

    pub fn cannot_serve(&self) -> bool {
        self.store.is_hung() || self.probe.is_unreadable()
    }

    pub fn message(
        &mut self,
        from: NodeId,
        message: Message,
        rest: Bytes,
        group: &mut Group,
        out: &mut Outbox,
    ) {
        match message {
            Message::Claim { epoch, run } => {
                self.take_trailer(decode(&rest), group, out);
                self.claim(Grant { fence: Fence { epoch, source: Some(from) }, run }, group, out.now)
            }
            Message::Append => {
                self.hurried = false;
                self.append(from, rest, group, out);
            }
            Message::Mark(mark, bequest) => {
                let history = self.take_trailer(decode(&rest), group, out);
                self.mark(from, (mark, bequest, history), false, group, out);
            }
            Message::Gossip(state) if state == State::default() => _ = self.serving.insert(from, out.now),
            Message::Gossip(mut state) => {
                let trailer = decode::<(Bequest, Trailer)>(&rest).map(|(_, trailer)| trailer);
                if trailer.as_ref().is_none_or(|trailer| !trailer.cannot_serve) {
                    self.serving.insert(from, out.now);
                }
                state.holders = match decode::<(Bequest, Trailer, Roster)>(&rest) {
                    Some((.., holders)) => holders,
                    None if self.may_follow(from, &state, group) => group.roster(),
                    None => Roster::default(),
                };
                self.retention.floors.extend(trailer.as_ref().map(|trailer| (from, trailer.floor)));
                let first_known = trailer.as_ref().and_then(|trailer| trailer.first_known);
                let unmoved = trailer.as_ref().map(|trailer| trailer.unmoved.clone()).unwrap_or_default();
                let saw_loss = trailer.as_ref().is_some_and(|trailer| trailer.saw_loss);
                state.commit_history = self.take_trailer(trailer, group, out);
                decode(&rest).into_iter().for_each(|bequest| self.store.bequeath(bequest));
                self.gossip(from, Peer { state, heard: out.now, first_known, unmoved, saw_loss }, group, out);
            }
            Message::Fetch { shape, bytes, label } => {
                self.answer_fetch(from, &shape, bytes, label, group, out)
            }
            Message::Part { tip, fence, commit } => {
                let fruitful = self.take_entries(tip, fence, commit, rest, group, out);
                self.fetching(from, tip, fruitful, out.now);
            }
            Message::Entries { tip, fence, commit } => {
                let fruitful = self.take_entries(tip, fence, commit, rest, group, out);
                self.fetched(from, tip, fruitful, out.now);
            }
            Message::Base { asked, tip, fence, oldest, mut base } => {
                base.attach(decode(&rest));
                let fruitful = self.take_base(asked, tip, fence, base);
                self.oldest = self.oldest.max(oldest);
                self.fetched(from, tip, fruitful, out.now);
            }
            Message::Account(account) => self.take_account(from, account, group, out.now),
            Message::Endorsed { ticket, headers } => self.reads.endorsing.take(ticket, headers, group, out),
            Message::Promise(_) | Message::Report(_) | Message::Endorse { .. } => {
                out.count(Counter::Malformed, 1)
            }
        }
    }

    /// Takes a writer's frames.
    pub fn frames(
        &mut self,
        source: NodeId,
        pieces: Vec<Bytes>,
        marks: Vec<Bytes>,
        group: &mut Group,
        out: &mut Outbox,
    ) {
        let tip = self.store.index().tip();
        for piece in pieces {
            if !self.arrivals.add(source, piece, tip) {
                out.count(Counter::Malformed, 1);
            }
            self.hurried = true;
        }
        for mark in marks {
            match Message::parse(&mark) {
                Some((Message::Mark(mark, bequest), rest)) => {
                    let history = self.take_trailer(decode(&rest), group, out);
                    self.mark(source, (mark, bequest, history), true, group, out);
                }
                _ => out.count(Counter::Malformed, 1),
            }
        }
    }

    /// Takes a writer's entry.
    fn append(&mut self, source: NodeId, frame: Bytes, group: &mut Group, out: &mut Outbox) {
        match Entry::open(&frame) {
            Some((entry, _)) if self.obey(source, entry.at.epoch, group, out.now) => {
                if self.extend(&entry, frame, group, out) {
                    self.catch_up.fed = Some(out.now);
                    self.fed |= matches!(entry.body, Body::Flight(_));
                    self.learn_commit(self.marked);
                }
            }
            Some(_) => self.report(source, false, group, out),
            None => out.count(Counter::Malformed, 1),
        }
    }

    /// Grants each epoch once. A fence that came from elsewhere grants nothing.
    ///
    /// A promise is large, and the claim is repeated until it has come, so a repeat gets no other. If the promise is
    /// lost, the source claims a later epoch.
    fn claim(&mut self, claim: Grant, group: &Group, now: Time) {
        let epoch = claim.fence.epoch;
        if self.counts() && era(epoch) == group.stream.era && self.fence.yields_to(epoch) {
            (self.fence, self.grant, self.promise_due) = (claim.fence, Some(claim), true);
        }
        if self.grant == Some(claim) && self.fence == claim.fence {
            self.holder_heard = now;
        }
    }

    /// Whether a writer passes the fence. Only an epoch's winner writes in it, so it raises the fence.
    fn obey(&mut self, source: NodeId, epoch: Epoch, group: &Group, now: Time) -> bool {
        let passes = epoch >= self.fence.epoch && era(epoch) == group.stream.era;
        if passes {
            (self.fence, self.holder_heard) = (Fence { epoch, source: Some(source) }, now);
        }
        passes
    }

    fn mark(
        &mut self,
        source: NodeId,
        (mark, bequest, history): (Mark, Bequest, History),
        hurried: bool,
        group: &Group,
        out: &mut Outbox,
    ) {
        let Mark { epoch, beat, sent, commit, oldest, due } = mark;
        if !self.obey(source, epoch, group, out.now) {
            return self.report(source, false, group, out);
        }
        (self.hurried, self.probed) = (hurried, self.probed || !hurried);
        if self.counts() {
            self.sources.retain(|source| group.stream.sources.contains(source));
        }
        self.store.bequeath(bequest);
        let index = self.store.index();
        // The latest beat stands, so that a writer whose clock has gone back hears of it.
        if self.echo.is_none_or(|last| (last.epoch, last.beat) <= (epoch, beat)) {
            self.echo = Some(Echo { epoch, beat, short: (!index.holds(sent)).then(|| index.tip()) });
        }
        (self.report_due, self.leased) = (true, out.now + LEASE);
        self.oldest = self.oldest.max(oldest);
        self.retention.due = self.retention.due.max(due);
        self.marked = self.marked.max((commit.unwrap_or_default(), history));
        self.learn_commit(self.marked);
    }

    /// Takes word that an entry is committed, if that very entry is in the log.
    pub fn learn_commit(&mut self, (commit, history): (Position, History)) {
        let index = self.store.index();
        if index.holds_in(commit, history) {
            self.commit = self.commit.max(commit.index);
        } else {
            self.forked |= index.holds(commit) && commit.index > self.commit;
        }
    }

    /// Stores an entry of a log that is better than this one. Returns whether it was new and fitted.
    pub fn extend(&mut self, entry: &Entry, frame: Bytes, group: &mut Group, out: &mut Outbox) -> bool {
        let index = self.store.index();
        let follows = index.holds_in(entry.previous(), entry.lineage.before);
        let fits = self.store.has_room() && follows && !index.holds(entry.at);
        let Some(step) = fits.then(|| entry.step()).flatten() else { return false };
        // Only an operator's restart of the log may replace what is committed.
        if entry.at.index <= self.commit && era(entry.at.epoch) <= era(index.at(entry.at.index).0.epoch) {
            let detail = "the log contradicts what this keeper knows to be committed, so several disks \
                          have gone back in time. Run `rankcast log restart`";
            group.alarm("log_diverged", detail, out);
            return false;
        }
        out.count(Counter::Handled, step.receipts.len() as u64);
        self.commit = self.commit.min(entry.at.index - 1);
        self.store.put(entry.at, step, frame);
        true
    }

    pub fn disk(&mut self, done: disk::Done, group: &mut Group, out: &mut Outbox) -> Option<Served> {
        if done.token >= token::FIRST_READ {
            return self.finish_read(done, group, out);
        }
        if done.token == token::PROBE {
            self.probe.finish(done);
            return None;
        }
        if matches!(done.token, token::TALLY | token::ROOM | token::REINDEX) {
            self.store.finish(done, self.oldest, out);
            return None;
        }
        if done.token == token::REMOVE {
            // After a failed write, the segment may never have been created.
            if let (Err(error), false) = (done.result, self.store.is_failing()) {
                group.alarm("disk_failed", format!("an expired segment cannot be removed: {error}"), out);
            }
            return None;
        }
        let standing = |state: &State| (state.era, state.incarnations.clone(), state.counts);
        let before = self.store.synced().map(standing);
        let fence = self.store.synced().map(|state| state.fence);
        match self.store.written(done.token, done.result.err(), out)? {
            Ok(()) if before != self.store.synced().map(standing) => self.announce(group, out),
            Ok(()) => {
                self.report_to_holder(group, out);
                // Their promises may wait for this.
                if fence != self.store.synced().map(|state| state.fence) {
                    group.peers().for_each(|peer| self.send_gossip(peer, group, out));
                }
            }
            Err(error) => {
                self.commit = self.committed().index;
                let detail =
                    format!("this keeper stays out until it can write: {error}. Free or replace its disk");
                group.alarm("disk_failed", detail, out);
            }
        }
        None
    }

    pub fn beat(&mut self, group: &mut Group, out: &mut Outbox) {
        self.next_beat = out.now + BEAT;
        self.store.beat();
        if self.store.is_hung() {
            let detail =
                "a write has not returned for 5 s, and this keeper stays out until it does. Check its disk";
            group.alarm("disk_failed", detail, out);
        }
        self.read_again(group, out);
        self.probe.beat(self.reads.is_waiting(), &self.store, out);
        if self.probe.is_unreadable() {
            let detail = "this keeper's reads fail or hang, so it serves nothing. While most keepers' do, no batch \
                          expires, and the logs grow. Check its disk";
            group.alarm("disk_failed", detail, out);
        }
        self.store.sum_towards(self.commit);
        self.expire(group, out);
        self.reads.endorsing.beat(group, out);
        self.give_up_damage(group, out);
        self.drop_damaged_end(group, out);
        self.explain_merge(group, out);
        self.announce(group, out);
    }

    /// Does whatever the last input has made possible.
    pub fn settle(&mut self, group: &mut Group, out: &mut Outbox) {
        while let Some((source, frame)) = self.arrivals.take_after(self.store.index().tip()) {
            self.append(source, frame, group, out);
        }
        self.leave_fork(group, out);
        self.try_merge(group, out);
        let state = State {
            era: group.stream.era,
            incarnations: self.incarnations.clone(),
            fence: self.fence,
            whole: self.whole,
            holders: self.holders.clone(),
            owner: group.own_tag(),
            counts: self.merge.is_none(),
            tip: self.store.index().tip(),
            commit: self.committed(),
            oldest: self.oldest,
            tip_history: self.store.index().history(u64::MAX),
            commit_history: self.store.index().history(self.commit),
        };
        let sizing = |held: u64| {
            let declared = group.declared_bytes(Duration::from_secs(1));
            // A full disk cannot free its last segment, so that is never most of the log.
            let usual = declared.min(held).clamp(64 << 10, HEAVY_BYTES);
            // Sizes vary, so that no two keepers pause to start a segment at the same entry.
            Sizing { bytes: self.rng.random_range(usual / 2..usual), whole_blocks: declared >= HEAVY_BYTES }
        };
        self.store.flush(state, sizing, out);
        self.fetch(group, out);
        if self.promise_due {
            self.promise(group, out);
        }
        if self.report_due && !self.store.is_writing() {
            self.report_to_holder(group, out);
        }
    }

    fn promise(&mut self, group: &Group, out: &mut Outbox) {
        let (Some(Grant { fence, run }), Some(state)) = (self.grant, self.told()) else { return };
        let Some(source) = fence.source.filter(|_| state.fence == fence) else { return };
        // Any majority that this keeper is in holds one of so many peers.
        let told = self.peers.values().filter(|peer| peer.state.fence >= fence).count();
        if out.now < self.leased && told < group.quorum() {
            return;
        }
        // An order may have set aside the disks that overruled this one's last entries, so a new era
        // keeps only what is known to be committed.
        let index = self.store.index();
        let restarts = era(index.tip().epoch) != era(fence.epoch);
        if restarts && self.lags(index.tip(), out.now) {
            return;
        }
        let upto = if restarts { self.commit } else { index.tip().index };
        let receipts =
            index.receipts(upto).take(PROMISED_RECEIPTS).map(|(seq, receipt)| (seq, receipt.clone()));
        let promise =
            Promise { run, state, ledger: index.ledger(upto), receipts: receipts.collect(), fed: self.fed };
        let (annex, nothing) = (promise.ledger.annex(), Bequest::default());
        group.send(
            source,
            &(Message::Promise(promise), self.store.bequest().unwrap_or(&nothing), annex, self.fed),
            out,
        );
        self.promise_due = false;
    }

    fn send_gossip(&self, to: NodeId, group: &Group, out: &mut Outbox) {
        let cannot_serve = self.cannot_serve();
        let Some(state) = self.told() else {
            if self.store.is_failing() && !cannot_serve {
                group.send(to, &Message::Gossip(State::default()), out);
            }
            return;
        };
        let first_known = self.joined.get(&to).map(|&(_, first)| first);
        let unmoved = self.unmoved.keys().copied().collect();
        let trailer = Trailer {
            first_known,
            unmoved,
            cannot_serve,
            floor: self.retention.floor,
            saw_loss: self.lost_in == Some(state.era),
            ..group.trailer(state.commit_history, &[group.me, to], out.now)
        };
        let holders = state.holders.clone();
        match self.store.bequest() {
            Some(bequest) => group.send(to, &(Message::Gossip(state), bequest, trailer, holders), out),
            None => group.send(to, &Message::Gossip(state), out),
        }
    }

    /// What others may be told.
    fn told(&self) -> Option<State> {
        self.store.synced().map(|state| State { counts: self.counts(), ..state.clone() })
    }

    fn report(&mut self, to: NodeId, hurry: bool, group: &Group, out: &mut Outbox) {
        // A report of the grant with no promise before it tells the source that the promise was lost.
        if self.promise_due {
            self.promise(group, out);
        }
        let Some(state) = self.told() else { return };
        let quiet = out.now.since(self.holder_heard) >= SILENCE;
        self.serial.count += 1;
        let sighted = if hurry { &[][..] } else { &group.stream.keepers };
        let is_open = self.echo.is_some_and(|echo| echo.epoch >= self.fence.epoch);
        let withholds = self.promise_due && out.now < self.leased && !is_open;
        let trailer = Trailer {
            withholds,
            doubts: self.doubts(),
            cannot_serve: self.cannot_serve(),
            ..group.trailer(state.tip_history, sighted, out.now)
        };
        let report = (
            Message::Report(Report { state, echo: self.echo, quiet, serial: self.serial, withholds }),
            trailer,
        );
        if hurry { group.hurry(to, &report, out) } else { group.send(to, &report, out) }
    }

    fn report_to_holder(&mut self, group: &Group, out: &mut Outbox) {
        self.report_due = false;
        let hurry = !std::mem::take(&mut self.probed) && self.hurried;
        if let Some(source) = self.fence.source {
            self.report(source, hurry, group, out);
        }
    }

    /// Tells every source and peer where this keeper stands.
    pub fn announce(&mut self, group: &Group, out: &mut Outbox) {
        group.stream.sources.iter().for_each(|&source| self.report(source, false, group, out));
        group.peers().for_each(|peer| self.send_gossip(peer, group, out));
    }
}
