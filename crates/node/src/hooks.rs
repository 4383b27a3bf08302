//! Where a caller can wrap a node from outside, as the lab does for liars, disk faults and bad links.

use std::time::Duration;

use rankcast_protocol::Machine;
use rankcast_topology::{LinkId, Mesh};
use rankcast_wire::{Identity, Lane, Time, disk};

pub(crate) type WrapMachine = dyn Fn(&Identity, Lane, Box<dyn Machine>) -> Box<dyn Machine> + Send + Sync;
type WrapDisk = dyn FnOnce(Box<dyn Disk>) -> Box<dyn Disk> + Send;
pub(crate) type MakeShaper = dyn Fn(&Mesh, LinkId) -> Option<Box<dyn Shaper>> + Send + Sync;

/// Wrappers around a node's parts. The default wraps nothing.
#[derive(Default)]
pub struct Hooks {
    /// Wraps each lane as it starts.
    pub machine: Option<Box<WrapMachine>>,
    /// Wraps the node's `data/` folder.
    pub disk: Option<Box<WrapDisk>>,
    /// Makes a shaper for what one of this node's threads sends on a link, when the link is added or changed.
    pub shaper: Option<Box<MakeShaper>>,
}

/// Storage. It is called on one thread at a time, and may block.
pub trait Disk: Send {
    /// Carries out one operation.
    fn apply(&mut self, op: disk::Op) -> Result<disk::Outcome, String>;

    /// Begins a read of a file as it is now, which another thread finishes.
    fn begin_read(&mut self, file: String, offset: u64, len: usize) -> Reading {
        let result = self.apply(disk::Op::Read { file, offset, len });
        Box::new(|| result)
    }
}

/// The slow part of a read.
pub type Reading = Box<dyn FnOnce() -> Result<disk::Outcome, String> + Send>;

/// Puts a batch on the wire with one system call: `wire(batch, segment)`. The batch holds
/// datagrams of `segment` bytes end to end, of which the last may be shorter. It must be no
/// larger than one that the shaper was given.
pub type Wire<'a> = dyn FnMut(&[u8], usize) + 'a;

/// Stands between one link and its socket, and sees every datagram that one thread sends on it.
/// Times are those of [`crate::now`]. Lengths leave out the IP and UDP headers.
pub trait Shaper: Send {
    /// How long frames should wait before they are sealed. A delay that is spent there costs no copy.
    fn lead(&self) -> Duration {
        Duration::ZERO
    }

    /// Takes a batch, laid out as for [`Wire`], that has `waited` out a [`Shaper::lead`]. It may change
    /// the batch in place, and pass on, keep or drop any part of it.
    fn send(&mut self, now: Time, waited: Duration, batch: &mut [u8], segment: usize, wire: &mut Wire<'_>);

    /// Passes on what it has kept until `now`.
    fn release(&mut self, now: Time, wire: &mut Wire<'_>);

    /// When it next needs [`Shaper::release`].
    fn deadline(&self) -> Option<Time>;
}
