//! One end of a link across a real line of undeclared capacity, with a feed and a backlog that takes all the room that is left.
//! It prints a row for each second. `scripts/shaped-lines.sh` runs two of them.
//!
//! `line_rate sender|receiver SENDER RECEIVER frames|messages FEED_MBIT SECONDS`

use std::{num::NonZeroU8, time::Duration};

use bytes::Bytes;
use rankcast_node::{Config, Folder, Hooks, start};
use rankcast_protocol::{Input, Machine, Output};
use rankcast_topology::{LinkId, Sample};
use rankcast_wire::{
    Lane, Outbox, Time, Topic, earliest,
    flow::{Priority, Room},
};

const FRAME_BYTES: usize = 1_400;
const FLIGHT_GAP: Duration = Duration::from_millis(50);
const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
struct End {
    sends: bool,
    is_framed: bool,
    flight_frames: usize,
    link: Option<LinkId>,
    flight_at: Option<Time>,
    backlog_at: Option<Time>,
    row_at: Option<Time>,
    /// How long this second's frames of the feed took, and the bytes of its backlog.
    waits: Vec<u64>,
    backlog_bytes: usize,
}

impl Machine for End {
    fn handle(&mut self, input: Input, out: &mut Output) {
        let now = out.io.now;
        match input {
            Input::Link { link, up } => {
                println!("link up={up}");
                let start = up.then_some(now);
                (self.link, self.row_at) = (up.then_some(link), start.map(|at| at + SECOND));
                [self.flight_at, self.backlog_at] = [start.filter(|_| self.sends); 2];
            }
            Input::Frames { frames, .. } => frames.iter().for_each(|frame| self.count(now, frame)),
            Input::Message { bytes, .. } => self.count(now, &bytes),
            _ => self.link.into_iter().for_each(|link| self.tick(link, &mut out.io)),
        }
    }

    fn deadline(&self) -> Option<Time> {
        earliest([self.flight_at, self.backlog_at, self.row_at])
    }
}

impl End {
    /// The feed begins with when it was sent, and the backlog with zeros.
    fn count(&mut self, now: Time, bytes: &[u8]) {
        match bytes.first_chunk().map_or(0, |&time| u64::from_be_bytes(time)) {
            0 => self.backlog_bytes += bytes.len(),
            sent => self.waits.push(now.0.saturating_sub(sent)),
        }
    }

    fn tick(&mut self, link: LinkId, out: &mut Outbox) {
        let now = out.now;
        if let Some(due) = self.flight_at.filter(|&at| at <= now) {
            out.frames(
                link,
                vec![Bytes::from(now.0.to_be_bytes().repeat(FRAME_BYTES / 8)); self.flight_frames],
            );
            self.flight_at = Some(due + FLIGHT_GAP);
        }
        if self.backlog_at.is_some_and(|at| at <= now) {
            self.backlog_at = Some(loop {
                match out.room(link, Priority::Backlog) {
                    // A cursor's credit would bound frames too.
                    Room::Now(_) if out.actions.len() > 2 => break now + Duration::from_millis(1),
                    Room::Now(_) if self.is_framed => {
                        out.frames_at(
                            Priority::Backlog,
                            link,
                            vec![Bytes::from_static(&[0; FRAME_BYTES]); 16],
                        );
                    }
                    Room::Now(_) => out.send_bytes(link, Topic::Repair, vec![0; 16 * FRAME_BYTES].into()),
                    Room::At(at) => break at,
                }
            });
        }
        if let Some(due) = self.row_at.filter(|&at| at <= now) {
            self.row_at = Some(due + SECOND);
            self.print(link, out);
        }
    }

    fn print(&mut self, link: LinkId, out: &Outbox) {
        let (mbit, mut waits) = (|bytes: usize| bytes as f64 * 8e-6, std::mem::take(&mut self.waits));
        if self.sends {
            return println!(
                "rate_mbit={:.2}",
                out.path(link).rate.map_or(f64::INFINITY, |rate| mbit(rate as usize))
            );
        }
        waits.sort();
        let (tail, backlog) = (
            waits.get(waits.len() * 99 / 100).unwrap_or(&0) / 1_000,
            std::mem::take(&mut self.backlog_bytes),
        );
        println!(
            "feed_mbit={:.2} feed_p99_ms={tail} backlog_mbit={:.2}",
            mbit(waits.len() * FRAME_BYTES),
            mbit(backlog)
        );
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [role, sender, receiver, carriage, feed_mbit, seconds] =
        &Vec::from_iter(std::env::args().skip(1))[..]
    else {
        return Err(
            "usage: line_rate sender|receiver SENDER RECEIVER frames|messages FEED_MBIT SECONDS".into()
        );
    };
    let mut sample = Sample::new().stream("s", &["r"]).receiver("x", &["r"]);
    for (name, address) in [("r", sender), ("x", receiver)] {
        let address = address.parse()?;
        sample
            .draft
            .nodes
            .iter_mut()
            .filter(|node| node.name == name)
            .for_each(|node| node.address = Some(address));
    }
    let flight_frames = (feed_mbit.parse::<f64>()? * 125e3 * FLIGHT_GAP.as_secs_f64()) as usize / FRAME_BYTES;
    let end =
        End { sends: role == "sender", is_framed: carriage == "frames", flight_frames, ..End::default() };
    let (name, root) = (if end.sends { "r" } else { "x" }, tempfile::tempdir()?);
    let config = Config { threads: NonZeroU8::new(1), ..Config::new(name) };
    let folder = Folder::create(root.path().join(name), &config, &Sample::key(name), &sample.mesh())?;
    let machine = Box::new(move |_: &_, lane, real| -> Box<dyn Machine> {
        if matches!(lane, Lane::Stream(_)) { Box::new(end.clone()) } else { real }
    });
    let _node = start(folder, Hooks { machine: Some(machine), ..Hooks::default() })?;
    std::thread::sleep(Duration::from_secs(seconds.parse()?));
    Ok(())
}
