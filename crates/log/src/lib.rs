//! A stream's quorum log: one [`Writer`] at the source, and three or five [`Keeper`]s.
//!
//! The log is a chain of entries, each a flight or the opening of an epoch. Four rules keep one
//! number from ever having two contents, and an acknowledged batch from being lost:
//!
//! 1. A writer wins its epoch at a majority, which fences older writers, and continues the best log
//!    among them.
//! 2. It acknowledges a flight once a majority has synced it, and then a mark that says so.
//! 3. A keeper only ever trades its log for a better one, from the writer or from a peer.
//! 4. A keeper that starts counts only after it has registered a new incarnation with its peers and
//!    merged what they hold. Writers disregard what its earlier incarnations said.
//!
//! Two more cover a process whose memory is put back to a snapshot:
//!
//! 5. A writer may then give one position to two entries. So each entry names the history that it follows, and
//!    whoever speaks of a position says in which history.
//! 6. A keeper whose clock is behind what others know of it starts again at rule 4.
//!
//! And one covers changes of keepers:
//!
//! 7. A merge among other keepers than last held the log needs most of those too.

mod bloom;
mod entry;
mod epoch;
mod group;
mod keeper;
mod ledger;
mod message;
mod pieces;
mod roster;
mod sighting;
mod store;
mod writer;

pub use keeper::{Keeper, Served};
pub use writer::Writer;
