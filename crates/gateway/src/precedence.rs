//! Which of two masters' gateways had its command for an object later. Each keeps only its own commands in order.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use crate::asdu::Asdu;

/// Longer than a master lets any command wait.
const REMEMBERED: Duration = Duration::from_secs(60);

/// For each object, the publisher of the last command that went to the RTU, and when that command came to it.
#[derive(Default)]
pub struct Precedence(HashMap<Vec<u8>, (String, Instant)>);

impl Precedence {
    /// Whether another publisher's later command has gone first.
    pub fn is_overtaken(&self, command: &Asdu, publisher: &str, came: Instant) -> bool {
        self.0.get(command.object()).is_some_and(|(other, later)| other != publisher && came < *later)
    }

    /// The command goes to the RTU.
    pub fn note(&mut self, command: &Asdu, publisher: &str, came: Instant) {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, (_, earlier)| came < *earlier + REMEMBERED);
        }
        self.0.insert(command.object().into(), (publisher.into(), came));
    }
}
