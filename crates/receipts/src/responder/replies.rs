//! The replies that a receiver holds. No writer's word lets one go, as that writer may die with it.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use rangemap::RangeSet;
use rankcast_wire::{
    Seq, Time,
    api::Answer,
    receipt::{HELD_REPLY_BYTES, MAX_REPLIERS, Reply},
};

use super::{
    due::{Cause, Due},
    retry::{Losses, Patience, Remedy},
};

/// The runs of numbers whose replies have made way. Past this the lowest two are joined.
const MAX_DROPPED: usize = 4096;

/// One batch's.
#[derive(Default)]
struct Held {
    /// One for each consumer, in the order in which they came.
    replies: Vec<Reply>,
    /// When it last went to the present writer.
    sent: Option<Time>,
    losses: Losses,
}

#[derive(Default)]
pub(super) struct Replies {
    held: BTreeMap<Seq, Held>,
    /// Oldest first.
    order: VecDeque<Seq>,
    bytes: usize,
    dropped: RangeSet<Seq>,
    /// The standing query's [`replies_from`](crate::message::Query::replies_from).
    wanted_from: Option<Seq>,
    due: Due,
}

impl Replies {
    /// A consumer's first reply to a batch stands, so one that is handed it again changes nothing. The first of all is the
    /// receiver's answer, and any other goes only to a wait that names its consumer.
    pub fn insert(&mut self, reply: Reply) -> Answer {
        let known = self.held.get(&reply.seq).map_or(&[][..], |held| &held.replies);
        let is_repeat = known.iter().any(|it| it.consumer == reply.consumer);
        let is_surplus = !is_repeat && known.len() == MAX_REPLIERS;
        let refusal = known.first().filter(|first| first.consumer != reply.consumer).map(|first| {
            let fate = if is_surplus { "is dropped" } else { "goes only to a wait that names its consumer" };
            format!(
                "consumer {} has already answered that batch for this receiver, so this reply {fate}",
                first.consumer
            )
        });
        if is_repeat || is_surplus {
            return Answer::Replied { is_new: false, refusal };
        } else if self.make_room(reply.weight()).is_none() {
            return Answer::Failed(
                "this receiver's replies come faster than its share of the mesh carries them".into(),
            );
        } else if self.dropped.contains(&reply.seq) {
            return Answer::Replied { is_new: false, refusal };
        }
        self.bytes += reply.weight();
        let is_wanted = self.wanted_from.is_some_and(|from| from <= reply.seq);
        let held = self.held.entry(reply.seq).or_default();
        self.order.extend(held.replies.is_empty().then_some(reply.seq));
        held.sent = None;
        held.replies.reserve_exact(1);
        held.replies.push(reply);
        if is_wanted {
            self.due.insert(&held.replies, Cause::New);
        }
        Answer::Replied { is_new: true, refusal }
    }

    /// Drops the oldest, and fails if one has yet to be sent.
    fn make_room(&mut self, bytes: usize) -> Option<()> {
        while self.bytes + bytes > HELD_REPLY_BYTES {
            let oldest = self.order.pop_front_if(|oldest| !self.due.contains(*oldest))?;
            self.bytes -= self.held.remove(&oldest)?.replies.iter().map(Reply::weight).sum::<usize>();
            self.dropped.extend(oldest.checked_add(1).map(|next| oldest..next));
            let first = self.dropped.first().filter(|_| self.dropped.len() > MAX_DROPPED);
            self.dropped
                .extend(first.zip(self.dropped.iter().nth(1)).map(|(first, second)| first.end..second.start));
        }
        Some(())
    }

    /// Takes what the standing query asks for, if there is one.
    pub fn want(&mut self, from: Option<Seq>) {
        let [old, new] =
            [std::mem::replace(&mut self.wanted_from, from), from].map(|it| it.unwrap_or(Seq::MAX));
        if new < old {
            let unsent = self.held.range(new..old).filter(|(_, held)| held.sent.is_none());
            unsent.for_each(|(_, held)| self.due.insert(&held.replies, Cause::Held));
        } else if new > old {
            self.due.remove_below(new);
        }
    }

