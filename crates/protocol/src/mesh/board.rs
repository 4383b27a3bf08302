//! Every node's newest link report, flooded among relays, sources and monitors.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{RangeBounds, RangeInclusive},
    time::Duration,
};

use rankcast_carry::Cited;
use rankcast_topology::{LinkId, Mesh, Neighbour, NodeId, Rejected, Role, Signed, StreamId, Verified};
use rankcast_wire::{Budget, Identity, LinkFault, Outbox, Time, Topic, encode};

use super::{
    gossip::work,
    message::Message,
    report::{Finding, Findings, Report},
};

/// The least time between two of one node's reports, so that none can flood the mesh.
const SPACING: Duration = Duration::from_millis(25);
/// Every relay checks and passes on every report. After a few in a row, a node keeps to its links'
/// share of this many a second, so that an overloaded mesh is not kept busy by its own complaints.
const REPORTS_PER_SECOND: f64 = 100.0;
const REPORTS_IN_A_ROW: u64 = 4;
/// Others pass on twice that, and at least this many a second, which leaves room for restarts. So a
/// node that ignores its share fills only its own links.
const LEAST_PASSED_PER_SECOND: f64 = 1.0;

/// An undeclared loss of so many in a thousand uses up a generation's spares, and so explains a feed that falls short.
const HEAVY_LOSS: u16 = 100;

/// Neighbours compare reports in this many groups, so that the few which are on their way bring no others again.
const GROUPS: u32 = 64;

/// For each group of signers, the sum of its reports' hashes.
pub type Digest = BTreeMap<u8, u64>;

/// A link's direction, named by the node that receives.
pub type Direction = (LinkId, NodeId);

struct Held {
    report: Verified<Report>,
    /// Its findings, without any false packets that may have come from a key that is no longer in force.
    findings: Findings,
    /// When the next may be passed on.
    quiet_until: Time,
    /// Counts the work of checking those that were.
    passed: Budget,
}

impl Held {
    /// Whether it goes from this node over a link. One that may accuse a replaced key goes back to its signer
    /// alone, or a node that has yet to hear of the new key would act on it.
    fn flows(&self, me: &Identity, link: LinkId) -> bool {
        let (origin, Some(far)) = (self.report.node, me.mesh.neighbour(me.node, link)) else { return false };
        let forwards =
            origin == me.node || me.mesh.nodes.get(&me.node).is_some_and(|node| node.role == Role::Relay);
        forwards && (far.node == origin || (holds_all(far.role) && self.findings == self.report.findings))
    }

    fn is_excuse(&self) -> bool {
        !self.findings.starved.is_empty() && self.findings == self.report.findings
    }

    fn group(&self) -> u8 {
        (self.report.node.0 % GROUPS) as u8
    }
}

#[derive(Default)]
pub struct Board {
    held: BTreeMap<NodeId, Held>,
    /// Reports to pass on, and the link that each came by.
    unsent: BTreeMap<NodeId, Option<LinkId>>,
    own_reports: Option<Budget>,
    /// Rises with every change.
    pub revision: u64,
}

impl Board {
    /// Signs this node's findings, if they are news. Those that must wait are offered again soon.
    pub fn publish(&mut self, me: &Identity, mut findings: Findings, now: Time) {
        let (last, version) = (self.held.get(&me.node).map(|held| &*held.report), me.mesh.version);
        let dated = last.map(Report::version);
        // After its disk was put back, a node's numbers claim a version whose keys it does not know yet.
        findings.acquit(|_| dated > Some(version));
        // False packets count only under the reader's own version, so they are reported again under each.
        let renewed = findings.accuse() && dated != Some(version);
        if !renewed && last.map_or(findings == Findings::default(), |last| last.findings == findings) {
            return;
        }
        let fresh = Budget::new(share(&me.mesh, me.node), REPORTS_IN_A_ROW);
        let budget = self.own_reports.get_or_insert(fresh);
        // Every node of a slow mesh finds its feeds short, so only graver news may use the reports in a row.
        let grave = |findings: &Findings| {
            let links = findings.links.iter().filter(|(_, finding)| finding.down || finding.false_packets);
            links.map(|(link, finding)| (*link, finding.down)).collect::<Vec<_>>()
        };
        // So may an excuse, without which sources would soon plan around this node.
        let said = last.map(|last| last.findings.clone()).unwrap_or_default();
        let (charges, charged) = (findings.charges(), said.charges());
        let explains = findings.more.overloaded && !said.more.overloaded
            || findings.more.overloaded_senders.len() > said.more.overloaded_senders.len();
        let urgent = renewed
            || findings.more.unverifiable && !said.more.unverifiable
            || findings.more.held_down.iter().any(|link| !said.more.held_down.contains(link))
            || (explains && charges.is_subset(&charged))
            || grave(&findings) != grave(&said)
            || findings.starved.iter().any(|stream| !said.starved.contains(stream))
            || charges.difference(&charged).any(|(_, stream)| findings.starved.contains(stream));
        // The withdrawal of a charge may use one, or the charge would outlast the sender's excuse.
        let kept = REPORTS_IN_A_ROW - u64::from(charges.is_subset(&charged) && charges != charged);
        let afforded = (urgent || budget.has(now, kept)) && budget.take(now, 1);
        // False packets never wait. That finding lasts as long as the keys, so a link brings it once.
        let known = |link| said.accused().any(|said| said == link);
        if !afforded && findings.accused().all(known) {
            return;
        }
        let number = Report::next_number(last, version);
        let report = Report { deployment: me.mesh.deployment, node: me.node, number, findings };
        self.keep(&me.mesh, Verified::sign(report, &me.key), None, now);
    }

