//! The promises that the world's own checker does not hold, and what the rules say of whether a log can go on.
//! That is worked out here from the keepers' votes, without the product's quorum function.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, seq::SliceRandom};
use rankcast_topology::NodeId;
use rankcast_wire::{
    Seq,
    api::{Answer, Outcome, Request, Ticket},
    charter::{Charter, Seats, Vote},
    era_of,
};

use super::{members, vote};
use crate::{
    publisher::{Load, publish},
    world::{KEEPER, STREAM, World},
};

#[derive(Default)]
pub struct Judge {
    /// Each of these publishers makes one request, and never repeats it. It waits for an answer to that or to a question.
    probes: BTreeMap<String, (usize, Ticket)>,
    made: usize,
    not_sent: BTreeSet<String>,
    /// For each era that has been ordered, the number below which a keeper that it names knew all to be committed.
    kept: BTreeMap<u16, Seq>,
}

fn votes(world: &World) -> BTreeMap<NodeId, Vote> {
    members(world).into_iter().filter_map(|host| Some((world.hosts[host].node, vote(world, host)?))).collect()
}

/// The charter of the best log, if that is of the topology's era.
fn charter_in_force(world: &World) -> Option<Charter> {
    let best = votes(world).into_values().max_by_key(|vote| vote.tip)?;
    best.charter
        .filter(|_| best.tip.0 >> 48 == u64::from(world.mesh.streams[&STREAM].era))
        .map(|it| (*it).clone())
}

/// The last entry of the best log.
pub fn best_tip(world: &World) -> (u64, u64) {
    votes(world).into_values().map(|vote| vote.tip).max().unwrap_or_default()
}

/// Whether a later epoch has cut the log back from `tip`, to a change of seats that needs more than these hosts (rule 7).
/// It can, on promises that it had before its keepers copied that far.
pub fn is_cut_back_to_a_change(world: &World, tip: (u64, u64), hosts: &[usize]) -> bool {
    let (epoch, index) = best_tip(world);
    let is_short = |seats: &Seats| {
        hosts.iter().filter(|&&host| seats.runs.contains_key(&world.hosts[host].node)).count() < seats.need
    };
    epoch > tip.0
        && index <= tip.1
        && charter_in_force(world).is_some_and(|it| it.leaving.as_ref().is_some_and(is_short))
}

/// Whether the keepers that run are a quorum, or may begin the era.
pub fn can_go_on(world: &World) -> bool {
    let votes = votes(world);
    let is_quorum = |seats: &Seats| {
        let answers = || seats.runs.iter().filter_map(|(node, seat)| Some((*seat, votes.get(node)?.run)));
        let deleted =
            seats.runs.keys().filter(|&&node| world.mesh.keeper_key(STREAM, node).is_none()).count();
        let lost = deleted + answers().filter(|(seat, run)| seat.disk != run.disk).count();
        answers().filter(|(seat, run)| seat == run).count() >= seats.need
            || (answers().count() + deleted == seats.runs.len()
                && answers().count() >= seats.need
                && lost < seats.need)
    };
    let answers = |(node, run): (&NodeId, &Option<u64>)| {
        votes.get(node).is_some_and(|it| run.is_none_or(|id| id == it.run.id))
    };
    match charter_in_force(world) {
        Some(charter) => charter.lists().all(is_quorum),
        None => world.mesh.founding(STREAM).is_some_and(|founding| founding.seats.iter().all(answers)),
    }
}

/// As few seated runs as are a quorum of every charter that a keeper holds.
pub fn bare_quorum(world: &mut World) -> Option<Vec<usize>> {
    let (charter, mut hosts) = (charter_in_force(world)?, members(world));
    hosts.retain(|&host| vote(world, host).is_some_and(|vote| vote.charter.as_deref() == Some(&charter)));
    hosts.shuffle(&mut world.rng);
    let is_quorum = |hosts: &&[usize]| {
        let holds =
            |seats: &Seats, host: usize| seats.holds(world.hosts[host].node, vote(world, host).unwrap().run);
        charter.lists().all(|seats| hosts.iter().filter(|&&host| holds(seats, host)).count() >= seats.need)
    };
    (1..=hosts.len()).map(|count| &hosts[..count]).find(is_quorum).map(Vec::from)
}

