//! What the two gateways say to each other. It is JSON, so that a stream's other subscribers can read it or pass it over.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::asdu::Asdu;

/// The name under which an RTU's gateway reads and replies.
pub const CONSUMER: &str = rankcast_client::GATEWAY_CONSUMER;
/// How long an RTU has to confirm a command, which is as long as masters usually wait, and then to terminate it, which is
/// enough for a motor-driven disconnector.
pub const TO_CONFIRM: Duration = Duration::from_secs(10);
pub const TO_TERMINATE: Duration = Duration::from_secs(30);
/// An RTU that has not confirmed a command in this time never will. Until then, an equal command's confirmation is in doubt.
pub const NEVER: Duration = Duration::from_secs(60);

/// Why a prepare is refused that is neither a command nor an interrogation.
pub const NO_COMMAND: &str = "it is no command";

/// How every ticket starts. A master's gateway of release 0.6.0 reads it to mean that this one knows [`Request::CommitInLogOrder`].
const TICKET_START: [u8; 4] = *b"log1";

/// Random, and good for one command at the process that gave it out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ticket(#[serde(with = "hex")] pub [u8; 16]);

impl Ticket {
    /// Draws one for the process that has drawn this `run`.
    pub fn draw(run: u32) -> Result<Self, getrandom::Error> {
        let mut bytes = (u128::from(run) << 64 | u128::from(getrandom::u64()?)).to_be_bytes();
        bytes[..TICKET_START.len()].copy_from_slice(&TICKET_START);
        Ok(Self(bytes))
    }

    /// The half that one process's tickets share.
    pub fn run(&self) -> &[u8] {
        &self.0[..8]
    }

    /// The request that spends it.
    pub fn commit(self, is_in_log_order: bool) -> Request {
        if is_in_log_order { Request::CommitInLogOrder(self) } else { Request::Commit(self) }
    }
}

/// A batch.
#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Hold this command, and do nothing yet. The batch dates from the earliest that the command can have come.
    /// An interrogation operates nothing, so it needs no ticket: give it to the RTU, and answer with the confirmation.
    #[serde(rename = "iec104_prepare")]
    Prepare(Asdu),
    /// Give it to the RTU, and answer with the confirmation. The batch turns stale when the first does, and its `valid_for` is
    /// less by the time since the command was read.
    #[serde(rename = "iec104_commit")]
    Commit(Ticket),
    /// The same, for a command whose first batch was in the log within [`TOGETHER`](crate::precedence::TOGETHER) of its coming.
    /// So no command that is before it there came much later.
    #[serde(rename = "iec104_commit_in_log_order")]
    CommitInLogOrder(Ticket),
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
