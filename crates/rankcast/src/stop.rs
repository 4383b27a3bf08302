//! Ctrl-C and SIGTERM, for a command that has things to settle before it ends.

use std::{io, process, thread, time::Duration};

use tokio::sync::oneshot;

/// Enough for a window of batches to commit or a pipe to be read, and well short of a service manager's patience.
const TO_SETTLE: Duration = Duration::from_secs(5);
/// Standard error may be what is stuck.
const TO_SPEAK: Duration = Duration::from_millis(200);

/// Resolves at the first signal. If the command has not ended soon after, as when a write is stuck, it fails with
/// `last_words`. Call it outside any runtime.
pub fn signal<W: FnOnce() -> String + Send + 'static>(
    last_words: W,
) -> io::Result<impl Future<Output = ()> + use<W>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let signal = runtime.block_on(async { rankcast_service::stop_signal() })?;
    let (tell, told) = oneshot::channel();
    thread::spawn(move || {
        runtime.block_on(signal);
        _ = tell.send(());
        thread::sleep(TO_SETTLE);
        thread::spawn(|| eprintln!("rankcast: {}", last_words()));
        thread::sleep(TO_SPEAK);
        process::exit(1);
    });
    Ok(async { _ = told.await })
}
