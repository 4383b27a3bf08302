//! The replies that a receiver holds. No writer's word lets one go, as that writer may die with it.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
};

use rankcast_wire::{Seq, Time, receipt::Reply};

use super::retry::{Losses, Patience, Remedy};

/// Each stream's: 2,000 of the largest, or 30,000 short ones. The oldest go first.
const HELD_REPLY_BYTES: usize = 8 << 20;

struct Held {
    reply: Reply,
    /// When it last went to the present writer.
    sent: Option<Time>,
    losses: Losses,
}

/// Why a reply is not taken.
pub(super) enum Refusal {
    /// The oldest has yet to be sent.
    Full,
    /// This consumer was first.
    AnsweredBy(String),
}

#[derive(Default)]
pub(super) struct Replies {
    held: BTreeMap<Seq, Held>,
    /// Oldest first.
    order: VecDeque<Seq>,
    bytes: usize,
    /// The standing query's [`replies_from`](crate::message::Query::replies_from).
    wanted_from: Option<Seq>,
    due: BTreeSet<Seq>,
}

impl Replies {
    /// The first reply to a batch stands, so a consumer that is handed it again changes nothing.
    pub fn insert(&mut self, reply: Reply) -> Result<(), Refusal> {
        if let Some(Held { reply: first, .. }) = self.held.get(&reply.seq) {
            return if first.consumer == reply.consumer {
                Ok(())
            } else {
                Err(Refusal::AnsweredBy(first.consumer.clone()))
            };
        }
        while self.bytes + reply.weight() > HELD_REPLY_BYTES {
            let oldest = self.order.pop_front_if(|oldest| !self.due.contains(oldest)).ok_or(Refusal::Full)?;
            self.bytes -= self.held.remove(&oldest).map_or(0, |held| held.reply.weight());
        }
        self.bytes += reply.weight();
        self.order.push_back(reply.seq);
        self.due.extend(self.wanted_from.filter(|&from| from <= reply.seq).map(|_| reply.seq));
        self.held.insert(reply.seq, Held { reply, sent: None, losses: Losses::default() });
        Ok(())
    }

    /// Takes what the standing query asks for, if there is one.
    pub fn want(&mut self, from: Option<Seq>) {
        let [old, new] =
            [std::mem::replace(&mut self.wanted_from, from), from].map(|it| it.unwrap_or(Seq::MAX));
        if new < old {
            self.due.extend(
                self.held.range(new..old).filter(|(_, held)| held.sent.is_none()).map(|(&seq, _)| seq),
            );
        } else if new > old {
            self.due = self.due.split_off(&new);
        }
    }

    /// Another writer has none of them.
    pub fn begin_anew(&mut self) {
        self.want(None);
        self.held.values_mut().for_each(|held| (held.sent, held.losses) = Default::default());
    }

    /// Sends those again that are overdue, and returns the ones that call for an appeal.
    pub fn reminded(&mut self, seqs: &Range<Seq>, patience: Patience, now: Time) -> Vec<Reply> {
        let mut hidden = Vec::new();
        for (&seq, held) in self.held.range_mut(seqs.start..seqs.end.max(seqs.start)) {
            let sent = held.sent.filter(|_| !self.due.contains(&seq));
            let remedy = sent.map_or(Remedy::Wait, |sent| held.losses.reminded(sent, patience, now));
            self.due.extend((remedy >= Remedy::Repeat).then_some(seq));
            hidden.extend((remedy == Remedy::Appeal).then(|| held.reply.clone()));
        }
        hidden
    }

    pub fn are_due(&self) -> bool {
        !self.due.is_empty()
    }

    /// The next that are due, until they weigh `enough`, and whether any is a repeat.
    pub fn take_due(&mut self, enough: usize, now: Time) -> (Vec<Reply>, bool) {
        let (mut replies, mut bytes, mut repeats) = (Vec::new(), 0, false);
        while bytes < enough
            && let Some(held) = self.due.pop_first().and_then(|seq| self.held.get_mut(&seq))
        {
            repeats |= held.sent.replace(now).is_some();
            bytes += held.reply.weight();
            replies.push(held.reply.clone());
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

    #[test]
    fn a_full_store_pushes_back_and_drops_no_reply_that_is_awaited_and_unsent() {
        let mut replies = Replies::default();
        replies.want(Some(1));
        let next = (1..).find(|&seq| replies.insert(reply(seq, "c")).is_err()).unwrap();
        assert!((1900..2100).contains(&next));
        assert_eq!(replies.take_due(1, Time(0)), (vec![reply(1, "c")], false));
        assert!(replies.insert(reply(next, "c")).is_ok());
        replies.want(None);
        assert!((next + 1..3 * next).all(|seq| replies.insert(reply(seq, "c")).is_ok()));
        assert!(replies.bytes <= HELD_REPLY_BYTES);
    }
}
