//! Campaigns: kinds of scenario file that are drawn from a seed.

mod long;
mod lossy;

use std::{collections::BTreeMap, fmt::Write};

use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use rankcast_topology::text::Text;

use crate::seeded;

/// A kind of scenario that a seed fills in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Kind {
    /// Minutes of outages, slow readers and surges on a utility's mesh, after which every lag must be gone
    Long,
    /// Seconds of lies that honest relays pass on over long, lossy links
    LossyLiars,
}

impl Kind {
    /// The scenario file of one seed.
    pub fn draw(self, seed: u64) -> Text {
        let (name, fill): (_, fn(&mut Draft)) = match self {
            Self::Long => ("long", long::fill),
            Self::LossyLiars => ("lossy-liars", lossy::fill),
        };
        let mut draft = Draft {
            rng: seeded::rng(seed, "campaign", name),
            text: format!("# From `rankcast lab draw {name} --seed {seed}`.\nseed = {seed}\n"),
            tables: BTreeMap::new(),
        };
        fill(&mut draft);
        Text { file: format!("seed {seed} of the {name} campaign"), text: draft.finish() }
    }
}

/// The lists of tables, in the order in which a file has them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum List {
    Node,
    Link,
    Stream,
    Liar,
    Fault,
}

/// A file that is being written, and the chances that decide it.
struct Draft {
    rng: ChaCha8Rng,
    text: String,
    tables: BTreeMap<List, Vec<String>>,
}

impl Draft {
    /// Adds top-level keys.
    fn set(&mut self, line: String) {
        self.text += &(line + "\n");
    }

    /// Adds a table with these keys to a list.
    fn add(&mut self, list: List, keys: String) {
        self.tables.entry(list).or_default().push(keys);
    }

    fn node(&mut self, name: &str, role: &str) {
        self.add(List::Node, format!("name = {name:?}, role = {role:?}"));
    }

    fn link(&mut self, a: &str, b: &str, conditions: String) {
        self.add(List::Link, format!("ends = [{a:?}, {b:?}], {conditions}"));
    }

    fn chance(&mut self, chance: f64) -> bool {
        self.rng.random_bool(chance)
    }

    fn count(&mut self, least: usize, most: usize) -> usize {
        self.rng.random_range(least..=most)
    }

    fn between(&mut self, least: f64, most: f64) -> f64 {
        round(self.rng.random_range(least..=most))
    }

    fn pick<T: Clone>(&mut self, items: &[T]) -> T {
        items.choose(&mut self.rng).expect("there is something to pick from").clone()
    }

    /// From one to `most` of the items, each at most once.
    fn some<T: Clone>(&mut self, items: &[T], most: usize) -> Vec<T> {
        let count = self.count(1, most.min(items.len()));
        items.sample(&mut self.rng, count).cloned().collect()
    }

    fn finish(mut self) -> String {
        for (list, tables) in self.tables {
            let lines = tables.iter().map(|keys| format!("  {{ {keys} }},\n")).collect::<Vec<_>>().concat();
            let _ = write!(self.text, "\n{} = [\n{lines}]\n", format!("{list:?}").to_lowercase());
        }
        self.text
    }
}

/// To three significant digits, so that people can read the file.
fn round(value: f64) -> f64 {
    format!("{value:.2e}").parse().expect("it was a number")
}
