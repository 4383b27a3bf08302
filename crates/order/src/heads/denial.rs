//! Denials: a keeper's signed word that some batches were not for one receiver. They are asked for hop by hop, and each
//! answer goes back the way that its question came. See journal/denials.md.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use rankcast_topology::{
    Badge, DeploymentId, LinkId, NodeId, Office, Rejected, Role, Signable, Signed, StreamId, Topology,
    Verified,
};
use rankcast_wire::{Branch, Budget, History, Outbox, Seq, Time, Topic};
use serde::{Deserialize, Serialize};

use crate::{fetch::ASK_LIFE, message::HeadMessage, routes::Routes};

/// The most runs in a denial for a gap, which may cover those that it leaves out.
const MAX_RUNS: usize = 32;
/// The most for an `addressed_only` receiver. It asks again from where they end.
const MAX_EXACT_RUNS: usize = 256;
/// A relay may bring a question for every node of the mesh at once, and as many again in so many seconds.
const REFILL_S: f64 = 10.0;
/// Any link may bring these too, which is one for each of a receiver's subscriptions.
const OWN_QUESTIONS: u64 = 256;

/// Asks which of some batches were not for a receiver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Question {
    /// The receiver's.
    pub badge: Badge,
    /// The first of the numbers.
    pub first: Seq,
    /// The number after the last.
    pub end: Seq,
}

/// Answers a [`Question`]. It speaks only of what is committed, so it stays true however old it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Denial {
    /// The deployment.
    pub deployment: DeploymentId,
    /// The stream.
    pub stream: StreamId,
    /// One of the stream's keepers.
    pub signer: NodeId,
    /// What it answers.
    pub question: Question,
    /// No batch in these runs was for the question's badge.
    pub runs: Vec<Range<Seq>>,
    /// Any other batch from the question's first up to this number may have been.
    pub end: Seq,
    /// The branch of the log's history up to the question's first, if the keeper knows it.
    pub follows: Option<Branch>,
    /// That history itself, or 0.
    pub history: History,
    /// The history up to `end`, or 0.
    pub reaches: History,
    /// The branch of all its numbers, if they have one and the keeper knows it. It remembers branches for longer.
    pub reaches_branch: Option<Branch>,
}

impl Signable for Denial {
    const CONTEXT: &'static str = "rankcast denial 1";
}

impl Denial {
    /// The answer of a keeper that knows the batches below `next`, and these `runs` to have been for others. It has none if it
    /// does not know the first that was asked for. It stays within one branch, which a position that passes its runs
    /// takes for its history. One that `is_exact` leaves no run out.
    pub(crate) fn new(
        (question, is_exact): (Question, bool),
        (mut runs, mut next): (Vec<Range<Seq>>, Seq),
        history_before: impl Fn(Seq) -> (History, Option<Branch>),
        routes: &Routes,
    ) -> Option<Self> {
        runs.retain(|run| run.start <= question.end);
        if is_exact {
            next = runs.get(MAX_EXACT_RUNS).map_or(next, |run| run.start);
        }
        next = end_of_branch(question.first..next, |seq| history_before(seq + 1).1);
        runs.retain(|run| run.start < next);
        runs.last_mut().into_iter().for_each(|run| run.end = run.end.min(next));
        if !is_exact && runs.len() > MAX_RUNS {
            // The first run says whether there is a gap at all, and the last where that ends.
            runs.drain(MAX_RUNS / 2..runs.len() - MAX_RUNS / 2);
        }
        // It reaches the receiver's next batch, as more may have expired by the time that it arrives.
        let end = runs.last().map_or(0, |run| run.end + 1).max(question.end).min(next);
        let (deployment, stream, signer) = (routes.mesh.deployment, routes.stream, routes.node);
        let ((history, follows), (reaches, reaches_branch)) =
            (history_before(question.first), history_before(end));
        let reaches_branch =
            reaches_branch.filter(|_| reaches_branch == history_before(question.first.saturating_add(1)).1);
        (question.first < end).then_some(Self {
            deployment,
            stream,
            signer,
            question,
            runs,
            end,
            follows,
            history,
            reaches,
            reaches_branch,
        })
    }

