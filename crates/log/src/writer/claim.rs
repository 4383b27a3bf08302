//! Becoming the writer: whether to claim an epoch, and which log to continue.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::RngExt;
use rankcast_topology::NodeId;
use rankcast_wire::{
    Epoch, Outbox, Seq, Time,
    api::{Answer, Reply},
    era_of, era_start,
};

use super::{
    Lead, Role, Writer, cold_start::ColdStart, intake::PATIENCE, pipeline::Pipeline, register::Register,
    roll::counts,
};
use crate::{
    epoch::era,
    ledger::Step,
    message::{Bequest, Message, Promise},
};

/// The first attempt at an epoch gets this long. Each failure doubles it, up to 16 times.
const FIRST_ATTEMPT: Duration = Duration::from_millis(500);
/// How long a takeover is tried for.
const TAKEOVER_TIME: Duration = Duration::from_secs(10);

pub const LOST: &str = "the keepers have lost batches that were sent. Put their disks back and restart \
                        this source, or else run `rankcast log restart`";

/// A claim under way.
pub struct Claim {
    epoch: Epoch,
    /// When it stops doing without the keepers that were tried. Another may be heard and yet not hear.
    asks_all: Time,
    promises: BTreeMap<NodeId, Promise>,
    /// The latest that any of them handed on.
    bequest: Option<Bequest>,
}

/// What a source remembers from one claim to the next.
#[derive(Default)]
pub struct Candidacy {
    /// The last epoch that this run claimed.
    pub claimed: Epoch,
    /// The last that it opened.
    opened: Epoch,
    /// When the last attempt is given up, unless its opening is committed.
    until: Time,
    /// How long that attempt gets for the promises, and again for the opening.
    span: Duration,
    failures: u32,
    /// The keepers whose logs attempts have continued since the last opening. The others may be unable to copy those,
    /// so they are asked last while a majority can do without them.
    tried: BTreeSet<NodeId>,
    /// Whether this run has been the writer. If so, it leaves a live successor alone.
    pub has_led: bool,
    witnessed: Witnessed,
    /// The furthest [`Writer::hearsay`] that has yet to be weighed.
    hearsay: (Epoch, Seq),
    pub cold_start: ColdStart,
    /// See [`Writer::awaits_witnesses`].
    pub waits_until: Option<Time>,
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

    /// Whether a majority counts, and yet lacks what this epoch has committed.
    fn has_outrun_keepers(&self, now: Time) -> bool {
        self.lead().is_some_and(|lead| {
            self.roll.present(&self.group, now, |report| lead.pipeline.has_left_behind(report))
        })
    }

