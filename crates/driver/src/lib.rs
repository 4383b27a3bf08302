//! The loop that joins a node's links to its lanes, without I/O. The runtime and the simulator are its two [`Host`]s.
//!
//! A node has one [`Driver`] for each of its threads, or *workers*. A worker takes its streams' frames from the socket
//! through the lane and back to the socket. Worker 0 also runs the links: handshakes, pulses and messages.
//!
//! ```text
//! socket 0  -> worker 0: links --Up, Down, Message--.       .--Send--> worker 0
//!                                                   v       |
//! socket N  -> worker N: backlog -> open ---------> lane ---+--> seal -> socket
//! ```
//!
//! The host should steer datagrams to the sockets of the [`Placement`]. Any that reach another worker are handed over.

mod backlog;
mod feeds;
mod host;
mod lanes;
mod links;
mod load;
mod mail;
mod placement;
mod ports;
mod read;
mod round;
mod senders;
mod ticks;
mod worker;

pub use backlog::{BACKLOG_BYTES, Run};
pub use host::{Datagrams, Host, Report, Route, Started, Work};
pub use links::is_former;
pub use mail::{Class, LinkMail, Mail, Message};
pub use placement::Placement;
pub use read::{Buffer, Read};
pub use round::Driver;
pub use senders::Team;
