//! `rankcast takeover`

use anstream::println;
use anyhow::Result;

use crate::{block_on, connect::NodeArgs};

#[derive(clap::Args)]
pub struct Args {
    /// Fail unless the source serves this stream
    #[arg(long)]
    stream: Option<String>,
    #[command(flatten)]
    source: NodeArgs,
}

pub fn run(args: Args) -> Result<()> {
    block_on(async {
        let mut source = args.source.connect().await?;
        let epoch = source.takeover(args.stream.as_deref().unwrap_or_default()).await?;
        println!("{} is now the writer, in epoch {epoch}", source.describe().await?.node);
        Ok(())
    })
}
