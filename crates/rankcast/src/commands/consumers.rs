//! `rankcast consumers`

use std::io::{self, Write};

use anyhow::Result;
use rankcast_client::{Position, proto::Consumer};
use serde_json::json;

use crate::{block_on, blocking::Blocking, connect::NodeArgs};

#[derive(clap::Subcommand)]
pub enum Args {
    /// Show each consumer, whether it is connected, and where it resumes
    List {
        /// One object a line
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        receiver: NodeArgs,
    },
    /// Forget a consumer that is not connected, so that it is new at its next start
    Delete {
        #[command(flatten)]
        receiver: NodeArgs,
        /// The consumer's name
        name: String,
    },
}

pub fn run(args: Args) -> Result<()> {
    block_on(async {
        let mut out = Blocking(io::stdout());
        match args {
            Args::List { json, receiver } => {
                for consumer in receiver.connect().await?.consumers().await? {
                    writeln!(out, "{}", if json { to_json(consumer) } else { to_text(consumer) })?;
                }
            }
            Args::Delete { receiver, name } => {
                receiver.connect().await?.delete_consumer(&name).await?;
                writeln!(out, "deleted consumer {name}")?;
            }
        }
        Ok(())
    })
}

fn to_json(Consumer { name, owner, connected, acknowledged, begun, .. }: Consumer) -> String {
    let [acknowledged, begun] =
        [acknowledged, begun].map(|it| Vec::from_iter(it.iter().map(Position::to_string)));
    json!({"name": name, "owner": owner, "connected": connected, "acknowledged": acknowledged, "begun": begun})
        .to_string()
}

fn to_text(Consumer { name, owner, connected, acknowledged, begun, .. }: Consumer) -> String {
    let state = if connected { "connected" } else { "not connected" };
    // A client chose the stream's name.
    let lines = acknowledged.iter().chain(&begun).map(|it| format!("\n  {}", it.to_string().escape_debug()));
    format!("{name}, of {owner}: {state}{}", String::from_iter(lines))
}
