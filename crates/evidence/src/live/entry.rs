//! A statement joined to its ancestors.

use std::{
    collections::BTreeMap,
    ops::Deref,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use rankcast_plan::StageId;
use rankcast_topology::Hash;
use smallvec::SmallVec;

use crate::{Claim, Input};

pub(crate) type Entries = SmallVec<[Arc<Entry>; 2]>;

/// A statement that fits the plan, with the parents that it lists. Its signature may be unchecked.
#[derive(Debug)]
pub(crate) struct Entry {
    claim: Claim,
    pub parents: Entries,
    /// The statements in its longest line of ancestors, itself included. Dormant feeds may run against the order of
    /// stages, so this is what puts parents before children.
    pub depth: usize,
    void: AtomicBool,
}

impl Entry {
    pub fn new(claim: Claim, parents: Entries) -> Arc<Self> {
        let depth = 1 + parents.iter().map(|parent| parent.depth).max().unwrap_or(0);
        Arc::new(Self { claim, parents, depth, void: AtomicBool::new(false) })
    }

    /// Whether it is known to be forged, or to rest on a forgery.
    pub fn is_void(&self) -> bool {
        self.void.load(Ordering::Relaxed)
    }

    pub fn make_void(&self) {
        self.void.store(true, Ordering::Relaxed);
    }

    pub fn parent(&self, input: &Input) -> &Arc<Entry> {
        &self.parents[usize::from(input.parent)]
    }

    /// Its place in any trail.
    pub fn order(&self) -> (usize, StageId, Hash) {
        (self.depth, self.statement().stage, self.hash())
    }

    /// Its ancestors and then itself, parents before children.
    pub fn trail(self: &Arc<Self>) -> Vec<Arc<Entry>> {
        let (mut found, mut next) = (BTreeMap::new(), vec![self]);
        while let Some(entry) = next.pop() {
            if found.insert(entry.order(), entry).is_none() {
                next.extend(&entry.parents);
            }
        }
        found.into_values().cloned().collect()
    }
}

impl Deref for Entry {
    type Target = Claim;

    fn deref(&self) -> &Claim {
        &self.claim
    }
}

pub(crate) fn claims(entries: &[Arc<Entry>]) -> SmallVec<[&Claim; 4]> {
    entries.iter().map(|entry| &entry.claim).collect()
}
