//! One module for each subcommand, with its `Args` and a `run` that takes them.

mod audit;
mod bench;
mod completions;
mod confirming;
mod consumers;
mod doctor;
mod events;
mod expire;
mod file;
mod gateway;
mod init;
mod keygen;
#[cfg(feature = "lab")]
mod lab;
mod log;
mod man;
mod node;
mod plan;
mod proof;
mod publish;
mod status;
mod subscribe;
mod takeover;
mod topology;
mod trace;
mod up;
mod verify;
mod why;

use std::process::ExitCode;

use tracing_subscriber::filter::Targets;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a small working deployment: keys, a signed topology and a folder for each node
    Init(init::Args),
    /// Run every node of a deployment on this machine
    Up(up::Args),
    /// Run one node
    Node(node::Args),
    /// Check a node's folder, machine and links before it starts
    Doctor(doctor::Args),
    /// Send files, or standard input, as batches
    Publish(publish::Args),
    /// Write the batches of streams to standard output or to files, or give them to a command
    Subscribe(subscribe::Args),
    /// Send and receive files that are larger than a batch
    #[command(subcommand)]
    File(file::Args),
    /// Carry another protocol's commands across the mesh
    #[command(subcommand)]
    Gateway(gateway::Args),
    /// List or delete the consumers whose positions a receiver keeps
    #[command(subcommand)]
    Consumers(consumers::Args),
    /// Show named relays, bad links and each receiver's lag, as a monitor sees them
    Status(status::Args),
    /// Show a substation's routes and consumers, and say why it is late
    Why(why::Args),
    /// Show who published a batch, and when each receiver had it, as a monitor has recorded
    Trace(trace::Args),
    /// Export a monitor's batch history, as CSV or JSON
    Audit(audit::Args),
    /// Make a standby source its stream's only writer
    Takeover(takeover::Args),
    /// Check, sign and apply changes to the topology
    #[command(subcommand)]
    Topology(topology::Args),
    /// Show what a topology can carry, and where it is weak
    Plan(plan::Args),
    /// Restart a stream's log, or expire its batches
    #[command(subcommand)]
    Log(log::Args),
    /// Make and rotate keys
    #[command(subcommand)]
    Keygen(keygen::Args),
    /// Print a node's event log, as JSON lines
    Events(events::Args),
    /// Show who sent a saved batch
    Verify(verify::Args),
    /// Check a proof against a relay, or receivers' signed progress
    #[command(subcommand)]
    Proof(proof::Args),
    /// Try a mesh under load, faults and liars, and check the promises
    #[cfg(feature = "lab")]
    Lab(Box<lab::Args>),
    /// Time parts of rankcast on this machine
    #[command(subcommand)]
    Bench(bench::Args),
    /// Print a shell's completion script
    Completions(completions::Args),
    /// Write the manual pages
    Man(man::Args),
}

impl Command {
    /// The lab kills nodes on purpose, so its clients' warnings of that are noise.
    pub fn quieten(&self, log: Targets) -> Targets {
        match self {
            #[cfg(feature = "lab")]
            Self::Lab(args) if args.hosts_nodes() => {
                log.with_target("rankcast_node", tracing_subscriber::filter::LevelFilter::ERROR)
            }
            #[cfg(feature = "lab")]
            Self::Lab(_) => {
                log.with_target("rankcast_client", tracing_subscriber::filter::LevelFilter::ERROR)
            }
            _ => log,
        }
    }

    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Init(args) => init::run(args)?,
            Self::Up(args) => up::run(args)?,
            Self::Node(args) => node::run(args)?,
            Self::Doctor(args) => doctor::run(args)?,
            Self::Publish(args) => publish::run(args)?,
            Self::Subscribe(args) => subscribe::run(args)?,
            Self::File(args) => file::run(args)?,
            Self::Gateway(args) => gateway::run(args)?,
            Self::Consumers(args) => consumers::run(args)?,
            Self::Status(args) => status::run(args)?,
            Self::Why(args) => why::run(args)?,
            Self::Trace(args) => trace::run(args)?,
            Self::Audit(args) => audit::run(args)?,
            Self::Takeover(args) => takeover::run(args)?,
            Self::Topology(args) => topology::run(args)?,
            Self::Plan(args) => plan::run(args)?,
            Self::Log(args) => log::run(args)?,
            Self::Keygen(args) => keygen::run(args)?,
            Self::Events(args) => events::run(args)?,
            Self::Verify(args) => verify::run(args)?,
            Self::Proof(args) => proof::run(args)?,
            #[cfg(feature = "lab")]
            Self::Lab(args) => return Ok(lab::run(*args)),
            Self::Bench(args) => bench::run(args)?,
            Self::Completions(args) => completions::run(args)?,
            Self::Man(args) => man::run(args)?,
        }
        Ok(ExitCode::SUCCESS)
    }
}
