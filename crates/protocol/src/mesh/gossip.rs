//! How the mesh lane talks to its neighbours.

use std::{cmp::Ordering, collections::BTreeSet, time::Duration};

use rankcast_topology::{Hash, LinkId, NodeId, PublicKey, Role, Signed, Topology, Verified, take_decoded};
use rankcast_wire::{
    Action, Budget, Carriage, Counter, Event, Outbox, Phase, QUICK_BEAT, REMIND, Time, Topic, decode, encode,
};
use serde::de::DeserializeOwned;

use super::{
    MeshLane,
    docket::holder,
    forward::{Detour, Verdict, Way},
    message::Message,
    progress::Progress,
    report::Report,
    routes::Routes,
    versions::Offer,
};
use crate::Output;

/// Each link may ask for this many signature checks' worth of work, so a flood on one delays nothing
/// that comes by another.
const WORK_PER_SECOND: f64 = 4_000.0;
const WORK_BURST: u64 = 20_000;
/// What it costs to check or send a proof or a topology, or to carry an excuse.
const HEAVY: u64 = 200;
/// A metered link gets one in this many of the hellos that only make up for dropped messages.
const METERED_HELLOS: u64 = 6;
/// Receivers speak on the mesh's beat. Their relays take turns within this time, or all words would reach the relays near a
/// monitor at once, and flights would wait behind those checks.
const SPREAD: Duration = Duration::from_millis(125);

/// Each has a budget of its own on each link. What an honest neighbour passes on for others then cannot
/// crowd out proofs and topologies.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Account {
    Progress,
    Reports,
    Other,
}

/// What it costs to check a message, in signature checks.
pub fn work(bytes: usize) -> u64 {
    1 + bytes as u64 / 4096
}

/// Reads what follows a message, if anything does. Bytes that are no such value make the message malformed.
fn following<T: DeserializeOwned>(rest: &[u8]) -> Option<Option<T>> {
    if rest.is_empty() { Some(None) } else { decode(rest).map(Some) }
}

fn put_off(sent: &mut [Action], due: Time) {
    for action in sent {
        if let Action::Message { carriage, .. } = action {
            *carriage = Carriage::By(due);
        }
    }
}

impl MeshLane {
    fn greeting(&self) -> Message {
        let mesh = &self.me.mesh;
        Message::Hello { version: mesh.version, topology: mesh.hash(), named: self.docket.offered() }
    }

    pub(super) fn hello(&self, link: LinkId, out: &mut Outbox) {
        out.send(link, Topic::Gossip, &self.greeting());
    }

    /// Says hello to every neighbour, and asks for any link reports that have been lost on the way.
    pub(super) fn greet_all(&self, is_news: bool, out: &mut Outbox) {
        let (hello, carriage) =
            (self.greeting(), if is_news { Carriage::Reliable } else { Carriage::OnBeat(QUICK_BEAT) });
        let is_for_all =
            is_news || (out.now.0 / super::HELLO_PERIOD.as_micros() as u64).is_multiple_of(METERED_HELLOS);
        let neighbours = self.me.mesh.neighbours(self.me.node).iter();
        for far in neighbours.filter(|far| is_for_all || !self.me.mesh.is_metered(far.link)) {
            out.send_by(
                carriage,
                far.link,
                Topic::Gossip,
                encode(&(&hello, self.board.digest(&self.me, far.link))),
            );
        }
    }

    pub(super) fn gossip(&mut self, link: LinkId, bytes: &[u8], out: &mut Output) {
        let (message, rest) = take_decoded(bytes).unzip();
        let account = match message {
            Some(Message::Progress { .. }) => Account::Progress,
            Some(Message::Report(_) | Message::Call(_) | Message::Question(_)) => Account::Reports,
            _ => Account::Other,
        };
        if !self.budget(link, account).take(out.io.now, work(bytes.len())) {
            return out.io.count(Counter::Throttled, 1);
        }
        if message.and_then(|message| self.take(link, message, rest?, out)).is_none() {
            out.io.count(Counter::Malformed, 1);
            self.budget(link, account).take(out.io.now, 20);
        }
    }