    /// Another writer has none of them.
    pub fn begin_anew(&mut self) {
        self.want(None);
        self.held.values_mut().for_each(|held| (held.sent, held.losses) = Default::default());
    }

    /// Sends those sooner or again that are overdue, and returns the ones that call for an appeal.
    pub fn reminded(&mut self, seqs: &Range<Seq>, patience: Patience, now: Time) -> Vec<Reply> {
        let mut hidden = Vec::new();
        for (&seq, held) in self.held.range_mut(seqs.start..seqs.end.max(seqs.start)) {
            let sent = held.sent.filter(|_| !self.due.contains(seq));
            let remedy = sent.map_or(Remedy::Wait, |sent| held.losses.reminded(sent, patience, now));
            if remedy >= Remedy::Repeat || self.due.contains(seq) {
                self.due.insert(&held.replies, Cause::Overdue);
            }
            hidden.extend(held.replies.iter().filter(|_| remedy == Remedy::Appeal).cloned());
        }
        hidden
    }

    pub fn are_due(&self) -> bool {
        !self.due.is_empty()
    }

    /// The next that are due, until they weigh `enough`, and whether any is a repeat.
    pub fn take_due(&mut self, enough: usize, now: Time) -> (Vec<Reply>, bool) {
        let (mut replies, mut bytes, mut repeats) = (Vec::new(), 0, false);
        if enough > 0 {
            self.due.begin_letter();
        }
        while bytes < enough
            && let Some(held) = self.due.first().and_then(|seq| self.held.get_mut(&seq))
        {
            self.due.remove(&held.replies);
            repeats |= held.sent.replace(now).is_some();
            bytes += held.replies.iter().map(Reply::weight).sum::<usize>();
            replies.extend_from_slice(&held.replies);
        }
        (replies, repeats)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reply(seq: Seq, consumer: &str) -> Reply {
        Reply { seq, consumer: consumer.into(), payload: vec![0; 4096].into() }
    }

    fn is_held(answer: Answer) -> bool {
        matches!(answer, Answer::Replied { is_new: true, refusal: None })
    }

    #[test]
    fn no_second_reply_takes_the_place_of_one_that_has_made_way() {
        let mut replies = Replies::default();
        assert!((1..3000).all(|seq| is_held(replies.insert(reply(seq, "c")))));
        ["c", "another"].into_iter().for_each(|consumer| drop(replies.insert(reply(1, consumer))));
        replies.want(Some(1));
        assert!(replies.take_due(usize::MAX, Time(0)).0.iter().all(|reply| reply.seq > 1));
    }

    #[test]
    fn one_consumers_backlog_delays_anothers_reply_by_one_letter_at_most() {
        for (other, first) in [("a", false), ("z", false), ("a", true), ("z", true)] {
            let mut replies = Replies::default();
            replies.want(Some(1));
            (1..100 + u64::from(first)).for_each(|seq| drop(replies.insert(reply(seq, "meters"))));
            replies.take_due(4096, Time(0));
            replies.insert(reply(100, other));
            let mut sent = [(); 2].map(|()| replies.take_due(4096, Time(0)).0).concat();
            assert!(sent.contains(&reply(100, other)));
            sent.extend(replies.take_due(usize::MAX, Time(0)).0);
            assert_eq!((sent.len(), replies.are_due()), (99 + usize::from(first), false));
        }
    }

    #[test]
    fn a_full_store_pushes_back_and_drops_no_reply_that_is_awaited_and_unsent() {
        let mut replies = Replies::default();
        replies.want(Some(1));
        let next = (1..).find(|&seq| matches!(replies.insert(reply(seq, "c")), Answer::Failed(_))).unwrap();
        assert!((1900..2100).contains(&next));
        assert_eq!(replies.take_due(1, Time(0)), (vec![reply(1, "c")], false));
        assert!(is_held(replies.insert(reply(next, "c"))));
        replies.want(None);
        assert!((next + 1..3 * next).all(|seq| is_held(replies.insert(reply(seq, "c")))));
        assert!(replies.bytes <= HELD_REPLY_BYTES);
    }
}