    /// Takes a neighbour's copy of a report. This node's own, from before a restart, sets the
    /// number that its next must pass, so numbering needs no disk and no clock.
    pub fn offer(
        &mut self,
        mesh: &Mesh,
        link: LinkId,
        signed: Signed<Report>,
        out: &mut Outbox,
    ) -> Result<(), Rejected> {
        let claimed = signed.peek()?;
        if let Some(held) = self.held.get(&claimed.node) {
            // Two runs may have used one number. The higher hash wins everywhere, and its signer mends it.
            let ours = (held.report.number, held.report.hash());
            let theirs = (claimed.number, signed.hash());
            if ours > theirs && mesh.neighbour(claimed.node, link).is_some() {
                out.send(link, Topic::Gossip, &Message::Report(held.report.signed().clone()));
            }
            if ours >= theirs {
                return Ok(());
            }
        }
        let report = Report::verify(signed, mesh)?;
        self.keep(mesh, report, Some(link), out.now);
        Ok(())
    }

    fn keep(&mut self, mesh: &Mesh, report: Verified<Report>, from: Option<LinkId>, now: Time) {
        let node = report.node;
        let rate = LEAST_PASSED_PER_SECOND.max(2.0 * share(mesh, node));
        let fresh = (now, Budget::new(rate, 2 * REPORTS_IN_A_ROW));
        let (quiet_until, passed) =
            self.held.get(&node).map_or(fresh, |held| (held.quiet_until, held.passed));
        let mut findings = report.findings.clone();
        findings.acquit(|_| report.version() != mesh.version);
        self.held.insert(node, Held { report, findings, quiet_until, passed });
        self.unsent.insert(node, from);
        self.revision += 1;
    }

    /// Passes on what is due.
    pub fn flush(&mut self, me: &Identity, out: &mut Outbox) {
        let (held, mut excuses) = (&mut self.held, BTreeSet::new());
        self.unsent.retain(|origin, &mut from| {
            let Some(held) = held.get_mut(origin) else { return false };
            if out.now < held.quiet_until {
                return true;
            }
            held.passed.charge(out.now, work(held.report.signed().size()));
            held.quiet_until = held.passed.holds_at(1).max(out.now + SPACING);
            let message = encode(&Message::Report(held.report.signed().clone()));
            for neighbour in
                me.mesh.neighbours(me.node).iter().filter(|neighbour| Some(neighbour.link) != from)
            {
                if held.flows(me, neighbour.link) {
                    out.send_bytes(neighbour.link, Topic::Gossip, message.clone());
                }
            }
            excuses.extend(held.is_excuse().then_some(*origin));
            false
        });
        let Some(link) = (!excuses.is_empty()).then(|| self.courier(me)).flatten() else { return };
        // The excuses that this relay's own rests on may have passed before any receiver charged it.
        let mut open = Vec::from_iter(excuses.get(&me.node).copied());
        while let Some(relay) = open.pop() {
            let short = self.findings_of(&me.mesh, relay..=relay).filter(|(_, it)| !it.withheld.is_empty());
            let blamed = short.filter_map(|((link, _), _)| Some(me.mesh.neighbour(relay, link)?.node));
            open.extend(
                blamed.filter(|far| self.held.get(far).is_some_and(Held::is_excuse) && excuses.insert(*far)),
            );
        }
        for origin in excuses {
            out.send(link, Topic::Gossip, &Message::Excuse(self.held[&origin].report.signed().clone()));
        }
    }

