//! The rules for names, holders and positions.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    hash::{BuildHasher, RandomState},
    sync::Weak,
    time::Duration,
};

use rankcast_topology::DeploymentId;
use rankcast_wire::{
    History, Seq, Time,
    api::Waiting,
    taken::{Reading, Taken},
};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::{
    Birth,
    exposure::{Exposure, raise},
    handed::{Handed, Sent},
    owed::Owed,
};

/// Four for each subscription that a stream allows.
const MAX_NAMES: usize = 1024;
/// Sixteen streams for each name. Every save writes them all, which is about 2 MB.
const MAX_POSITIONS: usize = 16 * MAX_NAMES;
/// What one position keeps of its consumer's statements, and what all share, since every save writes them too.
const MOST_TAKEN: usize = 2048;
const SHARED_TAKEN: usize = 4 * MAX_POSITIONS;
const MAX_NAME_BYTES: usize = rankcast_wire::receipt::MAX_CONSUMER_BYTES;
/// A client may bring the position of a stream that this node has yet to hear of.
const MAX_STREAM_BYTES: usize = 256;

/// One run of a program that reads as a consumer.
#[derive(Clone, Debug)]
pub struct Holder {
    /// The consumer's name, in any letter case.
    pub name: String,
    /// Who it is. A name belongs to the first who uses it, since a position that another moved would skip batches.
    pub owner: String,
    /// It gives way to a run of a higher rank.
    pub rank: Rank,
    /// Whether it takes the name whatever its rank, as a new run does that cannot raise its rank.
    pub insists: bool,
    /// How long the run has lasted, if it says.
    pub age: Option<Duration>,
    /// The run holds the name while this lasts, even with no subscription.
    pub presence: Weak<()>,
}

/// Tells the runs under one name apart, and orders them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank {
    /// A run may raise this.
    pub started_us: u64,
    /// A random number, or 0.
    pub instance: u64,
}

impl Rank {
    fn is_same_run(self, other: Self) -> bool {
        self == other || self.instance != 0 && self.instance == other.instance
    }
}

/// Where a consumer resumes in one stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// The deployment that it belongs to.
    pub deployment: DeploymentId,
    /// The stream's name, in any letter case.
    pub stream: String,
    /// The first number that has not been dealt with.
    pub next: Seq,
    /// The stream's history up to there, or 0.
    pub history: History,
    /// If not, it is only where the consumer first began.
    pub acknowledged: bool,
}

impl Position {
    fn is_valid(&self) -> bool {
        self.next > 0 && (1..=MAX_STREAM_BYTES).contains(&self.stream.len())
    }
}

/// A consumer as it stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Consumer {
    /// Its name, in lower case.
    pub name: String,
    /// Who may hold it.
    pub owner: String,
    /// One for each stream.
    pub positions: Vec<Position>,
    /// What it has read at this receiver and acknowledged, by the stream's name in lower case.
    #[serde(default, rename = "readings", alias = "taken")]
    pub taken: BTreeMap<String, Taken>,
    /// The rank of its last holder.
    #[serde(default)]
    pub holder: Rank,
    /// When that run began, if it has said so since the machine booted.
    #[serde(default)]
    pub holder_born: Option<Birth>,
    /// Whether a run may have had batches that it has not acknowledged.
    #[serde(default)]
    pub is_unsettled: bool,
    /// Whether it was so when the node started, and no run has since ended beyond what that may have had.
    #[serde(skip)]
    pub interrupted: bool,
    /// The first number that no run can have had since the node started, by stream.
    #[serde(skip)]
    pub sent: BTreeMap<String, Seq>,
    /// A consumer of this name may have been deleted as late as this, with the record of what it was sent.
    #[serde(skip)]
    pub known_from: Time,
    /// Whether a program holds it.
    #[serde(skip)]
    pub connected: bool,
}

impl Consumer {
    /// Whether the table could have held it.
    pub(super) fn is_valid(&self) -> bool {
        key(&self.name).is_ok_and(|key| key == self.name) && self.positions.iter().all(Position::is_valid)
    }
}

