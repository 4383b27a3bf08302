//! Which batches nobody can supply any more.
//!
//! Repair goes oldest first, and a search for what nobody has is slow. So requests for expired batches, as
//! a slow reader would make without end, must not be made or passed on: they would hold up all others.

use std::time::Duration;

use rankcast_wire::{Seq, Time};

/// Keepers serve a little longer than this past an expiry, for receivers that are catching up at its edge.
const GRACE: Duration = Duration::from_millis(1500);

/// The expiry mark, as it was one to two times [`GRACE`] ago.
#[derive(Default)]
pub(super) struct Expiry {
    gone: Seq,
    next: Option<(Seq, Time)>,
}

impl Expiry {
    /// A heartbeat has said that everything below `oldest` has expired.
    pub fn heard(&mut self, oldest: Seq, now: Time) {
        if let Some((gone, _)) = self.next.take_if(|(_, from)| *from <= now) {
            self.gone = self.gone.max(gone);
        }
        self.next.get_or_insert((oldest, now + GRACE));
    }

    pub fn gone(&self) -> Seq {
        self.gone
    }
}
