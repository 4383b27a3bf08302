//! The tracing log, whose reader may stop reading for good.

use std::{
    collections::BTreeMap,
    io,
    sync::mpsc::{self, Receiver, SyncSender},
    thread,
    time::Duration,
};

use rankcast_wire::Time;

use crate::clock;

/// It takes this many lines of one kind in this time.
const RATE: (u32, Duration) = (20, Duration::from_secs(10));
/// A whole period's lines of every kind. More are dropped, and the event log still has those that are events.
const QUEUED: usize = 1024;
/// How long a node that stops waits for its last lines to be taken.
const LAST_WAIT: Duration = Duration::from_secs(2);

struct Line {
    kind: String,
    warning: bool,
    suppressed: Option<u32>,
    text: String,
}

pub(super) struct Lines {
    sender: Option<SyncSender<Line>>,
    /// Closes when the thread ends.
    ended: Receiver<()>,
    /// For each kind of line: when its period began, and the lines offered since.
    rates: BTreeMap<String, (Time, u32)>,
}

impl Lines {
    pub(super) fn start(node: &str) -> io::Result<Self> {
        let ((sender, lines), (running, ended)) = (mpsc::sync_channel(QUEUED), mpsc::channel());
        let node = node.to_owned();
        thread::Builder::new().name("log".into()).spawn(move || {
            let _running = running;
            for Line { kind, warning, suppressed, text } in lines {
                if warning {
                    tracing::warn!(node, kind, suppressed, "{text}");
                } else {
                    tracing::info!(node, kind, suppressed, "{text}");
                }
            }
        })?;
        Ok(Self { sender: Some(sender), ended, rates: BTreeMap::new() })
    }

    pub(super) fn log(&mut self, kind: &str, warning: bool, text: &str) {
        let now = clock::now();
        let (since, lines) = self.rates.entry(kind.into()).or_insert((now, 0));
        let mut suppressed = None;
        if now.since(*since) > RATE.1 {
            suppressed = lines.checked_sub(RATE.0).filter(|&over| over > 0);
            (*since, *lines) = (now, 0);
        }
        *lines += 1;
        if let Some(sender) = self.sender.as_ref().filter(|_| *lines <= RATE.0) {
            _ = sender.try_send(Line { kind: kind.into(), warning, suppressed, text: text.into() });
        }
    }
}

impl Drop for Lines {
    fn drop(&mut self) {
        self.sender = None;
        _ = self.ended.recv_timeout(LAST_WAIT);
    }
}
