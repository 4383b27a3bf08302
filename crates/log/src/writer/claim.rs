//! Becoming the writer: whether to claim an epoch, and which log to continue.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use rand::RngExt;
use rankcast_topology::{NodeId, Stream, Tagged};
use rankcast_wire::{
    Epoch, Outbox, Seq, Time,
    charter::{Charter, Mandate, Roll, Vote},
    era_of, era_start,
};

use super::{
    Lead, Role, Writer, cold_start::ColdStart, held::Histories, intake::PATIENCE, pipeline::Pipeline,
    register::Register, reports::Electorate, seating::Seating,
};
use crate::{
    entry::salt,
    epoch::{Fence, era, era_floor},
    ledger::Step,
    message::{self, Bequest, Message, Promise},
};

/// The first attempt at an epoch gets this long. Each failure doubles it, up to 16 times.
const FIRST_ATTEMPT: Duration = Duration::from_millis(500);

pub const LOST: &str = "the keepers have lost batches that were sent. Put their disks back and restart \
                        this source, or else run `rankcast log restart`";

/// A claim under way.
pub struct Claim {
    epoch: Epoch,
    /// When it stops doing without the keepers that were tried. Another may be heard and yet not hear.
    asks_all: Time,
    /// What it had heard before the claim left (rule 4).
    roll: Arc<Roll>,
    promises: BTreeMap<NodeId, Promise>,
    /// See [`message::Claim::automatic`].
    automatic: bool,
}

fn votes(promises: &BTreeMap<NodeId, Promise>) -> BTreeMap<NodeId, Vote> {
    promises.iter().map(|(&keeper, promise)| (keeper, promise.terms.vote.clone())).collect()
}

/// What a source remembers from one claim to the next.
#[derive(Default)]
pub struct Candidacy {
    /// The last epoch that this run claimed, and when it did or a quorum was last seen to be at work on its promises.
    pub claimed: Epoch,
    pub claimed_at: Time,
    /// The last that a quorum promised it.
    won: Epoch,
    /// The last that it opened.
    opened: Epoch,
    /// When the last attempt is given up, unless its opening is committed.
    until: Time,
    /// How long that attempt gets for the promises, and again for the opening.
    span: Duration,
    failures: u32,
    /// The keepers whose logs attempts have continued since the last opening. The others may be unable to copy those,
    /// so they are asked last while a quorum can do without them.
    tried: BTreeSet<NodeId>,
    /// Whether this run has been the writer. If so, it leaves a live successor alone.
    has_led: bool,
    witnessed: Witnessed,
    /// The furthest [`Writer::hearsay`] that has yet to be weighed.
    hearsay: (Epoch, Seq),
    pub cold_start: ColdStart,
    /// See [`Writer::awaits_witnesses`].
    pub waits_until: Option<Time>,
    /// When it took up its topology's era, unless it started with that.
    pub ordered_at: Time,
    /// The era whose log has turned out to be lost. Going on in it would use numbers again.
    lost: Option<u16>,
}

/// How far other runs of the stream's sources are known to have taken the log.
#[derive(Clone, Copy, Default)]
struct Witnessed {
    epoch: Epoch,
    next: Seq,
    /// When either last rose.
    since: Time,
}

impl Witnessed {
    /// Returns whether that is news.
    fn raise(&mut self, epoch: Epoch, next: Seq, now: Time) -> bool {
        let is_news = epoch > self.epoch || next > self.next;
        if is_news {
            *self = Self { epoch: epoch.max(self.epoch), next: next.max(self.next), since: now };
        }
        is_news
    }
}

impl Writer {
    /// Takes proof that another run of a source opened this epoch, and committed all below `next`. Keepers
    /// whose disks have all been lost or put back notice nothing, and only others know better.
    pub fn witness(&mut self, epoch: Epoch, next: Seq, out: &mut Outbox) {
        if self.candidacy.witnessed.raise(epoch, next, out.now) {
            self.settle(out);
        }
    }

    /// Takes the same from another source, by way of a keeper. That one may only have heard this run's own heartbeats.
    pub(super) fn hear_of_standby(&mut self, epoch: Epoch, next: Seq, now: Time) {
        if epoch != self.candidacy.claimed {
            self.candidacy.witnessed.raise(epoch, next, now);
        }
    }

