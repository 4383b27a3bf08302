//! How far the log's clock has run since a keeper could last store it. A full disk has room for an empty file, so
//! the count is kept in the name of one.

use std::time::Duration;

use rankcast_wire::{Epoch, Outbox, Time, disk::Op};

use super::{BEQUEST_GAP, Label, token};
use crate::message::Bequest;

pub struct Tally {
    /// How the names start. The epoch and the clock follow.
    prefix: String,
    /// The rank of the bequest on the disk, with the time that has been counted since.
    rank: Option<(Epoch, Time)>,
    /// How much of that time no file shows.
    unsaved: Duration,
    files: Vec<String>,
}

impl Tally {
    /// Runs the clock of the stored bequest on to what the disk's other files say.
    pub fn load(label: Label, mut files: Vec<String>, bequest: Option<&mut Bequest>) -> Self {
        let prefix = format!("{}aged-", label.prefix());
        let rank_of = |file: &String| {
            let (epoch, clock) = file.strip_prefix(&prefix)?.split_once('-')?;
            Some((epoch.parse::<Epoch>().ok()?, Time(clock.parse().ok()?)))
        };
        files.retain(|file| rank_of(file).is_some());
        let rank = bequest.map(|left| {
            let ranks = files.iter().filter_map(rank_of).filter(|&(epoch, _)| epoch == left.epoch);
            left.ages.clock = ranks.map(|(_, clock)| clock).fold(left.ages.clock, Ord::max);
            left.rank()
        });
        Self { prefix, rank, unsaved: Duration::ZERO, files }
    }

    pub fn add(&mut self, span: Duration, out: &mut Outbox) {
        let Some((epoch, clock)) = &mut self.rank else { return };
        (*clock, self.unsaved) = (*clock + span, self.unsaved + span);
        if self.unsaved >= BEQUEST_GAP {
            let file = format!("{}{epoch}-{}", self.prefix, clock.0);
            out.disk(token::TALLY, Op::Append { file: file.clone(), parts: Vec::new() });
            out.disk(token::TALLY, Op::Sync { file: file.clone() });
            self.restart(self.rank, out);
            self.files.push(file);
        }
    }

    /// Counts on from a rank that the disk holds, and removes the files from before it.
    pub fn restart(&mut self, rank: Option<(Epoch, Time)>, out: &mut Outbox) {
        (self.rank, self.unsaved) = (rank, Duration::ZERO);
        self.files.drain(..).for_each(|file| out.disk(token::TALLY, Op::Remove { file }));
    }
}