    /// The link to a receiver that charges this relay, and has another uplink. Whatever delays the relay's feed may
    /// delay its reports too, so excuses also take the way that the charge took.
    fn courier(&self, me: &Identity) -> Option<LinkId> {
        let charges = |far: &&Neighbour| {
            let mut findings = self.findings_of(&me.mesh, far.node..=far.node);
            findings.any(|((link, _), finding)| link == far.link && !finding.withheld.is_empty())
        };
        let neighbours = me.mesh.neighbours(me.node).iter();
        let mut able =
            neighbours.filter(|far| far.role == Role::Receiver && me.mesh.neighbours(far.node).len() > 1);
        able.find(charges).map(|far| far.link)
    }

    pub fn deadline(&self) -> Option<Time> {
        self.unsent.keys().filter_map(|origin| self.held.get(origin)).map(|held| held.quiet_until).min()
    }

    /// Brings a neighbour up to date.
    pub fn sync(&self, me: &Identity, link: LinkId, out: &mut Outbox) {
        for held in self.held.values().filter(|held| held.flows(me, link)) {
            out.send(link, Topic::Gossip, &Message::Report(held.report.signed().clone()));
        }
    }

    /// Sums up the reports that both ends of a link should hold.
    pub fn digest(&self, me: &Identity, link: LinkId) -> Digest {
        let mut digest = Digest::new();
        for held in self.shared(me, link) {
            let hash = held.report.hash().0;
            *digest.entry(held.group()).or_default() ^=
                u64::from_le_bytes(std::array::from_fn(|at| hash[at]));
        }
        digest
    }

    /// Sends the groups that differ to a neighbour with the same topology, and returns how many reports that took.
    /// Sources and monitors do so too, as they may be the last to remember a restarted node's numbers.
    pub fn mend(&self, me: &Identity, link: LinkId, theirs: &Digest, out: &mut Outbox) -> u64 {
        let ours = self.digest(me, link);
        let differs = |held: &Held| ours.get(&held.group()) != theirs.get(&held.group());
        let due = self.shared(me, link).filter(|held| differs(held));
        due.map(|held| out.send(link, Topic::Gossip, &Message::Report(held.report.signed().clone()))).count()
            as u64
    }

    fn shared(&self, me: &Identity, link: LinkId) -> impl Iterator<Item = &Held> {
        let signers = || -> Option<RangeInclusive<NodeId>> {
            let far = me.mesh.neighbour(me.node, link)?;
            match (holds_all(me.mesh.nodes.get(&me.node)?.role), holds_all(far.role)) {
                (true, true) => Some(NodeId(0)..=NodeId(!0)),
                (true, false) => Some(far.node..=far.node),
                (false, true) => Some(me.node..=me.node),
                (false, false) => None,
            }
        };
        signers().into_iter().flat_map(|signers| self.held.range(signers)).map(|(_, held)| held)
    }

    /// Drops the reports of keys that the topology no longer lists, and what others have reported of those keys.
    pub fn set_mesh(&mut self, before: &Mesh, mesh: &Mesh) {
        self.held.retain(|&node, _| mesh.key(node) == before.key(node));
        for (&node, held) in self.held.iter_mut().filter(|(_, held)| held.report.findings.accuse()) {
            if held.report.version() == mesh.version {
                // It came before its topology did.
                held.findings = held.report.findings.clone();
                self.unsent.entry(node).or_default();
            } else {
                held.findings.acquit(|link| mesh.far_key(node, link) != before.far_key(node, link));
            }
        }
        self.revision += 1;
    }

    /// Drops a node's report, as it has just taken up another key.
    pub fn forget(&mut self, node: NodeId) {
        self.held.remove(&node);
        self.revision += 1;
    }

