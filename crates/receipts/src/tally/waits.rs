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
    receipt::Waited,
};

use crate::message::{Need, Reminder};

/// What is kept of one receiver's receipts under one name. A reminder brings back what is forgotten.
const MAX_RUNS: usize = 16;
/// The ranges of numbers and of ids in one query's reminders: about 10 KB, and 100 at worst.
const MAX_RANGES: usize = 1024;

struct Open {
    need: Need,
    /// By the receivers' ids.
    lacking: FixedBitSet,
    left: usize,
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
        let confirmed = self.confirmed.entry(need.taken_by.clone()).or_default();
        let has =
            |node| seq < confirmed.end && confirmed.by.get(node).is_some_and(|seqs| seqs.contains(&seq));
        let lacking =
            FixedBitSet::from_iter(who.iter().rev().filter(|node| !has(node)).map(|node| node.0 as usize));
        let left = lacking.count_ones(..);
        self.open.insert((seq, ticket), Open { need, lacking, left, until });
        self.timeouts.insert((until, seq, ticket));
        if left == 0 {
            self.finish((seq, ticket), out);
        }
    }

    /// Takes a receiver's word for some batches.
    pub fn confirm(&mut self, node: NodeId, name: &Option<String>, seqs: Range<Seq>, out: &mut Outbox) {
        let Some(confirmed) = self.confirmed.get_mut(name).filter(|_| !seqs.is_empty()) else { return };
        let (known, mut done) = (confirmed.by.entry(node).or_default(), Vec::new());
        for new in known.gaps(&seqs) {
            for (&key, open) in self.open.range_mut((new.start, 0)..(new.end, 0)) {
                if open.need.taken_by == *name && open.lacking.contains(node.0 as usize) {
                    open.lacking.remove(node.0 as usize);
                    open.left -= 1;
                    done.extend((open.left == 0).then_some(key));
                }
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
        out.reply(Reply { ticket, answer: Answer::Waited(Ok(Waited { lacking })) });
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
            match latest.get(&open.need).filter(|&&at| merged[at].1.has_same_lacking(open)) {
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

impl Open {
    fn has_same_lacking(&self, other: &Self) -> bool {
        self.left == other.left && self.lacking.is_subset(&other.lacking)
    }
}
