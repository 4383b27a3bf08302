//! A relay asks for the digest of the nonces that reach it together, in place of each. So a link carries a few nonces
//! a second, however many receivers lie behind it.
//!
//! Digests of digests form a hash tree, as in Roughtime, and a fresh head comes back with the branch that leads to each
//! asker. Whoever signed a digest did so after every nonce below it was drawn.

use std::collections::{BTreeMap, BTreeSet};

use rankcast_topology::LinkId;
use rankcast_wire::Time;

use super::Nonce;
use crate::fetch::{ASK_LIFE, Asked};

/// The most nonces under one digest. Each asker is sent them all.
pub(super) const WIDTH: usize = 32;
/// The most digests above a nonce, so that a branch takes 8 KB at most, whatever relays do.
const HEIGHT: u8 = 16;
/// A message is full once it has this many lists. With one more branch and a head, that is under 48 KB.
const LISTS: usize = 64;

/// A nonce's first byte counts the digests below it. Receivers' have none, and say in the second whether they are routine.
pub(crate) fn as_leaf(mut random: Nonce, is_routine: bool) -> Nonce {
    [random[0], random[1]] = [0, is_routine.into()];
    random
}

/// Whether a nonce only renews a tie. Its answer may then wait for a beat, which makes the tie no looser.
pub(super) fn is_routine(nonce: &Nonce) -> bool {
    nonce.starts_with(&[0, 1])
}

/// Whether there is room for another digest above a nonce.
pub(super) fn can_join(nonce: &Nonce) -> bool {
    nonce[0] < HEIGHT
}

fn digest(nonces: &[Nonce]) -> Option<Nonce> {
    let highest = nonces.iter().max().filter(|highest| can_join(highest) && nonces.len() <= WIDTH)?;
    let hash = blake3::keyed_hash(b"rankcast digest of nonces, no. 1", nonces.as_flattened());
    Some(std::array::from_fn(|at| if at == 0 { highest[0] + 1 } else { hash.as_bytes()[at] }))
}

/// The digests that a relay has asked for, and the requests that each stands for.
#[derive(Default)]
pub(super) struct Digests {
    requests: BTreeMap<Nonce, Vec<Asked>>,
    digests: BTreeMap<(LinkId, Nonce), Nonce>,
    prune_at: Time,
}

impl Digests {
    /// Turns requests that [`can_join`] into one from each of their links, for their digest. A lone one stays as it is, so
    /// that a relay knows it again if it comes round a ring.
    pub fn join(&mut self, requests: &[Asked]) -> Vec<Asked> {
        let Some(key) = (requests.len() > 1).then(|| digest(&nonces(requests))).flatten() else {
            requests.iter().for_each(|asked| _ = self.digests.remove(&(asked.link, asked.key)));
            return requests.to_vec();
        };
        self.digests.extend(requests.iter().map(|asked| ((asked.link, asked.key), key)));
        self.requests.insert(key, requests.to_vec());
        let links = BTreeSet::from_iter(requests.iter().map(|asked| asked.link));
        links.into_iter().map(|link| joined(requests, link, key)).collect()
    }

    /// What a neighbour's reminder means for the digest that stands for its request, if one does.
    pub fn renew(&mut self, reminder @ Asked { link, key, until }: Asked) -> Asked {
        let Some(&digest) = self.digests.get(&(link, key)) else { return reminder };
        let Some(requests) = self.requests.get_mut(&digest) else { return reminder };
        requests.iter_mut().filter(|it| (it.link, it.key) == (link, key)).for_each(|it| it.until = until);
        joined(requests, link, digest)
    }

    /// The nonces by which a neighbour knows its request for `key`.
    pub fn split(&self, link: LinkId, key: Nonce) -> Vec<Nonce> {
        let requests = self.requests.get(&key).into_iter().flatten();
        let own = Vec::from_iter(requests.filter(|asked| asked.link == link).map(|asked| asked.key));
        if own.is_empty() { vec![key] } else { own }
    }

    /// The nonces under one of this relay's digests.
    pub fn list(&self, digest: &Nonce) -> Option<Vec<Nonce>> {
        self.requests.get(digest).map(|requests| nonces(requests))
    }

    /// Now and then, forgets the digests that are no longer `wanted`.
    pub fn prune(&mut self, wanted: impl Fn(&Nonce) -> bool, now: Time) {
        if self.prune_at <= now {
            self.prune_at = now + ASK_LIFE / 4;
            self.requests.retain(|digest, _| wanted(digest));
            self.digests.retain(|_, digest| self.requests.contains_key(digest));
        }
    }
}

