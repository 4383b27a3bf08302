//! Liars that alter nothing, and drop or delay.

use std::{collections::VecDeque, time::Duration};

use rankcast_carry::{ExtractParcel, Parcel};
use rankcast_order::{frames::join, message::RepairMessage};
use rankcast_topology::StreamId;
use rankcast_wire::{Action, Outbox, Seq, Time, Topic, decode};

use super::{Relay, Script, choice::is_drawn};
use crate::scenario::LieKind;

/// The most that a lane holds back. Beyond it, traffic is lost.
const MAX_HELD_BYTES: usize = 256 << 20;
/// How often a lane that holds traffic looks whether its script has ended.
const POLL: Duration = Duration::from_millis(20);

/// Drops live traffic and repairs, a flight at a time. Heads, plans and reports go on.
pub fn drop_data(relay: &Relay, stream: StreamId, actions: &mut Vec<Action>) {
    for (index, script) in relay.scripts.iter().enumerate() {
        if script.liar.kind == LieKind::Drop && script.is_running() {
            let dropped = |action: &Action| {
                is_for_victim(relay, script, action)
                    && flight(action)
                        .is_some_and(|seq| is_drawn(relay, index, stream, seq) && script.log.claim())
            };
            actions.retain(|action| !dropped(action));
        }
    }
}

/// The first number of the flight that an action carries data of.
fn flight(action: &Action) -> Option<Seq> {
    let repair = |bytes: &[u8]| match decode(bytes)? {
        RepairMessage::Batches { header, .. } => Some(header),
        _ => None,
    };
    let header = match action {
        Action::Frames { frames, .. } => match join(frames) {
            Some(joined) => repair(&joined.bytes)?,
            None => match ExtractParcel::parse(frames) {
                Some(parcel) => parcel.signed.header,
                None => Parcel::parse(frames)?.label.header,
            },
        },
        Action::Message { topic: Topic::Repair, bytes, .. } => repair(bytes)?,
        _ => return None,
    };
    Some(header.peek().ok()?.first)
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