    /// Why it cannot write, if its topology has an earlier era than the log has reached.
    pub(super) fn outdated(&self) -> Option<String> {
        let (ours, reached) =
            (self.group.stream.era, era(self.roll.highest.epoch).max(era_of(self.used().1)));
        (ours < reached).then(|| {
            format!(
                "the log has reached era {reached}, and this source's topology gives it era {ours}. If no node \
                 has a newer topology, set `era = {}` and apply",
                u32::from(reached) + 1
            )
        })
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

    /// The source that the keepers take to be active.
    pub(super) fn active(&self) -> Option<NodeId> {
        self.roll.highest.source.or(self.group.stream.sources.first().copied())
    }

    /// Gives up an epoch that is fenced or cannot be opened, and claims one if that is due.
    pub(super) fn contend(&mut self, out: &mut Outbox) {
        self.candidacy.waits_until = self.awaits_witnesses(out.now);
        self.weigh_hearsay(out.now);
        if self.epoch().is_none() && !self.roll.present_without(&self.candidacy.tried, &self.group, out.now) {
            self.candidacy.tried.clear();
        }
        let Candidacy { claimed, until, span, .. } = self.candidacy;
        if !matches!(self.role, Role::Waiting) {
            if era(claimed) != self.group.stream.era {
                self.resign("operators have restarted the log", out);
            } else if self.roll.highest.epoch > claimed {
                self.step_down("another writer has taken the stream", out);
            } else if self.is_forgetful() {
                self.lose_log(out);
            } else if self.has_outrun_keepers(out.now) {
                // Their promises will show whether they have lost those.
                self.resign("most keepers lack batches that were committed", out);
            } else if !self.is_answered(out.now) {
                // Keepers' reports wait behind their promises. Another claim would only add to that queue.
                self.candidacy.until = out.now + span;
            } else if self.epoch().is_none() && out.now >= until {
                self.candidacy.failures += 1;
                self.role = Role::Waiting;
            }
        }
        if matches!(self.role, Role::Waiting) && self.should_claim(out.now) {
            let takeover = self.active() != Some(self.group.me);
            let epoch = self.roll.highest.successor(claimed, self.group.stream.era, takeover);
            // Random lengths keep two claimants from spoiling each other's attempts for ever.
            let span = FIRST_ATTEMPT * (1 << self.candidacy.failures.min(4));
            self.candidacy.span = span.mul_f64(self.rng.random_range(1.0..1.5));
            self.candidacy.until = out.now + self.candidacy.span;
            self.candidacy.claimed = epoch;
            let asks_all = self.candidacy.until;
            self.role = Role::Claiming(Claim { epoch, asks_all, promises: BTreeMap::new(), bequest: None });
            self.send_claim(out);
        }
    }

    /// Whether a majority's reports show that they have answered the claim, or answer recent marks once the opening has been sent.
    fn is_answered(&self, now: Time) -> bool {
        match self.lead() {
            Some(lead) => lead.pipeline.confirmed.is_some_and(|at| now.since(at) < PATIENCE),
            None => self.roll.present(&self.group, now, |report| {
                !report.withholds && !report.state.fence.yields_to(self.candidacy.claimed)
            }),
        }
    }

    fn should_claim(&self, now: Time) -> bool {
        let Candidacy { claimed, until, has_led, .. } = self.candidacy;
        let ordered = !self.takeovers.is_empty();
        let outbid = self.roll.highest.epoch > claimed;
        let defers = outbid && has_led && !ordered;
        (ordered || self.active() == Some(self.group.me))
            && !self.has_lost_log()
            && (now >= until || !outbid)
            && !self.high_water.is_awaited(now)
            && self.candidacy.waits_until.is_none()
            && self.outdated().is_none()
            && self.roll.present(&self.group, now, |report| report.quiet || !defers)
    }

    pub(super) fn step_down(&mut self, reason: &str, out: &mut Outbox) {
        if self.epoch().is_some() {
            let active = self.active().map(|node| self.group.mesh.node_name(node)).unwrap_or_default();
            self.group.alarm("fenced", format!("{reason}. The active source is {active}"), out);
        }
        self.resign(reason, out);
    }

    fn resign(&mut self, reason: &str, out: &mut Outbox) {
        self.role = Role::Waiting;
        self.intake.abandon(Duration::ZERO, reason, out);
    }

    pub(super) fn send_claim(&self, out: &mut Outbox) {
        if let Role::Claiming(Claim { epoch, asks_all, promises, .. }) = &self.role {
            let is_asked = |keeper: &&NodeId| out.now >= *asks_all || !self.candidacy.tried.contains(keeper);
            let asked: Vec<_> = self.group.stream.keepers.iter().filter(is_asked).collect();
            let silent = asked.into_iter().filter(|keeper| !promises.contains_key(keeper));
            silent.for_each(|&keeper| {
                let trailer = self.group.trailer(0, &[keeper], out.now);
                self.group.send(keeper, &(Message::Claim { epoch: *epoch, run: self.run }, trailer), out)
            });
        }
    }

    /// Takes a promise. With a majority of them, opens the epoch on the best log among them.
    pub(super) fn promised(
        &mut self,
        keeper: NodeId,
        promise: Promise,
        left: Option<Bequest>,
        out: &mut Outbox,
    ) {
        let Role::Claiming(Claim { epoch, promises, bequest, .. }) = &mut self.role else { return };
        if promise.run == self.run && promise.state.fence.epoch == *epoch {
            promises.insert(keeper, promise);
            *bequest = bequest.take().into_iter().chain(left).max_by_key(Bequest::rank);
        }
        let states: Vec<_> = promises.values().map(|promise| promise.state.clone()).collect();
        promises.retain(|&keeper, promise| counts(keeper, &promise.state, &states, &self.group));
        // After an order, a majority may lack what another keeper has. It copies that, and is asked again.
        let committed = self.roll.committed(out.now);
        if promises.len() < self.group.quorum()
            || promises.values().all(|promise| promise.ledger.at < committed)
        {
            return;
        }
        if bequest.as_ref().is_some_and(|left| left.epoch > self.candidacy.opened) {
            self.expiry.forget_mark();
        }
        promises.values().for_each(|promise| self.expiry.inherit(promise.state.oldest));
        self.expiry.inherit(era_start(self.group.mesh.first_era(self.group.id)));
        let may_be_put_back = !promises.values().all(|promise| promise.fed);
        let best = std::mem::take(promises).into_iter().max_by_key(|(_, promise)| promise.ledger.at);
        let Some((holder, Promise { mut ledger, receipts, .. })) = best else { return };
        self.candidacy.tried.insert(holder);
        let (epoch, adopted, history) = (*epoch, ledger.at, ledger.history);
        let next = ledger.next.max(era_start(era(epoch)));
        if next < self.acknowledged {
            return self.lose_log(out);
        }
        // It knows more than the keepers do of an epoch that it opened. In any other, full keepers run the clock.
        if let Some(Bequest { ages, owed, charged, .. }) =
            bequest.take_if(|left| left.epoch > self.candidacy.opened)
        {
            self.expiry.resume(ages, next, out.now);
            // It may not live to its next beat.
            self.expiry.advance(&self.group, out.now);
            let charged = ledger.voids.last().map_or(charged, |void| void.end.max(charged));
            self.admission.resume(owed, ledger.next.saturating_sub(charged), out.now);
        }
        self.candidacy.until = out.now + self.candidacy.span;
        ledger.apply(&Step { epoch, next, receipts: Box::default(), history });
        let is_restarted = era(epoch) > 0 || self.group.mesh.deleted_streams().any(|id| id < self.group.id);
        let (pipeline, register) =
            (Pipeline::open(epoch, adopted, history, next), Register::new(ledger, receipts, is_restarted));
        self.role = Role::Leading(Box::new(Lead { pipeline, register, boarding: None, may_be_put_back }));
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

    /// Answers the takeovers that have succeeded or run out of time.
    pub(super) fn answer_takeovers(&mut self, out: &mut Outbox) {
        for (ticket, asked) in std::mem::take(&mut self.takeovers) {
            let answer = match self.epoch().filter(|_| self.confirmed_at() >= Some(asked)) {
                Some(epoch) => Answer::TookOver(epoch),
                None if out.now.since(asked) >= TAKEOVER_TIME => {
                    let why = self.roll.explain(&self.group, out.now);
                    Answer::Failed(format!("the takeover has not finished, and still may: {why}"))
                }
                None => {
                    self.takeovers.push((ticket, asked));
                    continue;
                }
            };
            out.reply(Reply { ticket, answer });
        }
    }
}
