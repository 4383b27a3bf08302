//! `rankcast log`

use std::path::PathBuf;

use anstream::println;
use anyhow::{Context, Result, ensure};
use rankcast_node::folder;
use toml_edit::{DocumentMut, Item, TableLike, Value};

use crate::{
    block_on,
    operator::{ApplyArgs, Desk, Session},
};

#[derive(clap::Subcommand)]
pub enum Args {
    /// Restart a stream's log from the keepers that survive, when too few do for it to go on
    ///
    /// Batches that only the lost keepers held are gone, and subscribers are told which numbers
    /// those may be. This raises the stream's era in topology.toml, and applies that. If the mesh is
    /// split, run it on one side only.
    Restart {
        /// The stream
        stream: String,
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
    let (stream, topology, apply) = match args {
        Args::Restart { stream, topology, apply } => (stream, topology, apply),
        Args::Expire(args) => return super::expire::run(args),
    };
    block_on(async {
        let mut session = Session::open(Desk::open(&topology)?, &apply).await?;
        let in_force = &session.in_force;
        let id = in_force.stream_named(&stream).with_context(|| format!("no stream is named {stream:?}"))?;
        let era = session.desk.next_era(in_force, id)?;
        let file = session.desk.file.display().to_string();
        session.desk.text.text = with_era(&session.desk.text.text, &stream, era)
            .with_context(|| format!("{file} has no stream named {stream:?}"))?;
        // Keepers cannot tell a version that was never applied from one that they missed.
        let (now, skipped) = (session.in_force.version, session.next()?.version - 1);
        ensure!(
            skipped == now,
            "nothing was applied: version {skipped} was signed here and {now} is in force, and keepers may ignore an order \
             that skips a version. First run `rankcast topology apply`, and then this again"
        );

        println!("Restarting the log of {stream} gives up any batch that the surviving keepers lack.");
        let next = session.agree().await?;
        folder::replace(&session.desk.file, session.desk.text.text.as_bytes())
            .with_context(|| format!("cannot write {file}"))?;
        session.put_in_force(&next).await
    })
}

/// Sets one stream's era, and keeps the rest of the file as it was written.
fn with_era(text: &str, stream: &str, era: u16) -> Option<String> {
    with_number(text, stream, "era", era.into())
}

/// Sets a number in one stream's table.
pub(super) fn with_number(text: &str, stream: &str, key: &str, number: i64) -> Option<String> {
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
    let number = Value::from(number);
    match field(tables[at], key).and_then(Item::as_value_mut) {
        Some(value) => *value.decor_mut() = std::mem::replace(value, number).decor().clone(),
        None => drop(tables[at].insert(key, number.into())),
    }
    Some(document.to_string())
}

fn field<'a>(table: &'a mut dyn TableLike, name: &str) -> Option<&'a mut Item> {
    table.iter_mut().find(|(key, _)| key.eq_ignore_ascii_case(name)).map(|(_, item)| item)
}

#[cfg(test)]
mod tests {
    use super::*;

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
