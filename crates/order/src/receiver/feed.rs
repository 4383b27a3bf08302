//! Whether a receiver is so far behind that it could do without its live feed.
//!
//! Behind a long gap, live batches only wait in the store, while their coded packets take the capacity and the
//! time that the gap needs. The same batches cost less when they are fetched in their turn.

use std::{ops::Range, time::Duration};

use rankcast_wire::{Seq, Time};

use crate::{fetch::ASK_LIFE, heads::HEARTBEAT, routes::Routes};

/// A busy stream's heartbeat, and the time that its news gets to ripen, come to less than this. So does the repair of
/// a lost flight, unless the feed leaves it no room.
const UNSEEN: Duration = Duration::from_millis(250);
/// Repair that has brought nothing for this long, beyond its round trip, has had time to try every way. Any less would put
/// the feed on a faded link, where one batch takes seconds and the feed only drowns it.
const FRUITLESS: Duration = ASK_LIFE.saturating_mul(3);

/// A receiver that falls behind this soon after it rejoined the feed has a way that carries the stream, but not its coded
/// packets. A few seconds of queue and a slow timeout or two lie between the cause and the falling behind.
const RELAPSE: Duration = Duration::from_secs(15);
/// It then stays on repair for this long, so that it spends at most a third of its time on a feed that stalls it.
const STAY: Duration = RELAPSE.saturating_mul(2);

/// So many missing runs are counted at every input. More are counted only once in a time that is short beside [`UNSEEN`].
const MOST_RUNS: usize = 32;
const RECOUNT: Duration = Duration::from_millis(20);

/// Decides when a receiver leaves the live feed, and when it merges into it again.
#[derive(Default)]
pub(super) struct Merge {
    pub behind: bool,
    /// The newest batches that were known when it last merged into the feed.
    merged_at: Option<Range<Seq>>,
    /// Falling behind before this time is a relapse.
    on_trial_until: Time,
    /// After a relapse, it does not merge again before this time.
    stays_until: Time,
    /// The least that its first missing batch has trailed the newest since then.
    least_lag: u64,
    /// Whether repair has brought a batch since it last fell behind.
    has_repaired: bool,
    /// Since when it has lacked too much.
    short_since: Option<Time>,
    /// Since when it has been behind and asked in vain.
    fruitless_since: Option<Time>,
    /// While the feed stands in for such repair: when that began, or the feed last brought a batch.
    standing_in: Option<Time>,
    /// The last count of over [`MOST_RUNS`] runs, unless it came to more than matters, and until when it stands.
    count: (Option<u64>, Time),
    /// When a batch last came, by either way.
    pub arrived: Time,
}

impl Merge {
    pub fn wants_feed(&self) -> bool {
        !self.behind || self.standing_in.is_some()
    }

    /// The live feed brought a batch.
    pub fn fed(&mut self, now: Time) {
        self.standing_in = self.standing_in.and(Some(now));
    }

    /// Repair brought a batch.
    pub fn repaired(&mut self) {
        (self.fruitless_since, self.standing_in, self.has_repaired) = (None, None, true);
    }

    /// Takes whether repair is `expected` to bring something. If it does not, the feed comes back, so that only the gap
    /// can be lost. A feed that brings nothing either gives way again.
    pub fn watch_repair(&mut self, expected: bool, routes: &Routes, now: Time) {
        if !self.behind {
            (self.fruitless_since, self.standing_in) = (None, None);
            return;
        }
        let round_trip = 2 * routes.distance();
        if let Some(fed) = self.standing_in {
            self.standing_in = Some(fed).filter(|_| now < fed + ASK_LIFE + round_trip);
        } else {
            self.fruitless_since = self.fruitless_since.or(Some(now)).filter(|_| expected);
            let lasted = self.fruitless_since.take_if(|since| now >= *since + FRUITLESS + round_trip);
            self.standing_in = lasted.and(Some(now));
        }
    }

