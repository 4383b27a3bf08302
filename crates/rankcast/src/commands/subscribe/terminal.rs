//! A terminal drops its unread output at Ctrl-C, and does not say how much, so the position would be past it.

use std::{io, os::fd::AsFd};

use rustix::{
    process::getpgrp,
    termios::{LocalModes, OptionalActions, tcgetattr, tcgetpgrp, tcsetattr},
};

/// While this lives, the terminal of standard output keeps its output at a signal.
pub struct KeepOutput(());

impl KeepOutput {
    /// None if there is no terminal that it can change, or need to.
    pub fn new() -> Option<Self> {
        set_no_flush(true).map(Self)
    }
}

impl Drop for KeepOutput {
    fn drop(&mut self) {
        set_no_flush(false);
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
