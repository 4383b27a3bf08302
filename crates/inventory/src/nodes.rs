//! The table of nodes.

use std::collections::BTreeMap;

use rankcast_topology::{
    Draft, PublicKey, Role, check_name,
    draft::Node,
    text::{self, FileError},
};
use serde::de::value::{Error, StrDeserializer};

use crate::{Columns, Listed, Row, Table, fold, links::yes_or_no, notation::Notation, table::names};

pub const COLUMNS: Columns = Columns {
    required: &["name", "role"],
    optional: &[
        "address",
        "site",
        "groups",
        "stream",
        "key",
        "store_mb",
        "cores",
        "nic_mbit",
        "memory_mb",
        "addressed_only",
        "addressed_rate",
        "addressed_bytes",
        "rate",
        "batch_bytes",
    ],
};

pub fn notation(table: &Table) -> Notation {
    Notation::of(
        table,
        &[
            "store_mb",
            "cores",
            "nic_mbit",
            "memory_mb",
            "addressed_rate",
            "addressed_bytes",
            "rate",
            "batch_bytes",
        ],
    )
}

pub fn import<'a>(
    table: &'a Table,
    before: &Draft,
    mut new_key: impl FnMut(&str) -> Result<PublicKey, String>,
) -> Result<Listed<'a, Node>, FileError> {
    let known = BTreeMap::from_iter(before.nodes.iter().map(|node| (fold(&node.name), node)));
    let (mut nodes, mut rows, mut addresses) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
    let notation = notation(table);
    for row in table.rows() {
        let (name, role) = (row.required("name")?, role(row)?);
        check_name(name).map_err(|cause| row.error(cause))?;
        if let Some(other) = rows.insert(fold(name), row.number) {
            return Err(row.error(format!("{name} is listed twice: row {other} has that name too")));
        }
        let old = known.get(&fold(name)).copied();
        let key = row.filled("key").or(old.map(|old| &*old.key)).map_or_else(|| new_key(name), str::parse);
        let key = key.map_err(|cause| row.error(cause))?;
        let mut node = old.cloned().unwrap_or_else(|| Node::new(name, role, key, None));
        (node.role, node.key) = (role, key.to_string());
        update(&mut node, row, notation)?;
        if let Some(address) = node.address
            && let Some(other) = addresses.insert(address, row.number)
        {
            return Err(row.error(format!("{name} has the same address as row {other}, {address}")));
        }
        nodes.push((node, row));
    }
    Ok(nodes)
}

fn role(row: Row<'_>) -> Result<Role, FileError> {
    let word = row.required("role")?;
    text::word(StrDeserializer::<Error>::new(word)).map_err(|_| {
        row.error(format!("its `role`, {word:?}, must be source, keeper, relay, receiver or monitor"))
    })
}

fn update(node: &mut Node, row: Row<'_>, notation: Notation) -> Result<(), FileError> {
    let whole_number = |cell: &str| notation.whole_number(cell);
    let address = |cell: &str| cell.parse().or(Err("must be an IP address and a port, as in 10.4.0.7:7400"));
    row.update("address", address, |address| node.address = address)?;
    row.update("site", |cell| Ok(cell.to_owned()), |site| node.site = site)?;
    row.update("groups", |cell| Ok(names(cell)), |groups| node.groups = groups.unwrap_or_default())?;
    row.update("store_mb", whole_number, |mb| node.store_mb = mb)?;
    row.update("cores", whole_number, |cores| node.cores = cores)?;
    row.update("nic_mbit", whole_number, |mbit| node.nic_mbit = mbit)?;
    row.update("memory_mb", whole_number, |mb| node.memory_mb = mb)?;
    row.update("addressed_only", yes_or_no, |is| node.addressed_only = is.unwrap_or_default())?;
    row.update("addressed_rate", whole_number, |rate| node.addressed_rate = rate)?;
    row.update("addressed_bytes", whole_number, |bytes| node.addressed_bytes = bytes)?;
    // Sources and keepers need this column, so a receiver's empty cell says nothing.
    if let Some(cell) = row.filled("stream").filter(|_| node.role == Role::Receiver) {
        node.takes = (fold(cell) != "all").then(|| names(cell));
    }
    Ok(())
}
