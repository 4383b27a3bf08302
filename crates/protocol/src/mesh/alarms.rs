//! The alarms that no monitor is known to have. They are kept on disk, so that the node's next run tells them.

use std::collections::{BTreeMap, btree_map::Entry};

use rankcast_wire::{Event, Outbox, Time, disk::Op};

use super::{progress::is_word, store};

/// Each kind has a file, so that a new alarm cannot replace those that have yet to be loaded.
pub const FILE_PREFIX: &str = "alarm-";

struct Unconfirmed {
    raised: Time,
    /// When a word first took it toward a monitor that had called since.
    sent: Option<Time>,
}

#[derive(Default)]
pub struct Alarms(BTreeMap<String, Unconfirmed>);

impl Alarms {
    /// Only the first of a kind is written, as some come in floods.
    pub fn raise(&mut self, event: &Event, out: &mut Outbox) {
        let Event::Alarm { kind, .. } = event else { return };
        if is_word(kind) && self.0.insert(kind.clone(), Unconfirmed { raised: out.now, sent: None }).is_none()
        {
            let bytes = serde_json::to_vec(event).expect("an event always encodes").into();
            store::try_to(Op::Replace { file: file(kind), bytes }, out);
        }
    }

    /// Takes a file of an earlier run. Returns its alarm, unless this run has raised that kind too.
    pub fn load(&mut self, name: &str, bytes: &[u8], now: Time) -> Option<Option<Event>> {
        let event = serde_json::from_slice(bytes).ok()?;
        let Event::Alarm { kind, .. } = &event else { return None };
        let entry = (file(kind) == name).then(|| self.0.entry(kind.clone()))?;
        let Entry::Vacant(entry) = entry else { return Some(None) };
        entry.insert(Unconfirmed { raised: now, sent: None });
        Some(Some(event))
    }

    /// A word has left the node. A monitor that `called` both before and after such a word was there to hear it.
    pub fn sent(&mut self, called: Time, out: &mut Outbox) {
        self.0.retain(|kind, alarm| {
            let heard = alarm.sent.is_some_and(|sent| sent < called);
            if heard {
                store::try_to(Op::Remove { file: file(kind) }, out);
            } else if alarm.raised <= called {
                alarm.sent.get_or_insert(out.now);
            }
            !heard
        });
    }
}

fn file(kind: &str) -> String {
    format!("{FILE_PREFIX}{kind}")
}