    /// Takes the runs that the foremost subscription is `missing`. They do not include the `newest` batches that the
    /// log is known to hold, which are not yet asked for. One that `must_leave` the feed does so whatever it lacks.
    pub fn update(
        &mut self,
        missing: impl Iterator<Item = Range<Seq>>,
        must_leave: bool,
        newest: Range<Seq>,
        routes: &Routes,
        now: Time,
    ) {
        let mut missing = missing.peekable();
        let first = missing.peek().map_or(newest.start, |run| run.start);
        let lag = newest.start.saturating_sub(first);
        // So much is on its way even to a receiver that keeps up by repair.
        let in_flight = routes.in_flight(now.since(self.arrived));
        let unseen = routes.batches_in(UNSEEN);
        // A feed that comes back begins a round trip and up to a heartbeat later. What is missing in that seam is no sign
        // of falling behind again. It goes by the way as it is now, since one that was unknown then counted as the longest.
        let width = in_flight + routes.batches_in(HEARTBEAT);
        let seam = self.merged_at.as_ref().map_or(0..0, |known| known.start..known.end + width);
        let in_seam = |run: &Range<Seq>| run.end.min(seam.end).saturating_sub(run.start.max(seam.start));
        // A backlog may have thousands of runs, so it counts no further than matters.
        let add = |lacks: u64, run: Range<Seq>| {
            Some(lacks + (run.end - run.start - in_seam(&run))).filter(|&lacks| lacks <= in_flight + unseen)
        };
        let counted = missing.by_ref().take(MOST_RUNS).try_fold(0, add);
        let mut rest = missing.peekable();
        let lacks = match counted {
            Some(counted) if rest.peek().is_some() => {
                if now >= self.count.1 {
                    self.count = (rest.try_fold(counted, add), now + RECOUNT);
                }
                self.count.0
            }
            all => all,
        };
        let lacks = lacks.unwrap_or(u64::MAX);
        if !self.behind {
            // A feed that fills its link leaves repair so little that the seam of a merge holds delivery up ever longer.
            self.least_lag = self.least_lag.min(lag);
            let slips = first < seam.end
                && self.has_repaired
                && lacks > unseen
                && lag > self.least_lag + routes.batches_in(ASK_LIFE.max(routes.two_round_trips()));
            self.short_since = self.short_since.or(Some(now)).filter(|_| slips || lacks > in_flight + unseen);
            if must_leave || self.short_since.is_some_and(|since| now >= since + UNSEEN) {
                let stays_until = if now < self.on_trial_until && !must_leave { now + STAY } else { now };
                *self = Self { behind: true, arrived: self.arrived, stays_until, ..Self::default() };
            }
        } else if lacks <= in_flight
            && newest.end <= newest.start + in_flight + unseen
            && !must_leave
            && now >= self.stays_until
        {
            self.least_lag = lag;
            (self.behind, self.merged_at, self.on_trial_until) = (false, Some(newest), now + RELAPSE);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter::once;

    use rankcast_topology::{Role, Sample};
    use rankcast_wire::Identity;

    use super::*;

    #[test]
    fn an_outage_does_not_pass_for_the_seam_of_a_merge_that_came_before_the_first_heartbeat() {
        let mesh = Sample::new().stream("s", &["r"]).receiver("x", &["r"]).mesh();
        let (node, stream) = (mesh.node_named("x").unwrap(), *mesh.streams.keys().next().unwrap());
        let link = mesh.neighbours(node)[0].link;
        let me = Identity {
            node,
            key: Sample::key("x"),
            room: usize::MAX,
            held_keys: Default::default(),
            mesh,
            entropy: [0; 32],
        };
        let mut routes = Routes::new(&me, stream, Role::Receiver);
        routes.seen_rate = Some(40);
        let mut merge = Merge { behind: true, ..Merge::default() };
        routes.set_link(link, true);
        merge.update(once(99..100), false, 100..100, &routes, Time(0));

        // It has missed 15 s.
        routes.heard(link, Duration::from_millis(300), true, Time(0));
        for now in [Time(0), Time(0) + UNSEEN] {
            merge.update(once(99..700), false, 700..700, &routes, now);
        }
        assert!(!merge.wants_feed());
    }
}
