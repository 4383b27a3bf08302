//! What the two gateways say to each other. It is JSON, so that a stream's other subscribers can read it or pass it over.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::asdu::Asdu;

/// The name under which an RTU's gateway reads and replies.
pub const CONSUMER: &str = "iec104";
/// How long an RTU has to confirm a command, which is as long as masters usually wait, and then to terminate it, which is
/// enough for a motor-driven disconnector.
pub const TO_CONFIRM: Duration = Duration::from_secs(10);
pub const TO_TERMINATE: Duration = Duration::from_secs(30);
/// An RTU that has not confirmed a command in this time never will. Until then, an equal command's confirmation is in doubt.
pub const NEVER: Duration = Duration::from_secs(60);

/// Random, and good for one command at the process that gave it out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket(#[serde(with = "hex")] pub [u8; 16]);

impl Ticket {
    /// Draws one for the process that has drawn this `run`.
    pub fn draw(run: u64) -> Result<Self, getrandom::Error> {
        Ok(Self((u128::from(run) << 64 | u128::from(getrandom::u64()?)).to_be_bytes()))
    }

    /// The half that one process's tickets share.
    pub fn run(&self) -> &[u8] {
        &self.0[..8]
    }
}

/// A batch.
#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Hold this command, and do nothing yet. The batch dates from the earliest that the command can have come.
    #[serde(rename = "iec104_prepare")]
    Prepare(Asdu),
    /// Give it to the RTU, and answer with the confirmation. The batch turns stale when the first does, and its `valid_for` is
    /// less by the time since the command was read.
    #[serde(rename = "iec104_commit")]
    Commit(Ticket),
    /// Answer with the termination.
    #[serde(rename = "iec104_finish")]
    Finish(Ticket),
}

/// A reply.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    Prepared(Ticket),
    /// The RTU's own words.
    Rtu(Asdu),
    /// The RTU has not had the command, and never will.
    Refused(String),
    /// It may have.
    InDoubt(String),
}
