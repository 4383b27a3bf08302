//! Work on a disk, one piece at a time and on another thread, so that a disk that stalls holds back no state.

use std::sync::{Arc, OnceLock};

use anyhow::{Result, bail};
use tokio::task::{JoinHandle, spawn_blocking};

pub type Work = Box<dyn FnOnce() -> Result<()> + Send>;

#[derive(Default)]
pub struct Disk(Option<JoinHandle<Result<()>>>);

impl Disk {
    pub fn is_busy(&self) -> bool {
        self.0.is_some()
    }

    /// It must not be busy.
    pub fn start(&mut self, work: Option<Work>) {
        self.0 = work.map(spawn_blocking);
    }

    /// Waits for any work to end. This is cancel safe.
    pub async fn finish(&mut self) -> Result<()> {
        let Some(work) = &mut self.0 else { return Ok(()) };
        let result = work.await;
        self.0 = None;
        result?
    }
}

/// The syncs of one output. Linux reports a failed write to the disk once and then forgets it, so this remembers.
#[derive(Default)]
pub struct Syncs {
    failure: Arc<OnceLock<anyhow::Error>>,
}

impl Syncs {
    pub fn next(&self, sync: Work) -> Work {
        let failure = self.failure.clone();
        Box::new(move || {
            if let Err(error) = sync() {
                _ = failure.set(error);
            }
            let Some(error) = failure.get() else { return Ok(()) };
            bail!("the output did not reach its disk, so the position stays where it was: {error}")
        })
    }
}