    /// Takes the same under a revoked key. A thief must not stop a stream that runs, so it counts only until the first batch
    /// of an epoch that was opened on disks that may have been put back. An order ends it for good.
    pub fn hearsay(&mut self, epoch: Epoch, next: Seq, out: &mut Outbox) {
        if [era(epoch), era_of(next)] == [self.group.stream.era; 2] {
            let (known_epoch, known_next) = self.candidacy.hearsay;
            self.candidacy.hearsay = (epoch.max(known_epoch), next.max(known_next));
            self.settle(out);
        }
    }

    fn weigh_hearsay(&mut self, now: Time) {
        let Role::Leading(lead) = &self.role else { return };
        let (epoch, next) = std::mem::take(&mut self.candidacy.hearsay);
        let is_idle = lead.register.ledger.next == lead.pipeline.first;
        if lead.may_be_put_back && is_idle && era(epoch) == self.group.stream.era {
            self.candidacy.witnessed.raise(epoch, next, now);
        }
    }

    /// The latest epoch that is known to have opened, and the number below which all are known to have been used.
    pub(super) fn used(&self) -> (Epoch, Seq) {
        let Witnessed { epoch, next, .. } = self.candidacy.witnessed;
        (epoch.max(self.epoch().unwrap_or(0)), next.max(self.acknowledged))
    }

    /// Whether the log that it continues lacks something that was witnessed. Either a later epoch has fenced
    /// this one, or the keepers have forgotten.
    pub(super) fn lacks_witnessed(&self) -> bool {
        let Witnessed { epoch, next, .. } = self.candidacy.witnessed;
        self.lead().is_some_and(|Lead { pipeline, .. }| {
            pipeline.first < next || (era(epoch) == era(pipeline.epoch) && pipeline.adopted.epoch < epoch)
        })
    }

    /// Whether the keepers have forgotten, as they have if no later epoch explains what is lacking.
    fn is_forgetful(&self) -> bool {
        let Witnessed { epoch, since, .. } = self.candidacy.witnessed;
        let unfenced = |lead: &Lead| epoch <= lead.pipeline.epoch || lead.pipeline.confirmed > Some(since);
        self.lacks_witnessed() && self.lead().is_some_and(unfenced)
    }

    /// Whether the keepers that it hears are no quorum for this epoch, and would be one for the next (rule 4).
    fn needs_new_roll(&self, now: Time) -> bool {
        let is_short = match &self.role {
            Role::Waiting => false,
            Role::Claiming(claim) => claim.roll.decide(&self.reports.votes(now, |_, _| true)).is_none(),
            Role::Leading(lead) => !self.reports.is_quorum(&lead.pipeline.electorate, now, |_, _| true),
        };
        is_short && self.reports.present(now, |_, _| true)
    }

    /// Why it cannot write, if its topology has been superseded, or has an earlier era than the log has reached.
    pub(super) fn outdated(&self) -> Option<String> {
        let (ours, reached) =
            (self.group.stream.era, era(self.reports.highest.epoch).max(era_of(self.used().1)));
        self.dismissal().or_else(|| (ours < reached).then(|| {
            format!(
                "the log has reached era {reached}, and this source's topology gives it era {ours}. If no node \
                 has a newer topology, set `era = {}` and apply",
                u32::from(reached) + 1
            )
        }))
    }

    /// Whether it has stopped until operators restart the log.
    pub(super) fn has_lost_log(&self) -> bool {
        self.candidacy.lost == Some(self.group.stream.era)
    }

    fn lose_log(&mut self, out: &mut Outbox) {
        self.candidacy.lost = Some(era(self.candidacy.claimed));
        self.resign(LOST, out);
        self.group.alarm("log_diverged", LOST, out);
    }

    /// The source that is to write (rule 10).
    pub(super) fn active(&self) -> Option<NodeId> {
        let Stream { sources, era: ours, .. } = &self.group.stream;
        match self.reports.best {
            Some((epoch, writer)) if era(epoch) >= *ours => Some(writer),
            earlier => {
                let ordered = self.group.mesh.order(self.group.id).and_then(|order| order.writer);
                let chosen = ordered.into_iter().chain(earlier.map(|(_, writer)| writer));
                chosen.chain(sources.iter().copied()).find(|source| sources.contains(source))
            }
        }
    }