fn nonces(requests: &[Asked]) -> Vec<Nonce> {
    requests.iter().map(|asked| asked.key).collect()
}

/// A link waits for a digest for as long as for any of its nonces there.
fn joined(requests: &[Asked], link: LinkId, key: Nonce) -> Asked {
    let ends = requests.iter().filter(|asked| asked.link == link).map(|asked| asked.until);
    Asked { link, key, until: ends.max().unwrap_or_default() }
}

/// The nonces that a head answers: its own, and those below them.
pub(super) struct Tree {
    /// Each with the place of the list that holds it, unless the head does.
    nonces: BTreeMap<Nonce, Option<usize>>,
    /// Each with the place of the list that holds its digest.
    lists: Vec<(Vec<Nonce>, Option<usize>)>,
}

impl Tree {
    pub fn new(signed: Vec<Nonce>, lists: Vec<Vec<Nonce>>) -> Self {
        let nonces = signed.into_iter().map(|nonce| (nonce, None)).collect();
        let mut tree = Self { nonces, lists: Vec::new() };
        lists.into_iter().take(LISTS + usize::from(HEIGHT)).for_each(|list| tree.graft(list));
        tree
    }

    /// Adds a list, if the tree has its digest.
    pub fn graft(&mut self, list: Vec<Nonce>) {
        if let Some(&above) = digest(&list).and_then(|digest| self.nonces.get(&digest)) {
            list.iter().for_each(|&nonce| _ = self.nonces.entry(nonce).or_insert(Some(self.lists.len())));
            self.lists.push((list, above));
        }
    }

    pub fn nonces(&self) -> impl Iterator<Item = Nonce> {
        self.nonces.keys().copied()
    }

    /// The lists that lead to these nonces, for each of the messages that they take.
    pub fn branches(&self, nonces: &[Nonce]) -> Vec<Vec<Vec<Nonce>>> {
        let (mut full, mut places) = (Vec::new(), BTreeSet::new());
        for nonce in nonces {
            if places.len() >= LISTS {
                full.push(std::mem::take(&mut places));
            }
            let lowest = self.nonces.get(nonce).copied().flatten();
            places.extend(std::iter::successors(lowest, |&at| self.lists[at].1));
        }
        let lists = |places: BTreeSet<usize>| places.into_iter().map(|at| self.lists[at].0.clone()).collect();
        full.into_iter().chain([places]).map(lists).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn leaves(numbers: std::ops::Range<u128>) -> Vec<Nonce> {
        numbers.map(u128::to_be_bytes).collect()
    }

    #[test]
    fn a_head_answers_only_the_nonces_that_its_digests_were_made_of() {
        let low = leaves(0..3);
        let high = vec![digest(&low).unwrap(), leaves(7..8)[0]];
        let answers = |lists: [&[Nonce]; 2], nonce| {
            let tree = Tree::new(vec![digest(&high).unwrap()], lists.map(<[_]>::to_vec).into());
            tree.nonces().any(|other| other == nonce)
        };
        assert!(answers([&high, &low], low[2]));
        let later = leaves(0..4);
        assert!(!answers([&high, &later], later[3]));
        assert!(!answers([&[digest(&later).unwrap(), high[1]], &later], later[3]));
    }

    #[test]
    fn no_relay_can_make_a_branch_too_large_to_pass_on() {
        let tower = std::iter::successors(Some(leaves(0..1)[0]), |&below| digest(&[below]));
        assert_eq!(tower.count(), 1 + usize::from(HEIGHT));
        assert_eq!(digest(&leaves(0..WIDTH as u128 + 1)), None);
    }

    #[test]
    fn branches_that_fill_several_messages_all_arrive() {
        let lists = Vec::from_iter((0..3 * LISTS as u128).map(|at| leaves(2 * at..2 * at + 2)));
        let signed = Vec::from_iter(lists.iter().map(|list| digest(list).unwrap()));
        let mut tree = Tree::new(signed.clone(), Vec::new());
        lists.iter().for_each(|list| tree.graft(list.clone()));
        let mut awaited = BTreeSet::from_iter(lists.concat());
        for message in tree.branches(&lists.concat()) {
            Tree::new(signed.clone(), message).nonces().for_each(|nonce| _ = awaited.remove(&nonce));
        }
        assert!(awaited.is_empty());
    }
}
