//! `rankcast gateway`

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use clap::ArgGroup;
use rankcast_gateway::{master, rtu};
use rankcast_topology::text;

use crate::{block_on, connect::TlsArgs, connector};

#[derive(clap::Subcommand)]
pub enum Args {
    /// Carry IEC 60870-5-104 commands from a master to RTUs, and their confirmations back. It carries no telemetry
    Iec104(Iec104),
}

#[derive(clap::Args)]
#[command(group = ArgGroup::new("side").args(["listen", "connect"]).required(true))]
pub struct Iec104 {
    /// A source, to face a master, or a receiver, to face an RTU: its folder, or tls://HOST:PORT
    node: String,
    /// Where masters connect. Whoever can reach it can command every station
    #[arg(long, value_name = "ADDRESS", value_parser = with_port, requires = "stations")]
    listen: Option<String>,
    /// A table with the columns common_address and receiver
    #[arg(long, value_name = "CSV", conflicts_with = "connect")]
    stations: Option<PathBuf>,
    /// Another of the stream's sources, to use when it is the writer
    // On, commands go on through a takeover. Off by default, as only you know where the standby is. Turn it on wherever
    // the stream has one. See journal/iec104.md.
    #[arg(long, value_name = "NODE", conflicts_with = "connect")]
    standby: Vec<String>,
    /// Refuse a command that cannot be given to its RTU in this time
    #[arg(long, default_value = "3s", value_name = "TIME", value_parser = humantime::parse_duration)]
    #[arg(conflicts_with = "connect")]
    valid_for: Duration,
    /// The RTU
    #[arg(long, value_name = "ADDRESS", value_parser = with_port)]
    connect: Option<String>,
    #[command(flatten)]
    tls: TlsArgs,
}

pub fn run(Args::Iec104(args): Args) -> Result<()> {
    let mut nodes = args.tls.endpoints(&args.node, &args.standby)?;
    let serve = async {
        match (args.listen.zip(args.stations), args.connect) {
            (Some((address, stations)), _) => {
                let source = connector::watch_nodes(nodes.clone(), Default::default());
                master::run(nodes, source, &address, &text::read(&stations)?, args.valid_for).await
            }
            (_, address) => {
                let streams = connector::watch_receiver(&nodes[0]).await?;
                rtu::run(nodes.remove(0), streams, &address.expect("one side is required")).await
            }
        }
    };
    block_on(async {
        let stop = connector::stop_signal()?;
        tokio::select! {
            ended = serve => ended,
            () = stop => Ok(()),
        }
    })
}

fn with_port(address: &str) -> Result<String, &'static str> {
    let port = address.rsplit_once(':').and_then(|(_, port)| port.parse::<u16>().ok());
    port.map(|_| address.into()).ok_or("write HOST:PORT, as in 10.4.0.7:2404")
}
