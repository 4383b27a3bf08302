//! A terminal drops its unread output at Ctrl-C, and does not say how much, so the position would be past it.

use std::{
    io::{self, IsTerminal},
    os::fd::AsFd,
    sync::mpsc::{self, RecvTimeoutError, Sender},
    thread::{self, JoinHandle},
    time::Duration,
};

use rustix::{
    process::getpgrp,
    termios::{LocalModes, OptionalActions, tcgetattr, tcgetpgrp, tcsetattr},
};

/// A shell gives a job the terminal with its own modes, and no signal if that job was running. This is quicker than
/// a person's next key.
const RENEW: Duration = Duration::from_millis(50);

/// While this lives in the foreground, the terminal of standard output keeps its output at a signal.
pub struct KeepOutput {
    end: Sender<()>,
    keeper: Option<JoinHandle<()>>,
}

impl KeepOutput {
    /// None if there is no terminal.
    pub fn new() -> Option<Self> {
        io::stdout().is_terminal().then(|| {
            let ((end, ended), mut changed) = (mpsc::channel(), set_no_flush(true));
            let keeper = thread::spawn(move || {
                while ended.recv_timeout(RENEW) == Err(RecvTimeoutError::Timeout) {
                    changed = set_no_flush(true).or(changed);
                }
                changed.and_then(|()| set_no_flush(false));
            });
            Self { end, keeper: Some(keeper) }
        })
    }
}

impl Drop for KeepOutput {
    fn drop(&mut self) {
        _ = self.end.send(());
        self.keeper.take().map(JoinHandle::join);
    }
}

fn set_no_flush(on: bool) -> Option<()> {
    let stdout = io::stdout();
    let terminal = stdout.as_fd();
    let mut modes = tcgetattr(terminal).ok()?;
    // A job in the background would be stopped for the change.
    let is_background = tcgetpgrp(terminal).is_ok_and(|group| group != getpgrp());
    if is_background || modes.local_modes.contains(LocalModes::NOFLSH) == on {
        return None;
    }
    modes.local_modes.set(LocalModes::NOFLSH, on);
    tcsetattr(terminal, OptionalActions::Now, &modes).ok()
}
