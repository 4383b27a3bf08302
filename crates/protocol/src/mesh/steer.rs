//! Decides when a source plans again, and what it plans around.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankcast_plan::{Conditions, Feed, Plan, Planner, Unserved};
use rankcast_topology::{Hash, LinkId, Mesh, NodeId, Role, StreamId};
use rankcast_wire::{Budget, Event, Identity, LinkFault, Outbox, Time};

use super::{
    board::{Board, Direction},
    charges::{AFTERMATH, Charges},
    churn::Churn,
};

/// One failure brings several reports. This lets them all arrive.
const GATHER: Duration = Duration::from_millis(15);
/// The least time between plans when something has broken, and when something has only changed.
const URGENT_SPACING: Duration = Duration::from_millis(100);
const CALM_SPACING: Duration = Duration::from_secs(2);
/// A plan crosses every link. Without a limit, a busy mesh loses links to the flood of plans, and
/// each loss brings more plans. So after a few in a row, a source sends this many copies a second.
const COPIES_PER_SECOND: f64 = 500.0;
const PLANS_IN_A_ROW: u64 = 4;
/// Only changes travel, which do not grow with the mesh. A rota then counts as this many copies at
/// most, which is what [`CALM_SPACING`] earns.
const MOST_COPIES: usize = 1000;
/// And plans around links that are down have a budget of their own, each second and in a row. It is spent only by
/// hurried plans, and outlasts a rolling restart, which takes a relay about a second.
const MENDS: (f64, u64) = (3.0, 12);
/// How often one node's word can hurry a plan, each second and in a row. An honest node's links flap
/// less than this, and a liar must not use up the plans that true breakages need.
const HURRIES: (f64, u64) = (0.05, 8);
/// While hurried plans keep following each other within this time they are not helping, so each further one counts
/// double, up to four times.
const STREAK: (Duration, u64) = (Duration::from_secs(30), 2);
/// How long a link that withheld traffic is avoided. It doubles each time.
const FIRST_PROBATION: Duration = Duration::from_secs(30);
const MOST_DOUBLINGS: u32 = 7;
/// How long a relay that seems dead is avoided as a whole. By then its idle links are found down too.
const PRESUMED_DEAD: Duration = Duration::from_secs(2);
/// How long a receiver must be unserved to raise the alarm. A new key takes links down for about a second.
const UNSERVED_FOR: Duration = Duration::from_secs(3);

struct Probation {
    until: Time,
    offences: u32,
}

pub struct Steer {
    pub stream: StreamId,
    /// The topology and conditions of the plan in force, and when it was made.
    planned: Option<(Hash, Conditions, Time)>,
    /// The plans in force.
    rota: Vec<Plan>,
    /// The directions that feed relays in those, or did until lately, with when that ended.
    inputs: BTreeMap<Direction, Option<Time>>,
    charges: Charges,
    churn: Churn,
    /// The newest conditions, and when to plan for them.
    wanted: Option<(Conditions, Time)>,
    probation: BTreeMap<Direction, Probation>,
    /// With quarantine off, the named relays whose errors may have hidden another's. They stay so while they are named.
    contained: BTreeSet<NodeId>,
    /// Relays that seem dead, and since when.
    silent: BTreeMap<NodeId, Time>,
    /// The receivers that the plans fail, each with the time to say so, unless that is done.
    unserved: BTreeMap<NodeId, (Unserved, Option<Time>)>,
    /// When they are all told of again.
    reminder: Time,
    planner: Option<Planner>,
    /// Counts copies of plans.
    flood: Budget,
    mends: Budget,
    /// The copies that the last flood took.
    copies: u64,
    /// The directions that their receiving ends call broken, and why.
    complaints: BTreeSet<(Direction, LinkFault)>,
    hurries: BTreeMap<NodeId, Budget>,
    /// Since the last plan, a node that may hurry one has complained.
    hurried: bool,
    /// The plans in a row before the one in force.
    streak: u64,
}

