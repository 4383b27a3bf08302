//! Which calls may hold offers that an answer has ruled out.
//!
//! A whole `Publish` call may be stalled on its way, offers and all. Nothing shows whether it was made before an
//! answer about its publisher or after. So once that answer is given, only a newer connection may open the call.
//! The asker's own connection keeps its calls in order, so its later ones may too.

use std::{collections::BTreeMap, time::Duration};

use tokio::time::Instant;

/// Ids are remembered in two generations of this many, which take about 5 MB in all.
const GENERATION_IDS: usize = 16_384;
/// No generation is forgotten sooner after it filled. It is longer than a publisher takes from connecting to opening
/// its call over a satellite, and less than clients allow for a question.
const GENERATION_TIME: Duration = Duration::from_secs(4);

/// A place in the order in which connections, calls and questions came. A connection goes by its own.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub struct Turn(u64);

#[derive(Default)]
pub struct Bars {
    latest: Turn,
    for_all: Bar,
    /// The end of the latest takeover. It bars only offers that may have been sent before their call opened.
    took_over: Bar,
    recent: BTreeMap<String, Bar>,
    older: BTreeMap<String, Bar>,
    /// When `older` filled.
    filled: Option<(Turn, Instant)>,
    /// Any id may have been asked about until then.
    forgotten: Turn,
}

#[derive(Clone, Copy, Default)]
struct Bar {
    asked: Turn,
    /// The asker's connection, unless an earlier question has barred it.
    spared: Option<Turn>,
}

impl Bars {
    pub fn next_turn(&mut self) -> Turn {
        self.latest.0 += 1;
        self.latest
    }

    /// Until when a question about this publisher must wait for room.
    pub fn full_until(&self, publisher: &str) -> Option<Instant> {
        let until = self.filled.map(|(_, time)| time + GENERATION_TIME);
        until.filter(|&until| !self.has_room(publisher) && Instant::now() < until)
    }

    /// Bars every call that has been made so far for this publisher, or with `None`, for any.
    pub fn bar(&mut self, publisher: Option<&str>, asker: Turn) {
        let earlier = publisher.map_or(self.for_all, |id| self.of(id));
        let bar = Bar { asked: self.next_turn(), spared: (!earlier.holds_for(asker)).then_some(asker) };
        let Some(id) = publisher else {
            self.for_all = bar;
            return;
        };
        if !self.has_room(id) {
            self.older = std::mem::take(&mut self.recent);
            let dropped = self.filled.replace((bar.asked, Instant::now()));
            self.forgotten = dropped.map_or(Turn(0), |(turn, _)| turn);
        }
        self.recent.insert(id.into(), bar);
    }

    pub fn finish_takeover(&mut self, asker: Option<Turn>) {
        let spared = asker.filter(|&asker| !self.took_over.holds_for(asker));
        self.took_over = Bar { asked: self.next_turn(), spared };
    }

    /// Whether a call that came at `began` may have been made before the latest takeover was done.
    pub fn may_predate_takeover(&self, connection: Turn, began: Turn) -> bool {
        began < self.took_over.asked || self.took_over.holds_for(connection)
    }

    /// Whether no call on this connection may ever open for the publisher.
    pub fn is_connection_barred(&self, publisher: &str, connection: Turn) -> bool {
        connection < self.forgotten
            || self.for_all.holds_for(connection)
            || self.of(publisher).holds_for(connection)
    }

    /// Whether a question that concerns the publisher has come since then.
    pub fn is_asked_since(&self, publisher: &str, turn: Turn) -> bool {
        turn < self.for_all.asked || turn < self.of(publisher).asked
    }

    fn of(&self, publisher: &str) -> Bar {
        self.recent.get(publisher).or_else(|| self.older.get(publisher)).copied().unwrap_or_default()
    }

    fn has_room(&self, publisher: &str) -> bool {
        self.recent.len() < GENERATION_IDS || self.recent.contains_key(publisher)
    }
}

impl Bar {
    fn holds_for(self, connection: Turn) -> bool {
        connection < self.asked && self.spared != Some(connection)
    }
}
