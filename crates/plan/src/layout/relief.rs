//! Gives up spares where they leave a receiver too little flow.
//!
//! A feed with few spares falls short now and then. A receiver with no feed fetches every batch by repair.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Ask, Ground, Search,
    ground::{Avoidance, Footing},
};
use crate::graph::{Vertex, WayId};

/// Thins the ways that are to blame, and then those of each next narrowest cut, until the receivers that are
/// `short` can have rank n or no spare is left to give. Says whether it changed anything.
pub fn relieve(ground: &mut Ground, short: &BTreeMap<Vertex, Vec<WayId>>) -> bool {
    let (n, mut changed) = (ground.tariff.n, false);
    let mut cuts: BTreeSet<_> = short.values().flatten().copied().collect();
    let mut short: Vec<_> = short.keys().copied().collect();
    loop {
        cuts.retain(|&way| thin(&mut ground.footings[way], n));
        if cuts.is_empty() {
            return changed;
        }
        changed = true;
        cuts.clear();
        ground.measure();
        let mut search = Search::new(ground, |_| 1);
        short.retain(|&receiver| {
            let found = search.find(receiver, Ask::plain(n + 1).live(), &BTreeMap::new());
            cuts.extend(found.cut.iter().filter(|_| found.value <= n));
            found.value <= n
        });
    }
}

/// Takes top-ups in place of spares if it can. Otherwise it gives up a quarter of them, down to the mean loss,
/// below which most generations would be short. Says whether it did either.
fn thin(footing: &mut Footing, n: usize) -> bool {
    let Footing { carriage, loss, .. } = footing;
    if carriage.top_ups || footing.budget == 0.0 || footing.avoidance == Avoidance::Down {
        return false;
    }
    if footing.top_ups.is_some() {
        (carriage.loss, carriage.top_ups) = (*loss, true);
        return true;
    }
    let spares = carriage.loss.spares(n);
    let lower = carriage.loss.within(n, (spares * 3 / 4).max((n as f64 * loss.odds()).ceil() as usize));
    let thinner = lower.spares(n) < spares;
    if thinner {
        (carriage.loss, footing.underprotected) = (lower, true);
    }
    thinner
}
