//! Takeovers that no operator asks for. A claim is as safe whoever prompts it, so all here is a choice of timing.
//!
//! The writer keeps its keepers' detectors quiet for as long as it is fit. A standby claims once a quorum invites it.
//! Any two quorums meet, so no standby claims while the writer has a quorum, and none duels with it.

use std::time::Duration;

use rankcast_topology::Tail;
use rankcast_wire::{Epoch, Outbox, Time, earliest};

use super::{Role, Writer, cold_start::WITNESS_TIME};
use crate::{
    epoch::{Fence, era_floor},
    group::{KEEP_ALIVE, SILENCE},
    message::Message,
};

/// How long the source that is meant to write has to itself, in a new era or on keepers that have just started.
const FIRST_TURN: Duration = WITNESS_TIME.saturating_add(SILENCE).saturating_add(SILENCE);
/// An answer may wait behind a promise or a flight, and neither is larger than this.
const MOST_AHEAD_BYTES: u64 = 1 << 20;
/// A source that is deposed again within this time waits twice as long to come back, up to so many times.
const RELAPSE: Duration = Duration::from_secs(30);
const MAX_DOUBLINGS: u32 = 4;
/// The first such wait. It lets a writer stall for two timeouts, however long before that its last keep-alive left.
const BACK_OFF: Duration = KEEP_ALIVE.saturating_mul(4);
/// The longest, with which a dead writer is still replaced within a second.
const MOST_BACK_OFF: Duration = BACK_OFF.saturating_mul(2);

/// Marks stand in for keep-alives for this long at most. Only a keep-alive takes back a writer's word that it is unfit.
const LONGEST_STAND_IN: Duration = KEEP_ALIVE.saturating_mul(10);

/// How near a source is to claiming by itself.
#[derive(Clone, Copy, Default)]
enum Standby {
    /// It writes, or lacks a quorum or a relay.
    #[default]
    Ineligible,
    /// It has had both since this time.
    Ready {
        since: Time,
    },
    /// A quorum invites it to replace this opening, and it waits for its turn.
    Invited {
        since: Time,
        replaces: Epoch,
        turn: Time,
    },
    Succeeding {
        since: Time,
        replaces: Epoch,
    },
}

#[derive(Default)]
pub struct Failover {
    standby: Standby,
    next_keep_alive: Option<Time>,
    /// How many times keep-alives have left.
    rounds: u64,
    /// When the last keep-alive left, if it said that the writer is fit.
    said_fit: Option<Time>,
    /// When this run was last deposed, and how many times in a row before that.
    deposed: Option<(Time, u32)>,
}

impl Failover {
    /// The opening that a claim may replace, if it is this source's turn.
    pub fn replaces(&self) -> Option<Epoch> {
        if let Standby::Succeeding { replaces, .. } = self.standby { Some(replaces) } else { None }
    }

    pub fn note_deposed(&mut self, now: Time) {
        self.deposed = Some((now, self.relapses(now).map_or(0, |count| (count + 1).min(MAX_DOUBLINGS))));
    }

    fn relapses(&self, now: Time) -> Option<u32> {
        self.deposed.filter(|&(at, _)| now.since(at) < RELAPSE).map(|(_, count)| count)
    }

