//! The proofs that neighbours have offered. All receivers behind a liar prove it at once, and a proof is as large as a
//! batch, so they are asked one at a time.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use rankcast_topology::{LinkId, NodeId, PublicKey};
use rankcast_wire::Time;

/// A proof crosses a usual link in this time. It is also all the delay that a neighbour's false offer causes.
const GAP: Duration = Duration::from_millis(20);
/// More liars than are named at once. Offers beyond these wait for nobody.
const MOST_WAITING: usize = 64;

/// A relay, and the key that a proof is said to convict.
pub type Accused = (NodeId, PublicKey);

#[derive(Default)]
pub struct Offers {
    /// When the next link may be asked, and those that wait.
    lines: BTreeMap<Accused, (Time, VecDeque<LinkId>)>,
    /// What each neighbour's latest hello offered.
    latest: BTreeMap<LinkId, Vec<Accused>>,
}

impl Offers {
    pub fn hello(&mut self, link: LinkId, named: &[Accused]) {
        self.latest.insert(link, named.iter().take(MOST_WAITING).copied().collect());
    }

    /// Whether a neighbour says that it has a proof. One that says so falsely would not pass the proof on either.
    pub fn has(&self, link: LinkId, accused: Accused) -> bool {
        self.latest.get(&link).is_some_and(|named| named.contains(&accused))
    }

    /// Takes an offer. Returns whether to ask for it at once.
    pub fn add(&mut self, accused: Accused, link: LinkId, now: Time) -> bool {
        if let Some((_, line)) = self.lines.get_mut(&accused) {
            line.extend(Some(link).filter(|link| !line.contains(link)));
            return false;
        }
        if self.lines.len() < MOST_WAITING {
            self.lines.insert(accused, (now + GAP, VecDeque::new()));
        }
        true
    }

    /// The offers whose turn has come, of proofs that are still `wanted`.
    pub fn due(&mut self, wanted: impl Fn(PublicKey) -> bool, now: Time) -> Vec<(NodeId, LinkId)> {
        let mut due = Vec::new();
        self.lines.retain(|&(relay, key), (turn, line)| {
            if let Some(link) = line.pop_front_if(|_| *turn <= now && wanted(key)) {
                *turn = now + GAP;
                due.push((relay, link));
            }
            now < *turn
        });
        due
    }

    pub fn deadline(&self) -> Option<Time> {
        self.lines.values().map(|&(turn, _)| turn).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_neighbour_is_asked_only_if_those_before_it_have_brought_no_proof() {
        let (mut offers, accused) = (Offers::default(), (NodeId(7), PublicKey([1; 32])));
        assert_eq!(
            [0, 1, 1, 2].map(|link| offers.add(accused, LinkId(link), Time(0))),
            [true, false, false, false]
        );
        assert_eq!(offers.due(|_| true, Time(0) + GAP), [(NodeId(7), LinkId(1))]);
        assert_eq!((offers.due(|_| false, Time(0) + 2 * GAP), offers.deadline()), (Vec::new(), None));
    }
}