impl Judge {
    pub fn note_order(&mut self, world: &World) {
        let seats = world.mesh.founding(STREAM).map(|founding| founding.seats).unwrap_or_default();
        let named = members(world)
            .into_iter()
            .filter(|&host| seats.get(&world.hosts[host].node).is_some_and(Option::is_some));
        // An empty keeper's extent ends where it has heard that the others' logs begin, though it holds none of that.
        let named = named.filter(|&host| vote(world, host).is_none_or(|vote| vote.tip != (0, 0)));
        let held = named.filter_map(|host| world.extent(host)).map(|extent| extent.next).max();
        self.kept.insert(world.mesh.streams[&STREAM].era, held.unwrap_or(0));
    }

    /// A snapshot of a source holds the requests that it has yet to answer, and takes them up again when it is restored.
    pub fn excuse_held(&mut self, source: usize, world: &World) {
        self.probes.retain(|_, (at, ticket)| *at != source || world.answers.contains_key(ticket));
    }

    /// Whether some later order named no keeper that had this batch.
    fn may_be_lost(&self, seq: Seq) -> bool {
        self.kept.range(era_of(seq) + 1..).any(|(_, &held)| held <= seq || era_of(held) != era_of(seq))
    }

    /// Takes the probes' answers, sends another, and checks the numbers that writers say were never used.
    pub fn look(&mut self, world: &mut World) {
        for (publisher, (at, ticket)) in std::mem::take(&mut self.probes) {
            match world.answers.remove(&ticket) {
                Some(Answer::Outcome(Outcome::NotSent { .. })) => drop(self.not_sent.insert(publisher)),
                Some(Answer::Outcome(Outcome::Committed(_))) => {}
                Some(_) => {
                    let source = world.rng.random_range(0..KEEPER);
                    let ask = |ticket| Request::Outcome { ticket, publisher: publisher.clone(), request: 1 };
                    self.probes.insert(publisher.clone(), (source, world.ask(source, ask)));
                }
                None => drop(self.probes.insert(publisher, (at, ticket))),
            }
        }
        for source in 0..KEEPER {
            self.made += 1;
            let publish = publish(&format!("probe {}", self.made), 1);
            self.probes.insert(
                publish.publisher.clone(),
                (source, world.ask(source, |ticket| Request::Publish { ticket, publish })),
            );
            for void in world.extent(source).into_iter().flat_map(|extent| extent.voids) {
                let lost = world.checker.released.range(void).find(|&(&seq, _)| !self.may_be_lost(seq));
                assert_eq!(lost, None, "source {source} has lost an acknowledged batch");
            }
        }
        let keeper = world.rng.random_range(KEEPER..world.hosts.len());
        if let Some(extent) = world.extent(keeper) {
            let first = extent.next.saturating_sub(world.rng.random_range(0..200)).max(extent.oldest);
            world.read(keeper, first..first + 20);
        }
    }

    pub fn conclude(&self, world: &World, load: &Load, writer: usize) {
        let extent = world.extent(writer).unwrap();
        let told = load.0.iter().flat_map(|publisher| publisher.acknowledged.values().flatten());
        for &seq in told.chain(world.checker.released.keys()).filter(|&&seq| !self.may_be_lost(seq)) {
            assert!(
                seq < extent.next && !extent.voids.iter().any(|void| void.contains(&seq)),
                "{seq} is lost"
            );
        }
        let sent = world.checker.requests.keys().find(|(_, publisher, _)| self.not_sent.contains(publisher));
        assert_eq!(sent, None, "it was said not to be sent");
    }
}
