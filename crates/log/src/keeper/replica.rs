//! A keeper that has read its disk: its copy of the log, and what each input does to that.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use rankcast_topology::{NodeId, Tagged};
use rankcast_wire::{
    Carriage, Counter, Epoch, Extent, History, Outbox, Seq, Time, charter::Vote, decode, disk, first_of_era,
};

use super::{
    Served, catch_up::CatchUp, expiry::Retention, fencing::Fencing, gathering::Gathering, holdings::Stock,
    probe::Probe, reads::Reads, refill::Refill, telling::Telling, tenure::Tenure,
};
use crate::{
    entry::{Body, Entry},
    epoch::{Fence, Position, era},
    group::{BEAT, Group, SILENCE},
    message::{Bequest, Gossip, Mark, Message, State},
    pieces::Arrivals,
    store::{Label, Loaded, Sizing, Store, token},
};

/// The largest segment. Beside this many bytes a second, padding takes little room.
const HEAVY_BYTES: u64 = 32 << 20;

/// The last word from another keeper.
pub struct Peer {
    pub state: State,
    pub vote: Vote,
    pub has_relay: bool,
    /// See [`crate::message::News::doubt`].
    pub doubt: Option<u64>,
    pub doubts: Vec<u64>,
    pub salvageable: Option<Position>,
    pub heard: Time,
}

/// A running keeper. Its fields are ahead of the disk, so others hear only `store.synced()`.
pub struct Replica {
    pub store: Store,
    pub rng: ChaCha8Rng,
    pub tenure: Tenure,
    pub fencing: Fencing,
    pub telling: Telling,
    /// The index up to which the log is known to be committed.
    pub commit: u64,
    pub oldest: Seq,
    /// The epoch and the stamp of the last flight that this run has stored.
    pub stamp: Option<(Epoch, Time)>,
    pub peers: BTreeMap<NodeId, Peer>,
    /// When each peer last spoke with a disk that answers reads.
    pub serving: BTreeMap<NodeId, Time>,
    pub catch_up: CatchUp,
    pub reads: Reads,
    pub probe: Probe,
    pub next_beat: Time,
    arrivals: Arrivals,
    /// What the last mark said is committed. It may have overtaken that entry's pieces.
    pub marked: (Position, History),
    /// Its entries after `commit` are of a history that has lost to another.
    forked: bool,
    pub retention: Retention,
    /// It knew all below this number to be committed, until a later era replaced its entries.
    abandoned: Option<Seq>,
    pub stock: Stock,
    pub refill: Refill,
    pub gathering: Gathering,
}

