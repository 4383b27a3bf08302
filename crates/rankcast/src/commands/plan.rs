//! `rankcast plan`

use std::path::PathBuf;

use anstream::{print, println};
use anyhow::{Result, bail, ensure};
use rankcast_plan::report::{Line, Needs, Report, Shortfall};

use crate::operator::Desk;

#[derive(clap::Args)]
pub struct Args {
    /// topology.toml, or the folder that holds it. It need not be signed
    #[arg(default_value = ".")]
    topology: PathBuf,
    /// Print the whole report as one JSON object
    // On, a program can read the output. Off by default, as text suits people. Turn it on in scripts.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    let desk = Desk::open(&args.topology)?;
    let report = Report::new(&desk.compile(desk.signed.as_ref())?);
    if args.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        print!("{report}");
    }
    let first = report.streams.iter().flat_map(|stream| &stream.unserved).next();
    if let Some(Shortfall { receiver, source, cut }) = first {
        bail!(
            "{source} cannot reach {receiver} at the declared rates: widen {}, or lower the rates",
            cut.join(", ")
        );
    }
    if let Some(Line { receiver, link, needed_kbit, .. }) =
        report.lines.iter().find(|it| it.is_used && it.is_too_narrow)
    {
        bail!(
            "{receiver}'s own batches need {needed_kbit} kbit/s: widen {link}, or lower its addressed_rate"
        );
    }
    if let Some(Needs { node, usual, .. }) = report.machines.iter().find(|it| it.usual.is_too_much()) {
        bail!(
            "{node} needs {:.1} cores and {:.0} Mbit/s, which is more than it declares: give it a larger machine, give its children other uplinks, or lower the rates",
            usual.cores,
            1e3 * usual.gbit
        );
    }
    // A plan may reach everybody, and need more of a link than there is.
    ensure!(
        report.headroom.is_none_or(|headroom| headroom >= 1.0),
        "the declared rates do not fit: widen {}, or lower the rates",
        report.bottlenecks.join(", ")
    );
    Ok(())
}