impl Steer {
    /// For the stream that this node is a source of, if any.
    pub fn of(me: &Identity) -> Option<Self> {
        let sends = me.mesh.streams.iter().find(|(_, stream)| stream.sources.contains(&me.node));
        sends.map(|(&stream, _)| Self::new(stream))
    }

    pub fn new(stream: StreamId) -> Self {
        Self {
            stream,
            planned: None,
            rota: Vec::new(),
            inputs: BTreeMap::new(),
            charges: Charges::default(),
            churn: Churn::default(),
            wanted: None,
            probation: BTreeMap::new(),
            contained: BTreeSet::new(),
            silent: BTreeMap::new(),
            unserved: BTreeMap::new(),
            reminder: Time(0),
            planner: None,
            flood: Budget::new(COPIES_PER_SECOND, 0),
            mends: Budget::new(MENDS.0, MENDS.1),
            copies: 0,
            complaints: BTreeSet::new(),
            hurries: BTreeMap::new(),
            hurried: false,
            streak: 0,
        }
    }

    /// Looks at what is known, and schedules a plan if that differs from the last one's premises.
    pub fn review(&mut self, mesh: &Mesh, board: &Board, named: BTreeSet<NodeId>, now: Time) {
        let conditions = self.conditions(mesh, board, named, now);
        self.hear_complaints(mesh, board, now);
        // A receiver's grace runs from its first start.
        for (_, due) in self.unserved.values_mut().filter(|(it, _)| board.is_unstarted(mesh, it.receiver)) {
            *due = Some(now + UNSERVED_FOR);
        }
        let mut not_before = Time(0);
        let due = match &self.planned {
            None => now,
            Some((topology, planned, _)) if *topology == mesh.hash() && *planned == conditions => {
                (self.wanted, self.hurried) = (None, false);
                return;
            }
            Some((topology, planned, at)) => {
                let worse = !conditions.down.is_subset(&planned.down)
                    || !conditions.suspect.is_subset(&planned.suspect);
                let is_convicted = !conditions.quarantined.is_subset(&planned.quarantined)
                    || !conditions.contained.is_subset(&planned.contained);
                let is_certain = is_convicted || *topology != mesh.hash();
                let broken = is_certain || worse && self.hurried;
                if !is_certain {
                    not_before = *at + self.churn.spacing(now);
                }
                // Only a breakage may draw on the reserve.
                let (spacing, reserve) =
                    if broken { (URGENT_SPACING, PLANS_IN_A_ROW - 1) } else { (CALM_SPACING, 0) };
                let mut flood = self.flood;
                flood.credit(reserve * self.copies);
                // A conviction takes a proof and comes once, and the liar's errors cost more than a plan.
                let afforded = if is_convicted {
                    now
                } else if self.is_mend(mesh, &conditions) {
                    self.mends.holds_at(1)
                } else {
                    flood.holds_at(0)
                };
                (now + GATHER).max(*at + spacing).max(afforded)
            }
        };
        self.wanted =
            Some((conditions, self.deadline().map_or(due, |earlier| earlier.min(due)).max(not_before)));
    }

    /// Whether a plan for these conditions draws on [`MENDS`]. A new topology may have removed links too.
    fn is_mend(&self, mesh: &Mesh, conditions: &Conditions) -> bool {
        let has_lost_links = |(topology, planned, _): &(Hash, Conditions, Time)| {
            *topology != mesh.hash() || self.hurried && !conditions.down.is_subset(&planned.down)
        };
        self.planned.as_ref().is_some_and(has_lost_links)
    }

    fn hear_complaints(&mut self, mesh: &Mesh, board: &Board, now: Time) {
        let found =
            board.findings(mesh).flat_map(|(way, found)| found.faults().map(move |fault| (way, fault)));
        let withheld = self.probation.iter().filter(|(_, probation)| now < probation.until);
        let complaints: BTreeSet<_> = found
            .filter(|(_, fault)| matches!(fault, LinkFault::Down | LinkFault::FalsePackets))
            .chain(withheld.map(|(&direction, _)| (direction, LinkFault::Withholding)))
            .collect();
        let mut news = BTreeMap::<_, Vec<_>>::new();
        for &((link, node), _) in complaints.difference(&self.complaints) {
            news.entry(node).or_default().extend(mesh.neighbour(node, link));
        }
        for (node, senders) in news {
            if self.hurries.entry(node).or_insert(Budget::new(HURRIES.0, HURRIES.1)).take(now, 1) {
                senders.iter().for_each(|far| self.churn.note([node, far.node], now));
                self.hurried = true;
            }
        }
        self.complaints = complaints;
    }