    /// Every finding that its signer may make.
    pub fn findings<'a>(&'a self, mesh: &'a Mesh) -> impl Iterator<Item = (Direction, &'a Finding)> {
        self.findings_of(mesh, ..)
    }

    /// The same, for some signers.
    pub fn findings_of<'a>(
        &'a self,
        mesh: &'a Mesh,
        signers: impl RangeBounds<NodeId>,
    ) -> impl Iterator<Item = (Direction, &'a Finding)> {
        self.held.range(signers).flat_map(move |(&node, held)| {
            let own =
                held.findings.links.iter().filter(move |(link, _)| mesh.neighbour(node, *link).is_some());
            own.map(move |(link, finding)| ((*link, node), finding))
        })
    }

    /// Whether a receiver says that it cannot check a relay below a liar.
    pub fn has_unverifiable(&self, mesh: &Mesh) -> bool {
        let is_receiver = |node| mesh.nodes.get(node).is_some_and(|node| node.role == Role::Receiver);
        self.held.iter().any(|(node, held)| held.findings.more.unverifiable && is_receiver(node))
    }

    /// Whether a neighbour says that this node withholds a stream.
    pub fn is_charged(&self, me: &Identity, stream: StreamId) -> bool {
        me.mesh.neighbours(me.node).iter().any(|far| {
            let mut findings = self.findings_of(&me.mesh, far.node..=far.node);
            findings.any(|((link, _), finding)| link == far.link && finding.withheld.contains(&stream))
        })
    }

    /// The batches that neighbours cite in their charges against this node.
    pub fn cited(&self, me: &Identity) -> impl Iterator<Item = (StreamId, Cited)> {
        me.mesh.neighbours(me.node).iter().flat_map(|far| {
            let cited = self.held.get(&far.node).into_iter().flat_map(|held| &held.findings.more.cited);
            cited.filter(|(link, ..)| *link == far.link).map(|&(_, stream, cited)| (stream, cited))
        })
    }

    /// Whether each of a receiver's neighbours says that it has never been in touch.
    pub fn is_unstarted(&self, mesh: &Mesh, receiver: NodeId) -> bool {
        let says_so = |far: &Neighbour| {
            self.held.get(&far.node).is_some_and(|held| held.findings.more.never_up.contains(&far.link))
        };
        mesh.neighbours(receiver).iter().all(says_so)
    }

    /// The keepers at the far end of a link that may be up, from this node or a relay that it so reaches.
    pub fn linked_keepers(&self, me: &Identity) -> BTreeSet<NodeId> {
        let (mut reached, mut open) = (BTreeSet::from([me.node]), vec![me.node]);
        while let Some(node) = open.pop() {
            let down = self.findings_of(&me.mesh, node..=node).filter(|(_, finding)| finding.down);
            let is_up =
                |link: &_| self.held.get(&node).is_some_and(|it| it.findings.more.held_down.contains(link));
            let down = BTreeSet::from_iter(down.map(|((link, _), _)| link).filter(|link| !is_up(link)));
            for far in me.mesh.neighbours(node).iter().filter(|far| !down.contains(&far.link)) {
                if reached.insert(far.node) && far.role == Role::Relay {
                    open.push(far.node);
                }
            }
        }
        reached.retain(|node| me.mesh.nodes.get(node).is_some_and(|it| it.role == Role::Keeper));
        reached
    }

    /// What a charge that stands is called. Plans treat all kinds alike, so a liar gains no traffic by its choice.
    pub fn kind_of_charge(&self, mesh: &Mesh, direction @ (link, node): Direction) -> LinkFault {
        let finding = self.findings_of(mesh, node..=node).find(|&(found, _)| found == direction);
        let ends = || mesh.links[&link].ends.iter().filter_map(|end| self.held.get(&end.node));
        let is_short = ends().any(|held| held.findings.more.overloaded_senders.contains(&link));
        let loss = finding.and_then(|(_, it)| it.loss);
        // A feed that has no room is ended before its link has lost much.
        let is_lossy = loss.is_some_and(|loss| is_short || loss.permille >= HEAVY_LOSS);
        if ends().any(|held| held.findings.more.overloaded) || is_short && !is_lossy {
            LinkFault::Overloaded
        } else if is_lossy {
            LinkFault::Lossy
        } else {
            LinkFault::Withholding
        }
    }

    /// The links on which a node says that it loses enough to explain a feed that falls short.
    pub fn heavy_losses<'a>(&'a self, mesh: &'a Mesh, node: NodeId) -> impl Iterator<Item = LinkId> + 'a {
        let findings = self.findings_of(mesh, node..=node);
        findings
            .filter(|(_, it)| it.loss.is_some_and(|loss| loss.permille >= HEAVY_LOSS))
            .map(|((link, _), _)| link)
    }

    /// The nodes that say that they are starved, and of which streams.
    pub fn starved(&self) -> impl Iterator<Item = (NodeId, StreamId)> {
        self.held
            .iter()
            .flat_map(|(&node, held)| held.findings.starved.iter().map(move |&stream| (node, stream)))
    }
}

/// Whether it holds every node's report, and not only its own.
fn holds_all(role: Role) -> bool {
    matches!(role, Role::Relay | Role::Source | Role::Monitor)
}

/// How many reports a second a node may make.
fn share(mesh: &Mesh, node: NodeId) -> f64 {
    REPORTS_PER_SECOND * mesh.neighbours(node).len().max(1) as f64 / (2 * mesh.links.len()) as f64
}
