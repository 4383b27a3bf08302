//! The open waits, and what receivers have confirmed.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use fixedbitset::FixedBitSet;
use rangemap::RangeSet;
use rankcast_topology::NodeId;
use rankcast_wire::{
    Outbox, Seq, Time,
    api::{Answer, Reply, Ticket},
    receipt::{self, Waited},
};

use super::replies::Replies;
use crate::message::{LEFT_OUT, Need, Reminder, in_doubt, left_out};

/// What is kept of one receiver's receipts under one name, beside those that are waited for. A
/// reminder brings back what is forgotten.
const MAX_RUNS: usize = 16;
/// The ranges of numbers and of ids in one query's reminders: about 10 KB, and 100 at worst.
const MAX_RANGES: usize = 1024;
/// A wait ends once its replies weigh this much, which leaves its answer well within what any gRPC client takes.
const ANSWER_BYTES: usize = 1 << 20;

struct Open {
    need: Need,
    /// By the receivers' ids.
    lacking: FixedBitSet,
    left: usize,
    replies: Vec<(NodeId, receipt::Reply)>,
    reply_bytes: usize,
    until: Time,
}

/// The receipts under one name.
#[derive(Default)]
struct Confirmed {
    /// By the receivers' ids.
    by: Vec<RangeSet<Seq>>,
    /// Nobody has confirmed this number or a later one.
    end: Seq,
}

#[derive(Default)]
pub(super) struct Waits {
    open: BTreeMap<(Seq, Ticket), Open>,
    timeouts: BTreeSet<(Time, Seq, Ticket)>,
    /// The receivers' own, and those of the consumers that queries name.
    confirmed: BTreeMap<Option<String>, Confirmed>,
    replies: Replies,
}

impl Waits {
    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn add(
        &mut self,
        (seq, ticket): (Seq, Ticket),
        need: Need,
        who: &[NodeId],
        until: Time,
        out: &mut Outbox,
    ) {
        // Letters bring the receivers' own receipts whatever is waited for, and do not repeat them.
        self.confirmed.entry(None).or_default();
        for name in need.taken_by.iter().flat_map(|name| [name.clone(), left_out(name), in_doubt(name)]) {
            self.confirmed.entry(Some(name)).or_default();
        }
        let lacking = FixedBitSet::from_iter(who.iter().rev().map(|node| node.0 as usize));
        let mut open =
            Open { need, left: lacking.count_ones(..), lacking, replies: Vec::new(), reply_bytes: 0, until };
        for confirmed in counting(&self.confirmed, &open.need).filter(|it| seq < it.end) {
            for &node in who.iter().filter(|&&node| confirmed.has(node, seq)) {
                open.count(node, seq, &self.replies);
            }
        }
        let is_over = open.is_over();
        self.open.insert((seq, ticket), open);
        self.timeouts.insert((until, seq, ticket));
        if is_over {
            self.finish((seq, ticket), out);
        }
    }

    /// Takes a reply from one of so many receivers.
    pub fn reply(&mut self, node: NodeId, reply: receipt::Reply, receivers: u64, out: &mut Outbox) {
        let (seq, mut done) = (reply.seq, Vec::new());
        let has = |need: &Need| counting(&self.confirmed, need).any(|it| it.has(node, seq));
        if !reply.is_valid() {
            return;
        }
        self.replies.insert(node, reply, receivers);
        for (&key, open) in self.open.range_mut((seq, 0)..=(seq, Ticket::MAX)) {
            done.extend((has(&open.need) && open.count(node, seq, &self.replies)).then_some(key));
        }
        done.into_iter().for_each(|key| self.finish(key, out));
    }

    /// Whether any wait has been for receipts under this name.
    pub fn knows(&self, name: &Option<String>) -> bool {
        self.confirmed.contains_key(name)
    }

    pub fn is_any_for(&self, seqs: &Range<Seq>) -> bool {
        self.open.range((seqs.start, 0)..).next().is_some_and(|((seq, _), _)| *seq < seqs.end)
    }

    /// The first batch whose replies are waited for.
    pub fn first_for_replies(&self) -> Option<Seq> {
        self.open.iter().find(|(_, open)| open.need.reply).map(|(&(seq, _), _)| seq)
    }

    pub fn forget_replies(&mut self) {
        self.replies = Replies::default();
    }

    /// Takes a receiver's word for some batches.
    pub fn confirm(&mut self, node: NodeId, name: &Option<String>, seqs: Range<Seq>, out: &mut Outbox) {
        let Some(confirmed) = self.confirmed.get_mut(name).filter(|_| !seqs.is_empty()) else { return };
        confirmed.by.resize_with(confirmed.by.len().max(node.0 as usize + 1), RangeSet::new);
        let (known, mut done) = (&mut confirmed.by[node.0 as usize], Vec::new());
        for new in known.gaps(&seqs) {
            for (&key, open) in self.open.range_mut((new.start, 0)..(new.end, 0)) {
                let counted = name.as_deref().map(|it| if open.need.reply { consumer(it) } else { it });
                done.extend(
                    (open.need.taken_by.as_deref() == counted && open.count(node, key.0, &self.replies))
                        .then_some(key),
                );
            }
        }
        confirmed.end = confirmed.end.max(seqs.end);
        known.insert(seqs);
        let is_idle = |seqs: &&Range<Seq>| self.open.range((seqs.start, 0)..(seqs.end, 0)).next().is_none();
        let excess = known.iter().take(known.len().saturating_sub(MAX_RUNS));
        Vec::from_iter(excess.filter(is_idle).cloned()).into_iter().for_each(|seqs| known.remove(seqs));
        done.into_iter().for_each(|key| self.finish(key, out));
    }

