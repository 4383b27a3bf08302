//! Topology format 6 asks for each batch by its number. This turns such requests into a cursor at the parent, and a cursor into
//! such requests at the child.
//!
//! A request stands until it is answered or cancelled, or its life ends. A reminder gives it a new life. The parent answers
//! a reminder of a request that it no longer has with `Lost`, behind any answer that is still on its way.

use std::{ops::Range, time::Duration};

use rangemap::{RangeMap, RangeSet};
use rankcast_topology::LinkId;
use rankcast_wire::{Outbox, Seq, Time, Topic, encode, flow::Priority};

use super::{
    child::Told,
    want::{Want, count, overlap},
};
use crate::{
    fetch::{ASK_LIFE, MAX_KEYS},
    message::{Ask, Class, Cursor, MAX_HOLES, RepairMessage},
    routes::Routes,
};

/// The requests that one child has standing.
#[derive(Default)]
pub(super) struct Keys {
    /// Each with when it came, which is the order of its answer, and when it lapses.
    standing: RangeMap<Seq, (Time, Time)>,
    pub framed: bool,
}

impl Keys {
    /// How many runs of requests stand.
    pub fn len(&self) -> usize {
        self.standing.len()
    }

    pub fn take(&mut self, link: LinkId, ask: Ask<Seq>, framed: bool, routes: &Routes, out: &mut Outbox) {
        let (now, mut lost, mut refused) = (out.now, Vec::new(), Vec::new());
        self.framed = framed;
        self.standing =
            self.standing.iter().filter(|(_, it)| now < it.1).map(|(seqs, &it)| (seqs.clone(), it)).collect();
        let mut held: u64 = self.standing.iter().map(|(seqs, _)| count(seqs)).sum();
        for (key, life) in ask.keys.into_iter().filter(|&(key, _)| key < Seq::MAX) {
            let until = now + Duration::from_millis(life.into()).min(ASK_LIFE);
            match self.standing.get(&key) {
                _ if life == 0 => self.standing.remove(key..key + 1),
                Some(&(came, _)) => self.standing.insert(key..key + 1, (came, until)),
                None if ask.reminder => lost.push(key),
                None if held >= routes.most_standing() => refused.push(key..key + 1),
                None => {
                    self.standing.insert(key..key + 1, (now, until));
                    held += 1;
                }
            }
        }
        refuse(link, refused, out);
        if !lost.is_empty() {
            out.send(link, Topic::Repair, &RepairMessage::Lost(lost));
        }
    }

    /// The oldest requests, as the holes of a cursor.
    pub fn holes(&self) -> Vec<Want> {
        let mut standing = Vec::from_iter(self.standing.iter());
        standing.sort_by_key(|(_, (came, _))| came);
        let hole = |(seqs, &(_, until)): (&Range<Seq>, &(Time, Time))| Want {
            seqs: seqs.clone(),
            class: Class::Backlog,
            until,
        };
        standing.into_iter().take(MAX_HOLES).map(hole).collect()
    }

    /// The same, once these have been answered.
    pub fn without(&mut self, seqs: &RangeSet<Seq>) -> Vec<Want> {
        seqs.iter().for_each(|seqs| self.standing.remove(seqs.clone()));
        self.holes()
    }
}

pub(super) fn refuse(link: LinkId, runs: Vec<Range<Seq>>, out: &mut Outbox) {
    for keys in Vec::from_iter(runs.into_iter().flatten()).chunks(MAX_KEYS) {
        out.send(link, Topic::Repair, &RepairMessage::Lack(keys.to_vec()));
    }
}

/// Says by key how a cursor differs from what its parent was told `before`, and `reminds` it of the rest or not. It corrects
/// what the parent has been `told` by now: a request keeps its old life unless it is reminded of.
pub(super) fn state(
    link: LinkId,
    cursor: &Cursor,
    before: &Told,
    told: &mut Told,
    (reminds, is_heavy): (bool, bool),
    out: &mut Outbox,
) {
    let framed = cursor.busy || is_heavy;
    let cancels = before.iter().flat_map(|(run, _)| told.gaps(run)).flatten().map(|key| (key, 0));
    let keys = cursor.holes.iter().flat_map(|hole| hole.seqs.clone().map(|key| (key, hole.life_ms)));
    let (standing, new): (Vec<_>, Vec<_>) = keys.partition(|(key, _)| before.contains_key(key));
    let reminders = Vec::from_iter(cancels.chain(standing.into_iter().filter(|_| reminds)));
    for hole in cursor.holes.iter().filter(|_| !reminds) {
        let kept = before.overlapping(&hole.seqs);
        told.extend(kept.map(|(seqs, &(_, until))| (overlap(seqs, &hole.seqs), (hole.class, until))));
    }
    for (keys, reminder) in [(reminders, true), (new, false)] {
        for keys in keys.chunks(MAX_KEYS) {
            let ask = Ask { keys: keys.to_vec(), reminder, coded: cursor.coded };
            out.send_at(Priority::Control, link, Topic::Repair, encode(&RepairMessage::Ask { ask, framed }));
        }
    }
}

/// The runs that a list of keys names.
pub(super) fn runs(keys: Vec<Seq>) -> Vec<Range<Seq>> {
    let keys = keys.into_iter().take(MAX_KEYS).filter(|&key| key < Seq::MAX);
    RangeSet::from_iter(keys.map(|key| key..key + 1)).into_iter().collect()
}
