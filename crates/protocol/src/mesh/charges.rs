//! Settles charges of withholding. A relay's word that it was starved excuses it only if it names the input that
//! failed it, so the blame moves up to the link where the shortage began.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::{replace, take},
    time::Duration,
};

use rankcast_topology::{Mesh, NodeId, Role, StreamId};
use rankcast_wire::Time;

use super::board::{Board, Direction};

/// How long a charge waits for the sender's word that it was starved itself.
const SETTLE: Duration = Duration::from_millis(400);
/// How long it waits for a sender that says so to name the cause, which may take it another sample of its feeds.
const PLEA: Duration = Duration::from_millis(1500);
/// How long an input still explains a shortage once it is mended, or out of the plan. Verdicts on a feed outlast
/// their cause by 10 s if the stream pauses.
pub const AFTERMATH: Duration = Duration::from_secs(15);
/// Time without a charge makes up for an eighth as much with one, so a withholder gains little by pausing.
const RECOVERY: u32 = 8;

#[derive(Default)]
pub struct Charges {
    /// Since when each has stood.
    since: BTreeMap<(Direction, StreamId), Time>,
    /// When each direction was last said to be down, or to bring false packets.
    failed: BTreeMap<Direction, Time>,
    /// How long each has lately been excused by a failed input of the sender's own, and whether it still is.
    borne: BTreeMap<(Direction, StreamId), (Duration, bool)>,
    settled_at: Time,
}

/// Where a relay says that its shortage comes from.
#[derive(Default)]
struct Excuse {
    /// An input has failed, which ends the matter.
    failed: bool,
    /// The neighbours whom it charges in turn.
    blamed: Vec<NodeId>,
}

impl Charges {
    /// Directions whose sender withholds a stream, and has no excuse in any input that `feeds` it.
    pub fn standing(
        &mut self,
        mesh: &Mesh,
        board: &Board,
        feeds: impl Fn(Direction) -> bool,
        now: Time,
    ) -> BTreeSet<(Direction, StreamId)> {
        let failed = board.findings(mesh).filter(|(_, finding)| finding.down || finding.false_packets);
        self.failed.extend(failed.map(|(direction, _)| (direction, now)));
        self.failed.retain(|_, at| now.since(*at) < AFTERMATH);

        let sender = |(link, node): Direction| mesh.neighbour(node, link);
        let excuse = |(relay, stream): (NodeId, StreamId)| {
            let input = |direction| {
                sender(direction)
                    .filter(|far| matches!(far.role, Role::Relay | Role::Source) && feeds(direction))
            };
            let mut inputs = mesh.neighbours(relay).iter().map(|far| (far.link, relay));
            let failed =
                inputs.any(|direction| self.failed.contains_key(&direction) && input(direction).is_some());
            let short =
                board.findings_of(mesh, relay..=relay).filter(|(_, it)| it.withheld.contains(&stream));
            let blamed = Vec::from_iter(short.filter_map(|(direction, _)| Some(input(direction)?.node)));
            (failed || !blamed.is_empty()).then_some(((relay, stream), Excuse { failed, blamed }))
        };
        let excuses: BTreeMap<_, _> = board.starved().filter_map(excuse).collect();

        let elapsed = now.since(replace(&mut self.settled_at, now));
        self.borne.retain(|_, (borne, excused)| {
            *borne = match take(excused) {
                true => AFTERMATH.min(*borne + elapsed),
                false => borne.saturating_sub(elapsed / RECOVERY),
            };
            !borne.is_zero()
        });

        let mut since = BTreeMap::new();
        for (direction, finding) in board.findings(mesh).filter(|(_, finding)| !finding.down) {
            for &stream in &finding.withheld {
                let (charge, far) = ((direction, stream), sender(direction));
                if !far.is_some_and(|far| is_excused(&excuses, stream, far.node, direction.1)) {
                    since.insert(charge, self.since.get(&charge).copied().unwrap_or(now));
                } else if far.and_then(|far| excuses.get(&(far.node, stream))).is_some_and(|it| it.failed) {
                    self.borne.entry(charge).or_default().1 = true;
                }
            }
        }
        self.since = since;
        let unexplained = BTreeSet::from_iter(board.starved().filter(|plea| !excuses.contains_key(plea)));
        let pleads = |(direction, stream)| {
            sender(direction).is_some_and(|far| unexplained.contains(&(far.node, stream)))
        };
        let wait = |charge| if pleads(charge) { PLEA } else { SETTLE };
        let settled = self.since.iter().filter(|&(&charge, &since)| now.since(since) >= wait(charge));
        settled.map(|(&charge, _)| charge).collect()
    }

