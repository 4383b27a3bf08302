//! Which keepers the writer wants in the seats. Only rule 7 bears on safety: all else here is a choice of timing.

use std::{collections::BTreeMap, time::Duration};

use rankcast_topology::{NodeId, majority_of};
use rankcast_wire::{
    Time,
    charter::{Charter, Run, Seats},
};

use super::{pipeline::Pipeline, reports::Reports};
use crate::group::{Group, SILENCE};

/// A keeper loses its seat this long after it was found to be away, which takes [`SILENCE`] more. Until then no other may
/// restart, and from then on it cannot stand in for one that dies. So this outlasts a usual stall, and little more.
const LAPSE: Duration = Duration::from_secs(2);
/// A keeper that stays over [`SILENCE`] behind is seated after so many rounds all the same. The others commit without it.
const MAX_ROUNDS: u32 = 4;

/// A seated keeper that takes this long to sync what others have committed is as good as away: after a restart of any other,
/// every commit would wait for its backlog (rule 4).
const LAG: Duration = LAPSE.saturating_add(SILENCE);

/// How closely a keeper follows the commits.
#[derive(Clone, Copy)]
struct Pace {
    /// It is to reach this entry, which was committed at `since`.
    target: u64,
    since: Time,
    /// It fell [`LAG`] behind while it had a seat, and has not been within half of that since.
    is_slow: bool,
}

/// How far a run without a seat has come.
enum Progress {
    /// It is to reach this entry, which was committed when the round began.
    Chasing { target: u64, since: Time, round: u32 },
    /// A round took it little time, so commits that need it would not wait long.
    Ready,
}

/// What the writer is to do about the seats.
pub enum Step {
    /// Send a mark, to learn whether the keepers of the next seats still run.
    Ask,
    Enact(Charter),
    /// End the epoch, so that a joint charter which no keeper holds is never sent.
    Abandon,
}

/// What the writer knows of who should come and go.
#[derive(Default)]
pub struct Seating {
    /// Since when each member, or the run in its seat, has been away while a quorum was not.
    away: BTreeMap<NodeId, Time>,
    candidates: BTreeMap<NodeId, (Run, Progress)>,
    paces: BTreeMap<NodeId, Pace>,
    /// The seats that it wants next, and since when.
    proposal: Option<(Seats, Time)>,
    /// It has begun a change in this epoch, so a joint charter is not one that it inherited.
    has_enacted: bool,
}

impl Seating {
    /// Takes stock, and sets whom the log is sent to.
    pub fn review(
        &mut self,
        pipeline: &mut Pipeline,
        reports: &Reports,
        group: &Group,
        now: Time,
    ) -> Option<Step> {
        let charter = pipeline.electorate.charter.clone();
        let present = |keeper| reports.sound(keeper, now).map(|report| report.state.run);
        let has_quorum = reports.is_quorum(&pipeline.electorate, now, |_, _| true);
        let is_away = |&&keeper: &&NodeId| {
            has_quorum
                && present(keeper)
                    .is_none_or(|run| charter.seats.runs.get(&keeper).is_some_and(|&seat| seat != run))
        };
        let since = |&keeper: &NodeId| (keeper, self.away.get(&keeper).copied().unwrap_or(now));
        self.away = group.members.iter().filter(is_away).map(since).collect();

        self.follow_paces(pipeline, reports, now);
        pipeline.audience = self.audience(&charter, reports, group, now);
        self.follow_candidates(pipeline, reports, now);

        let proposal = self.proposal.take();
        // The quorum that comes back may be one of the old seats alone, which the joint charter would halt.
        if self.has_enacted && charter.leaving.is_some() && !pipeline.is_settled() && !has_quorum {
            return Some(Step::Abandon);
        }
        // Rule 7: one change at a time, in two steps.
        if !pipeline.is_settled() || !has_quorum {
            return None;
        } else if charter.leaving.is_some() {
            return Some(Step::Enact(Charter { leaving: None, ..(*charter).clone() }));
        }
        let seats = self.wanted(&charter.seats, group, now);
        if seats == charter.seats || seats.runs.len() < seats.need {
            return None;
        }
        // A joint charter that counts on one which has just died would halt seats that could go on. So they answer first.
        let Some((_, since)) = proposal.filter(|(proposed, _)| *proposed == seats) else {
            self.proposal = Some((seats, now));
            return Some(Step::Ask);
        };
        let has_answered = |&(&keeper, &run): &(&NodeId, &Run)| {
            let echo =
                reports.sound(keeper, now).filter(|report| report.state.run == run).and_then(|it| it.echo);
            echo.is_some_and(|echo| echo.epoch == pipeline.epoch && echo.beat >= since)
        };
        if seats.runs.iter().filter(has_answered).count() < seats.need {
            // Answers that are far apart would not show that they all run.
            self.proposal =
                Some((seats, since)).filter(|_| now.since(since) < SILENCE + group.longest_round_trip());
            return None;
        }
        self.has_enacted = true;
        let (leaving, version) = (Some(charter.seats.clone()), charter.version.max(group.mesh.version));
        Some(Step::Enact(Charter { writer: charter.writer, seats, leaving, version }))
    }