    /// Whether it has had a quorum and a relay for long enough to take its stream back. A source that keeps losing the
    /// stream waits twice as long each time.
    pub fn is_well(&self, now: Time) -> bool {
        match self.standby {
            Standby::Ineligible => false,
            Standby::Ready { since } | Standby::Invited { since, .. } | Standby::Succeeding { since, .. } => {
                now.since(since) >= SILENCE * (1 << self.relapses(now).unwrap_or(0))
            }
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        let turn = if let Standby::Invited { turn, .. } = self.standby { Some(turn) } else { None };
        earliest([self.next_keep_alive, turn])
    }
}

impl Writer {
    /// Tells the keepers that it runs, if that is due. One that knows the log to be lost holds on to it, since a standby
    /// may not know, and would use numbers again.
    pub(super) fn keep_alive(&mut self, out: &mut Outbox) {
        if !self.group.fails_over() || (matches!(self.role, Role::Waiting) && !self.has_lost_log()) {
            (self.failover.next_keep_alive, self.failover.said_fit) = (None, None);
            return;
        }
        let gap =
            self.group.peers().map(|keeper| self.group.keep_alive_gap(keeper)).min().unwrap_or(KEEP_ALIVE);
        if let (Some(said), Some(marked)) =
            (self.failover.said_fit, self.lead().and_then(|lead| lead.pipeline.hurried_to_all))
            && Some(marked + gap) > self.failover.next_keep_alive
            && marked < said + LONGEST_STAND_IN
            && self.is_fit(out.now)
        {
            self.failover.next_keep_alive = Some(marked + gap);
        }
        if self.failover.next_keep_alive.is_none_or(|at| at <= out.now) {
            let is_fit = self.has_lost_log() || self.is_fit(out.now);
            (self.failover.next_keep_alive, self.failover.said_fit) =
                (Some(out.now + gap), is_fit.then_some(out.now));
            let epoch = self.candidacy.claimed;
            let message = Message::KeepAlive {
                epoch,
                is_fit,
                stands_in_for: Tail(self.failback.home(epoch).filter(|&home| home != self.group.me)),
            };
            // A narrow link gets only some of them.
            let (round, period) = (self.failover.rounds, |keeper| {
                self.group.keep_alive_gap(keeper).div_duration_f64(gap) as u64
            });
            let due = self.group.peers().filter(|&keeper| round.is_multiple_of(period(keeper)));
            due.for_each(|keeper| self.group.hurry(keeper, &message, out));
            self.failover.rounds += 1;
        }
    }

    /// Whether a quorum answers it, and it has a relay.
    fn is_fit(&self, now: Time) -> bool {
        let confirmed = self.lead().and_then(|lead| lead.pipeline.confirmed);
        let patience = self.lead().map_or(SILENCE, |lead| lead.pipeline.patience())
            + 3 * self.group.longest_round_trip()
            + self.group.slowest_crossing(
                MOST_AHEAD_BYTES,
                self.lead().map_or(&self.group.stream.keepers, |lead| &lead.pipeline.audience),
            );
        now.since(confirmed.unwrap_or(self.candidacy.claimed_at)) < patience
            && !self.belonging.lacks_own_relay(now)
    }

    /// Moves towards a claim of its own, or away from one.
    pub(super) fn stand_by(&mut self, now: Time) {
        let is_eligible = self.group.replaces(self.active())
            && self.epoch().is_none()
            && self.group.has_relay()
            && self.reports.present(now, |keeper, _| self.group.link_to(keeper).is_some());
        let Some(opening) = self.reports.opening.filter(|_| is_eligible) else {
            return self.failover.standby = Standby::Ineligible;
        };
        let replaces = opening.max(era_floor(self.group.stream.era));
        let (since, turn) = match self.failover.standby {
            Standby::Ineligible => (now, None),
            Standby::Ready { since } => (since, None),
            Standby::Invited { since, replaces: named, turn } => (since, (named == replaces).then_some(turn)),
            Standby::Succeeding { since, replaces: named } => (since, (named == replaces).then_some(now)),
        };
        // A keeper that has granted any of its attempts invites nobody, and still counts.
        let is_own = |fence: Fence| {
            fence.source == Some(self.group.me) && (opening..=self.candidacy.claimed).contains(&fence.epoch)
        };
        let is_invited = self.is_called_back(now)
            || self
                .reports
                .present(now, |keeper, report| self.reports.invites(keeper) || is_own(report.state.fence));
        // Keepers that have only just come within reach may have been out of the writer's too.
        let first_turn = || (since + SILENCE).max(now + self.delay(replaces, now));
        self.failover.standby = match is_invited.then(|| turn.unwrap_or_else(first_turn)) {
            None => Standby::Ready { since },
            Some(turn) if now < turn => Standby::Invited { since, replaces, turn },
            Some(_) => Standby::Succeeding { since, replaces },
        };
    }

    /// How long it leaves an invitation to others.
    fn delay(&self, replaces: Epoch, now: Time) -> Duration {
        let standbys = self.group.stream.sources.iter().filter(|&&source| Some(source) != self.active());
        let ahead = standbys.take_while(|&&source| source != self.group.me).count() as u32;
        let is_cold = replaces == era_floor(self.group.stream.era)
            || self.reports.present(now, |_, report| report.echo.is_none());
        let back_off = (BACK_OFF * ((1 << self.failover.relapses(now).unwrap_or(0)) - 1)).min(MOST_BACK_OFF);
        ahead * (KEEP_ALIVE + self.group.longest_round_trip()) + u32::from(is_cold) * FIRST_TURN + back_off
    }
}
