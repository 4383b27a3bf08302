//! `rankcast log`

use std::{path::PathBuf, time::Duration};

use anstream::{eprintln, println};
use anyhow::{Context, Result, ensure};
use rankcast_inventory::field;
use rankcast_node::folder;
use rankcast_topology::draft::{ANY_RUN, Order};
use tokio::time::Instant;
use toml_edit::{DocumentMut, InlineTable, Item, TableLike, Value};

use crate::{
    block_on,
    operator::{ApplyArgs, Desk, Session},
};

/// Time enough for every node that runs to get a version and say so.
const SPREAD: Duration = Duration::from_secs(2);

#[derive(clap::Subcommand)]
pub enum Args {
    /// Restart a stream's log from the keepers that run, when too few have their seats for it to go on
    ///
    /// Batches that only the lost keepers held are gone, and subscribers are told which numbers
    /// those may be. If acknowledged ones may be among them, it needs --give-up. It never gives
    /// up a batch that a running keeper holds. This signs a restart order that names the keepers' present runs, and applies it with
    /// any edits to topology.toml. If the mesh is split, run it on one side only.
    Restart {
        /// The stream
        stream: String,
        /// The source that is to write [default: the active one if it runs, or else the first that does]
        #[arg(long, value_name = "SOURCE")]
        writer: Option<String>,
        /// Change nothing, and print the line for the stream's table in topology.toml, to sign elsewhere
        #[arg(long)]
        print: bool,
        /// topology.toml, or the folder that holds it
        #[arg(long, default_value = ".", value_name = "FILE")]
        topology: PathBuf,
        #[command(flatten)]
        apply: ApplyArgs,
    },
    /// Expire a stream's batches below a number at once, such as those that a thief has sent
    ///
    /// Subscribers that lack them get a notice. Other batches under a revoked key are still delivered,
    /// so run this with the revocation or before it. It sets the stream's expire_before in
    /// topology.toml, and applies that.
    Expire(super::expire::Args),
}

pub fn run(args: Args) -> Result<()> {
    let (stream, writer, print, topology, apply) = match args {
        Args::Restart { stream, writer, print, topology, apply } => (stream, writer, print, topology, apply),
        Args::Expire(args) => return super::expire::run(args),
    };
    block_on(async {
        let mut session = Session::open(Desk::open(&topology)?, &apply).await?;
        let in_force = session.in_force.clone();
        let id = in_force.stream_named(&stream).with_context(|| format!("no stream is named {stream:?}"))?;
        let (file, edited) = (session.desk.file.display().to_string(), session.desk.as_restarted(&stream)?);
        let absent = || format!("{file} has no stream named {stream:?}");
        ensure!(edited.streams.contains_key(&id), absent());

        let mut order = Order { era: 0, writer, runs: Default::default(), gives_up: false };
        let survey = session.survey(id).await?;
        let writer = order.writer.map_or_else(|| survey.writer(&edited, id), Ok)?;
        order.runs = survey.founders(&in_force, &edited, id, &writer)?;
        // Whether every node that the era needs runs already.
        let is_ready = survey.reach(&writer, &in_force, &edited).is_some()
            && order.runs.values().all(|run| run != ANY_RUN);
        order.writer = Some(writer);
        let risk = session.check_survivors(&order, &survey, &edited, id).await?;
        let loss = risk.loss(&in_force.stream_name(id));
        order.gives_up = loss.is_some();
        apply.give_up.check(loss, if print { "printed" } else { "applied" })?;
        session.ordered = Some(id);
        let founders = Vec::from_iter(order.runs.keys().filter_map(|name| edited.node_named(name)));
        // A version that was signed and never applied may have used an era up.
        let last =
            session.desk.signed.as_ref().filter(|last| last.streams.contains_key(&id)).unwrap_or(&in_force);
        order.era = session.desk.next_era(last, &edited, id, &founders)?;
        let (era, named) = (Value::from(i64::from(order.era)), inline(&order));
        if print {
            eprintln!(
                "{risk}\nPut this in the table of stream {stream}, then sign and apply before any of its keepers restarts:"
            );
            println!("{}", named.map_or(format!("era = {era}"), |order| format!("order = {order}")));
            return Ok(());
        }

        // The order is good for one version, so the file keeps only its era.
        let written = with_key(&session.desk.text.text, &stream, "era", era).with_context(absent)?;
        let ordered = named.and_then(|order| with_key(&written, &stream, "order", order));
        session.desk.text.text = ordered.unwrap_or_else(|| written.clone());
        println!("{risk}");
        let left_out = in_force.streams[&id]
            .keepers
            .iter()
            .copied()
            .filter(|it| !founders.is_empty() && !founders.contains(it));
        left_out.for_each(|keeper| println!("  ! it does without {}", in_force.node_name(keeper)));
        let (next, deadline) = (session.agree().await?, Instant::now() + apply.wait);
        let note_era = |desk: &Desk| {
            folder::replace(&desk.file, written.as_bytes()).with_context(|| format!("cannot write {file}"))
        };
        session.hand_over_and(&next, note_era).await?;
        if order.runs.is_empty() {
            println!("Era {} begins once every listed keeper runs.", order.era);
        } else if session.await_order(&order, id, deadline).await? {
            println!("Era {} has begun.", order.era);
        } else {
            let names = Vec::from_iter(order.runs.into_keys()).join(", ");
            ensure!(
                !is_ready || apply.wait.is_zero(),
                "the order is in force, but era {} has not begun yet. It needs its writer to hear {names}, and them to \
                 have copied all that any other keeper holds. See the writer's alarms, and run this again if that cannot be",
                order.era
            );
            println!(
                "Era {} begins once its writer hears {names}. If one restarts first, run this again.",
                order.era
            );
        }
        // A keeper that the order does without would hold the command up for all of --wait.
        let wait = if apply.all { apply.wait } else { apply.wait.min(SPREAD) };
        session.watch_spread(&next, wait).await
    })
}

