//! The runtime that puts a node's state machines on sockets, threads and disks.
//!
//! ```no_run
//! use rankcast_node::{Folder, Hooks};
//!
//! let node = rankcast_node::start(Folder::open("substation-7")?, Hooks::default())?;
//! println!("topology version {}", node.handle().mesh().version);
//! node.stop();
//! # Ok::<(), rankcast_node::Error>(())
//! ```

mod alarms;
mod api_config;
mod certificate;
mod clock;
mod config;
mod console_config;
pub mod consumers;
mod disk;
pub mod doctor;
mod error;
mod events;
pub mod folder;
mod handle;
mod hooks;
mod mailbox;
mod manager;
mod memos;
mod metrics;
mod net;
mod node;
mod pending_connections;
mod shared;
mod sizing;
mod vm_generation;
pub mod wakes;
mod worker;

pub use api_config::*;
pub use clock::{now, wall};
pub use config::Config;
pub use console_config::{ConsoleConfig, RemoteConsole};
pub use error::{Error, is_unwritable};
pub use folder::Folder;
pub use handle::{Handle, Subscription, Unavailable};
pub use hooks::{Disk, Hooks, Reading, Shaper, Wire};
pub use node::{Node, start};
pub use pending_connections::PendingConnections;
pub use sizing::place;
