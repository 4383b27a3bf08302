//! The open waits, and what receivers have confirmed.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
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
use crate::message::{Need, Reminder};

/// What is kept of one receiver's receipts under one name. A reminder brings back what is forgotten.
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
    by: HashMap<NodeId, RangeSet<Seq>>,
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
        // A reply needs the receiver's own receipt, whoever else's it needs.
        self.confirmed.entry(None).or_default();
        let confirmed = self.confirmed.entry(need.taken_by.clone()).or_default();
        let lacking = FixedBitSet::from_iter(who.iter().rev().map(|node| node.0 as usize));
        let mut open =
            Open { need, left: lacking.count_ones(..), lacking, replies: Vec::new(), reply_bytes: 0, until };
        for &node in who.iter().take_while(|_| seq < confirmed.end) {
            if confirmed.has(node, seq) {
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
        let has = |name: &Option<String>| self.confirmed.get(name).is_some_and(|it| it.has(node, seq));
        if !(reply.is_valid() && has(&None)) {
            return;
        }
        self.replies.insert(node, reply, receivers);
        for (&key, open) in self.open.range_mut((seq, 0)..=(seq, Ticket::MAX)) {
            done.extend((has(&open.need.taken_by) && open.count(node, seq, &self.replies)).then_some(key));
        }
        done.into_iter().for_each(|key| self.finish(key, out));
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
        let (known, mut done) = (confirmed.by.entry(node).or_default(), Vec::new());
        for new in known.gaps(&seqs) {
            for (&key, open) in self.open.range_mut((new.start, 0)..(new.end, 0)) {
                done.extend(
                    (open.need.taken_by == *name && open.count(node, key.0, &self.replies)).then_some(key),
                );
            }
        }
        confirmed.end = confirmed.end.max(seqs.end);
        known.insert(seqs);
        if let Some(lowest) = known.first().filter(|_| known.len() > MAX_RUNS) {
            known.remove(lowest.clone());
        }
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
        let lacking = open.lacking.ones().map(|id| NodeId(id as u32)).collect();
        out.reply(Reply { ticket, answer: Answer::Waited(Ok(Waited { lacking, replies: open.replies })) });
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
        self.confirmed.retain(|name, _| name.as_ref().is_none_or(|name| named.contains(name)));
    }

    /// The reminders for the waits that are overdue. If they are too many, each `turn` has others.
    pub fn reminders(&self, is_overdue: impl Fn(Seq) -> bool, turn: usize) -> Vec<Reminder> {
        let (mut merged, mut latest) = (Vec::<(Range<Seq>, &Open)>::new(), BTreeMap::<_, usize>::new());
        for (&(seq, _), open) in self.open.iter().take_while(|((seq, _), _)| is_overdue(*seq)) {
            let joins = |(seqs, last): &(Range<Seq>, &Open)| {
                last.has_same_lacking(open) && (!open.need.reply || seq <= seqs.end)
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

impl Confirmed {
    fn has(&self, node: NodeId, seq: Seq) -> bool {
        self.by.get(&node).is_some_and(|seqs| seqs.contains(&seq))
    }
}

impl Open {
    /// Counts a receiver whose receipt has come, unless it owes a reply. Returns whether that ends the wait.
    fn count(&mut self, node: NodeId, seq: Seq, replies: &Replies) -> bool {
        if self.is_over() || !self.lacking.contains(node.0 as usize) {
            return false;
        } else if self.need.reply {
            let Some(reply) = replies.get(node, seq) else { return false };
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
