//! `rankcast verify`

use std::{
    fs::File,
    io::Read,
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use anstream::println;
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rankcast_node::folder;
use rankcast_wire::{Attestation, FlightHeader, MAX_BATCH_BYTES};

#[derive(clap::Args)]
pub struct Args {
    /// The batch's bytes
    batch: PathBuf,
    /// Its signed header [default: the batch's file, ending in .header]
    #[arg(long, value_name = "FILE")]
    header: Option<PathBuf>,
    /// A topology.signed that you trust, or a folder that holds one
    #[arg(long, value_name = "FILE", default_value = ".")]
    topology: PathBuf,
}

pub fn run(args: Args) -> Result<()> {
    let file = if args.topology.is_dir() { args.topology.join(folder::TOPOLOGY) } else { args.topology };
    let mesh = folder::read_topology(&file)?;
    let payload = read(&args.batch)?;

    let file = args.header.unwrap_or_else(|| args.batch.with_extension("header"));
    let not_a_header = || format!("{} is not a header from `rankcast subscribe --headers`", file.display());
    let attestation = Attestation::read(&read(&file)?).with_context(not_a_header)?;
    let claimed = attestation.header.peek().with_context(not_a_header)?;
    ensure!(
        claimed.deployment == mesh.deployment,
        "NOT VERIFIED: the header is from deployment {}, and the topology from {}",
        claimed.deployment,
        mesh.deployment
    );
    let header =
        FlightHeader::verify(attestation.header.clone(), &mesh, claimed.stream).with_context(|| {
            format!(
                "NOT VERIFIED: topology version {} does not vouch for the header. It is forged or damaged, \
             or its source's key came later or has been revoked",
                mesh.version
            )
        })?;

    let matches = attestation.vouches_for(&header, &payload);
    ensure!(
        !matches.is_empty(),
        "NOT VERIFIED: {} is none of the batches that the header signs",
        args.batch.display()
    );
    for (seq, info) in matches {
        let stream = mesh.stream_name(header.stream);
        println!("verified: batch {seq} of stream {stream}, {} bytes", payload.len());
        println!("  publisher  {:?}, request {}", info.publisher, info.request);
        if !info.to.is_everyone() {
            let addressees = mesh.nodes.iter().filter(|(id, _)| mesh.badge(**id).is_some());
            let addressees = addressees.filter_map(|(&id, node)| match info.to.include(id, &mesh) {
                Some(is_addressee) => is_addressee.then(|| node.name.clone()),
                None => Some(format!("perhaps {}", node.name)),
            });
            let is_whole =
                info.to.receivers(&mesh).is_some_and(|ids| ids.iter().all(|id| mesh.nodes.contains_key(id)));
            let addressees =
                addressees.chain((!is_whole).then(|| "receivers that this topology cannot name".into()));
            println!("  to         {}", Vec::from_iter(addressees).join(", "));
        }
    }
    // The formatter stops at the year 9999.
    let sent = UNIX_EPOCH + Duration::from_micros(header.wall).min(Duration::from_secs(253_402_300_799));
    attestation.hash_of(&payload).inspect(|hash| println!("  hash       {hash}"));
    println!("  signed by  {}, in epoch {}", mesh.node_name(header.signer), header.epoch);
    println!("  sent at    {}, by its own clock", humantime::format_rfc3339_micros(sent));
    println!("  vouched by topology version {}, which operator {} signed", mesh.version, mesh.signer);
    Ok(())
}

/// Reads enough of a file to tell whether it is a batch or a header.
fn read(file: &Path) -> Result<Bytes> {
    let mut bytes = Vec::new();
    File::open(file)
        .and_then(|opened| opened.take(MAX_BATCH_BYTES as u64 + 1).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {}", file.display()))?;
    Ok(bytes.into())
}