impl Replica {
    pub fn new(label: Label, loaded: Loaded, mut rng: ChaCha8Rng, group: &Group, out: &mut Outbox) -> Self {
        let (State { run, sound, fence, oldest, .. }, now) = (loaded.state, out.now);
        let commit = loaded.commit();
        let archived = loaded.index.base().next;
        let due = if group.keeps_due_batches() { archived } else { archived.min(loaded.tally.freed()) };
        let retention = Retention::new(oldest, due, now);
        let mut catch_up = CatchUp::default();
        loaded.missing.iter().for_each(|&at| catch_up.note_damage(at, now));
        let mut tenure = Tenure::new(sound.then_some(run.disk), &mut rng, out);
        tenure.is_refilling |= loaded.has_refill_note;
        Self {
            store: Store::new(label, loaded),
            tenure,
            fencing: Fencing::new(fence, now),
            telling: Telling::default(),
            rng,
            commit,
            oldest: oldest.max(1),
            stamp: None,
            peers: BTreeMap::new(),
            serving: BTreeMap::new(),
            catch_up,
            reads: Reads::default(),
            probe: Probe::default(),
            next_beat: now,
            arrivals: Arrivals::default(),
            marked: Default::default(),
            forked: false,
            retention,
            abandoned: None,
            stock: Stock::new(now),
            refill: Refill::default(),
            gathering: Gathering::default(),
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

    /// Whether its disk takes writes, and has synced a state of this run, which it does not doubt.
    pub fn is_sound(&self) -> bool {
        self.tenure.doubt.is_none()
            && !self.store.is_failing()
            && !self.store.is_hung()
            && self.store.synced().is_some_and(|state| state.run == self.tenure.run)
    }

    pub fn cannot_serve(&self) -> bool {
        self.store.is_hung() || self.probe.is_unreadable()
    }

    /// What keeps it from finding or serving flights that an order would then give up.
    pub fn unreadable(&self) -> Option<String> {
        let hides_salvage = self.store.salvaged().is_some() && self.cannot_serve();
        self.store.refused().or(hides_salvage.then(|| "data/: reads fail or hang".into()))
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
            Message::Claim(Tagged(claim)) => {
                self.take_sightings(&claim.sightings, group, out);
                self.claim(from, &claim, group, out.now);
            }
            Message::Append => {
                self.telling.hurried = false;
                self.append(from, rest, group, out);
            }
            Message::Mark(mark, bequest) => self.mark(from, mark, bequest, false, group, out),
            Message::Greeting(run, witnessed) => {
                self.fencing.witnessed.insert(from, witnessed.0);
                self.fencing.acquaintances.greet(from, run, out.now);
                self.fencing.detector.greet(from, group, out.now);
            }
            Message::Account(account) => {
                self.tenure.doubt.iter_mut().for_each(|doubt| doubt.hear(from, account, out.now))
            }
            Message::Sighted(sightings) => self.take_sightings(&sightings, group, out),
            Message::Gossip(gossip) => self.gossip(from, gossip, group, out),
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
            Message::Base { asked, tip, fence, oldest, charter, mut base } => {
                let (annex, rest) = rankcast_topology::take_decoded(&rest).unzip();
                base.attach(annex);
                base.addresses = rest.and_then(decode).unwrap_or_default();
                self.oldest = self.oldest.max(oldest);
                let fruitful = self.take_base(asked, tip, fence, base, charter, out);
                self.fetched(from, tip, fruitful, out.now);
            }
            Message::Kept => self.take_kept(from, rest, group, out),
            Message::Endorsed { ticket, headers } => self.reads.endorsing.take(ticket, headers, group, out),
            Message::AskReceipts { before } => self.tell_receipts(from, before, group, out),
            Message::Promise(_)
            | Message::Receipts { .. }
            | Message::Report(..)
            | Message::Endorse { .. }
            | Message::KeepAlive { .. } => out.count(Counter::Malformed, 1),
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
            self.telling.hurried = true;
        }
        for mark in marks {
            match Message::parse(&mark) {
                Some((Message::Mark(mark, bequest), _)) => self.mark(source, mark, bequest, true, group, out),
                Some((Message::KeepAlive { epoch, is_fit, stands_in_for }, _)) => {
                    self.keep_alive(Fence { epoch, source: Some(source) }, is_fit, stands_in_for.0, out.now)
                }
                _ => out.count(Counter::Malformed, 1),
            }
        }
    }

    /// Takes a writer's entry.
    fn append(&mut self, source: NodeId, frame: Bytes, group: &mut Group, out: &mut Outbox) {
        match Entry::open(&frame) {
            Some((entry, _)) if self.fencing.obey(source, entry.at.epoch, group, out.now) => {
                if self.extend(&entry, frame, group, out) {
                    self.catch_up.fed = Some(out.now);
                    self.learn_commit(self.marked);
                }
            }
            Some(_) => self.report(source, group, out),
            None => out.count(Counter::Malformed, 1),
        }
    }

    fn mark(
        &mut self,
        source: NodeId,
        mark: Mark,
        bequest: Bequest,
        hurried: bool,
        group: &mut Group,
        out: &mut Outbox,
    ) {
        self.take_sightings(&mark.sightings, group, out);
        if !self.fencing.obey(source, mark.epoch, group, out.now) {
            return self.report(source, group, out);
        }
        self.store.bequeath(bequest);
        self.fencing.echo(&mark, self.store.index(), out.now);
        self.telling.marked(hurried);
        if self.tenure.doubt.is_none() {
            self.fencing.acquaintances.keep_only(&group.stream.sources);
        }
        self.oldest = self.oldest.max(mark.oldest);
        self.retention.due = self.retention.due.max(mark.due);
        self.marked = self.marked.max((mark.commit.unwrap_or_default(), mark.history));
        self.learn_commit(self.marked);
    }

    fn gossip(&mut self, from: NodeId, gossip: Gossip, group: &mut Group, out: &mut Outbox) {
        let Gossip { state, news, cannot_serve, floor, bequest, mut holdings, salvageable } = gossip;
        if !cannot_serve {
            self.serving.insert(from, out.now);
        }
        let Some(mut state) = state else { return };
        if let Some((seqs, bytes)) = holdings.as_mut().and_then(|it| it.wants.take()) {
            self.supply(from, seqs, bytes, group, out);
        }
        self.stock.hear(from, floor, holdings.map(|it| *it));
        self.take_sightings(&news.sightings, group, out);
        state.sound &= group.sightings.meet(from, news.vote.run.id);
        bequest.into_iter().for_each(|bequest| self.store.bequeath(bequest));
        self.oldest = self.oldest.max(state.oldest);
        self.learn_commit((state.commit, state.commit_history));
        let peer = Peer {
            state,
            vote: news.vote,
            has_relay: news.has_relay,
            doubt: news.doubt,
            doubts: news.doubts,
            salvageable,
            heard: out.now,
        };
        if self.peers.insert(from, peer).is_none_or(|last| last.doubt != news.doubt) && news.doubt.is_some() {
            self.announce(group, out);
        }
        self.forked |= self.is_outvoted(out.now);
        self.review(group, out);
    }

    /// Whether so many seats hold another history, within its uncommitted entries, that its own was never stored.
    /// Being longer, it would win each claim that needs this keeper, and nobody could copy it (rule 11).
    fn is_outvoted(&self, now: Time) -> bool {
        let index = self.store.index();
        let differs = |seat: &&NodeId| {
            self.peers.get(seat).filter(|peer| now.since(peer.heard) < SILENCE).is_some_and(
                |Peer { state, .. }| {
                    (self.commit + 1..index.tip().index).contains(&state.tip.index)
                        && index.holds(state.tip)
                        && !index.holds_in(state.tip, state.tip_history)
                },
            )
        };
        index.charter(self.commit).is_some_and(|charter| {
            charter
                .lists()
                .all(|seats| seats.runs.keys().filter(differs).count() + seats.need > seats.runs.len())
        })
    }

    /// Takes word that an entry is committed, if that very entry is in the log.
    pub fn learn_commit(&mut self, (commit, history): (Position, History)) {
        let index = self.store.index();
        if index.holds_in(commit, history) {
            self.commit = self.commit.max(commit.index);
        } else {
            self.note_fork(commit);
        }
    }

    /// Takes word that another history than this log's has won at a place.
    pub fn note_fork(&mut self, at: Position) {
        self.forked |= self.store.index().holds(at) && at.index > self.commit;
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
        if entry.at.index <= self.commit {
            self.note_abandoned();
        }
        out.count(Counter::Handled, step.receipts.len() as u64);
        self.commit = self.commit.min(entry.at.index - 1);
        if let Body::Flight(signed) = &entry.body {
            self.stamp = signed.peek().ok().map(|header| (header.epoch, header.accepted));
        }
        self.store.put(entry, step, frame);
        true
    }

    /// To be called before committed entries are replaced.
    pub fn note_abandoned(&mut self) {
        self.abandoned = self.abandoned.max(Some(self.store.index().at(self.commit).1));
    }

    /// Tells operators which acknowledged batches an order has given up. Whoever gave it beyond a split cannot know.
    fn report_abandoned(&mut self, group: &mut Group, out: &mut Outbox) {
        let committed = self.store.index().at(self.commit).1;
        let Some(next) = self.abandoned.take_if(|next| *next <= committed) else { return };
        if let Some(void) =
            self.store.index().voids(committed).into_iter().find(|void| void.start < next && next < void.end)
            && let first = void.start.max(first_of_era(&group.mesh, group.id, next))
            && first < next
        {
            let detail = format!(
                "a restart of the log has given up batches {first} to {}, which this keeper knew to be committed. Some \
                 receivers may have had them, and others never will",
                next - 1
            );
            group.alarm("log_cut", detail, out);
        }
    }

    pub fn disk(&mut self, done: disk::Done, group: &mut Group, out: &mut Outbox) -> Option<Served> {
        if done.token >= token::FIRST_READ {
            return self.finish_read(done, group, out);
        }
        if done.token == token::PROBE {
            self.probe.finish(done);
            return None;
        }
        if done.token == token::COPY {
            self.copy_saved(done.result.err(), out);
            return None;
        }
        if matches!(done.token, token::TALLY | token::ROOM | token::REINDEX | token::STRANDED) {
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
        let before = self.standing();
        match self.store.written(done.token, done.result, out)? {
            Ok(()) if before != self.standing() => {
                self.review(group, out);
                self.announce(group, out);
            }
            Ok(()) => self.report_to_holder(group, out),
            Err(error) => {
                self.commit = self.committed().index;
                let detail =
                    format!("this keeper stays out until it can write: {error}. Free or replace its disk");
                group.alarm("disk_failed", detail, out);
            }
        }
        None
    }

    /// What every member is told of as soon as it is synced: a new run, a new fence, and a new epoch's opening.
    fn standing(&self) -> Option<(u64, Epoch, Epoch)> {
        self.store.synced().map(|state| (state.run.id, state.fence.epoch, state.tip.epoch))
    }

    pub fn beat(&mut self, group: &mut Group, out: &mut Outbox) {
        self.next_beat = out.next_beat(BEAT);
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
        self.store.sum_towards(self.commit, self.oldest);
        self.list_recent(group);
        self.expire(group, out);
        self.reads.endorsing.beat(group, out);
        self.give_up_damage(group, out);
        self.report_abandoned(group, out);
        self.drop_damaged_end(group, out);
        self.review(group, out);
        self.tell_of_refill(group, out);
        self.explain_absence(group, out);
        self.announce_by(Carriage::InTurn, group, out);
    }

    /// Does whatever the last input has made possible.
    pub fn settle(&mut self, group: &mut Group, out: &mut Outbox) {
        while let Some((source, frame)) = self.arrivals.take_after(self.store.index().tip()) {
            self.append(source, frame, group, out);
        }
        if std::mem::take(&mut self.forked) {
            // It may have been counted for entries that came before the fork (rule 2).
            self.store.cut_fork(self.commit);
            self.tenure.renew(&mut self.rng, out);
        }
        self.salvage(group, out);
        self.weigh_doubt(group, out);
        self.take_seat(group, out);
        let state = State {
            run: self.tenure.run,
            owner: group.own_tag(),
            sound: true,
            fence: self.fencing.fence,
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
            // The largest vary least, since each is written over an earlier one.
            let least = if usual == HEAVY_BYTES { usual / 8 * 7 } else { usual / 2 };
            Sizing { bytes: self.rng.random_range(least..usual), whole_blocks: declared >= HEAVY_BYTES }
        };
        self.store.flush(state, sizing, out);
        self.fetch(group, out);
        self.refill(group, out);
        if let Some(flights) = self.reads.endorsing.take_gathered() {
            self.gathered(&flights, true, out);
        }
        self.gather(group, out);
        self.promise(group, out);
        if self.telling.is_due && !self.store.is_writing() {
            self.report_to_holder(group, out);
        }
    }

    pub fn check_invariants(&self) {
        let (index, fence) = (self.store.index(), self.fencing.fence);
        let (base, tip) = (index.base().at, index.tip());
        assert!(self.commit <= tip.index, "entry {} is committed, and the log ends at {tip:?}", self.commit);
        assert!(
            base <= tip && tip.epoch <= fence.epoch,
            "the log, from {base:?} to {tip:?}, is past {fence:?}"
        );
        assert!(
            self.store.synced().is_none_or(|state| state.fence.epoch <= fence.epoch),
            "the fence has fallen"
        );
        assert!(
            self.fencing.echo.is_none_or(|echo| echo.epoch <= fence.epoch),
            "it echoes an epoch past its fence"
        );
        for seats in index.charter(tip.index).into_iter().flat_map(|charter| charter.lists()) {
            assert!(
                (seats.need..2 * seats.need).contains(&seats.runs.len()),
                "quorums of {seats:?} need not meet"
            );
        }
    }
}
