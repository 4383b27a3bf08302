//! Checks of a node's folder, machine and links before it starts.

mod access;
mod links;
mod memory;
mod processor;
mod storage;

use std::{fs, net::TcpListener, os::unix::fs::MetadataExt, path::Path};

use rankcast_field::Engine;

pub use self::memory::heap_to_prepare;
pub(crate) use self::memory::room;
use crate::{
    Config, Error, Folder,
    certificate::Certificate,
    clock,
    folder::{KEY, NEXT_KEY, PREVIOUS_KEY},
    sizing,
};

/// How a check came out, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    /// Nothing to do.
    Good,
    /// The node will run, but somebody should look.
    Warning,
    /// The node will not start, or will not keep its promises.
    Fault,
}

/// The result of one check.
#[derive(Clone, Debug)]
pub struct Finding {
    /// How it came out.
    pub verdict: Verdict,
    /// What was checked.
    pub subject: String,
    /// What was found, and how to fix it.
    pub detail: String,
}

fn finding(verdict: Verdict, subject: impl ToString, detail: impl ToString) -> Finding {
    Finding { verdict, subject: subject.to_string(), detail: detail.to_string() }
}

/// Checks the node in `path`. It takes up to six seconds, in which the node cannot start and its
/// neighbours see its links come up. A running node's ports, processors and disk speed are left alone.
pub fn examine(path: &Path) -> Vec<Finding> {
    let folder = match Folder::open(path).and_then(|folder| folder.check_format().map(|()| folder)) {
        Ok(folder) => folder,
        Err(error) => return vec![finding(Verdict::Fault, "configuration", error)],
    };
    let mut findings = vec![configuration(&folder), kernel()];
    findings.extend([KEY, NEXT_KEY, PREVIOUS_KEY].into_iter().filter_map(|name| key(path, name)));
    findings.extend(secrets(&folder).chain(access::judge(path)));
    findings.extend(Certificate::all(&folder).iter().map(certificate));
    findings.push(storage::room(&folder));
    findings.extend(memory::Memory::here().and_then(|memory| memory.judge(&folder.mesh, folder.node)));
    match folder.lock() {
        Ok(_lock) => {
            findings.extend(tcp_ports(&folder.config));
            findings.extend(processor::time(&folder));
            findings.extend(storage::speed(&folder));
            findings.extend(links::probe(&folder));
        }
        Err(Error::InUse(_)) => {
            let detail = "the node is running, so its ports, links, processors and disk speed were not tried";
            findings.push(finding(Verdict::Warning, "links", detail));
        }
        Err(error) => findings.push(finding(Verdict::Fault, "folder", error)),
    }
    findings
}

fn configuration(Folder { config, mesh, node, .. }: &Folder) -> Finding {
    let role = format!("{:?}", mesh.nodes[node].role).to_lowercase();
    let workers = sizing::place(mesh, *node, config.threads).workers;
    let detail =
        format!("{role} {}, topology version {}, worker threads: {workers}", config.name, mesh.version);
    finding(Verdict::Good, "configuration", detail)
}

fn kernel() -> Finding {
    let name = Engine::best().name();
    if Engine::available().count() > 1 {
        return finding(Verdict::Good, "vector kernel", name);
    }
    let advice =
        "coding is many times slower. Use a processor with AVX2 or NEON, or expose it to this machine";
    finding(Verdict::Warning, "vector kernel", format!("{name}: {advice}"))
}

fn key(folder: &Path, name: &str) -> Option<Finding> {
    let file = folder.join(name);
    let mode = fs::metadata(&file).ok()?.mode() & 0o777;
    Some(match crate::folder::read_key(&file) {
        Err(error) => finding(Verdict::Fault, name, error),
        Ok(_) if mode & 0o077 != 0 => {
            let fix = format!("Run `chmod 600 {}`, and rotate the key if anyone has read it", file.display());
            finding(Verdict::Fault, name, format!("other users have access (mode {mode:o}). {fix}"))
        }
        Ok(_) => finding(Verdict::Good, name, "only its owner has access"),
    })
}

/// The TLS keys and the password that `node.toml` names. The folder lets others open a file by its name.
fn secrets(Folder { path, config, .. }: &Folder) -> impl Iterator<Item = Finding> {
    let console = config.console.iter().flat_map(|console| &console.remote);
    let names = console.flat_map(|remote| [&remote.key, &remote.password_file]);
    names.chain(config.api.tls.iter().map(|tls| &tls.key)).filter_map(|name| {
        let file = path.join(name);
        let advice = format!("every user can read it. Run `chmod o= {}`", file.display());
        (fs::metadata(&file).ok()?.mode() & 0o004 != 0)
            .then(|| finding(Verdict::Fault, name.display(), advice))
    })
}

fn certificate(certificate: &Certificate) -> Finding {
    let valid = || (Verdict::Good, format!("valid until {}", certificate.until));
    let (verdict, detail) = certificate.trouble(clock::wall()).unwrap_or_else(valid);
    finding(verdict, certificate.file.display(), detail)
}

fn tcp_ports(config: &Config) -> impl Iterator<Item = Finding> {
    let (api, console) = (config.api.tls.as_ref(), config.console.as_ref());
    let ports = [
        ("metrics", config.metrics),
        ("[api.tls]", api.map(|tls| tls.listen)),
        ("[console]", console.map(|console| console.listen)),
    ];
    // Each stays bound, as in a running node, so that two on one port are found.
    let mut bound = Vec::new();
    ports.into_iter().filter_map(move |(purpose, address)| {
        let address = address?;
        Some(match TcpListener::bind(address).map_err(Error::listen(address, purpose.into())) {
            Ok(listener) => {
                bound.push(listener);
                finding(Verdict::Good, purpose, format!("{address} is free"))
            }
            Err(error) => finding(Verdict::Fault, purpose, error),
        })
    })
}