    /// Who holds a later fence of this era than it has claimed, unless that may be an earlier run of this source.
    pub(super) fn rival(&self) -> Option<NodeId> {
        let Fence { epoch, source } = self.reports.highest;
        let outbid = epoch > self.candidacy.claimed.max(era_floor(self.group.stream.era));
        source.filter(|&source| outbid && (source != self.group.me || self.candidacy.has_led))
    }

    /// The latest opening that a claim may replace, if this source should write.
    fn mandate(&self) -> Option<Epoch> {
        let own = self.reports.opening.filter(|_| self.active() == Some(self.group.me));
        Some(
            self.takeovers
                .replaces()
                .or(own)
                .or(self.failover.replaces())?
                .max(era_floor(self.group.stream.era)),
        )
    }

    /// Gives up an epoch that is fenced or cannot be opened, and claims one if that is due.
    pub(super) fn contend(&mut self, out: &mut Outbox) {
        self.aim_takeovers(out.now);
        self.stand_by(out.now);
        self.candidacy.waits_until = self.awaits_witnesses(out.now);
        self.weigh_hearsay(out.now);
        let tried = &self.candidacy.tried;
        if !tried.is_empty() && !self.reports.present(out.now, |keeper, _| !tried.contains(&keeper)) {
            self.candidacy.tried.clear();
        }
        if let Role::Claiming(claim) = &self.role
            && self
                .reports
                .present(out.now, |keeper, report| report.withholds || claim.promises.contains_key(&keeper))
            && claim.roll.decide(&votes(&claim.promises)).is_none()
        {
            self.candidacy.claimed_at = out.now;
        }
        let Candidacy { claimed, until, span, .. } = self.candidacy;
        // No report counts until the queue behind the promises is gone, which takes several times its length.
        let draining = self.lead().map_or(Duration::ZERO, |lead| 8 * lead.pipeline.echo_time);
        if !matches!(self.role, Role::Waiting) {
            if era(claimed) != self.group.stream.era {
                self.resign("operators have restarted the log", out);
            } else if let Some(reason) = self.dismissal() {
                self.resign(&reason, out);
            } else if self.reports.highest.epoch > claimed {
                self.step_down("another writer has taken the stream", out);
            } else if self.is_forgetful() {
                self.lose_log(out);
            } else if self.needs_new_roll(out.now) {
                self.resign("keepers have restarted", out);
            } else if self.lead().is_none()
                && self.mandate().is_none()
                && self.reports.present(out.now, |_, _| true)
            {
                self.role = Role::Waiting;
            } else if !self.is_answered(out.now) {
                // Keepers' reports wait behind their promises. Another claim would only add to that queue.
                self.candidacy.until = out.now + span;
            } else if self.epoch().is_none() && out.now >= until + draining + self.opening_syncs(out.now) {
                self.candidacy.failures += 1;
                self.role = Role::Waiting;
            }
        }
        if matches!(self.role, Role::Waiting) && self.should_claim(out.now) {
            let epoch = self
                .reports
                .highest
                .epoch
                .max(claimed)
                .max(era_floor(self.group.stream.era))
                .saturating_add(1);
            // Random lengths keep two claimants from spoiling each other's attempts for ever.
            let span = FIRST_ATTEMPT * (1 << self.candidacy.failures.min(4));
            self.candidacy.span = span.mul_f64(self.rng.random_range(1.0..1.5));
            self.candidacy.until = out.now + self.candidacy.span;
            let automatic = self.active() != Some(self.group.me) || self.rival().is_some();
            let automatic = automatic && self.failover.replaces().is_some();
            (self.candidacy.claimed, self.candidacy.claimed_at) = (epoch, out.now);
            let asks_all = self.candidacy.until;
            self.role = Role::Claiming(Claim {
                epoch,
                asks_all,
                roll: self.roll(),
                promises: BTreeMap::new(),
                automatic,
            });
            self.send_claim(out);
        }
    }

    /// What slow disks add to the time of an opening. Its entry and its mark each wait for the sync under way, and then
    /// for their own.
    fn opening_syncs(&mut self, now: Time) -> Duration {
        let Role::Leading(lead) = &mut self.role else { return Duration::ZERO };
        lead.slowest_sync = lead.slowest_sync.max(self.reports.slow_sync(&lead.pipeline.electorate, now));
        4 * lead.slowest_sync
    }

