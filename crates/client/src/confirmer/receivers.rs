//! Follows a wait's receivers from one answer to the next, though they may be renamed between.

use std::collections::{HashMap, HashSet};

use crate::proto::WaitReply;

/// Their names, each with its badge.
#[derive(Clone)]
pub(super) struct Receivers {
    names: HashMap<String, u64>,
    badges: HashSet<u64>,
}

impl Receivers {
    pub fn lacking_in(reply: &WaitReply) -> Self {
        Self::new(lacking(reply))
    }

    fn new<'a>(receivers: impl Iterator<Item = (&'a String, u64)>) -> Self {
        let names: HashMap<_, _> = receivers.map(|(name, badge)| (name.clone(), badge)).collect();
        Self { badges: names.values().copied().collect(), names }
    }

    fn has(&self, (name, badge): (&String, u64)) -> bool {
        self.names.contains_key(name) || badge != 0 && self.badges.contains(&badge)
    }

    /// Takes the answer to a question about these receivers. Two sources' answers may overlap, and come in either order,
    /// so those that have confirmed since the question are not heard again.
    pub fn merge(&self, earlier: &WaitReply, mut reply: WaitReply) -> WaitReply {
        let (lacked, asked) =
            (Self::lacking_in(earlier), self.names.iter().map(|(name, &badge)| (name, badge)));
        let confirmed = Self::new(asked.filter(|&it| !lacked.has(it)));
        (reply.lacking, reply.badges) = lacking(&reply)
            .filter(|&it| !confirmed.has(it))
            .map(|(name, badge)| (name.clone(), badge))
            .unzip();
        reply.replies.retain(|reply| !confirmed.names.contains_key(&reply.receiver));
        let left_out: HashSet<_> = earlier.left_out.iter().chain(&reply.left_out).collect();
        reply.left_out = reply.lacking.iter().filter(|it| left_out.contains(it)).cloned().collect();
        reply.confirmed = reply.lacking.is_empty();
        reply
    }
}

fn lacking(reply: &WaitReply) -> impl Iterator<Item = (&String, u64)> {
    // A receiver that is lacking must never pass for confirmed, whatever else the reply leaves out.
    reply.lacking.iter().zip(reply.badges.iter().copied().chain(std::iter::repeat(0)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn answer(names: &[&str], badges: &[u64]) -> WaitReply {
        WaitReply {
            lacking: names.iter().map(|&it| it.into()).collect(),
            badges: badges.into(),
            ..Default::default()
        }
    }

    #[test]
    fn only_a_receiver_that_another_answer_confirmed_is_dropped_from_those_lacking() {
        let asked = Receivers::lacking_in(&answer(&["a", "b"], &[1, 2]));
        assert_eq!(asked.merge(&answer(&["b"], &[2]), answer(&["a2", "b2"], &[1, 2])), answer(&["b2"], &[2]));
    }
}
