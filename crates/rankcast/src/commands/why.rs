//! `rankcast why`

use anstream::println;
use anyhow::Result;
use rankcast_protocol::{
    status::ConsumerLag,
    why::{Hop, Stream, Why, percent, rate, time},
};

use crate::{block_on, connect::NodeArgs};

#[derive(clap::Args)]
pub struct Args {
    /// Print everything, as one JSON object
    // On, a program can read the output. Off by default, as text suits people. Turn it on in scripts.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    monitor: NodeArgs,
    /// The receiver's name
    #[arg(help_heading = None)]
    substation: String,
}

pub fn run(args: Args) -> Result<()> {
    let json = block_on(async { Ok(args.monitor.connect().await?.why(&args.substation).await?) })?;
    if args.json {
        println!("{json}");
        return Ok(());
    }
    let why: Why = serde_json::from_str(&json)?;
    println!("{}, as {} sees it. Declared figures are in brackets.", why.receiver, why.monitor);
    for stream in &why.streams {
        println!("\n{}", heading(stream));
        table(["link", "from", "to", "delay", "loss", "use", "capacity", ""], stream.hops.iter().map(hop));
        table(["consumer", "lag", "oldest", ""], stream.consumers.iter().map(consumer));
    }
    if why.pending {
        println!("\nSome nodes have not answered in time, so some figures are missing.");
    }
    println!("\n{}", why.verdict);
    Ok(())
}

fn heading(stream: &Stream) -> String {
    let state = stream.state.map_or("unheard".into(), |state| format!("{state:?}").to_lowercase());
    let taken = stream.delay_ms.map(|ms| format!(" Its latest batches took {}.", time(ms)));
    let planned = stream.planned_ms.zip(stream.late_after_ms).map(|(planned, late)| {
        format!(" The plan foresees {}, and over {} is late.", time(planned), time(late))
    });
    format!("{} is {state}.{}{}", stream.name, taken.unwrap_or_default(), planned.unwrap_or_default())
}

fn hop(hop: &Hop) -> [String; 8] {
    let measured = |figure: Option<f64>, show: fn(f64) -> String| figure.map_or("?".into(), show);
    let declared = hop.declared_capacity_mbit.map(|mbit| format!("({})", rate(mbit)));
    let notes =
        hop.dormant.then(|| "dormant".into()).into_iter().chain(hop.faults.iter().map(ToString::to_string));
    [
        hop.link.clone(),
        hop.from.clone(),
        hop.to.clone(),
        format!("{} ({})", measured(hop.delay_ms, time), time(hop.declared_delay_ms)),
        format!("{} ({})", measured(hop.loss, percent), percent(hop.declared_loss)),
        measured(hop.use_mbit, rate),
        Vec::from_iter(hop.capacity_mbit.map(rate).into_iter().chain(declared)).join(" "),
        Vec::from_iter(notes).join(", "),
    ]
}

fn consumer(consumer: &ConsumerLag) -> [String; 4] {
    let note = match consumer {
        ConsumerLag { absent: true, .. } => "not reading here",
        ConsumerLag { slow: true, .. } => "slow",
        _ => "",
    };
    [
        consumer.name.clone().unwrap_or("(no name)".into()),
        consumer.lag.to_string(),
        if consumer.lag > 0 { time(consumer.age_ms as f64) } else { String::new() },
        note.into(),
    ]
}

/// Prints any rows in columns, under their heads.
fn table<const N: usize>(heads: [&str; N], rows: impl Iterator<Item = [String; N]>) {
    let rows = Vec::from_iter([heads.map(String::from)].into_iter().chain(rows));
    let widths: [_; N] =
        std::array::from_fn(|at| rows.iter().map(|row| row[at].chars().count()).max().unwrap_or(0));
    for row in rows.iter().filter(|_| rows.len() > 1) {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("  {cell:width$}"));
        println!("{}", String::from_iter(cells).trim_end());
    }
}
