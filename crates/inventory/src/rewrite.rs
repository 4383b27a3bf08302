//! Writes a changed draft over the text that it came from, so that comments, order and spelling stay.

use std::collections::BTreeMap;

use rankcast_topology::Draft;
use toml_edit::{ArrayOfTables, DocumentMut, Item, Table, TableLike};

use crate::fold;

/// `text`, which says `before`, changed to have the streams, nodes and links of `after`. New ones follow their kind.
pub fn rewrite(text: &str, before: &Draft, after: &Draft) -> Option<String> {
    let parse = |text: &str| text.parse::<DocumentMut>().ok();
    let (mut written, mut before, mut after) =
        (parse(text)?, parse(&before.to_toml())?, parse(&after.to_toml())?);
    for kind in ["stream", "node", "link"] {
        let take = |document: &mut DocumentMut| {
            let item = std::mem::take(field(document.as_table_mut(), kind)?);
            Some(item.into_array_of_tables().unwrap_or_default())
        };
        let (tables, before, after) = (take(&mut written)?, take(&mut before)?, take(&mut after)?);
        let name = |table: &Table| table["name"].as_str().map(fold);
        let mut wanted = BTreeMap::from_iter(after.iter().map(|table| (name(table), table)));
        let mut kept = ArrayOfTables::new();
        for (mut table, before) in tables.into_iter().zip(&before) {
            if let Some(after) = wanted.remove(&name(before)) {
                change(&mut table, before, after);
                kept.push(table);
            }
        }
        let added = after.iter().filter(|table| wanted.contains_key(&name(table)));
        kept.extend(added.map(|table| Table::from_iter(table.iter().map(|(key, item)| (key, item.clone())))));
        written.insert(kind, kept.into());
    }
    Some(written.to_string())
}

fn change(written: &mut Table, before: &Table, after: &Table) {
    let differs = |key: &str| before.get(key).map(Item::to_string) != after.get(key).map(Item::to_string);
    written.retain(|key, _| after.contains_key(&fold(key)) || !differs(&fold(key)));
    for (key, new) in after.iter().filter(|(key, _)| differs(key)) {
        match (field(written, key), new.clone()) {
            (Some(Item::Value(value)), Item::Value(new)) => {
                *value.decor_mut() = std::mem::replace(value, new).decor().clone();
            }
            (_, new) => drop(written.insert(key, new)),
        }
    }
}

/// A table's key, in any letter case.
pub fn field<'a>(table: &'a mut dyn TableLike, name: &str) -> Option<&'a mut Item> {
    table.iter_mut().find(|(key, _)| key.eq_ignore_ascii_case(name)).map(|(_, item)| item)
}
