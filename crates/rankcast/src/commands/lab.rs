//! `rankcast lab`: try a mesh under load, faults and liars, and check the promises.

use std::{cell::Cell, path::PathBuf, process::ExitCode, time::Duration};

use anyhow::Result;
use indicatif::{ProgressBar, ProgressStyle};
use rankcast_lab::{
    check::check,
    feed, real_time,
    records::Records,
    run::{self, Interrupted, Options},
    scenario::{CampaignKind, Flags, Recipe},
    search, sim,
};

/// A promise broke.
const BROKEN: u8 = 1;
/// The scenario or a flag is bad, or the run could not take place.
const UNUSABLE: u8 = 2;
/// What shells give a program that Ctrl-C ended.
const INTERRUPTED: u8 = 130;

/// How often progress gets a line of its own, where there is no terminal to redraw it on.
const LOG_PERIOD: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    /// Print the summary as one JSON object
    // On, a program can read the output. Off by default, as text suits people. Turn it on in scripts.
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Run every node as its own process, with real sockets and disks
    Run {
        #[command(flatten)]
        flags: Flags,
        /// Keep the records here
        #[arg(long, value_name = "DIR")]
        out: Option<PathBuf>,
        /// Search for the highest rate at which every promise holds, with the worst receiver's p99.9 within this bound
        #[arg(long, value_name = "MS", num_args = 0..=1, default_missing_value = "50", conflicts_with_all = ["host", "dilate"])]
        find_rate: Option<f64>,
        #[command(flatten)]
        options: Options,
    },
    /// Run in the deterministic simulator
    Sim {
        #[command(flatten)]
        flags: Flags,
        /// Keep the records here
        #[arg(long, value_name = "DIR")]
        out: Option<PathBuf>,
        /// Run this many seeds from --seed on, on all cores, and list those that fail
        #[arg(long, value_name = "N", conflicts_with = "out", value_parser = clap::value_parser!(u64).range(1..))]
        seeds: Option<u64>,
    },
    /// Print one seed of a campaign as a scenario file
    Draw {
        #[arg(ignore_case = true)]
        kind: CampaignKind,
        /// Which one
        #[arg(long, value_name = "N", default_value_t = 1)]
        seed: u64,
    },
    /// Measure one embedded receiver, fed over a socket with flights that were prepared beforehand; or one relay
    Feed {
        #[command(flatten)]
        flags: Flags,
        #[command(flatten)]
        options: feed::Options,
    },
    /// Print the nodes that each of several hosts would run
    Place {
        #[command(flatten)]
        flags: Flags,
        /// How many hosts there are
        #[arg(long, value_name = "N")]
        hosts: usize,
    },
    /// Check saved records, from one host or several, against the promises
    Check {
        /// A folder of records, or one that holds a folder for each host
        dir: PathBuf,
    },
    #[command(hide = true)]
    Take,
    /// Run one relay of a real deployment as a liar, for a drill. It is named until its key is rotated
    Lie {
        /// The relay's folder. Stop the relay first
        folder: PathBuf,
    },
    #[command(hide = true)]
    Node { name: String },
    #[command(hide = true)]
    Sweep { folders: Vec<PathBuf> },
}

impl Args {
    /// Whether nodes run in this process, whose logs would bury the report.
    pub fn hosts_nodes(&self) -> bool {
        matches!(self.command, Command::Feed { .. })
    }
}

pub fn run(args: Args) -> ExitCode {
    match execute(args) {
        Ok(held) => ExitCode::from(if held { 0 } else { BROKEN }),
        Err(error) => {
            eprintln!("rankcast: {error:#}");
            ExitCode::from(if error.is::<Interrupted>() { INTERRUPTED } else { UNUSABLE })
        }
    }
}

