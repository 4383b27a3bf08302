//! Ctrl-C and SIGTERM, for a command that has things to settle before it ends.

use std::{
    fs, io, process,
    sync::{Arc, atomic::AtomicBool},
    thread,
    time::Duration,
};

use signal_hook::{
    consts::{SIGHUP, SIGQUIT, SIGTERM},
    iterator::Signals,
};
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

/// Makes SIGHUP and SIGQUIT set `stopped`, and then act as SIGTERM. One that is ignored, as under `nohup`, stays so.
pub fn also_at_hangup_or_quit(stopped: &Arc<AtomicBool>) -> io::Result<()> {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = |line: &str| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok();
    let ignored = status.lines().find_map(mask).unwrap_or(u64::MAX);
    let kinds = Vec::from_iter([SIGHUP, SIGQUIT].into_iter().filter(|kind| ignored & 1 << (kind - 1) == 0));
    for &kind in &kinds {
        signal_hook::flag::register(kind, stopped.clone())?;
    }
    let mut signals = Signals::new(kinds)?;
    thread::spawn(move || signals.forever().next().map(|_| signal_hook::low_level::raise(SIGTERM)));
    Ok(())
}
