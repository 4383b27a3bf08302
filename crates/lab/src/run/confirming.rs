//! A publisher's waits for its receipts.

use rankcast_client::{Confirmer, Error, Unconfirmed, Wait};

use crate::load::CONFIRM_SLICE;

/// Waits until all have a batch. It tells who still lacks it whenever that has changed.
pub async fn follow(confirmer: Confirmer, seq: u64, tell: impl Fn(Vec<String>)) {
    let (mut wait, mut lacking) = (Wait::all(), usize::MAX);
    loop {
        match confirmer.wait(seq, &wait.clone().timeout(CONFIRM_SLICE)).await {
            Ok(()) => return tell(Vec::new()),
            Err(Unconfirmed::Lacking { receivers, .. }) if receivers.len() < lacking => {
                (wait, lacking) = (Wait::of(&receivers), receivers.len());
                tell(receivers);
            }
            Err(Unconfirmed::Lacking { .. } | Unconfirmed::Failed(Error::Unavailable(_))) => {}
            Err(_) => return,
        }
    }
}
