//! The table of links, and the links that sources and keepers need beside those.

use std::collections::BTreeMap;

use rankcast_topology::{
    Draft, Role,
    draft::{Capacity, Link, Node, Stream},
    text::FileError,
};

use crate::{Columns, Listed, Row, Table, fold, notation::Notation, streams::members};

pub const COLUMNS: Columns =
    Columns { required: &["from", "to"], optional: &["capacity_mbit", "delay_ms", "loss", "metered"] };

/// Two nodes' folded names, in order.
type Pair = [String; 2];

pub struct Links<'a> {
    pub listed: Listed<'a, Link>,
    /// The row that joins each pair.
    joined: BTreeMap<Pair, usize>,
    /// The links from before, of the pairs that are not joined yet.
    former: BTreeMap<Pair, Vec<Link>>,
}

impl<'a> Links<'a> {
    pub fn import(table: &'a Table, before: &Draft, nodes: &Listed<'_, Node>) -> Result<Self, FileError> {
        let mut links = Self { listed: Vec::new(), joined: BTreeMap::new(), former: BTreeMap::new() };
        for link in &before.links {
            links.former.entry(pair(&link.ends[0], &link.ends[1])).or_default().push(link.clone());
        }
        let names = BTreeMap::from_iter(nodes.iter().map(|(node, _)| (fold(&node.name), &node.name)));
        let notation = Notation::of(table, &["capacity_mbit", "delay_ms", "loss"]);
        for row in table.rows() {
            let end = |column| {
                let name = row.required(column)?;
                names.get(&fold(name)).ok_or_else(|| row.error(format!("no node is named {name:?}")))
            };
            let (from, to) = (end("from")?, end("to")?);
            if let Some(other) = links.joined.get(&pair(from, to)) {
                return Err(
                    row.error(format!("{from} and {to} are linked twice: row {other} links them too"))
                );
            }
            let first = links.listed.len();
            links.join(from, to, row);
            update(&mut links.listed[first].0, row, notation)?;
        }
        Ok(links)
    }

    /// Links each of a stream's sources and keepers to its keepers. One with no relay gets those of the first that has any.
    pub fn complete(&mut self, stream: &Stream, nodes: &Listed<'a, Node>) {
        let find = |name: &String| nodes.iter().find(|(node, _)| fold(&node.name) == fold(name));
        let members = Vec::from_iter(members(stream).filter_map(find));
        let uplinks = Vec::from_iter(members.iter().map(|(member, _)| {
            let relays = nodes.iter().map(|(node, _)| node).filter(|node| node.role == Role::Relay);
            Vec::from_iter(relays.filter(|relay| self.joined.contains_key(&pair(&member.name, &relay.name))))
        }));
        let shared = uplinks.iter().find(|relays| !relays.is_empty());
        for (at, (member, row)) in members.iter().enumerate() {
            let keepers = members[at + 1..].iter().map(|(node, _)| node).filter(|it| it.role == Role::Keeper);
            let relays = shared.filter(|_| uplinks[at].is_empty()).into_iter().flatten().copied();
            keepers.chain(relays).for_each(|far| self.join(&member.name, &far.name, *row));
        }
    }

    /// Gives two nodes the links that they had before, or else a new one, unless they are joined already.
    fn join(&mut self, from: &str, to: &str, row: Row<'a>) {
        if self.joined.insert(pair(from, to), row.number).is_none() {
            let links = self.former.remove(&pair(from, to)).unwrap_or_else(|| vec![Link::new(from, to)]);
            self.listed.extend(links.into_iter().map(|link| (link, row)));
        }
    }
}

fn pair(from: &str, to: &str) -> Pair {
    let mut pair = [from, to].map(fold);
    pair.sort();
    pair
}

fn update(link: &mut Link, row: Row<'_>, notation: Notation) -> Result<(), FileError> {
    let (usual, number) = (Link::new("", ""), |cell: &str| notation.number(cell));
    row.update("capacity_mbit", number, |mbit| {
        // A cell has no room for a capacity each way, so such a pair stays while the cell gives one of the two.
        if !link.capacity_mbit.zip(mbit).is_some_and(|(old, mbit)| old.each_way().contains(&mbit)) {
            link.capacity_mbit = mbit.map(Capacity::Both);
        }
    })?;
    row.update("delay_ms", number, |delay| link.delay_ms = delay.unwrap_or(usual.delay_ms))?;
    row.update("metered", yes_or_no, |metered| link.metered = metered.unwrap_or(usual.metered))?;
    row.update(
        "loss",
        |cell| share(cell, row.heading("loss"), notation),
        |loss| link.loss = loss.unwrap_or(usual.loss),
    )
}

/// A sign after the number gives its unit, or else one in the heading does.
fn share(cell: &str, heading: &str, notation: Notation) -> Result<f64, &'static str> {
    const UNITS: [(char, f64); 2] = [('%', 100.0), ('‰', 1000.0)];
    let own = UNITS.into_iter().find_map(|(sign, whole)| Some((cell.strip_suffix(sign)?.trim_end(), whole)));
    let headed = UNITS.into_iter().find_map(|(sign, whole)| heading.contains(sign).then_some((cell, whole)));
    let (digits, whole) = own.or(headed).unwrap_or((cell, 1.0));
    Ok(notation.number(digits)? / whole)
}

pub fn yes_or_no(cell: &str) -> Result<bool, &'static str> {
    match &*fold(cell) {
        "yes" | "true" | "1" | "x" => Ok(true),
        "no" | "false" | "0" => Ok(false),
        _ => Err("must be yes or no"),
    }
}