    pub fn deadline(&self) -> Option<Time> {
        self.wanted.as_ref().map(|&(_, due)| due)
    }

    /// A new rota of plans, if one is due and it differs from the one in force.
    pub fn plan(&mut self, me: &Identity, out: &mut Outbox) -> Option<Vec<Plan>> {
        let (conditions, _) = self.wanted.take_if(|(_, due)| *due <= out.now)?;
        self.planner.take_if(|planner| planner.mesh().hash() != me.mesh.hash());
        let planner = self.planner.get_or_insert_with(|| Planner::new(&me.mesh));
        let planning = planner.plan(self.stream, me.node, &conditions);
        let is_mend = self.is_mend(&me.mesh, &conditions);
        let last = self.planned.replace((me.mesh.hash(), conditions, out.now));
        let hurried = std::mem::take(&mut self.hurried);
        self.note_unserved(planning.unserved, out.now);
        // Most faults are on links that this stream does not use.
        if self.rota == planning.plans {
            return None;
        }
        let copies = me.mesh.links.len() * planning.plans.len();
        self.copies = copies.min(MOST_COPIES) as u64;
        if is_mend {
            self.mends.charge(out.now, 1);
        } else {
            let goes_on = last.is_some_and(|(.., at)| hurried && out.now.since(at) < STREAK.0);
            self.streak = if goes_on { self.streak + 1 } else { 0 };
            let doublings = (self.streak + 1).saturating_sub(PLANS_IN_A_ROW).min(STREAK.1);
            self.flood.charge(out.now, self.copies << doublings);
        }
        self.rota = planning.plans;
        self.inputs.retain(|_, ended| out.now.since(*ended.get_or_insert(out.now)) < AFTERMATH);
        for stage in self.rota.iter().flat_map(|plan| &plan.stages) {
            self.inputs
                .extend(Feed::usual(&stage.feeds).filter_map(|feed| Some(((feed.link?, stage.node), None))));
        }
        Some(self.rota.clone())
    }

    fn note_unserved(&mut self, all: Vec<Unserved>, now: Time) {
        let dated = |new: Unserved| {
            let due = match self.unserved.get(&new.receiver) {
                None => Some(now + UNSERVED_FOR),
                Some((old, due)) => due.or((*old != new).then_some(now)),
            };
            (new.receiver, (new, due))
        };
        self.unserved = all.into_iter().map(dated).collect();
    }

    /// Raises the alarms that are due. `is_up` says which of this node's links work.
    pub fn tell_unserved(
        &mut self,
        me: &Identity,
        board: &Board,
        is_up: impl Fn(LinkId) -> bool,
        out: &mut Outbox,
    ) {
        // A plan that is still to be made may serve them.
        if self.wanted.is_some() {
            return;
        }
        if self.reminder <= out.now {
            self.reminder = out.now + rankcast_wire::REMIND;
            self.unserved.values_mut().for_each(|(_, due)| _ = due.get_or_insert(out.now));
        }
        // Neighbours hold a link down for a while after this node's restarts. Plans use it if there is no other.
        let is_only_held_down = |&link: &LinkId| {
            is_up(link) && self.planned.as_ref().is_some_and(|(_, it, _)| it.down.contains(&(link, me.node)))
        };
        let due = self
            .unserved
            .values_mut()
            .filter(|(it, due)| due.is_some() && !board.is_unstarted(&me.mesh, it.receiver))
            .filter(|(it, _)| !it.cut.iter().any(is_only_held_down))
            .filter_map(|(it, due)| due.take_if(|due| *due <= out.now).and(Some(&*it)));
        for unserved in Vec::from_iter(due).into_iter().take(20) {
            let cut: Vec<_> = unserved.cut.iter().map(|&link| me.mesh.link_name(link)).collect();
            let detail = format!(
                "{} cannot get all of {}: mend or widen {}",
                me.mesh.node_name(unserved.receiver),
                me.mesh.stream_name(self.stream),
                cut.join(", ")
            );
            out.event(Event::Alarm { kind: "unserved".into(), detail });
        }
    }