    /// Takes a message and what follows it. Returns `None` for one that no honest neighbour with this topology sends.
    fn take(&mut self, link: LinkId, message: Message, rest: &[u8], out: &mut Output) -> Option<()> {
        match message {
            Message::Hello { version, topology, named } => {
                let digest = following(rest)?;
                self.compare(link, (version, topology), &named, &mut out.io);
                self.show_rivals(link, &mut out.io);
                if let Some(digest) = digest.filter(|_| topology == self.me.mesh.hash())
                    && self.afford(link, HEAVY, &out.io)
                {
                    let sent = self.board.mend(&self.me, link, &digest, &mut out.io);
                    self.budget(link, Account::Other).charge(out.io.now, sent);
                }
            }
            Message::Topology(signed) => self.take_topology(link, signed, out),
            // One whose base has been replaced is not needed: the hello that told of that brings whatever is still missing.
            Message::TopologyChange { base, delta, signature } => {
                let work = HEAVY + work(self.me.mesh.signed().size());
                if base == self.me.mesh.hash() && self.afford(link, work, &out.io) {
                    self.take_topology(link, self.me.mesh.signed().changed_by(&delta, signature)?, out);
                }
            }
            Message::Rival(signed) => self.take_rival(link, signed, out),
            Message::Report(signed) => {
                self.board.offer(&self.me.mesh, link, signed, &mut out.io).ok()?;
                self.review_soon(out.io.now);
            }
            Message::Excuse(signed) => self.carry_excuse(link, signed, &mut out.io)?,
            Message::Overloaded(true) => _ = self.overload.uplinks.insert(link),
            Message::Overloaded(false) => _ = self.overload.uplinks.remove(&link),
            Message::Call(signed) => self.calls.offer(&self.me, link, signed, &mut out.io).ok()?,
            Message::Question(signed) => {
                if self.questions.offer(&self.me, link, signed, &mut out.io).ok()? {
                    self.teller.hurry(out.io.now);
                }
            }
            Message::WantProof { relay, topology } if self.afford(link, HEAVY, &out.io) => {
                if let Some(proof) = self.docket.message(relay, topology) {
                    out.io.send_at(
                        crate::upkeep::priority_of_proof(&self.me.mesh, link),
                        link,
                        Topic::Gossip,
                        proof,
                    );
                }
            }
            Message::Proof { proof, plan, topology } if self.afford(link, HEAVY, &out.io) => {
                let key = self.docket.offer(&self.me.mesh, (&proof, plan, topology), &mut out.io).ok()?;
                self.convicted(key, out);
                self.push_proof(key, Some(link), &mut out.io);
            }
            Message::WantProof { .. } | Message::Proof { .. } => out.io.count(Counter::Throttled, 1),
            Message::Progress { monitor, progress } => match self.role? {
                Role::Monitor if monitor == self.me.node => {
                    self.overview.offer(&self.me, progress, &mut self.calls, &mut out.io).ok()?
                }
                Role::Relay => self.forward(link, monitor, progress, rest, &mut out.io)?,
                _ => return None,
            },
        }
        Some(())
    }

    fn take_topology(&mut self, link: LinkId, signed: Signed<Topology>, out: &mut Output) {
        match self.versions.offer(&self.me.mesh, signed.clone(), &mut out.io) {
            Offer::Newer(mesh) => self.adopt(mesh, out),
            Offer::Fork(cause) => {
                self.report_fork(link, &cause, &mut out.io);
                self.take_rival(link, signed, out);
                self.show_rivals(link, &mut out.io);
            }
            Offer::Same | Offer::Refused(_) => {}
        }
    }

    fn take_rival(&mut self, link: LinkId, signed: Signed<Topology>, out: &mut Output) {
        if self.rivals.offer(&self.me.mesh, link, signed, out.io.now) {
            self.heed_rivals(out);
            self.links_up().into_iter().for_each(|link| self.show_rivals(link, &mut out.io));
        }
    }

    fn show_rivals(&mut self, link: LinkId, out: &mut Outbox) {
        self.rivals.show(self.forks.contains_key(&link).then_some(&self.me.mesh), link, out);
    }

    /// A receiver keeps no such report, since it would never hear of the next.
    fn carry_excuse(&mut self, link: LinkId, signed: Signed<Report>, out: &mut Outbox) -> Option<()> {
        self.role.filter(|&role| role == Role::Receiver)?;
        if !self.afford(link, HEAVY * work(signed.size()), out) {
            out.count(Counter::Throttled, 1);
            return Some(());
        }
        let mesh = &self.me.mesh;
        let report = Report::verify(signed, mesh).ok()?;
        for far in mesh.neighbours(self.me.node).iter().filter(|far| far.link != link) {
            out.send(far.link, Topic::Gossip, &Message::Report(report.signed().clone()));
        }
        Some(())
    }