    /// Whether a change is under way, so that any report may be what it waits for.
    pub fn is_changing(&self, pipeline: &Pipeline) -> bool {
        self.proposal.is_some() || pipeline.electorate.charter.leaving.is_some()
    }

    fn has_lapsed(&self, keeper: NodeId, now: Time) -> bool {
        self.away.get(&keeper).is_some_and(|&since| now.since(since) >= LAPSE)
    }

    fn is_slow(&self, keeper: NodeId) -> bool {
        self.paces.get(&keeper).is_some_and(|pace| pace.is_slow)
    }

    fn follow_paces(&mut self, pipeline: &Pipeline, reports: &Reports, now: Time) {
        let follow = |&keeper: &NodeId| {
            let state = reports.sound(keeper, now)?.state;
            let anew = Pace { target: pipeline.committed, since: now, is_slow: false };
            let pace = self.paces.get(&keeper).copied().filter(|_| pipeline.next.is_some()).unwrap_or(anew);
            let (lag, is_seated) =
                (now.since(pace.since), pipeline.electorate.charter.seats.holds(keeper, state.run));
            Some(match state.tip.epoch == pipeline.epoch && state.tip.index >= pace.target {
                true => (keeper, Pace { is_slow: pace.is_slow && lag >= LAG / 2, ..anew }),
                false => (keeper, Pace { is_slow: pace.is_slow || (is_seated && lag >= LAG), ..pace }),
            })
        };
        self.paces = pipeline.audience.iter().filter_map(follow).collect();
    }

    /// The listed keepers, the spares that have seats, and enough others for the listed ones that are gone.
    fn audience(&self, charter: &Charter, reports: &Reports, group: &Group, now: Time) -> Vec<NodeId> {
        let listed = &group.stream.keepers;
        let is_heard = |keeper| reports.sound(keeper, now).is_some();
        let gone = listed
            .iter()
            .filter(|&&keeper| self.is_slow(keeper) || (self.has_lapsed(keeper, now) && !is_heard(keeper)))
            .count();
        let spares = group.members.iter().copied().filter(|keeper| !listed.contains(keeper));
        let (seated, free): (Vec<_>, Vec<_>) = spares.partition(|&spare| charter.names(spare));
        // A slow spare is still sent the log, so that its pace stays known, and stands in for nobody.
        let (slow, free): (Vec<_>, Vec<_>) =
            free.into_iter().partition(|&spare| gone > 0 && self.is_slow(spare));
        let called =
            free.into_iter().filter(|&spare| is_heard(spare)).take(gone.saturating_sub(seated.len()));
        listed.iter().copied().chain(called).chain(seated).chain(slow).collect()
    }

    fn follow_candidates(&mut self, pipeline: &Pipeline, reports: &Reports, now: Time) {
        let mut before = std::mem::take(&mut self.candidates);
        for &keeper in &pipeline.audience {
            let hears = reports
                .sound(keeper, now)
                .filter(|it| it.echo.is_some_and(|echo| echo.epoch == pipeline.epoch));
            let Some(state) = hears.map(|report| report.state) else { continue };
            if pipeline.electorate.charter.seats.holds(keeper, state.run) {
                continue;
            }
            let chase = |round| Progress::Chasing { target: pipeline.committed, since: now, round };
            let progress =
                before.remove(&keeper).filter(|(run, _)| *run == state.run).map_or(chase(1), |it| it.1);
            let progress = match progress {
                Progress::Chasing { target, since, round }
                    if state.tip.epoch == pipeline.epoch && state.tip.index >= target =>
                {
                    if now.since(since) < SILENCE || round == MAX_ROUNDS {
                        Progress::Ready
                    } else {
                        chase(round + 1)
                    }
                }
                other => other,
            };
            self.candidates.insert(keeper, (state.run, progress));
        }
    }

    /// The listed keepers that can have a seat, and spares in place of the rest.
    fn wanted(&self, present: &Seats, group: &Group, now: Time) -> Seats {
        let ready =
            |keeper| self.candidates.get(&keeper).filter(|it| matches!(it.1, Progress::Ready)).map(|it| it.0);
        let kept = |keeper| present.runs.get(&keeper).copied().filter(|_| !self.has_lapsed(keeper, now));
        let mut members = group.members.clone();
        members.retain(|&member| !self.is_slow(member));
        members.sort_by_key(|member| {
            !group.stream.keepers.contains(member) && !present.runs.contains_key(member)
        });
        let usable = members.into_iter().filter_map(|keeper| Some((keeper, ready(keeper).or(kept(keeper))?)));
        let runs: BTreeMap<_, _> = usable.take(group.stream.keepers.len()).collect();
        // Lost seats never lower the number of copies, and joiners raise it only once they have seats.
        Seats {
            need: present.need.min(majority_of(group.stream.keepers.len())).max(majority_of(runs.len())),
            runs,
        }
    }
}