    fn conditions(&mut self, mesh: &Mesh, board: &Board, named: BTreeSet<NodeId>, now: Time) -> Conditions {
        let feeds = |input| {
            self.inputs.get(&input).is_some_and(|ended| ended.is_none_or(|at| now.since(at) < AFTERMATH))
        };
        let mut charges = self.charges.standing(mesh, board, feeds, now);
        charges.extend(self.charges.overdue());
        for (direction, _) in charges.into_iter().filter(|&(_, stream)| stream == self.stream) {
            let probation = self.probation.entry(direction).or_insert(Probation { until: now, offences: 0 });
            if probation.until <= now {
                probation.until = now + FIRST_PROBATION * (1 << probation.offences.min(MOST_DOUBLINGS));
                probation.offences += 1;
            }
        }
        self.probation
            .retain(|_, probation| now.since(probation.until) < FIRST_PROBATION * (1 << MOST_DOUBLINGS));

        // Silence before a link is found down is no offence. Links that flap have a hold of their own.
        for (direction, _) in board.findings(mesh).filter(|(_, finding)| finding.down) {
            self.probation.remove(&direction);
        }

        let mut conditions = Conditions::default();
        conditions
            .suspect
            .extend(self.probation.iter().filter(|(_, probation)| now < probation.until).map(|(&d, _)| d));
        for (direction, finding) in board.findings(mesh) {
            if finding.down {
                // A link works both ways or not at all, and its far end may be in no state to say so.
                conditions
                    .down
                    .extend(mesh.links[&direction.0].ends.iter().map(|end| (direction.0, end.node)));
            }
            if finding.false_packets && mesh.quarantine {
                conditions.suspect.insert(direction);
                conditions.falsifying.insert(direction);
            }
            if let Some(loss) = finding.loss {
                conditions.loss.insert(direction, loss);
            }
        }
        for relay in self.presumed_dead(mesh, board, now) {
            conditions.suspect.extend(mesh.neighbours(relay).iter().map(|neighbour| (neighbour.link, relay)));
        }
        if mesh.quarantine {
            conditions.quarantined = named;
        } else {
            self.contained = if board.has_unverifiable(mesh) { named } else { &self.contained & &named };
            conditions.contained = self.contained.clone();
        }
        conditions
    }

    /// Relays that two neighbours have lately lost, and that have not said so themselves. Without this, one
    /// plan after another would go through a dead relay, by the links that were idle.
    fn presumed_dead(&mut self, mesh: &Mesh, board: &Board, now: Time) -> Vec<NodeId> {
        let down: BTreeSet<_> = board
            .findings(mesh)
            .filter(|(_, finding)| finding.down)
            .map(|(direction, _)| direction)
            .collect();
        let mut missed_by = BTreeMap::<_, BTreeSet<_>>::new();
        for &(link, reporter) in &down {
            if let Some(far) = mesh
                .neighbour(reporter, link)
                .filter(|far| far.role == Role::Relay && !down.contains(&(link, far.node)))
            {
                missed_by.entry(far.node).or_default().insert(reporter);
            }
        }
        let silent = missed_by.into_iter().filter(|(_, reporters)| reporters.len() >= 2);
        self.silent =
            silent.map(|(relay, _)| (relay, self.silent.get(&relay).copied().unwrap_or(now))).collect();
        self.silent
            .iter()
            .filter(|&(_, &since)| now.since(since) < PRESUMED_DEAD)
            .map(|(&relay, _)| relay)
            .collect()
    }
}