    fn compare(
        &mut self,
        link: LinkId,
        (version, hash): (u64, Hash),
        named: &[(NodeId, PublicKey)],
        out: &mut Outbox,
    ) {
        let mesh = self.me.mesh.clone();
        match version.cmp(&mesh.version) {
            Ordering::Less
                if !crate::upkeep::is_waiting(&mesh, link, out) && self.afford(link, HEAVY, out) =>
            {
                self.versions.update(&mesh, (version, hash), link, out)
            }
            Ordering::Greater => self.hello(link, out),
            Ordering::Equal if hash != mesh.hash() => {
                self.report_fork(link, &format!("it holds a different version {version}"), out);
            }
            _ => {}
        }
        self.offers.hello(link, named);
        for &(relay, key) in named {
            // The answer comes after the newer topology, which may be the first to list the key.
            let listed = version > mesh.version || mesh.key(relay) == Some(key);
            if listed
                && !self.docket.is_settled(key)
                && self.afford(link, 10, out)
                && self.offers.add((relay, key), link, out.now)
            {
                self.ask_for_proof(relay, link, out);
            }
        }
    }

    pub(super) fn ask_for_proof(&self, relay: NodeId, link: LinkId, out: &mut Outbox) {
        out.send(link, Topic::Gossip, &Message::WantProof { relay, topology: self.me.mesh.hash() });
    }

    fn report_fork(&mut self, link: LinkId, cause: &str, out: &mut Outbox) {
        if self.forks.get(&link).is_none_or(|&at| out.now.since(at) >= REMIND) {
            self.forks.insert(link, out.now);
            let detail = format!(
                "the neighbour on {}: {cause}; sign a newer one with `--merge`, and apply it",
                self.me.mesh.link_name(link)
            );
            out.event(Event::Alarm { kind: "topology_fork".into(), detail });
        }
    }

    /// Passes on another node's progress. The first relay that it reaches sends a copy by a detour, so that
    /// relays on the shortest way cannot hide the nodes behind them.
    fn forward(
        &mut self,
        link: LinkId,
        monitor: NodeId,
        progress: Signed<Progress>,
        rest: &[u8],
        out: &mut Outbox,
    ) -> Option<()> {
        let mesh = &self.me.mesh;
        let (detour, rest) =
            if rest.is_empty() { None } else { Some(take_decoded::<Vec<LinkId>>(rest)?) }.unzip();
        let signed = following::<Signed<Detour>>(rest.unwrap_or_default())?;
        if detour.as_ref().is_some_and(|links| links.len() > mesh.nodes.len())
            || signed.as_ref().is_some_and(|signed| signed.size() > Detour::most_bytes(mesh))
        {
            return None;
        }
        let word = Progress::verify(progress.clone(), mesh).ok()?;
        let way = if detour.is_some() { Way::Detour } else { Way::Shortest };
        let mut verdict = self.forwarder.judge(mesh, (monitor, way), &word, out.now).ok()?;
        // The copy that came first may have been a liar's, on a detour that leads nowhere.
        if let (Verdict::Old, Some(onward), Some(signed)) = (&verdict, &detour, &signed)
            && let Some(author) = Detour::author(signed.clone(), mesh, (monitor, &word), (link, onward))
        {
            verdict = self.forwarder.judge(mesh, (monitor, Way::SignedBy(author)), &word, out.now).ok()?;
        }
        match (verdict, detour) {
            (Verdict::Pass { .. }, Some(links)) => self.pass_along(monitor, (&links, signed), progress, out),
            (Verdict::Pass { node, turn }, None) => {
                let before = out.actions.len();
                self.pass_on(monitor, turn, progress.clone(), out);
                if let Some(far) = self.me.mesh.neighbour(self.me.node, link).filter(|far| far.node == node) {
                    self.send_by_detour([node, monitor], turn, progress, out);
                    if far.role == Role::Receiver {
                        put_off(
                            &mut out.actions[before..],
                            out.now.next_beat(SPREAD, Phase::own(self.me.node)),
                        );
                    }
                }
            }
            (Verdict::Excess, _) => out.count(Counter::Throttled, 1),
            (Verdict::Old, _) => {}
        }
        Some(())
    }

    fn send_by_detour(
        &mut self,
        [node, monitor]: [NodeId; 2],
        turn: u64,
        progress: Signed<Progress>,
        out: &mut Outbox,
    ) {
        let failures = self.calls.failures(monitor, node);
        if let Some(links) = self.routes().detour(monitor, turn, failures).map(<[_]>::to_vec) {
            let detour =
                Detour { author: self.me.node, monitor, word: progress.hash(), links: links.clone() };
            let signed = Some(Verified::sign(detour, &self.me.key).signed().clone());
            self.pass_along(monitor, (&links, signed), progress, out);
        }
    }

