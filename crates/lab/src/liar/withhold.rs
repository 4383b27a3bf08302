//! Liars that alter nothing, and drop or delay.

use std::{collections::VecDeque, time::Duration};

use rankcast_carry::{ExtractParcel, Parcel};
use rankcast_order::{
    frames::join,
    message::{HeadMessage, RepairMessage},
};
use rankcast_topology::StreamId;
use rankcast_wire::{Action, Outbox, Seq, Time, Topic, decode};

use super::{Relay, Script, choice::is_drawn};
use crate::scenario::LieKind;

/// The most that a lane holds back. Beyond it, traffic is lost.
const MAX_HELD_BYTES: usize = 256 << 20;
/// How often a lane that holds traffic looks whether its script has ended.
const POLL: Duration = Duration::from_millis(20);

/// Drops what each script leaves out. Plans and reports go on.
pub fn drop_data(relay: &Relay, stream: StreamId, actions: &mut Vec<Action>, now: Time) {
    for (index, script) in relay.scripts.iter().enumerate() {
        let kind = script.liar.kind;
        if matches!(kind, LieKind::Drop | LieKind::Omit) && script.is_running() {
            let dropped = |action: &Action| {
                let other = || if kind == LieKind::Drop { repaired(action) } else { word(action, now) };
                is_for_victim(relay, script, action)
                    && live(action)
                        .or_else(other)
                        .is_some_and(|it| is_drawn(relay, index, stream, it) && script.log.claim())
            };
            actions.retain(|action| !dropped(action));
        }
    }
}

/// The first number of the flight that an action feeds.
fn live(action: &Action) -> Option<Seq> {
    let Action::Frames { frames, .. } = action else { return None };
    let header = match ExtractParcel::parse(frames) {
        Some(parcel) => parcel.signed.header,
        None => Parcel::parse(frames)?.label.header,
    };
    Some(header.peek().ok()?.first)
}

/// The same for one that repairs it.
fn repaired(action: &Action) -> Option<Seq> {
    let message = match action {
        Action::Frames { frames, .. } => decode(&join(frames)?.bytes)?,
        Action::Message { topic: Topic::Repair, bytes, .. } => decode(bytes)?,
        _ => return None,
    };
    let RepairMessage::Batches { header, .. } = message else { return None };
    Some(header.peek().ok()?.first)
}

/// What a heartbeat or a denial is drawn by. Colluders leave out the same heartbeats, and each denial has a new chance.
fn word(action: &Action, now: Time) -> Option<u64> {
    let Action::Message { topic: Topic::Head, bytes, .. } = action else { return None };
    match decode(bytes)? {
        HeadMessage::Beat { head, .. } => Some(head.peek().ok()?.serial),
        HeadMessage::Denial(_) => Some(now.0),
        _ => None,
    }
}

fn is_for_victim(relay: &Relay, script: &Script, action: &Action) -> bool {
    matches!(action, Action::Frames { link, .. } | Action::Message { link, .. } if script.lies_to(relay.neighbour(*link)))
}

fn size(action: &Action) -> usize {
    match action {
        Action::Frames { frames, .. } => frames.iter().map(|frame| frame.len()).sum(),
        Action::Message { bytes, .. } => bytes.len(),
        _ => 0,
    }
}

/// What a lane is holding back, with when each is due.
#[derive(Default)]
pub struct Held {
    actions: VecDeque<(Time, Action)>,
    bytes: usize,
    next_look: Time,
}

impl Held {
    pub fn delay(&mut self, relay: &Relay, out: &mut Outbox) {
        let delaying = |script: &&Script| script.liar.kind == LieKind::Delay && script.is_running();
        let script = relay.scripts.iter().find(delaying);
        if let Some(script) = script {
            let due = out.now + Duration::from_secs_f64(script.liar.delay);
            for action in out.actions.extract_if(.., |action| is_for_victim(relay, script, action)) {
                if self.bytes < MAX_HELD_BYTES {
                    self.bytes += size(&action);
                    self.actions.push_back((due, action));
                }
            }
        }
        let mut released = Vec::new();
        while let Some((_, action)) =
            self.actions.pop_front_if(|(due, _)| script.is_none() || *due <= out.now)
        {
            self.bytes -= size(&action);
            released.push(action);
        }
        out.actions.splice(..0, released);
        self.next_look = out.now + POLL;
    }

    pub fn deadline(&self) -> Option<Time> {
        self.actions.front().map(|(due, _)| self.next_look.min(*due))
    }
}
