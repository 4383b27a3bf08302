//! `rankcast log expire`

use std::path::PathBuf;

use anstream::println;
use anyhow::{Context, Result, ensure};
use rankcast_node::folder;
use rankcast_topology::Role;

use super::log::with_key;
use crate::{
    block_on,
    operator::{ApplyArgs, Desk, Session},
};

#[derive(clap::Args)]
pub struct Args {
    /// The stream
    stream: String,
    /// The first batch to keep
    #[arg(long, value_name = "N")]
    before: u64,
    /// topology.toml, or the folder that holds it
    #[arg(long, default_value = ".", value_name = "FILE")]
    topology: PathBuf,
    #[command(flatten)]
    apply: ApplyArgs,
}

pub fn run(Args { stream, before, topology, apply }: Args) -> Result<()> {
    block_on(async {
        let mut session = Session::open(Desk::open(&topology)?, &apply).await?;
        let in_force = session.in_force.clone();
        let id = in_force.stream_named(&stream).with_context(|| format!("no stream is named {stream:?}"))?;

        let (name, nodes) = (in_force.stream_name(id), session.nodes().await?);
        let of_log = nodes.iter().filter(|node| matches!(node.role, Role::Source | Role::Keeper));
        let newest = of_log.filter_map(|node| Some(node.streams.get(&name)?.newest)).max().with_context(|| {
            format!("nothing was applied: no source or keeper of {name} has been heard. Go through a monitor, with --via")
        })?;
        ensure!(
            before <= newest.saturating_add(1),
            "nothing was applied: {name} was last heard to end at batch {newest}, and batches that have yet to be \
             sent cannot expire"
        );
        // A receiver that has yet to learn of an earlier order must still do so. One beyond the end was a mistake.
        let ordered = in_force.expire_before(id);
        let before = if ordered <= newest.saturating_add(1) { before.max(ordered) } else { before };

        let file = session.desk.file.display().to_string();
        session.desk.text.text =
            with_key(&session.desk.text.text, &stream, "expire_before", i64::try_from(before)?.into())
                .with_context(|| format!("{file} has no stream named {stream:?}"))?;
        println!("Subscribers of {name} that lack batches below {before} will never get them.");
        let next = session.agree().await?;
        folder::replace(&session.desk.file, session.desk.text.text.as_bytes())
            .with_context(|| format!("cannot write {file}"))?;
        session.put_in_force(&next).await
    })
}
