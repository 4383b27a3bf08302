//! Whether the virtual machine has been loaded from a snapshot. A process that went on from one would use its links'
//! nonces again, and a keeper would vote as if it had forgotten nothing.
//!
//! The hypervisor changes a counter in the VMClock device before the machine runs again, and not for a pause or a live
//! migration. The layout is `struct vmclock_abi` in Linux's `vmclock-abi.h`.

use std::{fs::File, io, os::unix::fs::FileExt, sync::LazyLock};

const PATH: &str = "/dev/vmclock0";
const FLAGS_OFFSET: u64 = 24;
const HAS_COUNTER: u64 = 1 << 8;
const COUNTER_OFFSET: u64 = 104;

static DEVICE: LazyLock<io::Result<File>> = LazyLock::new(|| File::open(PATH));

/// The machine's generation at some moment, if it tells of any.
#[derive(Clone, Copy)]
pub(crate) struct VmGeneration(Option<u64>);

fn field(offset: u64) -> Option<u64> {
    let mut bytes = [0; 8];
    DEVICE.as_ref().ok()?.read_exact_at(&mut bytes, offset).ok()?;
    Some(u64::from_le_bytes(bytes))
}

impl VmGeneration {
    pub(crate) fn now() -> Self {
        Self(field(FLAGS_OFFSET).filter(|flags| flags & HAS_COUNTER != 0).and_then(|_| field(COUNTER_OFFSET)))
    }

    /// Ask after sealing a datagram and before sending it, so that none leaves that was sealed after a restore.
    pub(crate) fn has_ended(self) -> bool {
        self.0.is_some_and(|then| field(COUNTER_OFFSET).is_some_and(|now| now != then))
    }

    /// Why restores will go unseen, on a machine that could tell of them.
    pub(crate) fn obstacle() -> Option<String> {
        let error = DEVICE.as_ref().err().filter(|error| error.kind() != io::ErrorKind::NotFound)?;
        Some(format!("{PATH}: {error}. Let the node read it, so that it notices a restore of its memory"))
    }
}
