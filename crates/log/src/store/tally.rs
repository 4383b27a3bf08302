//! What a keeper must remember while it cannot write: how far the log's clock has run, and which entries it has
//! freed. A full disk still renames a file, so both are kept in the name of an empty one.

use std::time::Duration;

use rankcast_wire::{Epoch, Outbox, Seq, Time, disk::Op};

use super::{BEQUEST_GAP, Label, token};
use crate::message::Bequest;

#[derive(Debug, Default)]
pub struct Tally {
    /// How the name starts. The epoch, the clock and `freed` follow.
    prefix: String,
    /// The rank of the bequest on the disk, with the time that has been counted since.
    rank: Option<(Epoch, Time)>,
    /// How much of that time the name does not show.
    unsaved: Duration,
    /// The entries below this number were past the retention time, and may have been cut out of their segments.
    freed: Seq,
    /// The file, unless it is not known to exist.
    file: Option<String>,
    /// Others that earlier runs have left.
    stale: Vec<String>,
}

impl Tally {
    /// The epoch, the clock and `freed` in a file's name, if it is this stream's tally. Release 0.4.0 had another
    /// start, and no `freed`.
    pub fn read(label: Label, file: &str) -> Option<(Epoch, Time, Seq)> {
        let old = || Some(format!("{}-0", file.strip_prefix(&label.prefix())?.strip_prefix("aged-")?));
        let numbers = file.strip_prefix(&label.tally_prefix()).map(String::from).or_else(old)?;
        let numbers: Vec<_> = numbers.split('-').map(|number| number.parse().ok()).collect::<Option<_>>()?;
        let [epoch, clock, freed] = numbers.try_into().ok()?;
        Some((epoch, Time(clock), freed))
    }

    /// Runs the clock of the stored bequest on to what the disk's files say.
    pub fn load(label: Label, mut files: Vec<String>, bequest: Option<&mut Bequest>) -> Self {
        files.retain(|file| Self::read(label, file).is_some());
        files.sort_by_key(|file| Self::read(label, file));
        let noted = || files.iter().filter_map(|file| Self::read(label, file));
        let rank = bequest.map(|left| {
            let clocks = noted().filter(|&(epoch, ..)| epoch == left.epoch).map(|(_, clock, _)| clock);
            left.ages.clock = clocks.fold(left.ages.clock, Ord::max);
            left.rank()
        });
        let freed = noted().map(|(.., freed)| freed).max().unwrap_or(0);
        Self {
            prefix: label.tally_prefix(),
            rank,
            unsaved: Duration::ZERO,
            freed,
            file: files.pop(),
            stale: files,
        }
    }

    pub fn freed(&self) -> Seq {
        self.freed
    }

    pub fn add(&mut self, span: Duration, out: &mut Outbox) {
        let Some((_, clock)) = &mut self.rank else { return };
        (*clock, self.unsaved) = (*clock + span, self.unsaved + span);
        if self.unsaved >= BEQUEST_GAP {
            self.save(out);
        }
    }

    /// Notes that entries are about to be freed, so that a start does not take that for damage.
    pub fn free_below(&mut self, seq: Seq, out: &mut Outbox) {
        if seq > self.freed || self.file.is_none() {
            self.freed = self.freed.max(seq);
            self.save(out);
        }
    }

    /// Counts on from a rank that has just been synced. While the disk takes writes, it makes the file that it will need.
    pub fn restart(&mut self, rank: Option<(Epoch, Time)>, out: &mut Outbox) {
        (self.rank, self.unsaved) = (rank, Duration::ZERO);
        if self.file.is_none() {
            self.save(out);
        }
        self.stale.drain(..).for_each(|file| out.disk(token::REMOVE, Op::Remove { file }));
    }

    /// One of its operations has failed.
    pub fn fail(&mut self) {
        self.file = None;
    }

    fn save(&mut self, out: &mut Outbox) {
        let (epoch, clock) = self.rank.unwrap_or_default();
        let to = format!("{}{epoch}-{}-{}", self.prefix, clock.0, self.freed);
        self.unsaved = Duration::ZERO;
        self.stale.retain(|file| *file != to);
        match self.file.replace(to.clone()) {
            Some(file) => out.disk(token::TALLY, Op::Rename { file, to }),
            None => {
                out.disk(token::TALLY, Op::Append { file: to.clone(), parts: Vec::new() });
                out.disk(token::TALLY, Op::Sync { file: to });
            }
        }
    }
}
