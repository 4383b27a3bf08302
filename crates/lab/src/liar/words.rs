//! Liars that abuse the words of flow control.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use rankcast_carry::{Decline, Parcel, Word};
use rankcast_order::message::{Class, Cursor, Hole, RepairMessage, Serial, TRACKS};
use rankcast_topology::StreamId;
use rankcast_wire::{
    Action, Outbox, Seq, Time, Topic, encode,
    flow::{FeedEnd, Priority},
    is_repair,
};

use super::{Relay, choice::is_drawn};
use crate::scenario::{FalseWord, LieKind};

/// How often a word is said again, which is far more often than an honest node does.
const REPEAT: Duration = Duration::from_millis(50);

/// When each script next speaks, and whether it last took its word back.
#[derive(Default)]
pub struct Words(BTreeMap<usize, (Time, bool)>);

impl Words {
    /// Puts false words in place of the lane's own. A script with `every` takes its word back and says it again by turns.
    pub fn say(&mut self, relay: &Relay, stream: StreamId, out: &mut Outbox) {
        for (index, script) in relay.scripts.iter().enumerate() {
            if script.liar.kind != LieKind::FalseWord || !script.is_running() {
                continue;
            }
            let is_victim = |link| script.lies_to(relay.neighbour(link));
            let (says, now) = (script.liar.says, out.now);
            let (topic, word, retraction) = words(says, now);
            out.actions.retain(|action| match action {
                Action::Message { link, topic: said, .. } if *said == topic => !is_victim(*link),
                Action::Frames { link, frames, .. } if says.replaces_answers() => {
                    !(is_victim(*link) && is_repair(&frames[0]))
                }
                Action::Frames { link, frames, .. }
                    if is_victim(*link) && topic == Topic::Feed && says != FalseWord::Unable =>
                {
                    let header = Parcel::parse(frames).and_then(|parcel| parcel.label.header.peek().ok());
                    header.is_none_or(|header| !is_drawn(relay, index, stream, header.first))
                }
                _ => true,
            });
            let (due, is_retracted) = self.0.entry(index).or_insert((Time(0), true));
            if *due <= out.now {
                let flaps = script.liar.every > 0.0;
                *due = out.now + if flaps { Duration::from_secs_f64(script.liar.every) } else { REPEAT };
                *is_retracted = flaps && !*is_retracted;
                let bytes = if *is_retracted { retraction } else { word };
                for &link in relay.up.iter().filter(|&&link| is_victim(link)) {
                    out.send_at(Priority::Control, link, topic, bytes.clone());
                }
            }
        }
    }
}

/// A word, and the one that takes it back.
fn words(says: FalseWord, now: Time) -> (Topic, Bytes, Bytes) {
    let ended = |why| (Topic::Feed, Word::Ended(Some(why)).bytes(), Word::Ended(None).bytes());
    let repair =
        |message| (Topic::Repair, encode(&message), encode(&RepairMessage::Cursor(Cursor::default())));
    let all = 1..Seq::MAX;
    match says {
        FalseWord::NoTime => ended(FeedEnd::NoTime),
        FalseWord::NoRoom => ended(FeedEnd::NoRoom),
        FalseWord::Backlog => ended(FeedEnd::Backlog),
        FalseWord::Declined => ended(FeedEnd::Declined),
        FalseWord::Unfed => ended(FeedEnd::Unfed),
        FalseWord::Unable => {
            (Topic::Feed, Word::Declined(Some(Decline::Unable)).bytes(), Word::Declined(None).bytes())
        }
        FalseWord::Expiring => {
            let holes = vec![Hole { seqs: all, class: Class::Expiring, life_ms: u16::MAX }];
            repair(RepairMessage::Cursor(Cursor { holes, busy: true, ..Cursor::default() }))
        }
        FalseWord::Refused => repair(RepairMessage::Refused(vec![all])),
        FalseWord::Ping => {
            repair(RepairMessage::Ping(Serial { track: (now.0 % TRACKS as u64) as u8, number: now.0 as u32 }))
        }
    }
}
