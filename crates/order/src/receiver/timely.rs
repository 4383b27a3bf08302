//! Which batches a timely subscription no longer takes.

use std::time::Duration;

use rankcast_wire::{
    Outbox, Seq, Time,
    api::{Answer, Reply},
};

use super::cursor::Cursor;
use crate::{
    fetch::{ASK_LIFE, Fetcher},
    routes::Routes,
};

/// A reader has this long for a batch that was outlived on its way.
const TO_READ: Duration = Duration::from_secs(1);
/// Whoever holds outlived batches subscribes again. A slow reader always does hold some, and must not do so more often
/// than this.
const TO_RECALL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Lateness {
    began: Option<Time>,
    /// Until when it takes outlived batches, as it has been waiting for some that it asked for in time.
    excused: Option<Time>,
    /// The floor that its client was last told.
    told: Seq,
}

/// Raises a timely cursor's floor towards `due`, below which batches have outlived the retention time.
pub(super) fn raise_floor(
    cursor: &mut Cursor,
    due: Seq,
    fetcher: &mut Fetcher<Seq>,
    routes: &Routes,
    out: &mut Outbox,
) {
    let lateness = &mut cursor.lateness;
    // On a slow way, it would get nothing at all if it did not wait for what it had asked for in time.
    if cursor.position < due.min(cursor.fetched_to) && cursor.credit > 0 {
        lateness.excused = Some(out.now + TO_READ);
    }
    let is_excused = Some(out.now) < lateness.excused;
    let on_its_way = if is_excused { routes.batches_in(2 * (ASK_LIFE + routes.distance())) } else { 0 };
    let floor = due.saturating_sub(on_its_way);
    // It has asked for nothing from there on, so whatever is held was fetched for another.
    let floor = if cursor.fetched_to <= floor { due } else { floor }.max(cursor.floor);
    fetcher.release(cursor.owner, std::mem::replace(&mut cursor.floor, floor)..floor);
    if *lateness.began.get_or_insert(out.now) + TO_RECALL <= out.now && lateness.told < floor {
        lateness.told = floor;
        out.reply(Reply { ticket: cursor.ticket, answer: Answer::Outlived(floor) });
    }
}
