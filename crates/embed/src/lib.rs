//! A receiver that runs inside an application. Batches reach it in the decoder's own buffers, with
//! no socket and no copy between. It needs no async runtime, and works with any.
//!
//! ```no_run
//! use std::time::Duration;
//!
//! use rankcast_embed::{Delivery, Receiver, Start};
//!
//! let receiver = Receiver::start("grid/receiver-1")?;
//! let mut feed = receiver.feed([("north", Start::Now)])?;
//! loop {
//!     if let Delivery::Batch { batch, stale: false, age: Some(age) } = feed.recv()?.delivery
//!         && age <= Duration::from_secs(10)
//!     {
//!         println!("{}: {} bytes", batch.seq(), batch.payload().len());
//!     }
//! }
//! # Ok::<(), rankcast_embed::Error>(())
//! ```

mod ages;
mod charge;
mod feed;
mod queue;

use std::path::Path;

pub use ages::FeedTies;
pub use feed::{Event, Feed, FeedOptions, Start};
use rankcast_node::{Folder, Handle, Hooks, Node};
pub use rankcast_topology::DeploymentId;
pub use rankcast_wire::{
    Batch, Seq,
    api::{Delivery, GapCause, StreamState},
};

/// Why a receiver or a feed cannot start, or why a feed has ended.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The node cannot start.
    #[error(transparent)]
    Node(#[from] rankcast_node::Error),
    /// The request is wrong, and trying it again will not help.
    #[error("{0}")]
    Refused(String),
    /// The node stopped, or is busy. Subscribe again.
    #[error("the receiver interrupted the subscription; subscribe again from your position")]
    Interrupted,
}

/// A running receiver. Dropping it stops it.
pub struct Receiver(Node);

impl Receiver {
    /// Runs the node of this folder, in place of `rankcast node`.
    pub fn start(folder: impl AsRef<Path>) -> Result<Self, Error> {
        // The application may change its directory.
        let unknown = |cause| rankcast_node::Error::File { path: folder.as_ref().into(), cause };
        let folder = std::path::absolute(&folder).map_err(unknown)?;
        Ok(Self(rankcast_node::start(Folder::open(folder)?, Hooks::default())?))
    }

    /// Subscribes to streams by name.
    pub fn feed<'a>(&self, starts: impl IntoIterator<Item = (&'a str, Start)>) -> Result<Feed, Error> {
        Feed::new(&self.handle(), starts)
    }

    /// The node's topology, counters and links.
    pub fn handle(&self) -> Handle {
        self.0.handle()
    }
}
