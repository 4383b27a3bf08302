//! The child's side: which of one link's parcels lack frames, and when to ask for those.

use std::collections::BTreeMap;

use rankcast_plan::TopUps;
use rankcast_topology::LinkId;
use rankcast_wire::{Counter, Outbox, Time};

use crate::format::{Frame, FrameSet, Newest};

/// Enough for every round of two parcels. Beyond that, no parent can make a child send more frames than it did.
const MOST_OWED: usize = 640;

/// More parcels than this in a row were not taken by a burst, but by an outage or an overload. Repair is for those.
const MOST_SKIPPED: usize = 8;
/// Only so many parcels can be asked for within [`MOST_OWED`].
const MAX_PARTIAL: usize = MOST_OWED;

/// The parcels from one link that are not whole.
#[derive(Debug, Default)]
pub struct Asking {
    parcels: BTreeMap<u32, Partial>,
    /// When the last frame of any parcel came, and its serial.
    heard: (Time, u32),
    newest: Newest,
    /// The copies of requests that frames from the parent have not yet paid for, one for one.
    owed: usize,
}

#[derive(Debug)]
struct Partial {
    top_ups: TopUps,
    came: FrameSet,
    heard: Time,
    /// Whether its last frame has come, or another parcel's. Otherwise its sender may only have stalled.
    over: bool,
    /// When it was last asked for, unless a frame has come since.
    asked: Option<Time>,
    rounds: u8,
}

impl Asking {
    /// Notes a frame that has come.
    pub fn hear(&mut self, Frame { head, body }: &Frame, top_ups: TopUps, now: Time) {
        self.owed = self.owed.saturating_sub(1);
        let (_, before) = std::mem::replace(&mut self.heard, (now, head.serial));
        if before != head.serial {
            self.end(before);
            let skipped = Some(self.newest.pass(head.serial)).filter(|skipped| skipped.len() <= MOST_SKIPPED);
            for serial in skipped.into_iter().flatten() {
                self.partial(serial, top_ups, now);
                self.end(serial);
            }
        }
        if let Some(partial) = self.partial(head.serial, top_ups, now) {
            partial.came.insert(*head, body);
            (partial.heard, partial.asked) = (now, None);
        }
    }

    fn partial(&mut self, serial: u32, top_ups: TopUps, heard: Time) -> Option<&mut Partial> {
        if self.parcels.len() < MAX_PARTIAL {
            let came = FrameSet::default();
            self.parcels.entry(serial).or_insert(Partial {
                top_ups,
                came,
                heard,
                over: false,
                asked: None,
                rounds: 0,
            });
        }
        self.parcels.get_mut(&serial)
    }

    /// Notes that a parcel has been sent to its end.
    pub fn end(&mut self, serial: u32) {
        self.parcels.entry(serial).and_modify(|partial| partial.over = true);
    }

    /// Notes that no more of a parcel is wanted.
    pub fn forget(&mut self, serial: u32) {
        self.parcels.remove(&serial);
    }

    /// Sends the requests that are due.
    pub fn tick(&mut self, link: LinkId, out: &mut Outbox) {
        for (&serial, partial) in &mut self.parcels {
            if partial.due(self.heard.0) <= out.now {
                let request = partial.came.request(serial, partial.rounds);
                let copies = partial.top_ups.copies(partial.rounds);
                if self.owed + copies <= MOST_OWED {
                    self.owed += copies;
                    out.frames(link, vec![request; copies]);
                    out.count(Counter::TopUpsAsked, 1);
                }
                (partial.asked, partial.rounds) = (Some(out.now), partial.rounds + 1);
            }
        }
        self.parcels.retain(|_, partial| partial.rounds < TopUps::ROUNDS);
    }

    pub fn deadline(&self) -> Option<Time> {
        self.parcels.values().map(|partial| partial.due(self.heard.0)).min()
    }
}

impl Partial {
    fn due(&self, link_heard: Time) -> Time {
        let TopUps { pause, run, round, queue, .. } = self.top_ups;
        match self.asked {
            None if !self.over => self.heard + pause + run + TopUps::STALL,
            None if self.rounds == 0 => self.heard + pause,
            None => self.heard + pause + run,
            // While other frames keep coming, the answer may be queued behind them.
            Some(asked) => link_heard.clamp(asked, asked + queue) + round + run,
        }
    }
}
