//! Tables as spreadsheets save them, and the topology that a table of nodes and one of links describe.

mod links;
mod nodes;
mod notation;
mod rewrite;
mod streams;
mod table;

use rankcast_topology::{
    Draft, PublicKey,
    draft::Mistake,
    text::{FileError, Text},
};

pub use rewrite::{field, rewrite};
pub use table::{Columns, Row, Table};

/// An operator's two tables.
pub struct Inventory {
    /// A row for each node.
    pub nodes: Table,
    /// A row for each link.
    pub links: Table,
}

/// A draft that agrees with an inventory, and has yet to be checked.
pub struct Imported {
    /// The draft.
    pub draft: Draft,
    /// The row that each of its nodes, links and streams comes from, as an error that lacks its cause.
    origins: [(&'static str, Vec<FileError>); 3],
}

impl Inventory {
    /// Finds the tables in two files.
    pub fn parse(nodes: &Text, links: &Text) -> Result<Self, FileError> {
        Ok(Self {
            nodes: Table::parse(nodes, &nodes::COLUMNS)?,
            links: Table::parse(links, &links::COLUMNS)?,
        })
    }

    /// Gives `before` the tables' nodes and links, and keeps whatever they have no column for. A new node that is given
    /// no key gets `new_key` of its name. A new stream whose rows give no rate declares `rate`, or else one that suits the links.
    pub fn import(
        &self,
        before: &Draft,
        rate: Option<u32>,
        new_key: impl FnMut(&str) -> Result<PublicKey, String>,
    ) -> Result<Imported, FileError> {
        let nodes = nodes::import(&self.nodes, before, new_key)?;
        let mut links = links::Links::import(&self.links, before, &nodes)?;
        let mut streams = streams::import(before, &nodes, nodes::notation(&self.nodes))?;
        let rate = rate.unwrap_or_else(|| streams::modest_rate(&links.listed, streams.len()));
        for (stream, _) in &mut streams {
            if stream.rate == 0 {
                stream.rate = rate;
            }
            links.complete(stream, &nodes);
        }
        let ((nodes, node_rows), (links, link_rows), (streams, stream_rows)) =
            (split(nodes), split(links.listed), split(streams));
        Ok(Imported {
            draft: Draft { nodes, links, streams, ..before.clone() },
            origins: [("node", node_rows), ("link", link_rows), ("stream", stream_rows)],
        })
    }
}

impl Imported {
    /// A mistake in the draft with its file and row, if it comes from a table.
    pub fn locate(&self, mistake: &Mistake) -> Option<FileError> {
        let (_, rows) = self.origins.iter().find(|(key, _)| *key == mistake.key)?;
        Some(FileError { cause: mistake.cause.clone(), ..rows.get(mistake.entry?)?.clone() })
    }
}

/// Parts of a draft, each with the row that calls for it.
type Listed<'a, T> = Vec<(T, Row<'a>)>;

fn split<T>(listed: Listed<'_, T>) -> (Vec<T>, Vec<FileError>) {
    listed.into_iter().map(|(part, row)| (part, row.error(""))).unzip()
}

/// A name as it is compared.
fn fold(name: &str) -> String {
    name.trim().to_lowercase()
}