/// Why a call about a consumer failed. It has moved no position.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The name is not one.
    #[error("a consumer's name is 1 to {MAX_NAME_BYTES} bytes of letters, digits, `-`, `_` and `.`")]
    BadName,
    /// The position is not one.
    #[error("a position needs a number of 1 or more, and a stream's name of 1 to {MAX_STREAM_BYTES} bytes")]
    BadPosition,
    /// There is no such consumer.
    #[error("this receiver has no consumer named {0:?}")]
    Unknown(String),
    /// It is another's.
    #[error("consumer {name} belongs to {owner}: use another name, or have an operator delete it")]
    NotOwner {
        /// The consumer.
        name: String,
        /// Whose it is.
        owner: String,
    },
    /// It has a newer holder.
    #[error("another program has taken over consumer {0}; give each its own name")]
    Replaced(String),
    /// The position is beyond what the holder has been sent.
    #[error("position {next} of stream {stream} is beyond what has been sent")]
    NotSent {
        /// The stream.
        stream: String,
        /// The position's number.
        next: Seq,
    },
    /// There is no room for it.
    #[error(
        "a receiver keeps {MAX_NAMES} consumers and {MAX_POSITIONS} positions at most: \
         delete some with `rankcast consumers delete`"
    )]
    Full,
    /// It was deleted after the run began.
    #[error("consumer {0} has been deleted at this receiver")]
    Deleted(String),
    /// A program holds it.
    #[error("consumer {0} is connected: stop its program first")]
    Connected(String),
}

/// Names and streams are keyed in lower case. A name is kept while it has a position or a call.
#[derive(Default)]
pub(super) struct Table {
    entries: BTreeMap<String, Entry>,
    /// How many positions they have between them.
    positions: usize,
    /// Counts the changes to what is saved.
    version: u64,
    last_deletion: Time,
    /// The latest names that were deleted, each with when, and its last holder.
    deletions: BTreeMap<String, (Time, Rank)>,
    /// By stream: a number from which no batch was sent to a consumer that has been deleted.
    deleted_ends: BTreeMap<String, Seq>,
    /// By stream: a number from which no batch was sent before the node started.
    ends_at_start: BTreeMap<String, Seq>,
}

#[derive(Default)]
struct Entry {
    owner: String,
    positions: BTreeMap<String, Position>,
    /// The numbers of those that the disk holds.
    saved: BTreeMap<String, Seq>,
    handed: BTreeMap<String, Handed>,
    taken: BTreeMap<String, Taken>,
    /// The last holder.
    holder: Rank,
    born: Option<Birth>,
    presence: Weak<()>,
    /// The streams that it has acknowledged in.
    moved: BTreeSet<String>,
    exposure: Exposure,
    owed: Owed,
    known_from: Time,
    calls: BTreeMap<u64, Call>,
}

struct Call {
    /// The first number that it has not sent, in each stream that it has begun.
    sent: BTreeMap<String, Seq>,
    _end: oneshot::Sender<()>,
}

impl Table {
    pub fn restore(consumers: Vec<Consumer>) -> Self {
        let entry =
            |Consumer { name, owner, positions, taken, holder, holder_born, is_unsettled, .. }| {
                let saved = numbers(&positions);
                let positions = positions.into_iter().map(|it| (it.stream.to_lowercase(), it)).collect();
                let (born, exposure) =
                    (holder_born.filter(Birth::is_of_this_boot), Exposure::restore(is_unsettled));
                (name, Entry { owner, positions, saved, taken, holder, born, exposure, ..Entry::default() })
            };
        let mut entries: BTreeMap<_, _> = consumers.into_iter().map(entry).collect();
        // Lanes hear of this as they start.
        entries.values_mut().for_each(|entry| _ = entry.settle());
        Self {
            positions: entries.values().map(|entry| entry.positions.len()).sum(),
            entries,
            ..Self::default()
        }
    }

    pub fn note_end_at_start(&mut self, stream: String, end: Seq) {
        self.ends_at_start.entry(stream).or_insert(end);
    }

