//! Work on a disk, one piece at a time and on another thread, so that a disk that stalls holds back no state.

use anyhow::Result;
use tokio::task::{JoinHandle, spawn_blocking};

pub type Work = Box<dyn FnOnce() -> Result<()> + Send>;

/// The work under way, and what follows from it.
pub struct Disk<T>(Option<(JoinHandle<Result<()>>, Option<T>)>);

impl<T> Disk<T> {
    pub fn idle() -> Self {
        Self(None)
    }

    pub fn is_busy(&self) -> bool {
        self.0.is_some()
    }

    /// It must not be busy.
    pub fn start(&mut self, work: Work, then: Option<T>) {
        self.0 = Some((spawn_blocking(work), then));
    }

    /// Waits for any work to succeed. This is cancel safe.
    pub async fn finish(&mut self) -> Result<Option<T>> {
        let Some((work, _)) = &mut self.0 else { return Ok(None) };
        let result = work.await;
        let then = self.0.take().and_then(|(_, then)| then);
        result?.map(|()| then)
    }
}
