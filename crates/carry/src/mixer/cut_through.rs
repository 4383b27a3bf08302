//! Sending a large flight's first generations while the rest are still coming, so that the hops' work overlaps.
//!
//! What goes ahead commits the relay to nothing, since a child holds it against nobody until a manifest with its serial
//! comes. The emission takes that serial only if it signs for exactly those packets. Otherwise it takes a new one and goes
//! whole, and the child lets the others lapse. See journal/cut-through.md.

use std::collections::BTreeSet;

use rankcast_evidence::{Statement, Terms};
use rankcast_plan::Feed;
use rankcast_topology::{Hash, LinkId};
use rankcast_wire::Outbox;

use super::pool::Pool;
use crate::{
    outlet::{Ahead, Outlet},
    route::Route,
};

/// The fewest generations that go together, as each run wakes the child.
const STRIDE: usize = 5;
/// So many stay to go among the manifest's shards, which a burst of loss must not take in a row.
const WITH_MANIFEST: usize = 2;

/// One stage's progress with one flight.
#[derive(Debug)]
pub enum CutThrough {
    /// Too few generations are mixed yet.
    Waiting,
    Sending(Ahead),
    /// The stage has emitted, or has nobody to send ahead to.
    Over,
}

impl CutThrough {
    /// Sends the generations that have been mixed since the last run, if they are enough for another.
    pub fn advance(
        &mut self,
        (terms, route, stage): (&Terms, &Route, usize),
        pools: &mut [Option<Pool>],
        (outlet, down): (&mut Outlet, &BTreeSet<LinkId>),
        out: &mut Outbox,
    ) {
        let sent = match self {
            Self::Waiting => 0,
            Self::Sending(ahead) => ahead.roots.len(),
            Self::Over => return,
        };
        let end = pools.len().saturating_sub(WITH_MANIFEST);
        let roots = pools[sent..end].iter().map_while(|pool| pool.as_ref()?.root());
        if roots.clone().count() < STRIDE {
            return;
        }
        let is_fed = |feed: &Feed| {
            feed.link.is_some_and(|link| !down.contains(&link) && outlet.feeds.runs(link, out.now))
        };
        match self {
            Self::Sending(ahead) => ahead.feeds.retain(is_fed),
            _ => {
                let feeds =
                    Vec::from_iter(route.stages[stage].cut_through.iter().filter(|it| is_fed(it)).cloned());
                *self = if !feeds.is_empty() && outlet.unsigned.take(out.now, 1) {
                    let serial = outlet.serials.next(route.plan.plan.turn.place, stage);
                    Self::Sending(Ahead { serial, feeds, roots: Vec::new() })
                } else {
                    Self::Over
                };
            }
        }
        let Self::Sending(ahead) = self else { return };
        ahead.roots.extend(roots);
        let run = (sent as u8..).zip(&mut pools[sent..ahead.roots.len()]);
        let sheets = run.filter_map(|(generation, pool)| pool.as_mut()?.sheet(ahead.serial, generation));
        Outlet::send_ahead(terms, ahead, &Vec::from_iter(sheets), out);
    }

    /// Ends it at the stage's first emission. Returns what went ahead, if that statement signs for all of it.
    pub fn finish(&mut self, statement: &Statement) -> Option<Ahead> {
        let Self::Sending(ahead) = std::mem::replace(self, Self::Over) else { return None };
        let is_signed =
            |(generation, root): (u8, &Hash)| statement.mixed(generation).is_some_and(|it| it.root == *root);
        (0..).zip(&ahead.roots).all(is_signed).then_some(ahead)
    }
}
