//! A monitor's status, reduced to what one screen shows. Only trouble is listed, so a healthy mesh of any size
//! gives a view of the same size.

mod faults;
mod map;
mod node;
mod outages;
mod overview;
mod regions;
mod snapshot;
mod streams;
mod substations;

use serde::{Deserialize, Serialize};

pub use self::{map::Map, overview::Overview, snapshot::Snapshot};

/// The names that fit in a line or two.
const LINE: usize = 8;
/// The entries of a panel: a few screens of scrolling.
const PANEL: usize = 50;

/// What the operator has picked.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Selection {
    /// The node whose page is open.
    node: Option<String>,
    /// The named relay whose victims are listed in full.
    liar: Option<String>,
    /// Each of the next four narrows the table of substations.
    search: String,
    region: Option<String>,
    stream: Option<String>,
    /// Any node of an outage.
    outage: Option<String>,
    /// Of that table, from 0.
    page: usize,
}

/// A part of a list, and the length of the whole.
#[derive(Serialize)]
struct Excerpt<T> {
    total: usize,
    shown: Vec<T>,
}

impl<T> Excerpt<T> {
    fn new(items: impl IntoIterator<Item = T>, most: usize) -> Self {
        let mut items = items.into_iter().fuse();
        let shown = Vec::from_iter(items.by_ref().take(most));
        Self { total: shown.len() + items.count(), shown }
    }
}
