//! Liars that abuse the words of flow control.

use std::{collections::BTreeMap, time::Duration};

use rankcast_carry::{Decline, Parcel, Word};
use rankcast_topology::StreamId;
use rankcast_wire::{Action, Outbox, Time, Topic, flow::FeedEnd};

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
            let (word, retraction) = words(script.liar.says);
            out.actions.retain(|action| match action {
                Action::Message { link, topic: Topic::Feed, .. } => !is_victim(*link),
                Action::Frames { link, frames, .. } if is_victim(*link) && matches!(word, Word::Ended(_)) => {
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
                let bytes = if *is_retracted { retraction } else { word }.bytes();
                for &link in relay.up.iter().filter(|&&link| is_victim(link)) {
                    out.send_bytes(link, Topic::Feed, bytes.clone());
                }
            }
        }
    }
}

/// A word, and the one that takes it back.
fn words(says: FalseWord) -> (Word, Word) {
    let why = match says {
        FalseWord::NoTime => FeedEnd::NoTime,
        FalseWord::NoRoom => FeedEnd::NoRoom,
        FalseWord::Backlog => FeedEnd::Backlog,
        FalseWord::Declined => FeedEnd::Declined,
        FalseWord::Unfed => FeedEnd::Unfed,
        FalseWord::Unable => return (Word::Declined(Some(Decline::Unable)), Word::Declined(None)),
    };
    (Word::Ended(Some(why)), Word::Ended(None))
}
