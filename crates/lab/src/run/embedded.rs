//! A receiver and its recorder in one process, as an application that embeds it, on cores of their own.

use std::{
    fs,
    io::{self, Write},
    num::NonZeroUsize,
    path::Path,
    task::{Context, Poll, Waker},
};

use anyhow::{Result, ensure};
use rankcast_embed::{Event, Feed, Start};
use rankcast_node::{Folder, Hooks, Node};
use rankcast_topology::Role;
use rustix::thread::{Pid, sched_setaffinity};
use serde::{Deserialize, Serialize};

use super::{child::Word, clock::Clock};
use crate::{
    cores,
    records::{Received, Stamped},
    scenario::{Action, Scenario},
    sim::got,
};

/// Nodes share one pipe, which keeps writes of up to 4,096 bytes whole. This leaves room for a last line.
const WRITE_BYTES: usize = 3_500;

/// What one embedded receiver records, and where it runs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Embedding {
    /// Its place in the scenario.
    receiver: usize,
    /// The streams that it takes, each with its place in the scenario.
    streams: Vec<(usize, String)>,
    cores: Vec<usize>,
}

impl Embedding {
    /// For the node of this name, if it is a receiver.
    pub fn new(scenario: &Scenario, name: &str, cores: NonZeroUsize) -> Result<Option<Self>> {
        let pauses = scenario
            .faults
            .iter()
            .all(|fault| matches!(fault.action, Action::Pause { .. } | Action::Resume { .. }));
        ensure!(pauses, "--embed is for measuring, and takes no faults but pauses");
        let prompt = scenario.nodes.iter().all(|node| node.slow_readers.is_empty());
        ensure!(prompt, "--embed is for measuring, and takes no slow readers");
        let receivers = scenario.nodes.iter().enumerate().filter(|(_, node)| node.role == Role::Receiver);
        let Some((turn, (receiver, node))) = receivers.enumerate().find(|(_, (_, node))| node.name == name)
        else {
            return Ok(None);
        };
        let own: Vec<_> = cores::from_last()?.skip(turn * cores.get()).take(cores.get()).collect();
        ensure!(
            own.len() == cores.get(),
            "too few cores to give each receiver {cores}: lower --embed or --receivers"
        );
        let taken = scenario.streams.iter().enumerate().filter(|(_, stream)| node.takes(stream));
        Ok(Some(Self {
            receiver,
            streams: taken.map(|(at, stream)| (at, stream.name.clone())).collect(),
            cores: own,
        }))
    }

    /// Moves every thread of the lab off this receiver's cores, and with them the nodes that it starts later.
    pub fn clear_cores(&self) -> Result<()> {
        let others = cores::all_but(&self.cores)?;
        ensure!(others.count() > 0, "no core is left for the other nodes: lower --embed or --receivers");
        for task in fs::read_dir("/proc/self/task")? {
            let thread = Pid::from_raw(task?.file_name().to_string_lossy().parse()?);
            // It fails only for a thread that has just ended.
            _ = sched_setaffinity(thread, &others);
        }
        Ok(())
    }

    /// Moves to its cores, starts the node there, and subscribes from the first batch.
    pub fn start(&self, folder: &Path, hooks: Hooks) -> Result<(Node, Feed)> {
        sched_setaffinity(None, &cores::only(&self.cores))?;
        let node = rankcast_node::start(Folder::open(folder)?, hooks)?;
        let start = Start::At { deployment: node.handle().mesh().deployment, next: 1 };
        let feed = Feed::new(&node.handle(), self.streams.iter().map(|(_, name)| (&name[..], start)))?;
        Ok((node, feed))
    }

    /// The place in the scenario of an event's stream.
    pub fn place(&self, event: &Event) -> Option<usize> {
        self.streams.iter().find(|(_, name)| *name == *event.stream).map(|&(place, _)| place)
    }

    /// Runs the node, and gives word of all that it delivers.
    pub fn run(&self, folder: &Path, hooks: Hooks) -> Result<()> {
        let (_node, mut feed) = self.start(folder, hooks)?;
        let (clock, mut lines) = (Clock::new(rankcast_node::wall() as _), Vec::new());
        loop {
            let ready =
                (lines.len() < WRITE_BYTES).then(|| feed.poll_recv(&mut Context::from_waker(Waker::noop())));
            let event = if let Some(Poll::Ready(event)) = ready {
                event?
            } else {
                io::stdout().write_all(&lines)?;
                lines.clear();
                feed.recv()?
            };
            if let Some(stream) = self.place(&event) {
                let line = Stamped {
                    at: clock.now(),
                    what: Received { stream, reader: 0, got: got(&event.delivery) },
                };
                serde_json::to_writer(&mut lines, &Word::Received(self.receiver, line))?;
                lines.push(b'\n');
            }
        }
    }
}
