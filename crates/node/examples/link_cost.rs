//! What one link costs by itself: two real nodes on loopback, whose lanes only send and count.
//!
//! `cargo run --release -p rankcast-node --example link_cost`

use std::{num::NonZeroU8, sync::mpsc, time::Duration};

use bytes::Bytes;
use nix::time::{ClockId, clock_gettime};
use rankcast_node::{Config, Folder, Hooks, start};
use rankcast_protocol::{Input, Machine, Output};
use rankcast_topology::{LinkId, Sample};
use rankcast_wire::{Lane, Time, Topic};

const RUN: Duration = Duration::from_secs(3);

/// A flight every `gap_us`: a message of `bytes`, or else `frames` of that size.
#[derive(Clone, Copy)]
struct Load {
    name: &'static str,
    gap_us: u64,
    frames: usize,
    bytes: usize,
}

const LOADS: [Load; 3] = [
    Load { name: "one frame every 10 ms", gap_us: 10_000, frames: 1, bytes: 1_400 },
    Load { name: "600,000 frames a second", gap_us: 333, frames: 200, bytes: 1_400 },
    Load { name: "100 MB of messages a second", gap_us: 2_000, frames: 0, bytes: 200_000 },
];

struct End {
    load: Load,
    sends: bool,
    link: Option<LinkId>,
    next: Option<Time>,
    end: Time,
    waits: Vec<u64>,
    done: mpsc::Sender<String>,
}

impl Machine for End {
    fn handle(&mut self, input: Input, out: &mut Output) {
        let now = out.io.now;
        let wait = |bytes: &Bytes| now.0 - u64::from_be_bytes(*bytes.first_chunk().unwrap());
        match (input, self.link) {
            (Input::Link { link, up: true }, _) => {
                (self.link, self.end) = (Some(link), now + RUN);
                self.next = Some(if self.sends { now } else { self.end });
            }
            (Input::Frames { frames, .. }, _) => self.waits.extend(frames.iter().map(wait)),
            (Input::Message { bytes, .. }, _) => self.waits.push(wait(&bytes)),
            (Input::Tick, Some(_)) if now >= self.end => self.report(),
            (Input::Tick, Some(link)) => self.send(link, out),
            _ => {}
        }
    }

    fn deadline(&self) -> Option<Time> {
        self.next
    }
}

impl End {
    fn send(&mut self, link: LinkId, out: &mut Output) {
        let mut bytes = vec![0; self.load.bytes];
        bytes[..8].copy_from_slice(&out.io.now.0.to_be_bytes());
        match self.load.frames {
            0 => out.io.send_bytes(link, Topic::Log, bytes.into()),
            frames => out.io.frames(link, vec![bytes.into(); frames]),
        }
        self.next = self.next.map(|at| Time(at.0 + self.load.gap_us));
    }

    fn report(&mut self) {
        let cpu = Duration::from(clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).unwrap());
        let side = if self.sends { "sender" } else { "receiver" };
        let mut line = format!("{side}: {:.1}% of a core", 100.0 * cpu.div_duration_f64(RUN));
        self.waits.sort();
        if let count @ 1.. = self.waits.len() {
            let (median, tail) = (self.waits[count / 2], self.waits[count * 99 / 100]);
            line += &format!(", {count} arrived, median {median} µs, p99 {tail} µs");
        }
        self.next = None;
        self.done.send(line).unwrap();
    }
}

fn main() {
    let mesh = Sample::new().stream("s", &["r"]).receiver("x", &["r"]).mesh();
    for load in LOADS {
        let (root, (done, lines)) = (tempfile::tempdir().unwrap(), mpsc::channel());
        let _nodes = ["r", "x"].map(|name| {
            let config = Config { threads: NonZeroU8::new(1), ..Config::new(name) };
            let folder = Folder::create(root.path().join(name), &config, &Sample::key(name), &mesh).unwrap();
            let (done, sends) = (done.clone(), name == "r");
            let end = move || End {
                load,
                sends,
                link: None,
                next: None,
                end: Time(0),
                waits: vec![],
                done: done.clone(),
            };
            let machine = Box::new(move |_: &_, lane, real| -> Box<dyn Machine> {
                if matches!(lane, Lane::Stream(_)) { Box::new(end()) } else { real }
            });
            start(folder, Hooks { machine: Some(machine), ..Hooks::default() }).unwrap()
        });
        println!("{}", load.name);
        lines.iter().take(2).for_each(|line| println!("  {line}"));
    }
}
