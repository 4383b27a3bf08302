//! Which of two masters' gateways had its command for an object later. Each keeps only its own commands in order.
//!
//! A command came at some time between the last look at its socket and its reading. It may follow another sender's only if it
//! certainly came later. Clocks show that only if the way to the RTU is quick. One log's order shows it on any way, for a command
//! that got into the log at once.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use crate::{asdu::Asdu, connection::LOOK_EVERY};

/// Longer than a master lets any command wait.
const REMEMBERED: Duration = Duration::from_secs(60);
/// Commands that come within this time of each other may go in either order. It covers a late look, and an age's excess.
pub const TOGETHER: Duration = LOOK_EVERY.saturating_mul(3);
pub const FORGOTTEN: &str =
    "the RTU's gateway has restarted since it came, and a later command may have gone first";
pub const OVERTAKEN: &str = "another master's command for its object went first, and may be the later";

/// A batch's times at the RTU's gateway.
#[derive(Clone, Copy)]
pub struct Dates {
    /// By its age, which may be too high.
    pub made: Instant,
    pub arrived: Instant,
    pub valid_for: Duration,
}

impl Dates {
    /// The earliest that the command of this prepare came, and the latest that it was read. Each of its batches bounds the
    /// reading, so a delay in the mesh counts only if it holds up both.
    pub fn came_and_read(self, commit: Self) -> (Instant, Instant) {
        let held = self.valid_for.saturating_sub(commit.valid_for);
        let read = commit.arrived.checked_sub(held).map_or(self.arrived, |read| read.min(self.arrived));
        (self.made.min(commit.made), read)
    }
}

pub struct Precedence<S> {
    /// For each object, the sender of the last command that went on, and when that command was read.
    last: HashMap<Vec<u8>, (S, Instant)>,
    /// Until this time, earlier gateways gave the RTU commands, for any object and from any sender.
    forgotten_until: Option<Instant>,
}

impl<S: PartialEq> Precedence<S> {
    pub fn new(forgotten_until: Option<Instant>) -> Self {
        Self { last: HashMap::new(), forgotten_until }
    }

    /// Whether a command that `came` no earlier than then may be older than one that an earlier gateway gave.
    pub fn may_precede_forgotten(&self, came: Instant) -> bool {
        self.forgotten_until.is_some_and(|until| came + TOGETHER < until)
    }

    /// The other sender whose command has gone first and may be later than this, which `came` no earlier than then.
    pub fn overtaker(&self, command: &Asdu, sender: &S, came: Instant) -> Option<&S> {
        let (other, read) = self.last.get(command.object())?;
        (other != sender && came + TOGETHER < *read).then_some(other)
    }

    /// The command goes on.
    pub fn note(&mut self, command: &Asdu, sender: S, read: Instant) {
        if self.last.len() == self.last.capacity() {
            self.last.retain(|_, (_, earlier)| read < *earlier + REMEMBERED);
        }
        self.last.insert(command.object().into(), (sender, read));
    }
}