    /// By stream: the number from which it knows of every batch that it has sent under this consumer's name.
    pub fn known_numbers(&self, consumer: &Consumer) -> BTreeMap<String, Seq> {
        let deleted = |stream| self.deleted_ends.get(stream).filter(|_| consumer.known_from > Time(0));
        let known = |(stream, end)| (String::clone(stream), *deleted(stream).unwrap_or(end).max(end));
        self.ends_at_start.iter().map(known).collect()
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn get(&self, name: &str) -> Result<Consumer, Refusal> {
        let key = key(name)?;
        self.entries.get(&key).map(|entry| entry.view(&key)).ok_or(Refusal::Unknown(key))
    }

    pub fn list(&self) -> Vec<Consumer> {
        self.entries.iter().map(|(name, entry)| entry.view(name)).collect()
    }

    pub fn delete(&mut self, name: &str) -> Result<(), Refusal> {
        let name = key(name)?;
        let Consumer { connected, sent, holder, .. } = self.get(&name)?;
        if connected {
            return Err(Refusal::Connected(name));
        }
        sent.into_iter().for_each(|(stream, next)| raise(&mut self.deleted_ends, stream, next));
        self.positions -= self.entries.remove(&name).map_or(0, |entry| entry.positions.len());
        (self.version, self.last_deletion) = (self.version + 1, crate::now());
        self.deletions.insert(name, (self.last_deletion, holder));
        if self.deletions.len() > MAX_NAMES {
            let oldest = self.deletions.values().min().copied();
            self.deletions.retain(|_, deletion| Some(*deletion) != oldest);
        }
        Ok(())
    }

    /// Whether a run is from before its name was deleted. Such a run may have closed long before its words arrive, so it makes
    /// the name anew only by subscribing.
    fn is_deleted(&self, name: &str, holder: &Holder) -> bool {
        let is_from_before = |&(at, last): &(Time, Rank)| {
            // Its clock may run a little fast.
            holder.rank.is_same_run(last)
                || holder.age.is_some_and(|age| age - age / 500 > crate::now().since(at))
        };
        !self.entries.contains_key(name) && self.deletions.get(name).is_some_and(is_from_before)
    }

    pub fn acknowledge(&mut self, holder: &Holder, positions: Vec<Position>) -> Result<Consumer, Refusal> {
        let name = key(&holder.name)?;
        if !positions.is_empty() && self.is_deleted(&name, holder) {
            return Err(Refusal::Deleted(name));
        }
        self.claim(holder, |table, name| {
            positions.iter().try_for_each(|it| table.entries[name].check_sent(&it.stream, it.next))?;
            let streams = Vec::from_iter(positions.iter().map(|it| it.stream.clone()));
            table.store(name, positions)?;
            streams.iter().for_each(|stream| table.entry(name).owed.acknowledged(stream));
            Ok(())
        })
    }

    pub fn may_reply(&mut self, holder: &Holder, stream: &str, seq: Seq) -> Result<(), Refusal> {
        self.claim(holder, |table, name| table.entries[name].check_sent(stream, seq.saturating_add(1)))
            .map(drop)
    }

    pub fn is_plain(&self, name: &str, stream: &str, seq: Seq) -> bool {
        let entry = self.entries.get(&name.to_lowercase());
        entry.and_then(|it| it.handed.get(&stream.to_lowercase())).is_some_and(|it| it.is_plain(seq))
    }

    pub fn open(
        &mut self,
        holder: &Holder,
        brought: Vec<Position>,
        call: u64,
        end: oneshot::Sender<()>,
    ) -> Result<Consumer, Refusal> {
        self.claim(holder, |table, name| {
            table.store(name, brought)?;
            table.version += u64::from(table.entry(name).exposure.open());
            table.entry(name).calls.insert(call, Call { sent: BTreeMap::new(), _end: end });
            Ok(())
        })
    }

    pub fn begin(&mut self, name: &str, call: u64, position: Position) -> Result<(), Refusal> {
        let name = key(name)?;
        let entry = self.entries.get(&name).filter(|entry| entry.calls.contains_key(&call));
        let entry = entry.ok_or_else(|| Refusal::Replaced(name.clone()))?;
        if entry.positions.contains_key(&position.stream.to_lowercase()) {
            return Ok(());
        }
        self.store(&name, vec![position])
    }

    pub fn sent(&mut self, name: &str, call: u64, stream: &str, next: Option<Seq>) {
        let Some(entry) = self.entries.get_mut(&name.to_lowercase()) else { return };
        next.into_iter().for_each(|next| entry.exposure.sent(stream, next));
        let Some(call) = entry.calls.get_mut(&call) else { return };
        match next {
            Some(next) => call.sent.insert(stream.to_lowercase(), next),
            None => call.sent.remove(&stream.to_lowercase()),
        };
    }

    /// Notes what a call has sent, unless the name has another holder by now.
    pub fn owe(&mut self, name: &str, call: u64, stream: &str, sent: &Sent) {
        let entry = self.entries.get_mut(&name.to_lowercase()).filter(|it| it.calls.contains_key(&call));
        entry.into_iter().for_each(|it| it.owed.sent(stream, sent.next, sent.batches.clone()));
    }

    /// The streams in which what waits for the consumer has changed since the last call, each with that.
    pub fn settle(&mut self, name: &str) -> Vec<(String, Option<Waiting>)> {
        self.entries.get_mut(&name.to_lowercase()).map(Entry::settle).unwrap_or_default()
    }

    /// What a stream's lane has been told of that, or would have been if it had run.
    pub fn waiting(&self, name: &str, stream: &str) -> Option<Waiting> {
        self.entries.get(name)?.owed.told(stream)
    }

    /// The holder will hand nothing more to its application, which has `reached` these numbers.
    pub fn end(&mut self, name: &str, reached: HashMap<String, Seq>) {
        let Some(Entry { exposure, positions, owed, .. }) = self.entries.get_mut(name) else { return };
        owed.end();
        let streams =
            positions.iter().map(|(stream, it)| (stream, it.next, self.ends_at_start.get(stream).copied()));
        self.version += u64::from(exposure.end(reached, streams));
    }

    /// What the consumer has been handed of a stream, if this call still holds it.
    pub fn handed(&mut self, name: &str, call: u64, stream: &str) -> Option<&mut Handed> {
        let entry =
            self.entries.get_mut(&name.to_lowercase()).filter(|entry| entry.calls.contains_key(&call))?;
        Some(entry.handed.entry(stream.to_lowercase()).or_default())
    }

    /// What the name's holder has been handed of a stream, in any of its calls.
    pub fn handed_to_holder(&mut self, name: &str, stream: &str) -> Option<&mut Handed> {
        self.entries.get_mut(&name.to_lowercase())?.handed.get_mut(&stream.to_lowercase())
    }

    /// Stores a consumer's statements about a stream, with those that the receiver can by now make for it. Returns all
    /// that it has taken there, if any is news.
    pub fn take(&mut self, name: &str, stream: &str, mut readings: Vec<Reading>) -> Option<Taken> {
        let stream = stream.to_lowercase();
        let entry =
            self.entries.get_mut(&name.to_lowercase()).filter(|it| it.positions.contains_key(&stream))?;
        if readings.iter().any(|it| it.repeats_below < it.next) {
            entry.exposure.pass_earlier_runs(&stream);
        }
        if let Some(handed) = entry.handed.get_mut(&stream) {
            readings.extend(handed.settle(crate::now(), || RandomState::new().hash_one(())));
        }
        readings.first()?;
        let taken = entry.taken.entry(stream).or_default();
        let is_news = readings.into_iter().fold(false, |is_news, reading| taken.add(reading) | is_news);
        taken.trim(MOST_TAKEN.min(SHARED_TAKEN / self.positions));
        self.version += u64::from(is_news);
        is_news.then(|| taken.clone())
    }

    /// What a writer may hear. A crash would bring back a batch that was left out beyond the saved position.
    pub fn receipts(&self, name: &str, stream: &str) -> Option<Taken> {
        let (entry, stream) = (self.entries.get(&name.to_lowercase())?, stream.to_lowercase());
        Some(entry.taken.get(&stream)?.in_doubt_from(entry.saved.get(&stream).copied().unwrap_or(0)))
    }

    /// Notes that the disk holds a consumer's positions. Returns the streams whose receipts that may change.
    pub fn note_saved(&mut self, name: &str, positions: &[Position]) -> Vec<String> {
        let Some(entry) = self.entries.get_mut(name) else { return Vec::new() };
        let before = std::mem::replace(&mut entry.saved, numbers(positions));
        let waited = |(stream, taken): &(&String, &Taken)| {
            taken.leaves_out_from(before.get(*stream).copied().unwrap_or(0))
        };
        entry.taken.iter().filter(waited).map(|(stream, _)| stream.clone()).collect()
    }

    pub fn close(&mut self, name: &str, call: u64) {
        let name = name.to_lowercase();
        self.entries.get_mut(&name).and_then(|entry| entry.calls.remove(&call));
        self.entries
            .get_mut(&name)
            .into_iter()
            .flat_map(|it| it.handed.values_mut())
            .for_each(|it| it.close(call));
        self.prune(&name);
    }

    /// Makes `holder` the name's holder, which ends the calls of any other, and then does `work` under the name's key.
    fn claim(
        &mut self,
        holder: &Holder,
        work: impl FnOnce(&mut Self, &str) -> Result<(), Refusal>,
    ) -> Result<Consumer, Refusal> {
        let name = key(&holder.name)?;
        if !self.entries.contains_key(&name) && self.entries.len() >= MAX_NAMES {
            return Err(Refusal::Full);
        }
        let new =
            || Entry { owner: holder.owner.clone(), known_from: self.last_deletion, ..Entry::default() };
        let entry = self.entries.entry(name.clone()).or_insert_with(new);
        if entry.owner != holder.owner {
            return Err(Refusal::NotOwner { name, owner: entry.owner.clone() });
        }
        if holder.rank < entry.holder && !holder.insists && !holder.rank.is_same_run(entry.holder) {
            return Err(Refusal::Replaced(name));
        }
        // The rank is saved, or a run that was replaced could return after a restart.
        self.version += u64::from(entry.admit(holder) && !entry.positions.is_empty());
        let consumer = work(self, &name).map(|()| self.entries[&name].view(&name));
        self.prune(&name);
        consumer
    }

    /// The first word on a stream of a holder with no `instance` stands, even if it is lower: what was kept may be from a
    /// history that is gone. Other words only raise the position. They may overtake each other, or come from a run that
    /// began while this receiver was away.
    fn store(&mut self, name: &str, positions: Vec<Position>) -> Result<(), Refusal> {
        if !positions.iter().all(Position::is_valid) {
            return Err(Refusal::BadPosition);
        }
        let positions: BTreeMap<_, _> =
            positions.into_iter().map(|it| (it.stream.to_lowercase(), it)).collect();
        let kept = &self.entries[name].positions;
        let total = self.positions + positions.keys().filter(|&stream| !kept.contains_key(stream)).count();
        if total > MAX_POSITIONS {
            return Err(Refusal::Full);
        }
        self.positions = total;
        for (stream, position) in positions {
            let entry = self.entry(name);
            let is_first =
                position.acknowledged && entry.holder.instance == 0 && entry.moved.insert(stream.clone());
            let moves = |kept: &Position| *kept != position && (is_first || kept.next <= position.next);
            if entry.positions.get(&stream).is_none_or(moves) {
                entry.positions.insert(stream, position);
                self.version += 1;
            }
        }
        Ok(())
    }

    fn entry(&mut self, name: &str) -> &mut Entry {
        self.entries.get_mut(name).expect("the name is held")
    }

    fn prune(&mut self, name: &str) {
        if self.entries.get(name).is_some_and(|entry| entry.positions.is_empty() && entry.calls.is_empty()) {
            self.entries.remove(name);
        }
    }
}

impl Entry {
    /// Makes a run the holder, which ends the calls of any other. Returns whether the rank has changed.
    fn admit(&mut self, holder: &Holder) -> bool {
        let before = self.holder;
        if !holder.rank.is_same_run(before) {
            self.calls.clear();
            self.moved.clear();
            self.handed.clear();
            self.exposure.hand_over();
            self.owed.hand_over();
            (self.holder, self.presence) = (holder.rank, Weak::new());
        }
        self.holder = self.holder.max(holder.rank);
        self.born = holder.age.map(Birth::of_age);
        if holder.presence.strong_count() > 0 {
            self.presence = holder.presence.clone();
        }
        self.holder != before
    }

