//! More spares for a fast stream on a long path.
//!
//! A shortfall on any link of the path costs a repair from the source, and every later batch waits behind it.
//! So the share of batches that are late grows with the rate, and with the square of the hops.

use super::ground::Footing;
use crate::graph::Graph;

/// The rate times the hops squared at which one batch in a thousand waits: each link falls short once in
/// 10^5, and adds 2 ms to a repair.
const MOST_EXPOSURE: f64 = 50_000.0;
/// Planning for so much more loss makes a shortfall about a hundred times rarer at a loss of 1%.
const MARGIN_PERMILLE: u16 = 10;

/// Adds the margin, if receivers lie up to `hops` away. On a capped way it would cost capacity, so those get none.
/// One with top-ups needs none.
pub fn widen(footings: &mut [Footing], graph: &Graph, rate: f64, hops: usize) {
    if rate * (hops * hops) as f64 <= MOST_EXPOSURE {
        return;
    }
    for (footing, _) in footings.iter_mut().zip(&graph.ways).filter(|(footing, way)| {
        way.capacity.is_infinite() && way.line.is_none() && !footing.carriage.top_ups
    }) {
        let loss = &mut footing.carriage.loss;
        loss.permille = loss.permille.saturating_add(loss.permille.min(MARGIN_PERMILLE));
    }
}
