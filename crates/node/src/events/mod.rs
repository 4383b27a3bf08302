//! The event log and the tracing log. Each has a thread, so a slow disk or terminal holds up neither
//! traffic nor the other.

mod lines;
mod series;

use std::{
    collections::BTreeMap,
    path::Path,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
        mpsc::{self, Receiver, Sender},
    },
};

use rankcast_wire::Event;
use serde::Serialize;

pub(crate) use self::series::most_bytes;
use self::{lines::Lines, series::Series};
use crate::{Error, clock, shared::lock};

/// Refusals, reports and log lines come in floods, so they may fill only half of the queue.
const QUEUED: usize = 16_384;

enum Record {
    Event { at_us: u64, event: Event },
    Log { kind: &'static str, text: String },
    Stop,
}

#[derive(Default)]
struct Tally {
    queued: AtomicUsize,
    dropped: AtomicU64,
    /// By kind. Kinds are fixed words, so there are few.
    alarms: Mutex<BTreeMap<String, Raised>>,
}

/// How often an alarm has been raised, and when last.
#[derive(Clone, Default)]
pub(crate) struct Raised {
    pub(crate) times: u64,
    pub(crate) last_us: u64,
}

/// The sending end.
pub(crate) struct EventLog {
    sender: Sender<Record>,
    tally: Arc<Tally>,
}

impl EventLog {
    pub(crate) fn open(folder: &Path, node: &str) -> Result<(Self, Writer), Error> {
        let (sender, receiver) = mpsc::channel();
        let (events, progress) = (Series::events(folder), Series::progress(folder));
        let tally = Arc::<Tally>::default();
        let (lines, node) = (Lines::start(node)?, node.into());
        Ok((Self { sender, tally: tally.clone() }, Writer { receiver, tally, node, events, progress, lines }))
    }

    pub(crate) fn event(&self, event: Event) {
        let at_us = clock::wall();
        if let Event::Alarm { kind, .. } = &event {
            let mut alarms = lock(&self.tally.alarms);
            let raised = alarms.entry(kind.clone()).or_default();
            *raised = Raised { times: raised.times + 1, last_us: at_us };
        }
        let limit = if floods(&event) { QUEUED / 2 } else { QUEUED };
        if !self.queue(Record::Event { at_us, event }, limit) {
            self.tally.dropped.fetch_add(1, Relaxed);
        }
    }

    /// A line for the tracing log alone.
    pub(crate) fn log(&self, kind: &'static str, text: String) {
        self.queue(Record::Log { kind, text }, QUEUED / 2);
    }

    pub(crate) fn alarms(&self) -> BTreeMap<String, Raised> {
        lock(&self.tally.alarms).clone()
    }

    pub(crate) fn dropped(&self) -> u64 {
        self.tally.dropped.load(Relaxed)
    }

    /// Ends the writer once it has written what is queued.
    pub(crate) fn stop(&self) {
        self.queue(Record::Stop, usize::MAX);
    }

    fn queue(&self, record: Record, limit: usize) -> bool {
        let spend = |queued| (queued < limit).then_some(queued + 1);
        self.tally.queued.try_update(Relaxed, Relaxed, spend).is_ok() && self.sender.send(record).is_ok()
    }
}

fn floods(event: &Event) -> bool {
    match event {
        Event::Reported { what, .. } => !matches!(**what, Event::Named { .. }),
        event => matches!(event, Event::Refused { .. } | Event::Progress { .. }),
    }
}

/// Whether an event is worth a sync of its own. The others are synced with the next that is.
fn lasting(event: &Event) -> bool {
    matches!(
        event,
        Event::Named { .. }
            | Event::Suspected { .. }
            | Event::Expired { .. }
            | Event::Voided { .. }
            | Event::Takeover { .. }
            | Event::Topology { .. }
    )
}

#[derive(Serialize)]
struct Line<'a> {
    at_us: u64,
    node: &'a str,
    #[serde(flatten)]
    event: &'a Event,
}

pub(crate) struct Writer {
    receiver: Receiver<Record>,
    tally: Arc<Tally>,
    node: String,
    events: Series,
    /// Apart from the events, which its bulk would push out.
    progress: Series,
    lines: Lines,
}

impl Writer {
    /// Opens the event log now, and not at the first event.
    pub(crate) fn open(&mut self) -> Result<(), Error> {
        self.events.newest().map(drop)
    }

    pub(crate) fn run(mut self) {
        while let Ok(record) = self.receiver.recv() {
            self.tally.queued.fetch_sub(1, Relaxed);
            match record {
                Record::Event { at_us, event } => self.event(at_us, &event),
                Record::Log { kind, text } => self.lines.log(kind, false, &text),
                Record::Stop => return,
            }
        }
    }

    fn event(&mut self, at_us: u64, event: &Event) {
        let line = serde_json::to_string(&Line { at_us, node: &self.node, event }).expect("events encode");
        let is_progress = matches!(event, Event::Progress { .. });
        let series = if is_progress { &mut self.progress } else { &mut self.events };
        if let Err(error) = series.append((line + "\n").as_bytes(), lasting(event)) {
            self.tally.dropped.fetch_add(1, Relaxed);
            self.lines.log("event_log", true, &format!("cannot write {error}"));
        }
        if !is_progress {
            let fields = serde_json::to_value(event).expect("events encode");
            let kind = fields.get("kind").or(fields.get("event")).and_then(|kind| kind.as_str());
            // Another node chose some of these words, and must not start a line of its own.
            let text = event.to_string().replace(char::is_control, " ");
            self.lines.log(kind.unwrap_or_default(), !matches!(event, Event::Topology { .. }), &text);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::folder::EVENTS;

    #[test]
    fn a_flood_of_refusals_leaves_room_for_a_naming() {
        let folder = tempfile::tempdir().unwrap();
        let (log, writer) = EventLog::open(folder.path(), "n").unwrap();
        (0..QUEUED as u64).for_each(|seq| log.event(Event::Refused { stream: "s".into(), seq }));
        log.event(Event::Named { relay: "liar".into(), proof: None });
        log.stop();
        writer.run();
        assert_eq!(log.dropped(), QUEUED as u64 / 2);
        assert!(fs::read_to_string(folder.path().join(EVENTS)).unwrap().contains("liar"));
    }
}
