//! `rankcast doctor`

use std::{io::Write, path::PathBuf};

use anyhow::{Result, ensure};
use rankcast_node::{
    doctor::{Finding, Verdict, examine},
    folder,
};

#[derive(clap::Args)]
pub struct Args {
    /// The node's folder
    folder: PathBuf,
}

pub fn run(args: Args) -> Result<()> {
    let mut findings = examine(&args.folder);
    if let Ok(config) = folder::read_config(&args.folder)
        && let Err(error) = crate::block_on(rankcast_service::check(&args.folder, &config))
    {
        let (subject, detail) = (folder::CONFIG.into(), format!("{error:#}"));
        findings.insert(1, Finding { verdict: Verdict::Fault, subject, detail });
    }
    let width = findings.iter().map(|finding| finding.subject.chars().count()).max().unwrap_or(0);
    for finding in &findings {
        let mark = match finding.verdict {
            Verdict::Good => "ok",
            Verdict::Warning => "warning",
            Verdict::Fault => "FAULT",
        };
        writeln!(std::io::stdout(), "{mark:7}  {:width$}  {}", finding.subject, finding.detail)?;
    }
    let faults = findings.iter().filter(|finding| finding.verdict == Verdict::Fault).count();
    ensure!(faults == 0, "{faults} of {} checks failed", findings.len());
    Ok(())
}
