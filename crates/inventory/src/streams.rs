//! The streams that the table of nodes implies.

use std::collections::BTreeSet;

use rankcast_topology::{
    Draft, Role,
    draft::{Link, Node, Stream},
    text::FileError,
};

use crate::{Listed, Row, fold, notation::Notation};

/// The only stream of tables that name none.
const UNNAMED: &str = "main";
/// Eight sources, five keepers and five spares. Members are linked each to each, so more are refused before that.
const MOST_MEMBERS: usize = 18;
/// Ample for commands. Nodes reserve memory and disk for whatever is declared.
const MOST_RATE: f64 = 100.0;
/// What a usual batch takes on a link once it is coded, twice over, so that a receiver can catch up.
const BATCH_MBIT: f64 = 1.25;

/// The streams of these nodes. A new one's rate is 0, unless the table gives it.
pub fn import<'a>(
    before: &Draft,
    nodes: &Listed<'a, Node>,
    notation: Notation,
) -> Result<Listed<'a, Stream>, FileError> {
    let serving = || nodes.iter().filter(|(node, _)| matches!(node.role, Role::Source | Role::Keeper));
    let mut named = BTreeSet::from_iter(serving().filter_map(|(_, row)| row.filled("stream")).map(fold));
    if named.is_empty() {
        named.extend(before.streams.iter().map(|stream| fold(&stream.name)));
    }
    let only = (named.len() <= 1).then(|| named.first().map_or(UNNAMED, String::as_str));

    let mut streams = Listed::<Stream>::new();
    for (node, row) in serving() {
        let has_it = |stream: &&Stream| members(stream).any(|member| fold(member) == fold(&node.name));
        let name = row.filled("stream").or_else(|| Some(&before.streams.iter().find(has_it)?.name)).or(only);
        let name =
            name.ok_or_else(|| row.error(format!("there are several streams: give {} one", node.name)))?;
        let at = streams.iter().position(|(stream, _)| fold(&stream.name) == fold(name));
        let (stream, _) = match at {
            Some(at) => &mut streams[at],
            None => streams.push_mut((Stream::new(name, Vec::new(), Vec::new(), 0), *row)),
        };
        if members(stream).count() == MOST_MEMBERS {
            return Err(row.error(format!("stream {name} has more than {MOST_MEMBERS} sources and keepers")));
        }
        if node.role == Role::Source { &mut stream.sources } else { &mut stream.keepers }
            .push(node.name.clone());
    }
    if streams.is_empty() {
        return Err(FileError { line: None, ..nodes[0].1.error("no row is a source") });
    }
    for (stream, _) in &mut streams {
        if let Some(old) = before.streams.iter().find(|old| fold(&old.name) == fold(&stream.name)) {
            *stream = with_members(old, stream);
        }
        let is_member = |node: &Node| members(stream).any(|it| fold(it) == fold(&node.name));
        let rows = Vec::from_iter(serving().filter(|(node, _)| is_member(node)).map(|(_, row)| *row));
        stream.rate = agreed(&rows, "rate", notation)?.unwrap_or(stream.rate);
        stream.batch_bytes = agreed(&rows, "batch_bytes", notation)?.unwrap_or(stream.batch_bytes);
    }
    Ok(streams)
}

/// The one number that a stream's rows have in a column.
fn agreed(rows: &[Row<'_>], column: &str, notation: Notation) -> Result<Option<u32>, FileError> {
    let mut first = None;
    for row in rows {
        let read = |cell: &str| {
            notation.whole_number(cell).and_then(|it| (it > 0).then_some(it).ok_or("must be above 0"))
        };
        let mut own = None;
        row.update(column, read, |it| own = it)?;
        let Some(own) = own else { continue };
        let &mut (value, at) = first.get_or_insert((own, row.number));
        if own != value {
            return Err(row.error(format!("its `{column}` is {own}, but row {at} gives its stream {value}")));
        }
    }
    Ok(first.map(|(value, _)| value))
}

/// Members keep their places, so that sorting a table makes no standby the first source, and no spare a keeper.
fn with_members(old: &Stream, listed: &Stream) -> Stream {
    let is_in = |names: &[String], name: &String| names.iter().any(|other| fold(other) == fold(name));
    let is_new = |name: &&String| !members(old).any(|other| fold(other) == fold(name));
    let mut stream = old.clone();
    stream.spares.retain(|name| is_in(&listed.keepers, name));
    for (names, listed) in [(&mut stream.sources, &listed.sources), (&mut stream.keepers, &listed.keepers)] {
        names.retain(|name| is_in(listed, name));
        names.extend(listed.iter().filter(is_new).cloned());
    }
    stream
}

/// Sources first.
pub fn members(stream: &Stream) -> impl Iterator<Item = &String> {
    stream.sources.iter().chain(&stream.keepers).chain(&stream.spares)
}

/// A rate at which the narrowest link carries all of so many streams.
pub fn modest_rate(links: &Listed<'_, Link>, streams: usize) -> u32 {
    let capacities = links.iter().filter_map(|(link, _)| link.capacity_mbit).flat_map(|mbit| mbit.each_way());
    capacities.map(|mbit| mbit / BATCH_MBIT / streams as f64).fold(MOST_RATE, f64::min).max(1.0) as u32
}