    pub fn time_out(&mut self, out: &mut Outbox) {
        while let Some(&(until, seq, ticket)) = self.timeouts.first().filter(|(until, ..)| *until <= out.now)
        {
            self.timeouts.remove(&(until, seq, ticket));
            self.finish((seq, ticket), out);
        }
    }

    fn finish(&mut self, (seq, ticket): (Seq, Ticket), out: &mut Outbox) {
        let Some(open) = self.open.remove(&(seq, ticket)) else { return };
        self.timeouts.remove(&(open.until, seq, ticket));
        let lacking = Vec::from_iter(open.lacking.ones().map(|id| NodeId(id as u32)));
        let name = open.need.taken_by.filter(|_| !open.need.reply);
        let refusals = name.and_then(|name| self.confirmed.get(&Some(left_out(&name))));
        let left_out =
            lacking.iter().copied().filter(|&node| refusals.is_some_and(|it| it.has(node, seq))).collect();
        let waited = Waited { lacking, left_out, replies: open.replies };
        out.reply(Reply { ticket, answer: Answer::Waited(Ok(waited)) });
    }

    pub fn tickets(&self) -> impl Iterator<Item = Ticket> {
        self.open.keys().map(|&(_, ticket)| ticket)
    }

    pub fn needs(&self) -> BTreeSet<&Need> {
        let mut needs = BTreeSet::new();
        needs.extend(self.open.values().map(|open| &open.need));
        needs
    }

    /// Forgets the receipts of the consumers that queries no longer name.
    pub fn retain_consumers(&mut self, named: &[String]) {
        self.confirmed
            .retain(|name, _| name.as_ref().is_none_or(|name| named.iter().any(|it| it == consumer(name))));
    }

    /// The reminders for the waits that are overdue. If they are too many, each `turn` has others.
    pub fn reminders(&self, is_overdue: impl Fn(Seq) -> bool, turn: usize) -> Vec<Reminder> {
        let (mut merged, mut latest) = (Vec::<(Range<Seq>, &Open)>::new(), BTreeMap::<_, usize>::new());
        for (&(seq, _), open) in self.open.iter().take_while(|((seq, _), _)| is_overdue(*seq)) {
            // A consumer's receipts may lie in thousands of runs, of which a letter must bring those that are wanted.
            let is_exact = open.need != Need::default();
            let joins = |(seqs, last): &(Range<Seq>, &Open)| {
                last.has_same_lacking(open) && (!is_exact || seq <= seqs.end)
            };
            match latest.get(&open.need).filter(|&&at| joins(&merged[at])) {
                Some(&at) => merged[at].0.end = seq + 1,
                None => {
                    latest.insert(&open.need, merged.len());
                    merged.push((seq..seq + 1, open));
                }
            }
        }
        let first = turn.checked_rem(merged.len()).unwrap_or(0);
        merged.rotate_left(first);
        let mut room = MAX_RANGES;
        let remind = |(seqs, open): (Range<Seq>, &Open)| {
            room = room.checked_sub(1).filter(|&room| room > 0)?;
            let ids = Vec::from_iter(open.lacking.ones().map(|id| id as u32));
            let mut who =
                Vec::from_iter(ids.chunk_by(|a, b| a + 1 == *b).map(|ids| ids[0]..ids[ids.len() - 1] + 1));
            if who.len() > room {
                let first = turn % who.len();
                who.rotate_left(first);
                who.truncate(room);
            }
            room -= who.len();
            Some(Reminder { need: open.need.clone(), seqs, who })
        };
        merged.into_iter().map_while(remind).collect()
    }

    pub fn deadline(&self) -> Option<Time> {
        self.timeouts.first().map(|&(until, ..)| until)
    }
}

/// The consumer that a receipt's name stands for.
fn consumer(name: &str) -> &str {
    name.trim_start_matches(LEFT_OUT)
}

/// The receipts that meet a need. A consumer may answer a batch that it leaves out, to say why.
fn counting<'a>(
    confirmed: &'a BTreeMap<Option<String>, Confirmed>,
    need: &Need,
) -> impl Iterator<Item = &'a Confirmed> + use<'a> {
    let replier = need.taken_by.as_deref().filter(|_| need.reply);
    let others = [left_out, in_doubt].map(|name| confirmed.get(&Some(name(replier?))));
    confirmed.get(&need.taken_by).into_iter().chain(others.into_iter().flatten())
}

impl Confirmed {
    fn has(&self, node: NodeId, seq: Seq) -> bool {
        self.by.get(node.0 as usize).is_some_and(|seqs| seqs.contains(&seq))
    }
}

impl Open {
    /// Counts a receiver whose receipt has come, unless it owes a reply. Returns whether that ends the wait.
    fn count(&mut self, node: NodeId, seq: Seq, replies: &Replies) -> bool {
        if self.is_over() || !self.lacking.contains(node.0 as usize) {
            return false;
        } else if self.need.reply {
            let Some(reply) = replies.get(node, seq, self.need.taken_by.as_deref()) else { return false };
            self.reply_bytes += reply.weight();
            self.replies.push((node, reply.clone()));
        }
        self.lacking.remove(node.0 as usize);
        self.left -= 1;
        self.is_over()
    }

    fn is_over(&self) -> bool {
        self.left == 0 || self.reply_bytes >= ANSWER_BYTES
    }

    fn has_same_lacking(&self, other: &Self) -> bool {
        self.left == other.left && self.lacking.is_subset(&other.lacking)
    }
}