    /// The charges that failed inputs have excused for longer than one failure explains. Plans have had time to give
    /// the sender another input, so whether or not it lies, its children had better look elsewhere.
    pub fn overdue(&self) -> impl Iterator<Item = (Direction, StreamId)> {
        self.borne.iter().filter(|&(_, &borne)| borne == (AFTERMATH, true)).map(|(&charge, _)| charge)
    }
}

/// Relays that were starved behind an input which loses heavily. Such an input loses the heartbeats that end the
/// samples of every relay below it too, so any of them may name its input seconds late, and drop its plea between two samples.
#[derive(Default)]
pub struct LossyInputs {
    /// When a relay last pleaded of a stream, while it reported heavy loss from a neighbour. One that pleads and charges
    /// a neighbour which is listed takes that neighbour's time, so no ring of them can prolong it.
    pleaded: BTreeMap<(NodeId, StreamId, NodeId), Time>,
}

impl LossyInputs {
    pub fn review(&mut self, mesh: &Mesh, board: &Board, now: Time) {
        for (relay, stream) in board.starved() {
            let lossy = board.heavy_losses(mesh, relay).filter_map(|link| mesh.neighbour(relay, link));
            let inputs = lossy.filter(|far| matches!(far.role, Role::Relay | Role::Source));
            self.pleaded.extend(inputs.map(|far| ((relay, stream, far.node), now)));
        }
        for (relay, stream) in board.starved() {
            let charges =
                board.findings_of(mesh, relay..=relay).filter(|(_, it)| it.withheld.contains(&stream));
            for far in charges.filter_map(|((link, _), _)| mesh.neighbour(relay, link)) {
                if let Some(at) = self.last_plea(far.node, stream, relay) {
                    let known = self.pleaded.entry((relay, stream, far.node)).or_insert(at);
                    *known = at.max(*known);
                }
            }
        }
        self.pleaded.retain(|_, at| now.since(*at) < AFTERMATH);
    }

    /// Whether the sender has such an input, other than from its accuser. A liar gains nothing that it would not gain
    /// by charging that input, which is shown as lossy either way.
    pub fn explain(&self, mesh: &Mesh, ((link, accuser), stream): (Direction, StreamId)) -> bool {
        mesh.neighbour(accuser, link).is_some_and(|far| self.last_plea(far.node, stream, accuser).is_some())
    }

    fn last_plea(&self, relay: NodeId, stream: StreamId, accuser: NodeId) -> Option<Time> {
        let inputs = self.pleaded.range((relay, stream, NodeId(0))..=(relay, stream, NodeId(!0)));
        inputs.filter(|&(&(.., from), _)| from != accuser).map(|(_, &at)| at).max()
    }
}

/// Whether a relay has an excuse, other than one that only leads back to its accuser.
fn is_excused(
    excuses: &BTreeMap<(NodeId, StreamId), Excuse>,
    stream: StreamId,
    relay: NodeId,
    accuser: NodeId,
) -> bool {
    let (mut seen, mut next) = (BTreeSet::from([relay]), vec![relay]);
    while let Some(node) = next.pop() {
        match excuses.get(&(node, stream)) {
            None => return node != relay,
            Some(excuse) if excuse.failed => return true,
            Some(excuse) => next.extend(excuse.blamed.iter().filter(|&&far| seen.insert(far))),
        }
    }
    !seen.contains(&accuser)
}