    /// Whether a quorum's reports show that they have answered the claim, or answer recent marks once the opening has been sent.
    fn is_answered(&self, now: Time) -> bool {
        match self.lead() {
            Some(lead) => lead.pipeline.confirmed.is_some_and(|at| now.since(at) < PATIENCE),
            None => self.reports.present(now, |_, report| {
                !report.withholds && report.state.fence.epoch >= self.candidacy.claimed
            }),
        }
    }

    fn should_claim(&self, now: Time) -> bool {
        let outbid = self.reports.highest.epoch > self.candidacy.claimed;
        // It outbids a rival only once that has fallen silent, with no opening that names it.
        let defers =
            self.rival().is_some() && self.takeovers.is_empty() && self.failover.replaces().is_none();
        self.mandate().is_some()
            && !self.has_lost_log()
            && (now >= self.candidacy.until || !outbid)
            && !self.high_water.is_awaited(now)
            && self.candidacy.waits_until.is_none()
            && self.lacks_witness(now).is_none()
            && self.outdated().is_none()
            && self.reports.present(now, |_, report| report.quiet || !defers)
    }

    pub(super) fn step_down(&mut self, reason: &str, out: &mut Outbox) {
        if self.epoch().is_some() {
            self.failover.note_deposed(out.now);
            let active =
                self.reports.highest.source.map(|node| self.group.mesh.node_name(node)).unwrap_or_default();
            self.group.alarm("fenced", format!("{reason}. The active source is {active}"), out);
        }
        self.resign(reason, out);
    }

    pub(super) fn resign(&mut self, reason: &str, out: &mut Outbox) {
        self.role = Role::Waiting;
        self.intake.abandon(Duration::ZERO, reason, out);
    }

    pub(super) fn send_claim(&self, out: &mut Outbox) {
        let (Role::Claiming(claim), Some(replaces)) = (&self.role, self.mandate()) else { return };
        let is_asked = |keeper: &&NodeId| out.now >= claim.asks_all || !self.candidacy.tried.contains(keeper);
        let asked: Vec<_> = self.group.members.iter().filter(is_asked).collect();
        for &keeper in asked.into_iter().filter(|keeper| !claim.promises.contains_key(keeper)) {
            let sightings = self.group.sightings.tell(&[keeper], claim.roll.charter.as_deref(), out.now);
            let automatic = claim.automatic && self.takeovers.is_empty() && !self.is_called_back(out.now);
            let claim = message::Claim {
                epoch: claim.epoch,
                claimant: self.run,
                replaces,
                automatic,
                unpacks: true,
                sightings,
            };
            self.group.send(keeper, &Message::Claim(Tagged(claim)), out)
        }
    }

