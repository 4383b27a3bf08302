//! Runs a scenario with each node in its own process, on real sockets and disks.

mod beacon;
mod child;
mod clients;
mod clock;
mod conductor;
mod confirming;
mod embedded;
mod fleet;
mod gauge;
mod logbook;
mod pace;
mod remote;
mod reserve;
mod roll;
mod site;
mod stand_in;

use std::{
    io::{self, BufRead, BufReader},
    num::NonZeroUsize,
    path::PathBuf,
    sync::mpsc::channel,
    thread,
};

use anyhow::Result;
pub use child::node;
pub(crate) use child::{cpu_us, proc_kb};
use clients::Clients;
use clock::Clock;
use conductor::Conductor;
pub use conductor::Interrupted;
pub(crate) use embedded::Embedding;
pub use pace::Dilate;
use pace::Pace;
use rustix::process::{Resource, getrlimit, setrlimit};
use site::Site;
pub(crate) use site::claim_block;
pub use site::sweep;
pub use stand_in::lie;

use crate::{
    records::{Published, Received, Records, Stamped},
    scenario::Scenario,
};

/// Where and how to run.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Where nodes' folders go while they run [default: the temporary folder]
    #[arg(long, value_name = "DIR")]
    pub work_dir: Option<PathBuf>,
    /// Where keepers' folders go instead, such as /dev/shm
    #[arg(long, value_name = "DIR")]
    pub keeper_dir: Option<PathBuf>,
    /// Embed each receiver in its recorder, and confine the two to this many cores
    #[arg(long, value_name = "CORES", conflicts_with = "host")]
    pub embed: Option<NonZeroUsize>,
    /// Start each node as `FILE lab node NAME`, so that a script can give nodes different builds [default: this program]
    #[arg(long, value_name = "FILE")]
    pub node_program: Option<PathBuf>,
    /// Slow every clock so many times, or with `auto` as little as the hosts allow, and hold each node to what it declares
    #[arg(long, value_name = "D", conflicts_with = "embed", help_heading = "Dilated time")]
    pub dilate: Option<Dilate>,
    /// The dilated seconds that a thread pays for each second of processor time [default: as calibrated]
    #[arg(long, value_name = "SHARE", requires = "dilate", help_heading = "Dilated time")]
    pub charge: Option<f64>,
    /// Have all nodes and clients share as many cores as the host has, as they would in real time
    // On, a dilated run can be held against a real one. Off by default, as no mesh could then need more than the host
    // has. Turn it on to calibrate the charge. See journal/dilated-time.md.
    #[arg(long, requires = "dilate", help_heading = "Dilated time")]
    pub shared_cores: bool,
    /// Record when a sample of the batches passes each node
    // On, scripts/where_the_time_goes.py can split a latency into its phases. Off by default, as it writes a line for each
    // flight at each relay. Turn it on to find what to speed up. See journal/where-the-time-goes.md.
    #[arg(long, requires = "out", conflicts_with = "embed")]
    pub trace: bool,
    /// Run only this host's share. It is a place in --hosts, from 0
    #[arg(long, value_name = "I", requires_all = ["hosts", "out"], help_heading = "Several hosts")]
    pub host: Option<usize>,
    /// Every host's name or address
    #[arg(
        long,
        value_name = "A,B,...",
        value_delimiter = ',',
        requires = "host",
        help_heading = "Several hosts"
    )]
    pub hosts: Vec<String>,
    /// When the load begins, in Unix seconds. With it, a host can go on after a power cut [default: once all are ready]
    #[arg(long, value_name = "TIME", requires = "host", help_heading = "Several hosts")]
    pub start: Option<u32>,
    /// How long every host goes on after the load and the faults have ended
    #[arg(long, value_name = "SECONDS", default_value_t = 20, help_heading = "Several hosts")]
    pub drain: u16,
    /// The first port that each host uses
    #[arg(long, default_value_t = 7400, help_heading = "Several hosts")]
    pub port: u16,
}

/// What the conductor is told.
enum Note {
    /// A publisher has found its source.
    Opened,
    /// A line for this stream's publisher's log.
    Published(usize, Stamped<Published>),
    /// This stream's publisher has given up.
    PublisherFailed(usize, String),
    /// A line for the log of the receiver at this place in the scenario.
    Received(usize, Stamped<Received>),
    Word(child::Word),
    Interrupted,
}

/// Runs a scenario, and leaves the records in `out` if given. One of several hosts returns none,
/// since its own are only a part. `status` is given a line of progress a few times a second.
///
/// The program must pass `lab node` to [`node`], and `lab sweep` to [`sweep`].
pub fn run(
    scenario: &Scenario,
    options: &Options,
    out: Option<PathBuf>,
    status: &dyn Fn(String),
) -> Result<Option<Records>> {
    anyhow::ensure!(
        scenario.nodes.iter().all(|node| node.stall_ms == 0.0),
        "only the simulator can stall a node: use `lab sim`, or leave its `stall_ms` out"
    );
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, rustix::process::Rlimit { current: files.maximum, ..files })?;
    let pace = Pace::start(scenario, options)?;
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
    let (notes, inbox) = channel();
    let (stop, interrupts) = (runtime.block_on(async { rankcast_service::stop_signal() })?, notes.clone());
    runtime.spawn(async move {
        stop.await;
        interrupts.send(Note::Interrupted)
    });
    let ((words, speak), listener) = (io::pipe()?, notes.clone());
    thread::spawn(move || {
        let words = BufReader::new(words).lines().map_while(Result::ok);
        words
            .filter_map(|line| serde_json::from_str(&line).ok())
            .try_for_each(|word| listener.send(Note::Word(word)))
    });
    let clients = Clients {
        runtime: runtime.handle().clone(),
        clock: Clock::new(rankcast_node::wall() as _),
        notes,
        zero: Default::default(),
    };
    let (site, deployment) = Site::new(scenario, options)?;
    let out = out.unwrap_or_else(|| site.scratch());
    // Several hosts have a time to start at.
    let reserve = if options.host.is_none() { site.reserve(scenario)? } else { None };
    if let Some((_, address)) = &site.console {
        eprintln!("While it runs, the console is at http://{address}");
    }
    let ran =
        Conductor::new(scenario, (options, pace), (&site, deployment), &out, (clients, inbox, speak), status)
            .and_then(Conductor::conduct);
    runtime.shutdown_background();
    drop(reserve);
    ran?;
    status("checking the records".into());
    options.host.is_none().then(|| Records::read(&out)).transpose()
}
