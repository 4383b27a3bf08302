//! Where an error entered, judged from its structure alone: no packet is replayed and no root is compared.
//!
//! An error added on a link reaches the receiver through that link's transfer matrix, so its locations lie in
//! that matrix's span. A liar spreads one error over all its links, so they are tested together.

use std::collections::{BTreeMap, BTreeSet};

use rankcast_codec::{Rank, mix};
use rankcast_plan::Feed;
use rankcast_topology::{Hash, LinkId, NodeId, StreamId};
use rankcast_wire::Seq;
use serde::{Deserialize, Serialize};

use super::{
    Job,
    case::Case,
    replay::{Place, Replay},
    work,
};

/// Vectors over the received packets are projected onto this many dimensions. A projection keeps a vector
/// inside a span, so it can only add suspects.
const DIMENSIONS: usize = 64;
/// The most links in a [`Sighting`].
pub const MAX_SIGHTED_LINKS: usize = 256;

type Vector = [u8; DIMENSIONS];
/// For each relay and link out of it: how each packet sent there shows at the receiver.
type Transfers = BTreeMap<NodeId, BTreeMap<LinkId, Vec<Vector>>>;

/// One receiver's view of one error. It is a hint for operators, and never names anyone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    /// The stream.
    pub stream: StreamId,
    /// The batch.
    pub seq: Seq,
    /// A hash of the error's values. It is the same at all receivers that the whole error reached.
    pub fingerprint: Hash,
    /// The links that can explain the error's locations, each with its sending end.
    pub links: Vec<(NodeId, LinkId)>,
}

/// For a monitor: the links that explain what the receivers saw. An error that several saw left one relay,
/// so only relays that all of them suspect remain. An error that one receiver saw alone is put down to
/// the links of those relays, if any explains it.
pub fn narrow<'a>(sightings: impl IntoIterator<Item = &'a Sighting>) -> BTreeSet<LinkId> {
    let mut errors = BTreeMap::<_, Vec<_>>::new();
    for sighting in sightings {
        errors.entry((sighting.stream, sighting.seq, sighting.fingerprint)).or_default().push(sighting);
    }
    let (shared, lone): (Vec<_>, Vec<_>) = errors.into_values().partition(|seen| seen.len() > 1);
    let mut links = BTreeSet::new();
    for seen in shared {
        let mut votes = BTreeMap::<_, usize>::new();
        for sighting in &seen {
            let senders: BTreeSet<_> = sighting.links.iter().map(|&(sender, _)| sender).collect();
            senders.into_iter().for_each(|sender| *votes.entry(sender).or_default() += 1);
        }
        // The most votes rather than all, so that one false sighting cannot empty the answer.
        let most = votes.values().max();
        let suspected = seen.iter().flat_map(|sighting| &sighting.links);
        links.extend(suspected.filter(|(sender, _)| votes.get(sender) == most).copied());
    }
    let relays: BTreeSet<_> = links.iter().map(|&(sender, _)| sender).collect();
    for seen in lone.into_iter().flatten() {
        let (theirs, others): (Vec<_>, Vec<_>) =
            seen.links.iter().copied().partition(|(sender, _)| relays.contains(sender));
        links.extend(if theirs.is_empty() { others } else { theirs });
    }
    links.into_iter().map(|(_, link)| link).collect()
}

/// The case's error, if it has one.
pub(super) fn sight(case: &mut Case, job: &Job) -> Option<Sighting> {
    let replay = &case.replay;
    let packets = job.arrivals.iter().flat_map(|arrival| &arrival.packets);
    let packets: Vec<_> = packets.map(|(_, packet)| &packet[..]).collect();
    let error = replay.truth.error(&packets).filter(|error| error.rank() > 0)?;

    let mut probes = vec![[0; DIMENSIONS]; packets.len()];
    blake3::Hasher::new().finalize_xof().fill(probes.as_flattened_mut());
    let locations = combine(&error.locations.concat(), &probes);
    let transfers = transfers(case, job, &probes);
    let mut links = explaining(&transfers, &locations);
    links.truncate(MAX_SIGHTED_LINKS);

    let fingerprint = blake3::hash(&error.values.concat()).into();
    let tested = replay.steps.len().max(transfers.len());
    case.replay.work += work::packets(replay.shape, packets.len()) + 4 * work::STATEMENT * tested;
    Some(Sighting { stream: job.terms.header().stream, seq: job.batch.seq(), fingerprint, links })
}