    /// Accepts a denial that one of the stream's keepers signed.
    pub fn verify(
        signed: Signed<Self>,
        topology: &Topology,
        stream: StreamId,
    ) -> Result<Verified<Self>, Rejected> {
        let denial = signed.read()?;
        if (denial.deployment, denial.stream) != (topology.deployment, stream) {
            return Err(Rejected::Signer);
        }
        let signer = denial.signer;
        denial.verify(topology.keys_in(Office::Keeper, stream, signer))
    }
}

/// The first of these numbers that is not in the branch of the first, or else their end.
fn end_of_branch(seqs: Range<Seq>, branch_of: impl Fn(Seq) -> Option<Branch>) -> Seq {
    let Some(first) = seqs.clone().next().and_then(&branch_of) else { return seqs.end };
    let (mut within, mut beyond) = (seqs.start, seqs.end);
    while beyond - within > 1 {
        let middle = within.midpoint(beyond);
        *(if branch_of(middle) == Some(first) { &mut within } else { &mut beyond }) = middle;
    }
    beyond
}

/// A question that has been passed on.
struct Open {
    askers: BTreeSet<LinkId>,
    attempt: u8,
    until: Time,
}

/// The questions that neighbours have put to a node.
#[derive(Default)]
pub(super) struct Questions {
    budgets: BTreeMap<LinkId, Budget>,
    open: BTreeMap<Question, Open>,
    next_sweep: Time,
}

impl Questions {
    /// Whether a link may bring one more.
    pub fn admits(&mut self, link: LinkId, routes: &Routes, now: Time) -> bool {
        let Some(peer) = routes.peer(link) else { return false };
        let others = if peer.role == Role::Receiver { 0 } else { routes.mesh.nodes.len() };
        let burst = OWN_QUESTIONS + others as u64;
        self.budgets.entry(link).or_insert_with(|| Budget::new(burst as f64 / REFILL_S, burst)).take(now, 1)
    }

    /// Sends a question on toward the keepers. Each attempt takes another way, if there is one.
    pub fn pass_on(
        &mut self,
        link: LinkId,
        question: Question,
        attempt: u8,
        routes: &Routes,
        out: &mut Outbox,
    ) {
        if out.now >= self.next_sweep {
            self.open.retain(|_, open| out.now < open.until);
            self.next_sweep = out.now + ASK_LIFE;
        }
        let known = self.open.remove(&question).filter(|open| out.now < open.until);
        let is_repeat = known.as_ref().is_some_and(|open| open.attempt == attempt);
        let mut askers = known.map(|open| open.askers).unwrap_or_default();
        askers.insert(link);
        let mut ways = routes.routes();
        ways.retain(|way| !askers.contains(&way.link));
        ways.sort_by_key(|way| (!way.near, way.distance));
        // A liar may be the only one that seems near.
        ways.truncate(ways.partition_point(|way| way.near).max(2));
        if let Some(way) = ways.get(usize::from(attempt) % ways.len().max(1)).filter(|_| !is_repeat) {
            out.send(way.link, Topic::Head, &HeadMessage::Question { question, attempt });
        }
        let until = out.now + ASK_LIFE + routes.two_round_trips();
        self.open.insert(question, Open { askers, attempt, until });
    }

    /// Whether anybody waits for the answer to a question.
    pub fn is_open(&self, question: &Question) -> bool {
        self.open.contains_key(question)
    }

    /// Hands a denial to all who have asked for it.
    pub fn answer(&mut self, denial: &Verified<Denial>, out: &mut Outbox) {
        for link in self.open.remove(&denial.question).into_iter().flat_map(|open| open.askers) {
            out.send(link, Topic::Head, &HeadMessage::Denial(denial.signed().clone()));
        }
    }
}
