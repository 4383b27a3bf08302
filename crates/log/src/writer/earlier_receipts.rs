//! The receipts that a promise had no time for on a narrow link. The writer asks for them, newest first, once it has
//! its epoch, and leaves the link idle for half of the time.

use rankcast_wire::{Outbox, Seq, Time};

use super::{Role, Writer};
use crate::{group::SILENCE, message::Message, receipts::Packed};

/// Keepers of release 0.5.0 never answer. Publishers try for three times as long as these take.
const MAX_TRIES: usize = 10;

#[derive(Default)]
pub struct EarlierReceipts {
    /// When it last asked, and when it next does.
    asked: Time,
    due: Time,
    /// How many questions in a row have had no answer.
    tries: usize,
    /// How many in all. Each passes the turn to the next keeper.
    turn: usize,
}

impl Writer {
    /// It is called at each beat.
    pub(super) fn ask_receipts(&mut self, out: &mut Outbox) {
        let is_current = self.is_current(out.now);
        let Role::Leading(lead) = &mut self.role else { return };
        let earlier = &mut lead.earlier_receipts;
        let Some(before) = lead.register.incomplete_below.filter(|_| is_current && earlier.due <= out.now)
        else {
            return;
        };
        let holders =
            self.reports.votes(out.now, |_, report| report.state.commit.epoch == lead.pipeline.epoch);
        earlier.turn += usize::from(earlier.tries > 0);
        if earlier.tries == MAX_TRIES {
            lead.register.incomplete_below = None;
        } else if let Some(&keeper) = holders.keys().cycle().nth(earlier.turn) {
            self.group.send(keeper, &Message::AskReceipts { before }, out);
            let patience = SILENCE + 2 * self.group.round_trip(keeper);
            (earlier.asked, earlier.due, earlier.tries) = (out.now, out.now + patience, earlier.tries + 1);
        }
    }

    pub(super) fn take_receipts(&mut self, before: Seq, packed: Packed, now: Time) {
        if let Role::Leading(lead) = &mut self.role
            && lead.register.incomplete_below == Some(before)
        {
            lead.register.remember_earlier(packed.unpack());
            let earlier = &mut lead.earlier_receipts;
            (earlier.due, earlier.tries) = (now + now.since(earlier.asked).min(SILENCE), 0);
        }
    }
}
