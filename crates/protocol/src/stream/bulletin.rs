//! Keeps the mesh lane informed of a stream. It rides on other inputs, so an idle lane mostly sleeps.

use std::time::Duration;

use rankcast_carry::Tallies;
use rankcast_topology::StreamId;
use rankcast_wire::{BEAT, Lane, Phase, Time, charter::LogStatus};

use crate::{
    Note, Output,
    mesh::{Deliveries, progress},
    status::{State, StreamStatus},
};

const PERIOD: Duration = Duration::from_millis(100);

pub struct Bulletin {
    phase: Phase,
    stream: StreamId,
    due: Time,
    /// An input came too soon after the last bulletin to be in it.
    owed: bool,
    /// With when to say it again, which shows that the lane still runs and makes up for a dropped note.
    standing: Option<(StreamStatus, Time)>,
    tallies: Tallies,
    deliveries_due: Time,
    /// When a backlog may be told of again.
    backlog_due: Time,
    /// With when to say it again.
    log: Option<(LogStatus, Time)>,
    /// When to look at the log again. Its beats wake the lane for that.
    log_due: Time,
}

impl Bulletin {
    pub fn new(stream: StreamId) -> Self {
        Self {
            phase: Phase::default(),
            stream,
            due: Time(0),
            owed: false,
            standing: None,
            tallies: Tallies::default(),
            deliveries_due: Time(0),
            backlog_due: Time(0),
            log: None,
            log_due: Time(0),
        }
    }

    /// Sends what has changed, unless the last bulletin is recent.
    pub fn post(
        &mut self,
        standing: impl FnOnce() -> Option<StreamStatus>,
        tallies: Option<&Tallies>,
        out: &mut Output,
    ) {
        (self.owed, self.phase) = (out.io.now < self.due, out.io.phase());
        if self.owed {
            return;
        }
        let before = out.notes.len();
        let now = out.io.now;
        self.standing.take_if(|(_, again)| *again <= now);
        if let Some(standing) = standing().filter(|&new| self.standing.is_none_or(|(old, _)| old != new)) {
            self.standing = Some((standing, now + progress::PERIOD));
            out.notes.push((Lane::Mesh, Note::StreamStatus(self.stream, standing)));
        }
        if let Some(tallies) = tallies.filter(|&tallies| *tallies != self.tallies) {
            self.tallies.clone_from(tallies);
            out.notes.push((Lane::Mesh, Note::Tallies(self.stream, Box::new(tallies.clone()))));
        }
        if out.notes.len() > before {
            self.due = out.io.now + PERIOD;
        }
    }

    /// Adds a receiver's deliveries to a bulletin that has just been posted, about once a second.
    pub fn post_deliveries(&mut self, deliveries: impl FnOnce() -> Deliveries, out: &mut Output) {
        let now = out.io.now;
        if self.due == now + PERIOD && self.deliveries_due <= now {
            self.deliveries_due = now + progress::PERIOD / 2;
            out.notes.push((Lane::Mesh, Note::Deliveries(self.stream, Box::new(deliveries()))));
        }
    }

    /// Says who keeps and writes the log when that changes, and again each period to make up for a dropped note.
    pub fn post_log(&mut self, log: impl FnOnce() -> LogStatus, out: &mut Output) {
        let now = out.io.now;
        if now >= self.log_due {
            self.log_due = now + PERIOD;
            let log = log();
            if self.log.as_ref().is_none_or(|(last, again)| *last != log || *again <= now) {
                out.notes.push((Lane::Mesh, Note::Log(self.stream, log.clone())));
                self.log = Some((log, now + progress::PERIOD));
            }
        }
    }

    /// Says that repairs queue, for as long as they do.
    pub fn post_backlog(&mut self, backlogged: bool, out: &mut Output) {
        if backlogged && out.io.now >= self.backlog_due {
            self.backlog_due = out.io.now + PERIOD;
            out.notes.push((Lane::Mesh, Note::Backlogged));
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        let due = if self.owed {
            Some(self.due)
        } else {
            self.standing.map(|(_, again)| (again + BEAT).max(self.due))
        };
        // A stream that was not live may be by now, and the node's next account should not say otherwise.
        let is_urgent = self.owed && self.standing.is_some_and(|(told, _)| told.state != State::Live);
        due.map(|due| if is_urgent { due } else { due.next_beat(BEAT, self.phase) })
    }
}
