//! The model's states: keepers, sources, and what has been acknowledged.

use std::hash::{DefaultHasher, Hash, Hasher};

/// The most keepers in a search.
pub const NODES: usize = 5;
/// The epochs in an era.
pub const ERA: u8 = 16;
/// Something for each keeper.
pub type Each<T> = [Option<T>; NODES];

/// One run of a keeper, and the disk that it runs on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Run {
    pub id: u8,
    pub disk: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Seats {
    pub runs: Each<Run>,
    pub need: u8,
}

pub fn count<T>(each: &Each<T>) -> u8 {
    each.iter().flatten().count() as u8
}

impl Seats {
    pub fn by_majority(runs: Each<Run>) -> Self {
        Self { runs, need: count(&runs) / 2 + 1 }
    }

    pub fn need(&self) -> usize {
        self.need.into()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Charter {
    pub seats: Seats,
    /// Present in a joint charter.
    pub leaving: Option<Seats>,
}

/// Each entry repeats the charter in force, which the real log need not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub epoch: u8,
    pub by: u8,
    pub charter: Charter,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Log(pub Vec<Entry>);

impl Log {
    pub fn epoch(&self) -> u8 {
        self.0.last().map_or(0, |entry| entry.epoch)
    }

    /// Of two logs, the one with the higher tip is better.
    pub fn tip(&self) -> (u8, usize) {
        (self.epoch(), self.0.len())
    }

    pub fn charter(&self) -> Option<Charter> {
        self.0.last().map(|entry| entry.charter)
    }

    /// Takes another log, unless this one goes on from it.
    pub fn take(&mut self, other: &[Entry]) {
        if !self.0.starts_with(other) {
            self.0 = other.to_vec();
        }
    }
}

/// Every entry is in its writer's log, which gives its charter.
impl Hash for Log {
    fn hash<H: Hasher>(&self, to: &mut H) {
        to.write_u8(self.0.len() as u8);
        self.0.iter().for_each(|entry| to.write(&[entry.epoch, entry.by]));
    }
}

/// The charter and the runs that a source had heard of before it sent its claim or poll.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Roll {
    pub charter: Charter,
    pub runs: Each<Run>,
    /// The keepers that its topology has deleted.
    pub deleted: [bool; NODES],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Loss {
    #[default]
    Nothing,
    /// The disk is empty, and has a new id.
    Disk,
    /// The disk has gone back to this many entries, and nothing on it shows that.
    After(u8),
}

/// What a keeper stores.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub fence: u8,
    pub log: Log,
    /// How many entries it knows to be committed. Only searches with marks keep count.
    pub marked: usize,
}

/// A copy of a keeper's memory and disk, made just after a mark.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Snapshot {
    pub disk: Disk,
    /// Whether the mark listed the runs of the other sources.
    pub lists_others: bool,
    /// Whether the mark's lease has yet to run out.
    pub is_leased: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Keeper {
    pub run: Run,
    pub disk: Disk,
    /// What it has lost since it was last seated. The protocol cannot see this.
    pub loss: Loss,
    pub snapshot: Option<Snapshot>,
    /// The newest topology lacks it. It may run on, with sources that have an earlier one.
    pub is_deleted: bool,
    /// It has found its clock behind, and waits for the writer's word.
    pub doubts: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Role {
    #[default]
    Idle,
    /// It asks how far the log goes, and `owed` entries had been acknowledged by then.
    Polling {
        owed: usize,
        answers: Each<(Run, Log)>,
    },
    Claiming {
        promises: Each<(Run, Log)>,
    },
    Leading(Lead),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lead {
    pub log: Log,
    /// The length of the log with its opening.
    pub opening: usize,
    pub committed: usize,
    /// How many entries each keeper has said that it has synced, and marked.
    pub acks: Each<(Run, usize, usize)>,
}

/// An operator's call at a source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Takeover {
    /// The epoch of the opening that it replaces.
    pub replaces: u8,
    /// How many calls came before it.
    pub turn: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Source {
    pub epoch: u8,
    pub roll: Roll,
    pub role: Role,
    pub takeover: Option<Takeover>,
}

/// The promises that a search can break.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Promise {
    /// Within an era, what one source has committed goes on from what any other has, or the other way round.
    OneContent,
    /// A quorum of keepers can serve an acknowledged entry with no source.
    Served,
    /// After an order, a majority of the listed keepers hold each committed entry.
    Copies,
    /// An order keeps every committed entry that a keeper which it names has.
    Kept,
    /// A poll that succeeds shows all that had been committed before it.
    FreshHead,
    /// A takeover never undoes one that was called for later.
    LastTakeoverWins,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct State {
    pub keepers: Vec<Keeper>,
    pub sources: Vec<Source>,
    /// The longest log that has been committed in each era.
    pub committed: [Log; 3],
    /// For each era after the first, the seats that operators have named, and the committed entries that those held.
    pub orders: Vec<(Seats, Log)>,
    pub restarts: u8,
    pub changes: u8,
    pub broken: Option<Promise>,
}

impl State {
    /// All that concerns one keeper.
    fn column(&self, k: usize) -> u64 {
        let to = &mut DefaultHasher::new();
        let seat = |charter: &Charter| {
            [Some(charter.seats), charter.leaving].map(|it| it.map(|it| (it.runs[k], it.need)))
        };
        self.keepers[k].hash(to);
        self.orders.iter().for_each(|(seats, held)| (seats.runs[k], held).hash(to));
        for Source { roll, role, .. } in &self.sources {
            (roll.runs[k], roll.deleted[k], seat(&roll.charter)).hash(to);
            match role {
                Role::Idle => {}
                Role::Polling { answers: said, .. } | Role::Claiming { promises: said } => said[k].hash(to),
                Role::Leading(lead) => {
                    lead.acks[k].hash(to);
                    lead.log.0.iter().for_each(|entry| seat(&entry.charter).hash(to));
                }
            }
        }
        to.finish()
    }
}

/// States that differ only in the keepers' order hash alike, so a search visits one of them.
impl Hash for State {
    fn hash<H: Hasher>(&self, to: &mut H) {
        let mut columns = [0; NODES];
        (0..self.keepers.len()).for_each(|k| columns[k] = self.column(k));
        columns.sort_unstable();
        (columns, &self.committed, self.orders.len(), self.restarts, self.changes, self.broken).hash(to);
        for Source { epoch, role, takeover, .. } in &self.sources {
            (epoch, takeover, std::mem::discriminant(role)).hash(to);
            match role {
                Role::Polling { owed, .. } => owed.hash(to),
                Role::Leading(lead) => (&lead.log, lead.opening, lead.committed).hash(to),
                Role::Idle | Role::Claiming { .. } => {}
            }
        }
    }
}
