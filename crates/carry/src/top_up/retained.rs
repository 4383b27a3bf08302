//! The parent's side: parcels that it keeps for a moment, and each child's quota.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use rankcast_plan::TopUps;
use rankcast_topology::LinkId;
use rankcast_wire::{Counter, Outbox, Time};

use crate::format::{FRAME_HEAD_BYTES, FrameSet, Head, Kind};

/// How long a parcel may wait in a link's queue beyond [`TopUps::queue`], before the link sheds it.
const QUEUED: Duration = Duration::from_millis(100);
/// The frames that a child may save up its quota for: the largest flight.
const MOST_SAVED: usize = 800;

/// The parcels that children may still ask about. They are as many as the source signs in that time.
#[derive(Debug, Default)]
pub struct Retained {
    children: BTreeMap<LinkId, Child>,
}

#[derive(Debug, Default)]
struct Child {
    /// Oldest first.
    parcels: VecDeque<Kept>,
    /// The frames that must be sent before its whole quota is there again.
    owed: usize,
}

#[derive(Debug)]
struct Kept {
    serial: u32,
    frames: Vec<Bytes>,
    top_ups: TopUps,
    until: Time,
    /// The first round that may be answered, and from when. Requests come in several copies, and pile up in a stall.
    next: (u8, Time),
}

impl Retained {
    /// Keeps the frames of a parcel that has just been sent. Any others are ignored.
    pub fn keep(&mut self, link: LinkId, top_ups: TopUps, frames: &[Bytes], now: Time) {
        let head = frames.first().and_then(|frame| Head::parse(frame));
        let Some(Head { serial, .. }) = head.filter(|head| head.kind != Kind::Request) else { return };
        let child = self.children.entry(link).or_default();
        child.owed = child.owed.saturating_sub(frames.len());
        let until = now + QUEUED + top_ups.queue + top_ups.patience();
        child.parcels.push_back(Kept { serial, frames: frames.to_vec(), top_ups, until, next: (0, now) });
    }

    /// Lets go of the parcels that nobody can be waiting for.
    pub fn sweep(&mut self, now: Time) {
        for child in self.children.values_mut() {
            while child.parcels.pop_front_if(|kept| kept.until <= now).is_some() {}
        }
    }

    /// Takes the requests out of a link's frames, and answers them.
    pub fn answer(&mut self, link: LinkId, frames: &mut Vec<Bytes>, out: &mut Outbox) {
        let is_request = |frame: &mut Bytes| {
            Head::parse(frame).is_some_and(|head| (head.kind, head.generation) == (Kind::Request, 0))
        };
        for request in frames.extract_if(.., is_request) {
            let answer = self.children.get_mut(&link).and_then(|child| child.answer(&request, out));
            if let Some(frames) = answer.filter(|frames| !frames.is_empty()) {
                out.count(Counter::TopUpBytesSent, frames.iter().map(|frame| frame.len() as u64).sum());
                out.frames(link, frames);
            }
        }
    }
}

impl Child {
    fn answer(&mut self, request: &[u8], out: &mut Outbox) -> Option<Vec<Bytes>> {
        let Head { serial, index: round, .. } = Head::parse(request)?;
        let kept = self.parcels.iter_mut().rfind(|kept| kept.serial == serial)?;
        if !(kept.next.0..TopUps::ROUNDS).contains(&round) || out.now < kept.next.1 {
            return None;
        }
        kept.next = (round + 1, out.now + kept.top_ups.round / 2);
        let Some(came) = FrameSet::parse(&request[FRAME_HEAD_BYTES..]) else {
            out.count(Counter::Malformed, 1);
            return None;
        };
        let lacks = |frame: &&Bytes| {
            Head::parse(frame).is_some_and(|head| !came.contains(head, &frame[FRAME_HEAD_BYTES..]))
        };
        let lacking: Vec<_> = kept.frames.iter().filter(lacks).collect();
        let allowed = MOST_SAVED - self.owed.div_ceil(TopUps::QUOTA);
        out.count(Counter::TopUpsOverQuota, u64::from(lacking.len() > allowed));
        let count = lacking.len().max(kept.top_ups.copies(round)).min(allowed);
        let frames: Vec<_> = lacking.into_iter().cycle().take(count).cloned().collect();
        self.owed += TopUps::QUOTA * frames.len();
        Some(frames)
    }
}
