//! `rankcast proof`

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read},
    path::{Path, PathBuf},
};

use anstream::println;
use anyhow::{Context, Result, ensure};
use rankcast_evidence::{MAX_PROOF_FILE_BYTES, ProofFile};
use rankcast_node::folder;
use rankcast_protocol::{holder, reread_progress};
use rankcast_topology::{Mesh, PublicKey, all_operators};
use rankcast_wire::Event;

use crate::{blocking::Blocking, operator};

#[derive(clap::Subcommand)]
pub enum Args {
    /// Check a proof offline, and show which relay it convicts
    Verify {
        /// A proof-* file from any node's data folder
        file: PathBuf,
        /// An operator's public key, in hex; may be repeated
        #[arg(long, value_name = "KEY", conflicts_with = "topology")]
        operator: Vec<PublicKey>,
        /// Or a topology.signed whose operators you trust, or a folder that holds one [default: .]
        #[arg(long, value_name = "FILE")]
        topology: Option<PathBuf>,
    },
    /// Check that receivers signed the progress in `rankcast events`' output, on standard input
    Progress {
        /// A folder of the topologies that you trust, as `rankcast topology sign` keeps them
        #[arg(long, value_name = "FOLDER", default_value = "history")]
        history: PathBuf,
    },
}

pub fn run(args: Args) -> Result<()> {
    match args {
        Args::Verify { file, operator, topology } => verify(file, operator, topology),
        Args::Progress { history } => progress(&history),
    }
}

fn progress(history: &Path) -> Result<()> {
    let (mut held, mut verified): (Option<Mesh>, u64) = (None, 0);
    for (number, line) in (1u64..).zip(BufReader::new(Blocking(io::stdin())).lines()) {
        let refusal = || format!("NOT VERIFIED: line {number}");
        let event = serde_json::from_str(&line.with_context(refusal)?).with_context(refusal)?;
        let Event::Progress { by, version, signed, .. } = &event else { continue };
        let mesh = match held.take().filter(|mesh| mesh.version == *version) {
            Some(mesh) => mesh,
            None => folder::read_topology(&operator::in_history(history, *version)).with_context(refusal)?,
        };
        let borne_out = reread_progress(signed, held.insert(mesh)).with_context(refusal)?;
        ensure!(borne_out == event, "{}: it is not what {by:?} signed", refusal());
        verified += 1;
    }
    ensure!(verified > 0, "there is no progress on standard input; pipe in `rankcast events MONITOR`");
    println!("verified: {verified} lines of progress, each as its receiver signed it");
    Ok(())
}

fn verify(file: PathBuf, operator: Vec<PublicKey>, topology: Option<PathBuf>) -> Result<()> {
    let proof = ProofFile::from_bytes(&read(&file)?).with_context(|| refusal(&file))?;
    let trusted = operator.is_empty().then(|| trusted(topology.as_deref())).transpose()?;
    let operators = trusted.as_ref().map_or(operator, |mesh| all_operators(mesh).collect());
    let (conviction, plan) = proof.verify(&operators).with_context(|| refusal(&file))?;
    let then = &plan.mesh;
    ensure!(
        trusted.as_ref().is_none_or(|mesh| mesh.deployment == then.deployment),
        "{}: it is from deployment {}; check it with that one's topology",
        refusal(&file),
        then.deployment
    );

    // A former operator's key may be a thief's, who can give a liar's key any name.
    let (names, relay) = match trusted.as_ref().filter(|mesh| !mesh.operators.contains(&then.signer)) {
        None => (then, conviction.node),
        Some(mesh) => {
            let cause = format!(
                "a former operator signed its topology, and no relay has the key {} now",
                conviction.key
            );
            (mesh, holder(mesh, conviction.key).context(cause).with_context(|| refusal(&file))?)
        }
    };

    println!("verified: relay {} lied", names.node_name(relay));
    println!("  offence     {}", conviction.offence);
    println!("  batch       {} of stream {}", conviction.seq, then.stream_name(conviction.stream));
    println!("  its key     {}", conviction.key);
    println!("  deployment  {}", then.deployment);
    println!("  vouched by  topology version {}, which operator {} signed", then.version, then.signer);
    if let Some(mesh) = trusted.filter(|mesh| mesh.key(relay) != Some(conviction.key)) {
        println!("  topology version {} does not give it that key", mesh.version);
    }
    Ok(())
}

fn refusal(file: &Path) -> String {
    format!("NOT VERIFIED: {}", file.display())
}

fn trusted(given: Option<&Path>) -> Result<Mesh> {
    let path = given.unwrap_or(Path::new("."));
    let file = if path.is_dir() { path.join(folder::TOPOLOGY) } else { path.to_owned() };
    ensure!(
        given.is_some() || file.exists(),
        "say whom to trust, with --operator KEY or --topology FILE: anyone can make up a mesh and a proof in it"
    );
    Ok(folder::read_topology(&file)?)
}

fn read(file: &Path) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(file)
        .and_then(|opened| opened.take(MAX_PROOF_FILE_BYTES as u64 + 1).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {}", file.display()))?;
    Ok(bytes)
}
