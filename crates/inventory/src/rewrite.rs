//! Writes a changed draft over the text that it came from, so that comments, order and spelling stay.

use std::collections::{BTreeMap, BTreeSet};

use rankcast_topology::Draft;
use toml_edit::{Array, ArrayOfTables, DocumentMut, Item, RawString, Table, TableLike, Value};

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
        let (before, after) = (take(&mut before)?, take(&mut after)?);
        let name = |table: &Table| table["name"].as_str().map(fold);
        let wanted = BTreeMap::from_iter(after.iter().map(|table| (name(table), table)));
        let had = BTreeSet::from_iter(before.iter().map(name));
        let added = after.iter().filter(|table| !had.contains(&name(table)));
        let added = added.map(|table| Table::from_iter(table.iter().map(|(key, item)| (key, item.clone()))));
        // It is called for each written table in turn, and returns whether that stays.
        let mut before = before.iter();
        let mut update = |table: &mut dyn TableLike| {
            let both = before.next().and_then(|before| Some((before, wanted.get(&name(before))?)));
            both.map(|(before, after)| change(table, before, after)).is_some()
        };
        match field(written.as_table_mut(), kind)? {
            Item::Value(Value::Array(list)) if !list.is_empty() => rewrite_list(list, update, added),
            item => {
                let tables = std::mem::take(item).into_array_of_tables().unwrap_or_default();
                let kept = tables.into_iter().filter_map(|mut table| update(&mut table).then_some(table));
                written.insert(kind, ArrayOfTables::from_iter(kept.chain(added)).into());
            }
        }
    }
    Some(written.to_string())
}

/// In `[...]`, a comment is stored with the entry after it, even if it ends the line of the one before. So it outlasts that entry.
fn rewrite_list(
    list: &mut Array,
    mut update: impl FnMut(&mut dyn TableLike) -> bool,
    added: impl Iterator<Item = Table>,
) {
    let text = |raw: Option<&RawString>| raw.and_then(RawString::as_str).unwrap_or_default().to_owned();
    let mut comments = String::new();
    let entries = Vec::from_iter(list.iter().cloned());
    list.clear();
    for mut entry in entries {
        comments = join(&comments, &text(entry.decor().prefix()));
        let after = text(entry.decor().suffix());
        if entry.as_inline_table_mut().is_some_and(|table| update(table)) {
            list.push_formatted(entry.decorated(std::mem::take(&mut comments), ""));
        }
        comments = join(&comments, &after);
    }
    comments = join(&comments, &text(Some(list.trailing())));
    for table in added {
        let before = join(&std::mem::replace(&mut comments, "\n".into()), "\n  ");
        list.push_formatted(Value::from(table.into_inline_table()).decorated(before, ""));
    }
    list.set_trailing(comments);
}

/// Two stretches of comments and space as one, in which each comment still ends with its line.
fn join(first: &str, second: &str) -> String {
    match second.trim_start_matches([' ', '\t']).starts_with('\n') {
        true => [first.trim_end(), second].concat(),
        false => [first, second].concat(),
    }
}

fn change(written: &mut dyn TableLike, before: &Table, after: &Table) {
    let differs = |key: &str| before.get(key).map(Item::to_string) != after.get(key).map(Item::to_string);
    for key in Vec::from_iter(written.iter().map(|(key, _)| key.to_owned())) {
        if !after.contains_key(&fold(&key)) && differs(&fold(&key)) {
            written.remove(&key);
        }
    }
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
