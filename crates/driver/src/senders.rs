//! Which worker seals and sends a stream's frames on each link.
//!
//! A link is dealt when it becomes busy, and so the threads follow whatever plan is in force. It then stays with its
//! sender, which keeps its frames in order, until it has been idle for a while.

use std::time::Duration;

use rankcast_topology::LinkId;
use rankcast_wire::Time;

/// Fewer frames than this, such as a dormant feed's notice, cost less to send than to hand over.
const BULK: usize = 8;
/// Longer than any queue at a sender that keeps up.
const IDLE: Duration = Duration::from_millis(200);

/// The workers that may send for one which runs streams. Work is counted in links.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Team {
    /// They run no lane.
    pub senders: Vec<usize>,
    /// How many workers each of them sends for.
    pub sharers: usize,
    /// What the worker has to do besides sending.
    pub own_work: usize,
    /// How many links it keeps in any case, as frames that change cores cost more.
    pub kept: usize,
    /// How many it keeps where others wait for the far end: at a relay those to relays, and at a source those to keepers.
    pub kept_if_urgent: usize,
}

/// One worker's busy links.
#[derive(Default)]
pub(crate) struct Senders {
    team: Team,
    /// Each with its sender, unless that is this worker, and when it counts as idle.
    busy: Vec<(LinkId, Option<usize>, Time)>,
}

impl Senders {
    pub fn new(team: Team) -> Self {
        Self { team, busy: Vec::new() }
    }

    /// The other worker that is to send so many `frames` on a link, if any.
    pub fn pick(
        &mut self,
        link: LinkId,
        frames: usize,
        is_urgent: impl FnOnce() -> bool,
        now: Time,
    ) -> Option<usize> {
        self.team.senders.first()?;
        if let Some((_, sender, until)) = self.busy.iter_mut().find(|it| it.0 == link && now < it.2) {
            *until = if frames >= BULK { now + IDLE } else { *until };
            return *sender;
        }
        if frames < BULK {
            return None;
        }
        self.busy.retain(|&(.., until)| now < until);
        let sender = self.least_busy(is_urgent());
        self.busy.push((link, sender, now + IDLE));
        sender
    }

    /// The sender that has the fewest links, if there is any.
    pub fn least_loaded(&self) -> Option<usize> {
        self.team.senders.iter().copied().min_by_key(|&sender| self.links(Some(sender)))
    }

    fn links(&self, sender: Option<usize>) -> usize {
        self.busy.iter().filter(|it| it.1 == sender).count()
    }

    fn least_busy(&self, is_urgent: bool) -> Option<usize> {
        let Team { sharers, own_work, kept, kept_if_urgent, .. } = &self.team;
        let (own, best) = (self.links(None), self.least_loaded()?);
        let has_room = own < if is_urgent { *kept_if_urgent } else { *kept };
        (!has_room && (self.links(Some(best)) + 1) * sharers <= own_work + own + 1).then_some(best)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn senders(senders: &[usize], sharers: usize) -> Senders {
        Senders::new(Team { senders: senders.into(), sharers, own_work: 3, kept: 1, kept_if_urgent: 2 })
    }

    /// The worker of each of these links, with 0 for the stream's own. Links from 100 on are urgent.
    fn deal(senders: &mut Senders, links: &[u32], millis: u64) -> Vec<usize> {
        let pick = |&link| senders.pick(LinkId(link), 40, || link >= 100, Time(1000 * millis)).unwrap_or(0);
        links.iter().map(pick).collect()
    }

    #[test]
    fn busy_links_are_shared_evenly_and_stay_where_they_are() {
        let mut senders = senders(&[1, 2], 1);
        for millis in [0, 150, 300] {
            assert_eq!(deal(&mut senders, &[100, 7, 101, 3, 102, 9], millis), [0, 1, 0, 2, 1, 2]);
        }
        assert_eq!(
            senders.pick(LinkId(7), 1, || false, Time(300_000)),
            Some(1),
            "in order behind the others"
        );
        assert_eq!(senders.pick(LinkId(8), 1, || false, Time(300_000)), None);
    }

    #[test]
    fn a_new_plans_links_take_the_places_of_the_old_ones() {
        let mut senders = senders(&[1, 2], 1);
        assert_eq!(deal(&mut senders, &[1, 2, 3, 4, 5], 0), [0, 1, 2, 1, 2]);
        assert_eq!(deal(&mut senders, &[1, 3, 5], 150), [0, 2, 2]);
        assert_eq!(deal(&mut senders, &[1, 3, 5, 6, 7], 300), [0, 2, 2, 1, 1]);
    }

    #[test]
    fn a_shared_sender_gets_no_more_than_those_that_it_helps() {
        assert_eq!(deal(&mut senders(&[1], 3), &[1, 2, 3, 4, 5, 6], 0), [0, 1, 0, 1, 0, 0]);
    }
}