/// An order as `topology.toml` has it, if it names anybody.
fn inline(Order { era, writer, runs, gives_up }: &Order) -> Option<Value> {
    let runs = InlineTable::from_iter(runs.iter().map(|(keeper, run)| (keeper, run.as_str())));
    let fields =
        [("era", Value::from(i64::from(*era))), ("writer", writer.as_ref()?.into()), ("runs", runs.into())];
    Some(InlineTable::from_iter(fields.into_iter().chain(gives_up.then(|| ("gives_up", true.into())))).into())
}

/// Sets one key of one stream, and keeps the rest of the file as it was written.
pub(super) fn with_key(text: &str, stream: &str, key: &str, new: Value) -> Option<String> {
    let mut document: DocumentMut = text.parse().ok()?;
    let mut tables: Vec<&mut dyn TableLike> = match field(document.as_table_mut(), "stream")? {
        Item::ArrayOfTables(tables) => tables.iter_mut().map(|table| table as _).collect(),
        item => {
            item.as_array_mut()?.iter_mut().filter_map(Value::as_inline_table_mut).map(|t| t as _).collect()
        }
    };
    let named = |table: &mut &mut dyn TableLike| {
        field(*table, "name").and_then(|name| name.as_str()).map(str::to_lowercase)
            == Some(stream.to_lowercase())
    };
    let at = tables.iter_mut().position(named)?;
    match field(tables[at], key) {
        Some(Item::Value(value)) => *value.decor_mut() = std::mem::replace(value, new).decor().clone(),
        Some(table) => *table = new.into(),
        None => drop(tables[at].insert(key, new.into())),
    }
    Some(document.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_era(text: &str, stream: &str, era: i64) -> Option<String> {
        with_key(text, stream, "era", era.into())
    }

    #[test]
    fn only_the_era_changes() {
        let text = "# ours\n[[Stream]]\nname = 'a'\nERA = 1 # storm\n\n[[Stream]]\nname = 'b'\n";
        assert_eq!(with_era(text, "a", 2).unwrap(), text.replace("= 1", "= 2"));
        assert_eq!(with_era(text, "b", 1).unwrap(), format!("{text}era = 1\n"));
        assert_eq!(with_era(text, "c", 1), None);
        assert_eq!(
            with_era("stream = [{ name = 'a', era = 0 }]\n", "a", 1).unwrap(),
            "stream = [{ name = 'a', era = 1 }]\n"
        );
    }
}
