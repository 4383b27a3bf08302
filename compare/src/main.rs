//! Measures rankcast, Aeron, Zenoh and NATS JetStream over the same emulated links. See `docs/alternatives.md`.

mod client;
mod cores;
mod load;
mod net;
mod process;
mod systems;
mod table;
mod trial;

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Parser};

use crate::{
    net::{Congestion, Shape},
    systems::{System, aeron},
    trial::{Setting, Trial},
};

/// Measures rankcast, Aeron, Zenoh and NATS JetStream over three emulated hops. It needs root.
#[derive(Parser)]
enum Command {
    /// Runs each system at each rate, and prints one line of JSON for each run
    Run(Series),
    /// Measures the emulator alone, with bare UDP on all five links
    Links {
        /// The share of packets that each link loses, in each direction
        #[arg(long, default_value_t = 0.01)]
        loss: f64,
        /// Messages a second on each link
        #[arg(long, value_delimiter = ',', required = true, value_parser = clap::value_parser!(u32).range(1..))]
        rates: Vec<u32>,
    },
    /// Sums up the output of `run` as Markdown
    Table {
        /// Files that `run` wrote
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
    /// A run's publisher or subscriber
    #[command(hide = true)]
    Client { orders: String },
    /// One of Aeron's media drivers
    #[command(hide = true)]
    AeronDriver,
    /// The program on one of Aeron's relays
    #[command(hide = true)]
    AeronRelay { spread: aeron::Spread, index: usize, folder: PathBuf },
}

#[derive(Args)]
struct Series {
    /// What to measure. Systems take turns, so a noisy minute hurts them alike
    #[arg(long, value_delimiter = ',', required = true)]
    systems: Vec<System>,
    /// Messages a second
    #[arg(long, value_delimiter = ',', required = true, value_parser = clap::value_parser!(u32).range(1..))]
    rates: Vec<u32>,
    /// Runs of each system at each rate
    #[arg(long, default_value_t = 3)]
    repeats: u32,
    /// Leaves out a system's later rates once two in a row have not held
    // It saves minutes of overload. Off by default, as a curve needs those rates too. Turn it on to find the highest
    // rate that holds. See journal/shared-memory.md.
    #[arg(long)]
    climb: bool,
    /// Where stores and logs go. A run that fails leaves its logs there
    #[arg(long, default_value = "/var/tmp")]
    scratch: PathBuf,
    #[command(flatten)]
    setting: Setting,
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Run(series) => series.run(),
        Command::Links { loss, rates } => rates.into_iter().try_for_each(|rate| {
            let shape = Shape { loss, congestion: Congestion::Cubic, stock_tcp: true };
            print_json(&net::probe::run(shape, rate)?)
        }),
        Command::Table { files } => table::print(&files),
        Command::Client { orders } => client::run(&serde_json::from_str(&orders)?),
        Command::AeronDriver => aeron::drive(),
        Command::AeronRelay { spread, index, folder } => aeron::relay(&folder, index, spread),
    }
}

impl Series {
    fn run(&self) -> Result<()> {
        for _ in 0..self.repeats {
            let mut misses = vec![0; self.systems.len()];
            for &rate in &self.rates {
                for (&system, misses) in self.systems.iter().zip(&mut misses) {
                    if !self.climb || *misses < 2 {
                        let outcome = Trial { system, rate, setting: self.setting }.run(&self.scratch)?;
                        *misses = if outcome.holds() { 0 } else { *misses + 1 };
                        print_json(&outcome)?;
                    }
                }
            }
        }
        Ok(())
    }
}

fn print_json(value: &impl serde::Serialize) -> Result<()> {
    println!("{}", serde_json::to_string(value)?);
    Ok(())
}
