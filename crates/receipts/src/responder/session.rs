//! A receiver's exchange with one writer: when letters go, and by which ways.

use std::{collections::VecDeque, time::Duration};

use rankcast_topology::Verified;
use rankcast_wire::{
    Budget, Counter, Epoch, Identity, Outbox, Time, Topic, encode,
    receipt::{MAX_REPLY_BYTES, Reply},
};

use super::{
    replies::Replies,
    retry::{Losses, Patience, Remedy},
};
use crate::{
    message::{Appeal, Contents, Letter, LetterKey, Message, Query, Reminder},
    queries::Queries,
    shares::{Shares, tokens},
};

/// The pause after a letter of receipts is one step for each new batch in it, or for each hundred receivers, up to 25 ms.
/// So a busy stream or a large mesh has few letters, and a publisher that awaits each command in turn is not held up.
const STEPS_A_SECOND: f64 = 320.0;
const MOST_STEPS: u64 = 8;
const RECEIVERS_IN_A_STEP: u64 = 100;
/// On a busy stream, a receiver near the writer pauses for up to twice as long: as far as that and its round trip stay
/// within this time, which is less than the furthest of the whole grid take.
const PAUSE_AND_TRIP: Duration = Duration::from_millis(60);
/// The furthest receivers decide when all have confirmed. So a large mesh makes them pause this many times less.
const FAR_HASTE: u64 = 3;
/// How many letters may follow each other with no pause, after a quiet time.
const BURST: u64 = 3;
/// The letters of the longest patience, at the most that are sent.
const REMEMBERED: usize = 512;
/// A letter of more tokens would fill the links near the writer if it took both ways at every node.
const FORKING_TOKENS: u64 = 2;

pub(super) struct Session {
    epoch: Epoch,
    key: LetterKey,
    shares: Shares,
    count: u8,
    /// The receipts that have been sent, with when, as long as they may be lost.
    told: VecDeque<(Time, Contents)>,
    losses: Losses,
    /// In steps.
    receipts: Budget,
    /// In tokens.
    replies: Budget,
    appeals: Budget,
}

/// What there is to say now, and to whom.
pub(super) struct Round<'a> {
    pub me: &'a Identity,
    pub queries: &'a Queries,
    pub query: &'a Query,
    pub receipts: Contents,
    pub round_trip: Duration,
}

impl Session {
    pub fn new(me: &Identity, query: &Verified<Query>) -> Option<Self> {
        let shares = Shares::new(&me.mesh, query.stream);
        Some(Self {
            epoch: query.number.0,
            key: LetterKey::new(me, query.stream, query.signed_by())?,
            shares,
            count: 0,
            told: VecDeque::new(),
            losses: Losses::default(),
            receipts: Budget::new(STEPS_A_SECOND, BURST * MOST_STEPS),
            replies: shares.own_replies(),
            appeals: shares.own_appeals(),
        })
    }

    pub fn is_for(&self, query: &Verified<Query>) -> bool {
        (self.epoch, self.key.far) == (query.number.0, query.signed_by())
    }

    /// No query stands any longer.
    pub fn lapse(&mut self) {
        self.told = VecDeque::new();
    }

    /// When it may next send receipts, and when replies.
    pub fn may_send_at(&self) -> (Time, Time) {
        (self.receipts.holds_at(1), self.replies.holds_at(1))
    }

    /// Finds what has been lost, so that [`Self::tell`] sends it again, and appeals for what has been lost before.
    pub fn reminded(
        &mut self,
        round: &Round,
        reminders: &[&Reminder],
        replies: &mut Replies,
        out: &mut Outbox,
    ) {
        let patience = Patience::new(round.round_trip, self.shares.receivers);
        let lost = self.told.iter().find(|(_, told)| reminders.iter().any(|it| answers(told, it)));
        let remedy = lost.map_or(Remedy::Wait, |&(sent, _)| self.losses.reminded(sent, patience, out.now));
        if remedy >= Remedy::Repeat {
            self.told.clear();
        }
        let of_replies = reminders.iter().filter(|it| it.need.reply);
        let hidden = Vec::from_iter(of_replies.flat_map(|it| replies.reminded(&it.seqs, patience, out.now)));
        if (remedy == Remedy::Appeal || !hidden.is_empty()) && self.appeals.has(out.now, 1) {
            self.appeal(round, hidden, out);
        }
    }