/// One combination of `vectors` for each row of `weights`.
fn combine(weights: &[u8], vectors: &[Vector]) -> Vec<Vector> {
    let mut combined = vec![[0; DIMENSIONS]; weights.len() / vectors.len().max(1)];
    let vectors: Vec<_> = vectors.iter().map(|vector| &vector[..]).collect();
    mix(weights, &vectors, combined.as_flattened_mut(), DIMENSIONS);
    combined
}

/// Carries the received packets' probes back up the trail, children before parents.
fn transfers(case: &Case, job: &Job, probes: &[Vector]) -> Transfers {
    let replay = &case.replay;
    let mut flow = Flow { replay, outputs: BTreeMap::new(), transfers: Transfers::new() };
    let mut probes = probes.iter();
    for (arrival, &(_, at)) in job.arrivals.iter().zip(&case.arrivals) {
        for ((index, _), probe) in arrival.packets.iter().zip(&mut probes) {
            flow.add(&arrival.feed, at, usize::from(*index), probe);
        }
    }
    for (at, replayed) in replay.steps.iter().rev().filter(|(at, _)| at.stage > 0) {
        let Some(outputs) = flow.outputs.remove(at) else { continue };
        let coefficients = &replayed.step.coefficients;
        let inputs = coefficients.len() / outputs.len();
        let column = |input| coefficients.iter().skip(input).step_by(inputs).copied();
        let effects = combine(&(0..inputs).flat_map(column).collect::<Vec<_>>(), &outputs);
        let mut effects = effects.iter();
        for (input, parent) in replayed.mixed.inputs.iter().zip(replay.parents(*at)) {
            for (index, effect) in replay.indices(&replayed.entry, input).zip(&mut effects) {
                flow.add(replay.feed(&replayed.entry, input), Some(parent), index, effect);
            }
        }
    }
    flow.transfers
}

struct Flow<'a> {
    replay: &'a Replay,
    /// How each of a statement's packets shows at the receiver, over all the children so far.
    outputs: BTreeMap<Place, Vec<Vector>>,
    transfers: Transfers,
}

impl Flow<'_> {
    fn add(&mut self, feed: &Feed, parent: Option<Place>, index: usize, effect: &Vector) {
        // The source does not lie, and a seal stops what its links damage.
        let Some(stage) = self.replay.terms.stage(feed.parent).filter(|_| feed.parent > 0) else { return };
        if let Some(link) = feed.link {
            self.transfers.entry(stage.node).or_default().entry(link).or_default().push(*effect);
        }
        let blank = || vec![[0; DIMENSIONS]; stage.width.into()];
        if let Some(sum) = parent.and_then(|at| self.outputs.entry(at).or_insert_with(blank).get_mut(index)) {
            sum.iter_mut().zip(effect).for_each(|(sum, effect)| *sum ^= effect);
        }
    }
}

/// The links of the relays that explain all of the error, or else of those that explain a part, as each of
/// two liars does. Where one link does as well as all of its relay's, the others are left out.
fn explaining(transfers: &Transfers, locations: &[Vector]) -> Vec<(NodeId, LinkId)> {
    let left_by = |spans: &mut dyn Iterator<Item = &Vector>| {
        let mut span = Rank::new(DIMENSIONS);
        spans.for_each(|vector| _ = span.insert(vector));
        locations.iter().filter(|location| span.insert(*location)).count()
    };
    let whole = left_by(&mut [].iter());
    let left: Vec<_> = transfers.values().map(|links| left_by(&mut links.values().flatten())).collect();
    let bar = if left.contains(&0) { 1 } else { whole };

    let mut found = Vec::new();
    for ((&relay, links), left) in transfers.iter().zip(left).filter(|(_, left)| *left < bar) {
        let alone = links.iter().filter(|(_, span)| left_by(&mut span.iter()) == left);
        let alone: Vec<_> = alone.map(|(link, _)| link).collect();
        let links = if alone.is_empty() { links.keys().collect() } else { alone };
        found.extend(links.into_iter().map(|&link| (relay, link)));
    }
    found
}