    fn settle(&mut self) -> Vec<(String, Option<Waiting>)> {
        let is_read = |stream: &str| self.calls.values().any(|call| call.sent.contains_key(stream));
        self.owed.settle(self.positions.iter().map(|(stream, it)| (stream, it.next, is_read(stream))))
    }

    fn check_sent(&self, stream: &str, next: Seq) -> Result<(), Refusal> {
        let key = stream.to_lowercase();
        match self.calls.values().filter_map(|call| call.sent.get(&key)).max() {
            Some(&sent) if sent < next => Err(Refusal::NotSent { stream: stream.into(), next }),
            _ => Ok(()),
        }
    }

    fn view(&self, name: &str) -> Consumer {
        let positions = self.positions.values().cloned().collect();
        Consumer {
            name: name.into(),
            owner: self.owner.clone(),
            positions,
            taken: self.taken.clone(),
            holder: self.holder,
            holder_born: self.born,
            is_unsettled: self.exposure.is_unsettled(|stream| self.positions.get(stream).map(|it| it.next)),
            interrupted: self.exposure.was_interrupted(),
            sent: self.exposure.bounds(),
            known_from: self.known_from,
            connected: !self.calls.is_empty() || self.presence.strong_count() > 0,
        }
    }
}

fn numbers(positions: &[Position]) -> BTreeMap<String, Seq> {
    positions.iter().map(|it| (it.stream.to_lowercase(), it.next)).collect()
}

/// A consumer's name in lower case, if it is one.
pub fn key(name: &str) -> Result<String, Refusal> {
    let is_plain = |text: &str| text.chars().all(|it| it.is_alphanumeric() || "-_.".contains(it));
    let key =
        Some(name.to_lowercase()).filter(|key| (1..=MAX_NAME_BYTES).contains(&key.len()) && is_plain(key));
    key.ok_or(Refusal::BadName)
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    fn holder(started_us: u64, returning: bool) -> Holder {
        let (name, owner, rank) = ("Relays".into(), "user:1".into(), Rank { started_us, instance: 0 });
        Holder { name, owner, rank, insists: !returning, age: None, presence: Weak::new() }
    }

    fn ranked(started_us: u64, instance: u64) -> Holder {
        Holder { rank: Rank { started_us, instance }, ..holder(0, true) }
    }

    fn at(next: Seq) -> Vec<Position> {
        let deployment = DeploymentId([1; 16]);
        vec![Position { deployment, stream: "North".into(), next, history: next, acknowledged: true }]
    }

    fn next(table: &Table) -> Seq {
        table.get("relays").unwrap().positions[0].next
    }

    fn open(table: &mut Table, holder: &Holder, call: u64) -> Result<oneshot::Receiver<()>, Refusal> {
        let (end, ended) = oneshot::channel();
        table.open(holder, Vec::new(), call, end).map(|_| ended)
    }

    #[test]
    fn a_new_holder_ends_the_old_one_which_cannot_return_or_acknowledge() {
        let mut table = Table::default();
        let mut old = open(&mut table, &holder(1, false), 1).unwrap();
        table.acknowledge(&holder(1, true), at(5)).unwrap();
        let mut new = open(&mut table, &holder(2, false), 2).unwrap();
        assert_eq!(old.try_recv(), Err(TryRecvError::Closed));
        let replaced = Some(Refusal::Replaced("relays".into()));
        assert_eq!(open(&mut table, &holder(1, true), 3).err(), replaced);
        assert_eq!(table.acknowledge(&holder(1, true), at(9)).err(), replaced);
        assert_eq!(table.begin("relays", 1, at(9).remove(0)).err(), replaced);
        assert_eq!((new.try_recv(), next(&table)), (Err(TryRecvError::Empty), 5));
    }

    #[test]
    fn a_new_holder_wins_though_its_clock_is_behind() {
        let mut table = Table::default();
        let mut old = open(&mut table, &holder(9, false), 1).unwrap();
        open(&mut table, &holder(1, false), 2).unwrap();
        assert_eq!(old.try_recv(), Err(TryRecvError::Closed));
        table.acknowledge(&holder(1, true), at(2)).unwrap();
    }

    #[test]
    fn of_two_runs_with_one_reading_of_the_clock_one_ends_the_other() {
        let mut table = Table::default();
        let mut first = open(&mut table, &ranked(5, 1), 1).unwrap();
        let mut second = open(&mut table, &ranked(5, 2), 2).unwrap();
        assert!(table.acknowledge(&ranked(5, 1), at(2)).is_err());
        assert_eq!(
            [first.try_recv(), second.try_recv()],
            [Err(TryRecvError::Closed), Err(TryRecvError::Empty)]
        );
    }

    #[test]
    fn a_run_that_raises_its_rank_keeps_its_call_and_its_earlier_requests_lower_nothing() {
        let mut table = Table::default();
        let mut call = open(&mut table, &ranked(5, 1), 1).unwrap();
        table.acknowledge(&ranked(9, 1), at(2)).unwrap();
        table.acknowledge(&ranked(5, 1), at(3)).unwrap();
        assert!(table.acknowledge(&ranked(7, 2), at(4)).is_err());
        assert_eq!((call.try_recv(), next(&table)), (Err(TryRecvError::Empty), 3));
    }

    #[test]
    fn only_a_holders_first_acknowledgement_can_lower_a_position() {
        let mut table = Table::default();
        for (run, acknowledged, kept) in [(1, 50, 50), (1, 40, 50), (2, 7, 7), (2, 6, 7), (2, 8, 8)] {
            table.acknowledge(&holder(run, true), at(acknowledged)).unwrap();
            assert_eq!(next(&table), kept);
        }
    }

    #[test]
    fn what_an_open_call_has_not_sent_cannot_be_acknowledged() {
        let mut table = Table::default();
        let _call = open(&mut table, &holder(1, false), 1).unwrap();
        table.sent("RELAYS", 1, "NORTH", Some(5));
        table.acknowledge(&holder(1, true), at(5)).unwrap();
        assert!(matches!(table.acknowledge(&holder(1, true), at(6)), Err(Refusal::NotSent { next: 6, .. })));
        assert_eq!(next(&table), 5);
        table.sent("relays", 1, "north", None);
        table.acknowledge(&holder(1, true), at(6)).unwrap();
    }

    #[test]
    fn a_beginning_moves_no_position() {
        let mut table = Table::default();
        let _call = open(&mut table, &holder(1, false), 1).unwrap();
        for begun in [3, 8] {
            table.begin("relays", 1, Position { acknowledged: false, ..at(begun).remove(0) }).unwrap();
            assert_eq!(next(&table), 3);
        }
        assert!(table.acknowledge(&holder(1, true), at(3)).unwrap().positions[0].acknowledged);
    }

    #[test]
    fn another_owner_can_neither_end_a_holder_nor_move_its_position() {
        let mut table = Table::default();
        let mut call = open(&mut table, &holder(1, false), 1).unwrap();
        let other = Holder { owner: "user:2".into(), ..holder(2, false) };
        assert!(matches!(table.acknowledge(&other, at(9)), Err(Refusal::NotOwner { .. })));
        assert_eq!(call.try_recv(), Err(TryRecvError::Empty));
    }

    #[test]
    fn names_and_positions_are_bounded_and_deleting_makes_room() {
        let mut table = Table::default();
        let named = |number: usize| Holder { name: format!("n{number}"), ..holder(1, true) };
        let streams = |count: usize| {
            (0..count).map(|stream| Position { stream: stream.to_string(), ..at(1).remove(0) }).collect()
        };
        (0..MAX_NAMES).for_each(|number| drop(table.acknowledge(&named(number), streams(16)).unwrap()));
        assert_eq!(table.acknowledge(&named(MAX_NAMES), streams(0)), Err(Refusal::Full));
        assert_eq!(table.acknowledge(&named(0), streams(17)), Err(Refusal::Full));
        table.acknowledge(&named(0), streams(16)).unwrap();
        table.delete("N0").unwrap();
        table.acknowledge(&named(MAX_NAMES), streams(16)).unwrap();
    }

    #[test]
    fn a_run_from_before_a_deletion_brings_the_name_back_only_by_subscribing() {
        let mut table = Table::default();
        let aged = |rank, age| Holder { age: Some(age), ..ranked(rank, rank) };
        table.acknowledge(&ranked(1, 1), at(5)).unwrap();
        table.delete("relays").unwrap();
        for late in [ranked(1, 1), aged(2, Duration::from_secs(3600))] {
            assert_eq!(table.acknowledge(&late, at(6)), Err(Refusal::Deleted("relays".into())));
        }
        assert_eq!(table.list(), []);
        let _call = open(&mut table, &ranked(1, 1), 1).unwrap();
        table.acknowledge(&ranked(1, 1), at(6)).unwrap();
        table.close("relays", 1);
        table.delete("relays").unwrap();
        table.acknowledge(&aged(3, Duration::ZERO), at(2)).unwrap();
    }

    #[test]
    fn a_name_that_never_got_a_position_is_not_kept() {
        let mut table = Table::default();
        let _call = open(&mut table, &holder(1, false), 1).unwrap();
        assert_eq!(table.delete("relays"), Err(Refusal::Connected("relays".into())));
        table.close("Relays", 1);
        assert_eq!(table.acknowledge(&holder(2, false), at(0)), Err(Refusal::BadPosition));
        assert_eq!(table.list(), []);
    }
}
