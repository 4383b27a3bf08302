//! One page of the table of substations, the worst first.

use std::cmp::Reverse;

use rankcast_topology::Role;
use serde::Serialize;

use super::{
    PANEL, Selection, Snapshot,
    snapshot::{Health, Node},
};

#[derive(Serialize)]
pub struct Table<'a> {
    total: usize,
    page: usize,
    pages: usize,
    rows: Vec<Row<'a>>,
}

#[derive(Serialize)]
struct Row<'a> {
    name: &'a str,
    state: Health,
    /// Unknown while it is out of reach.
    lag: Option<u64>,
    delay_ms: Option<f32>,
    receptions: u64,
    corrected: u64,
    refused: u64,
    timed: u64,
    repaired: u64,
    missed: u64,
}

impl<'a> Table<'a> {
    pub fn new(snapshot: &'a Snapshot, selection: &Selection) -> Self {
        let mesh = &snapshot.mesh;
        let search = selection.search.trim().to_lowercase();
        let stream = selection.stream.as_deref();
        let taken = stream.map(|name| mesh.streams.iter().find(|(_, it)| it.name == name));
        let outage = selection.outage.as_ref().map(|name| snapshot.outages.of(snapshot.named(name)?.id));
        let mut found = Vec::from_iter(snapshot.with_role(Role::Receiver).filter(|node| {
            node.name.to_lowercase().contains(&search)
                && selection.region.as_ref().is_none_or(|region| snapshot.regions.of(node.id) == region)
                && taken.is_none_or(|known| known.is_some_and(|(&id, _)| mesh.carries(node.id, id)))
                && outage.is_none_or(|scope| node.is_out && snapshot.outages.of(node.id) == scope)
        }));

        let state = |node: Node| stream.map_or_else(|| node.health(), |stream| node.health_in(stream));
        let lag = |node: Node| {
            let counted = node.streams.iter().filter(|&(name, _)| stream.is_none_or(|stream| stream == name));
            (!node.is_out).then(|| counted.map(|(_, standing)| standing.lag).fold(0, u64::saturating_add))
        };
        // Whole milliseconds keep the rows from trading places at every poll. Shorter names first puts 9 before 10.
        found.sort_by_cached_key(|&node| {
            // An outage is the same in every stream, and would bury those that are behind in this one.
            let is_behind = stream.is_some() && !node.is_out && state(node) != Health::Live;
            let badness = (is_behind, state(node), lag(node), node.delay_ms().map(|ms| ms.round() as u64));
            (!node.name.eq_ignore_ascii_case(&search), Reverse(badness), node.name.len(), node.name())
        });

        let pages = found.len().div_ceil(PANEL).max(1);
        let page = selection.page.min(pages - 1);
        let rows = found.iter().skip(page * PANEL).take(PANEL).map(|&node| Row {
            name: node.name(),
            state: state(node),
            lag: lag(node),
            delay_ms: node.delay_ms(),
            receptions: node.total("receptions"),
            corrected: node.total("corrected"),
            refused: node.total("refused"),
            timed: node.total("timed"),
            repaired: node.total("repaired"),
            missed: node.missed,
        });
        Self { total: found.len(), page, pages, rows: rows.collect() }
    }
}
