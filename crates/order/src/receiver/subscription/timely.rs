//! Which batches a timely subscription no longer takes.

use std::time::Duration;

use rankcast_wire::{
    Outbox, Seq, Time,
    api::{Answer, Reply},
};

use super::Subscription;
use crate::{fetch::ASK_LIFE, routes::Routes};

/// A reader has this long for a batch that was outlived on its way.
const TO_READ: Duration = Duration::from_secs(1);
/// Whoever holds outlived batches subscribes again. A slow reader always does hold some, and must not do so more often
/// than this.
const TO_RECALL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(in crate::receiver) struct Floor {
    /// It takes no batch below this number, even one that is held or on its way. That is 0 unless it is timely.
    pub seq: Seq,
    began: Option<Time>,
    /// Until when it takes outlived batches, as it has been waiting for some that it asked for in time.
    excused: Option<Time>,
    /// The floor that its client was last told.
    told: Seq,
}

impl Subscription {
    /// Raises a timely one's floor towards `due`, below which batches have outlived the retention time.
    pub fn raise_floor(&mut self, due: Seq, routes: &Routes, out: &mut Outbox) {
        let floor = &mut self.floor;
        // On a slow way, it would get nothing at all if it did not wait for what it had asked for in time.
        if self.position.next < due.min(self.prefetch.to) && self.credit > 0 {
            floor.excused = Some(out.now + TO_READ);
        }
        let is_excused = Some(out.now) < floor.excused;
        let on_its_way = if is_excused { routes.batches_in(2 * (ASK_LIFE + routes.distance())) } else { 0 };
        let seq = due.saturating_sub(on_its_way);
        // It has asked for nothing from there on, so whatever is held was fetched for another.
        floor.seq = if self.prefetch.to <= seq { due } else { seq }.max(floor.seq);
        if *floor.began.get_or_insert(out.now) + TO_RECALL <= out.now && floor.told < floor.seq {
            floor.told = floor.seq;
            out.reply(Reply { ticket: self.ticket, answer: Answer::Outlived(floor.seq) });
        }
    }
}