/// Returns whether every promise held.
fn execute(Args { command, json }: Args) -> Result<bool> {
    let progress = if json { ProgressBar::hidden } else { ProgressBar::new_spinner };
    match command {
        Command::Run { flags: flags @ Flags { scale: None, .. }, find_rate: Some(bound), .. } => {
            let found = search::find_rate(&Recipe::new(flags)?, bound, |trial| eprintln!("{trial}"))?;
            println!("{}", if json { serde_json::to_string(&found)? } else { found.to_string() });
            Ok(found.rate.is_some())
        }
        Command::Run { mut flags, out, options, .. } => {
            flags.host_count = options.host.map(|_| options.hosts.len());
            let (recipe, bar) =
                (Recipe::new(flags)?, progress().with_finish(indicatif::ProgressFinish::AndClear));
            let logged = Cell::new(real_time());
            let status = |line| {
                if !json && bar.is_hidden() && real_time() - logged.get() >= LOG_PERIOD {
                    logged.set(real_time());
                    eprintln!("{line}");
                }
                bar.set_message(line);
                // It spaces its own drawings by a clock that may be dilated.
                bar.force_draw();
            };
            let records = run::run(&recipe.scenario(recipe.seed())?, &options, out.clone(), &status)?;
            bar.finish_and_clear();
            records.map_or_else(|| report_share(out, json), |records| report(&records, json))
        }
        Command::Sim { flags, seeds: Some(seeds), .. } => {
            campaign(&Recipe::new(flags)?, seeds, &progress(), json)
        }
        Command::Sim { flags, out, seeds: None } => {
            let recipe = Recipe::new(flags)?;
            let records = sim::simulate(&recipe.scenario(recipe.seed())?)?;
            out.iter().try_for_each(|out| records.write(out))?;
            report(&records, json)
        }
        Command::Feed { flags, options: ref options @ feed::Options { relay: Some(ref relay), .. } } => {
            let recipe = Recipe::new(flags)?;
            let report = feed::feed_relay(&recipe.scenario(recipe.seed())?, relay, options)?;
            println!("{}", if json { serde_json::to_string(&report)? } else { report.to_string() });
            Ok(report.ok)
        }
        Command::Feed { flags, options } => {
            let (recipe, bar) = (Recipe::new(flags)?, progress());
            let report =
                feed::feed(&recipe.scenario(recipe.seed())?, &options, &|line| bar.set_message(line))?;
            bar.finish_and_clear();
            println!("{}", if json { serde_json::to_string(&report)? } else { report.to_string() });
            Ok(report.ok)
        }
        Command::Draw { kind, seed } => {
            print!("{}", kind.draw(seed).text);
            Ok(true)
        }
        Command::Place { mut flags, hosts } => {
            flags.host_count = Some(hosts);
            let recipe = Recipe::new(flags)?;
            let scenario = recipe.scenario(recipe.seed())?;
            let nodes = scenario.hosts.as_ref().map(|hosts| hosts.nodes()).unwrap_or_default();
            match json {
                true => println!("{}", serde_json::to_string(&nodes)?),
                false => nodes.iter().for_each(|(host, nodes)| println!("{host}: {}", nodes.join(" "))),
            }
            Ok(true)
        }
        Command::Take => feed::take().map(|()| true),
        Command::Check { dir } => report(&Records::read(&dir)?, json),
        Command::Lie { folder } => run::lie(&folder).map(|()| true),
        Command::Node { .. } => run::node().map(|()| true),
        Command::Sweep { folders } => run::sweep(&folders).map(|()| true),
    }
}

fn report(records: &Records, json: bool) -> Result<bool> {
    let summary = check(records);
    println!("{}", if json { serde_json::to_string(&summary)? } else { summary.to_string() });
    anyhow::ensure!(!(summary.ok && summary.void), "the run is void, as too many of its timers were late");
    Ok(summary.ok)
}

fn report_share(out: Option<PathBuf>, json: bool) -> Result<bool> {
    let out = out.unwrap_or_default();
    match json {
        true => println!("{}", serde_json::json!({ "records": out.to_string_lossy() })),
        false => println!(
            "This host's records are in {}. Gather all hosts', and run `rankcast lab check`.",
            out.display()
        ),
    }
    Ok(true)
}

fn campaign(recipe: &Recipe, seeds: u64, bar: &ProgressBar, json: bool) -> Result<bool> {
    bar.set_style(ProgressStyle::default_bar());
    bar.set_length(seeds);
    let campaign = sim::campaign(recipe, recipe.seed()..recipe.seed().saturating_add(seeds), |failure| {
        bar.inc(1);
        if let Some(failure) = failure.filter(|_| !json) {
            bar.suspend(|| println!("{failure}"));
        }
    })?;
    bar.finish_and_clear();
    println!("{}", if json { serde_json::to_string(&campaign)? } else { campaign.to_string() });
    Ok(campaign.ok)
}
