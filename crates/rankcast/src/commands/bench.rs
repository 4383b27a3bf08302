//! `rankcast bench`

use anstream::println;
use anyhow::Result;
use rankcast_codec::{Engine, bench};

#[derive(clap::Subcommand)]
pub enum Args {
    /// Time the code on one thread, for one batch of 48,000 bytes
    Codec {
        /// Print one JSON object
        // On, a program can read the output. Off by default, as text suits people. Turn it on in scripts.
        #[arg(long)]
        json: bool,
    },
}

pub fn run(Args::Codec { json }: Args) -> Result<()> {
    let report = bench::run(Engine::best())?;
    if json {
        println!("{}", serde_json::to_string(&report)?);
        return Ok(());
    }
    println!("Median µs for one batch of {} bytes, on the {} engine", bench::BATCH_LEN, report.engine);
    println!("{:16}{:>10}{:>10}{:>14}{:>15}", "", "encode", "recode", "decode clean", "decode rank 4");
    for (shape, times) in [("k = 32, n = 40", report.timings), ("k = 36, n = 44", report.default_shape)] {
        let bench::Timings { encode_us, recode_us, decode_clean_us, decode_rank_t_us } = times;
        println!("{shape:16}{encode_us:10.1}{recode_us:10.1}{decode_clean_us:14.1}{decode_rank_t_us:15.1}");
    }
    Ok(())
}
