//! What a node tells its service manager. A socket that nobody reads blocks the sender, so that has a thread of its own.

use std::{
    io,
    sync::{
        Arc,
        mpsc::{self, SyncSender},
    },
    thread,
};

use sd_notify::NotifyState;

use crate::shared::Shared;

/// Feeds the service manager's watchdog, and never waits.
pub(crate) struct Watchdog(SyncSender<()>);

impl Watchdog {
    pub(crate) fn feed(&self) {
        // If the last one still waits, the manager is not reading.
        let _ = self.0.try_send(());
    }
}

/// Reports that the node is ready. The thread is never joined, so a manager that hangs cannot hold up a stop.
pub(crate) fn report_ready(shared: &Arc<Shared>) -> io::Result<Watchdog> {
    let (feed, fed) = mpsc::sync_channel(1);
    let shared = Arc::downgrade(shared);
    thread::Builder::new().name("manager".into()).spawn(move || {
        if let Err(error) = sd_notify::notify(&[NotifyState::Ready])
            && let Some(shared) = shared.upgrade()
        {
            shared.events.log("service_manager", format!("cannot tell the service manager: {error}"));
        }
        while sd_notify::watchdog_enabled().is_some() && fed.recv().is_ok() {
            // If this fails, the service manager restarts the node and says why.
            let _ = sd_notify::notify(&[NotifyState::Watchdog]);
        }
    })?;
    Ok(Watchdog(feed))
}
