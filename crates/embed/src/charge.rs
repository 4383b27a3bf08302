//! Counts the batches that wait in all of a process's feeds, which no store's bound covers.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rankcast_wire::api::Delivery;

/// Ten readers' credit of the largest batches. It fits what `doctor` allows a receiver's lane beside its store.
const MOST_BYTES: usize = 32 << 20;

static BYTES: AtomicUsize = AtomicUsize::new(0);

/// One delivery's part of the count.
#[derive(Default)]
pub struct Charge(usize);

impl Charge {
    pub fn new(delivery: &Delivery) -> Self {
        let bytes = if let Delivery::Batch { batch, .. } = delivery { batch.payload().len() } else { 0 };
        BYTES.fetch_add(bytes, Relaxed);
        Self(bytes)
    }

    /// Whether feeds must let go of what their readers are slow to take.
    pub fn is_excessive() -> bool {
        BYTES.load(Relaxed) > MOST_BYTES
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        BYTES.fetch_sub(self.0, Relaxed);
    }
}