    /// Takes a promise. With a quorum of them, opens the epoch on the best log among them (rule 5).
    pub(super) fn promised(&mut self, keeper: NodeId, promise: Promise, out: &mut Outbox) {
        let Role::Claiming(Claim { epoch, roll, promises, automatic, .. }) = &mut self.role else { return };
        let automatic = *automatic && self.takeovers.is_empty();
        if (promise.terms.epoch, promise.terms.claimant) == (*epoch, self.run) {
            promises.insert(keeper, promise);
        }
        let votes = votes(promises);
        // An order may leave out a keeper that runs and has more. Its promise is waited for, or the others copy from it.
        // If it then falls silent, only another order does without it.
        let mandate = roll.decide(&votes);
        let founds = matches!(mandate, Some(Mandate::Found(_)));
        let committed = self.reports.committed(if founds { self.candidacy.ordered_at } else { out.now });
        let at_peers = promises.values().filter(|_| founds).map(|promise| promise.terms.committed_at_peers);
        let salvageable = self.reports.salvageable(self.candidacy.ordered_at).filter(|_| founds);
        let committed = at_peers.chain(salvageable).fold(committed, Ord::max);
        let is_whole = promises.values().any(|promise| promise.ledger.at >= committed);
        let (charter, may_be_put_back) = match mandate.filter(|_| is_whole) {
            Some(Mandate::Continue(charter)) => {
                let is_seated =
                    Roll::default().is_quorum(&charter, |keeper| votes.get(&keeper).map(|vote| vote.run));
                (Charter { writer: self.group.me, ..(*charter).clone() }, !is_seated)
            }
            Some(Mandate::Found(seats)) => (
                Charter { writer: self.group.me, seats, leaving: None, version: self.group.mesh.version },
                true,
            ),
            None => return,
        };
        let electorate = Electorate { charter: charter.into(), roll: roll.clone() };
        let left = promises.values_mut().filter_map(|promise| promise.terms.bequest.take());
        let mut bequest = left.max_by_key(Bequest::rank);
        if bequest.as_ref().is_some_and(|left| left.epoch > self.candidacy.opened) {
            self.expiry.forget_mark();
        }
        self.belonging.note_promises(promises.values().map(|promise| &*promise.terms), out.now);
        promises.values().for_each(|promise| self.expiry.inherit(promise.terms.oldest));
        self.expiry.inherit(era_start(self.group.mesh.first_era(self.group.id)));
        let best = std::mem::take(promises).into_iter().max_by_key(|(_, promise)| promise.ledger.at);
        let Some((holder, Promise { terms, mut ledger, annex, mut receipts, packed })) = best else { return };
        receipts.extend(packed.unpack());
        ledger.attach(Some(annex));
        self.candidacy.tried.insert(holder);
        let (epoch, adopted, history) = (*epoch, ledger.at, ledger.history);
        let flights = history ^ terms.vote.charter.as_deref().map_or(0, salt);
        let offset = self.group.mesh.era_offsets(self.group.id, era(epoch)).max().unwrap_or(0);
        let next = ledger.next.max(era_start(era(epoch)).saturating_add(offset));
        if next < self.acknowledged {
            return self.lose_log(out);
        }
        let is_twins = self.candidacy.has_led && adopted.epoch > self.candidacy.won;
        if let Some(charter) = terms.vote.charter.as_ref().filter(|it| it.writer != self.group.me || is_twins)
        {
            self.succession.begin(epoch, charter.writer, automatic);
        }
        self.candidacy.won = epoch;
        let before = if founds { self.active() } else { terms.vote.charter.as_ref().map(|it| it.writer) };
        self.note_home(epoch, before, adopted.epoch.max(era_floor(era(epoch))));
        // It knows more than the keepers do of an epoch that it opened. In any other, full keepers run the clock.
        if let Some(Bequest { ages, owed, charged, .. }) =
            bequest.take_if(|left| left.epoch > self.candidacy.opened)
        {
            self.expiry.resume(ages, next, out.now);
            // It may not live to its next beat.
            self.advance_expiry(out.now);
            let charged = ledger.voids.last().map_or(charged, |void| void.end.max(charged));
            self.admission.resume(owed, ledger.next.saturating_sub(charged), out.now);
        }
        self.candidacy.until = out.now + self.candidacy.span;
        ledger.apply(&Step { epoch, next, receipts: Default::default(), history });
        let is_restarted = era(epoch) > 0 || self.group.mesh.deleted_streams().any(|id| id < self.group.id);
        let incomplete_below = receipts.last().map(|&(seq, _)| seq).filter(|_| terms.has_more_receipts);
        let (pipeline, mut register) = (
            Pipeline::open(epoch, adopted, Histories { entries: history, flights }, next, electorate),
            Register::new(ledger, receipts, is_restarted, self.succession.epoch),
        );
        register.incomplete_below = incomplete_below;
        register.gaps = super::register::Gaps::of(&self.group.mesh, self.group.id);
        self.role = Role::Leading(Box::new(Lead {
            pipeline,
            seating: Seating::default(),
            register,
            earlier_receipts: Default::default(),
            boarding: None,
            counting: super::counting::Counting::new(&self.group.mesh, self.group.id),
            may_be_put_back,
            slowest_sync: Duration::ZERO,
            version_began: (next, Time(0)),
        }));
        self.reseat(out);
        // A keeper is counted for the opening only once it has echoed a mark.
        self.confirm(out);
    }

    /// Notes that the epoch's opening is committed.
    pub(super) fn opened(&mut self, now: Time) {
        if self.first_opened.is_none() {
            self.first_opened = Some(now);
            self.next_beat = self.next_beat.min(now + self.beat_gap(now));
        }
        let candidacy = &mut self.candidacy;
        candidacy.opened = candidacy.claimed;
        candidacy.tried.clear();
        (candidacy.has_led, candidacy.failures, candidacy.until) = (true, 0, Time(0));
    }
}