    /// A stream that has ever been sealed may still have sealed batches to answer.
    fn contents(&self, round: &Round, replies: Vec<Reply>) -> Contents {
        match round.query.sealed || round.me.mesh.sealed_since(round.query.stream) > 0 {
            false => Contents { replies, ..round.receipts.clone() },
            true => Contents { sealed: self.key.encrypt(&replies), ..round.receipts.clone() },
        }
    }

    fn appeal(&mut self, round: &Round, mut replies: Vec<Reply>, out: &mut Outbox) {
        let mut bytes = 0;
        replies.retain(|reply| {
            let has_room = self.appeals.has(out.now, tokens(bytes));
            bytes += encode(reply).len();
            has_room
        });
        let (&Query { deployment, stream, number, .. }, me) = (round.query, round.me);
        let contents = self.contents(round, replies);
        let appeal =
            Verified::sign(Appeal { deployment, stream, from: me.node, query: number, contents }, &me.key);
        self.appeals.charge(out.now, tokens(appeal.signed().size()));
        out.count(Counter::Appeals, 1);
        let bytes = encode(&Message::Appeal(appeal.signed().clone()));
        round.queries.all_ways().iter().for_each(|&link| out.send_bytes(link, Topic::Receipt, bytes.clone()));
    }

    /// Sends a letter, if there are new receipts or replies. `arrivals` batches have come since the last call.
    pub fn tell(&mut self, round: Round, arrivals: u64, replies: &mut Replies, out: &mut Outbox) {
        let room = if self.replies.has(out.now, 1) { MAX_REPLY_BYTES } else { 0 };
        let (replies, repeats) = replies.take_due(room, out.now);
        let (is_news, has_replies) =
            (self.told.back().is_none_or(|(_, told)| *told != round.receipts), !replies.is_empty());
        if !(is_news || has_replies) {
            return;
        }
        self.count = self.count.wrapping_add(1);
        let letter = self.key.write(round.me.node, self.epoch, self.count, &self.contents(&round, replies));
        let cost = tokens(letter.body.len());
        if has_replies {
            self.replies.charge(out.now, cost);
        } else {
            let slack =
                (PAUSE_AND_TRIP.saturating_sub(round.round_trip).as_secs_f64() * STEPS_A_SECOND) as u64;
            let crowd = self.shares.receivers / RECEIVERS_IN_A_STEP;
            let least = slack
                .clamp(crowd / FAR_HASTE, crowd)
                .clamp(self.shares.least_steps(STEPS_A_SECOND), MOST_STEPS);
            let steps = arrivals.clamp(least, slack.clamp(MOST_STEPS, 2 * MOST_STEPS));
            self.receipts.charge(out.now, cost * steps);
        }
        let forks = repeats || cost <= FORKING_TOKENS;
        let bytes = encode(&Message::Letters(vec![Letter { forks, ..letter }]));
        let ways = round.queries.ways().iter().take(if forks { usize::MAX } else { 1 });
        ways.for_each(|&link| out.send_bytes(link, Topic::Receipt, bytes.clone()));
        if is_news {
            self.told.drain(..self.told.len().saturating_sub(REMEMBERED));
            self.told.push_back((out.now, round.receipts));
        }
    }
}

/// Whether the writer would not have sent this reminder, had these receipts reached it.
fn answers(contents: &Contents, Reminder { need, seqs, .. }: &Reminder) -> bool {
    let mut receipts = contents.receipts.iter().filter(|(name, _)| *name == need.taken_by && !need.reply);
    receipts.any(|(_, receipt)| receipt.covers(seqs.start) || receipt.covers(seqs.end.saturating_sub(1)))
}
