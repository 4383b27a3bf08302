//! Asks for what the [strides](crate::grain) have passed over, so that every run that is missing has a request in it.
//!
//! A backlog of small generations has thousands of such holes, and as many answers come each second. So an answer leads
//! to a look at the two holes beside it alone.

use std::{ops::Range, time::Duration};

use rankcast_wire::{MAX_BUNDLE_BATCHES, Seq, Time};

use super::{cursor::Cursor, horizon::Horizon};
use crate::{fetch::Fetcher, grain::Grain, store::Store};

/// How often all holes are looked at, for requests that have ended with no answer. The fetcher gives them up as often.
const SWEEP: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Holes {
    /// Whether a generation of several batches has ever come. Until then, every batch is asked for.
    bundled: bool,
    /// The generations that have come since the last look.
    arrivals: Vec<Range<Seq>>,
    sweep_at: Time,
}

impl Holes {
    /// A generation has come, and may have ended the only request in the run that it lay in.
    pub fn arrived(&mut self, seqs: Range<Seq>) {
        self.bundled |= seqs.end - seqs.start > 1;
        self.arrivals.extend(self.bundled.then_some(seqs));
    }

    /// Wants something of each run from `oldest` on that a subscription's strides have left with no request.
    pub fn fetch(
        &mut self,
        (cursors, store): (&[Cursor], &Store),
        oldest: Seq,
        grain: &Grain,
        horizon: &Horizon,
        fetcher: &mut Fetcher<Seq>,
        now: Time,
    ) {
        if self.bundled && now >= self.sweep_at {
            self.sweep_at = now + SWEEP;
            self.arrivals.clear();
            self.arrivals.push(0..Seq::MAX);
        }
        for around in self.arrivals.drain(..).map(|seqs| store.between_neighbours(seqs)) {
            for cursor in cursors {
                let first = cursor.position.max(oldest).max(horizon.first(cursor.timely));
                let seqs = first.max(around.start)..cursor.fetched_to.min(around.end);
                for run in store.gaps(seqs).flat_map(|gap| horizon.used(gap)) {
                    if fetcher.first_wanted(run.clone()).is_none() {
                        let step = grain.stride_within(run.end - run.start);
                        run.step_by(step)
                            .take(MAX_BUNDLE_BATCHES)
                            .for_each(|seq| fetcher.want(seq, cursor.owner, Time::NEVER));
                    }
                }
            }
        }
    }
}