    fn pass_along(
        &mut self,
        monitor: NodeId,
        (links, signed): (&[LinkId], Option<Signed<Detour>>),
        progress: Signed<Progress>,
        out: &mut Outbox,
    ) {
        if let [link, rest @ ..] = links
            && let Some(far) = self.me.mesh.neighbour(self.me.node, *link)
            && (far.role == Role::Relay || far.node == monitor)
            && self.watch.is_up(*link)
        {
            let copy = (Message::Progress { monitor, progress }, rest);
            let copy = signed.map_or_else(|| encode(&copy), |signed| encode(&(&copy, signed)));
            if self.forwarder.take_room(&self.me, *link, copy.len(), out.now) {
                out.send_by(Carriage::Soft, *link, Topic::Gossip, copy);
            }
        }
    }

    /// Sends a new proof toward each monitor unasked and in one burst, which saves two round trips on every link. Others ask for it.
    pub(super) fn push_proof(&mut self, key: Option<PublicKey>, from: Option<LinkId>, out: &mut Outbox) {
        let settled = key.filter(|&key| self.docket.is_settled(key));
        let Some((relay, key)) = settled.and_then(|key| holder(&self.me.mesh, key)).zip(settled) else {
            return;
        };
        let up = self.links_up();
        let routes = self.routes();
        let next = |monitor| routes.next(monitor, 0, |link| up.contains(&link) && Some(link) != from);
        for link in BTreeSet::from_iter(routes.monitors().into_iter().filter_map(next)) {
            if !self.offers.has(link, (relay, key))
                && let Some(proof) = self.docket.message(relay, self.me.mesh.hash())
            {
                out.send_by(Carriage::Burst, link, Topic::Gossip, proof);
            }
        }
    }

    fn links_up(&self) -> Vec<LinkId> {
        let links = self.me.mesh.neighbours(self.me.node).iter().map(|far| far.link);
        links.filter(|&link| self.watch.is_up(link)).collect()
    }

    pub(super) fn tell_monitors(&mut self, progress: &Verified<Progress>, out: &mut Outbox) {
        self.routes.take_if(|(revision, _)| *revision != self.board.revision);
        let (monitors, before) = (self.routes().monitors(), out.actions.len());
        for &monitor in &monitors {
            self.pass_on(monitor, self.teller.told, progress.signed().clone(), out);
            self.send_by_detour([self.me.node, monitor], self.teller.told, progress.signed().clone(), out);
        }
        if monitors.is_empty() || out.actions.len() > before {
            let called = if monitors.is_empty() { out.now } else { self.calls.renewed };
            self.teller.sent(out.now, called);
            self.alarms.sent(called, out);
        }
    }

    fn pass_on(&mut self, monitor: NodeId, turn: u64, progress: Signed<Progress>, out: &mut Outbox) {
        let up = self.links_up();
        if let Some(link) = self.routes().next(monitor, turn, |link| up.contains(&link)) {
            out.send_by(
                Carriage::Soft,
                link,
                Topic::Gossip,
                encode(&Message::Progress { monitor, progress }),
            );
        }
    }

    /// They follow the board once in each period of progress, which is soon enough.
    fn routes(&mut self) -> &Routes {
        let routes = self.routes.take().unwrap_or_else(|| {
            let Self { board, me, .. } = &*self;
            let findings = board.findings(&me.mesh);
            let down = findings.filter(|(_, finding)| finding.down).map(|((link, _), _)| link).collect();
            (board.revision, Routes::new(&me.mesh, me.node, &down, &self.named()))
        });
        &self.routes.insert(routes).1
    }

    fn afford(&mut self, link: LinkId, work: u64, out: &Outbox) -> bool {
        self.budget(link, Account::Other).take(out.now, work)
    }

    fn budget(&mut self, link: LinkId, account: Account) -> &mut Budget {
        // When every node has news, one link may bring both copies of each word, in each of the shortest periods.
        let words = if account == Account::Progress { 2 * self.me.mesh.nodes.len() as u64 } else { 0 };
        let fresh = Budget::new(WORK_PER_SECOND.max(words as f64), WORK_BURST.max(2 * words));
        self.budgets.entry((link, account)).or_insert(fresh)
    }
}
