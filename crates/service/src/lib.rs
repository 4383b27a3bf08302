//! Runs a node, and serves `rankcast.proto` on top of it.

mod access;
mod attended;
mod bars;
mod bundle;
mod calls;
mod connection;
mod consumers;
mod directory;
mod history;
mod lanes;
mod listen;
mod metering;
mod outstanding;
mod progress;
mod publish;
mod quotas;
mod readings;
mod respites;
mod rings;
mod sessions;
mod subscribe;
mod terms;
mod threads;
mod ties;
mod wait;

use std::{
    io,
    os::unix::process::CommandExt,
    path::Path,
    process::Command,
    sync::{Arc, atomic::AtomicBool},
};

use rankcast_node::{Config, Folder, Hooks};
use tokio::signal::unix::{SignalKind, signal};

use crate::{access::Access, listen::Listeners};

/// Runs a folder's node with its client service, until SIGTERM or Ctrl-C. It blocks this thread,
/// which serves the first clients.
pub fn run(folder: &Path, hooks: Hooks) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let stop = runtime.block_on(async {
        outlive_hangups("restart the node to have it read node.toml and certificates again")?;
        stop_signal()
    })?;
    let opened = Folder::open(folder)?;
    let config = opened.config.api.clone();
    let console = opened.config.console.clone();
    let access = Arc::new(Access::new(&config)?);
    rankcast_heap::set_up(rankcast_node::doctor::heap_to_prepare(&opened.mesh, opened.node))?;
    // The node locks its folder, so the socket is ours from here until the node stops.
    let node = rankcast_node::start(opened, hooks)?;
    let mut is_restored = false;
    let served = runtime.block_on(async {
        let console = match &console {
            Some(console) => rankcast_console::bind(console, folder, node.handle()).await?,
            None => Box::pin(std::future::pending()),
        };
        // Last, so that a node whose socket answers is wholly ready.
        let listeners = Listeners::bind(folder, &config, access, &node.handle())?;
        node.notify_ready()?;
        tokio::select! {
            served = listeners.serve(node.handle()) => served,
            served = console => Ok(served?),
            () = stop => Ok(()),
            () = node.restored() => {
                is_restored = true;
                Ok(())
            }
        }
    });
    drop(runtime);
    node.stop();
    if is_restored {
        let mut args = std::env::args_os();
        let error = Command::new("/proc/self/exe").arg0(args.next().unwrap_or_default()).args(args).exec();
        anyhow::bail!("the machine was loaded from a snapshot, and the node cannot start anew: {error}");
    }
    served
}

/// Finds what would keep [`run`] from serving clients and the console, short of a port that is taken.
pub async fn check(folder: &Path, config: &Config) -> anyhow::Result<()> {
    Access::new(&config.api)?;
    if let Some(tls) = &config.api.tls {
        listen::tls_server(folder, tls)?;
    }
    if let Some(console) = &config.console {
        rankcast_console::check(console, folder).await?;
    }
    Ok(())
}

/// Answers each SIGHUP with this `advice`. Log rotation and certificate hooks send it, and its default is to end the process.
pub fn outlive_hangups(advice: &'static str) -> io::Result<()> {
    let mut hangups = signal(SignalKind::hangup())?;
    tokio::spawn(async move {
        while hangups.recv().await.is_some() {
            tracing::warn!("SIGHUP changes nothing: {advice}");
        }
    });
    Ok(())
}

/// Resolves at the first SIGTERM or Ctrl-C after this call.
pub fn stop_signal() -> io::Result<impl Future<Output = ()>> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// Set by the handler of SIGTERM or Ctrl-C itself, so before any runtime has heard of it.
pub fn stop_flag() -> io::Result<Arc<AtomicBool>> {
    let flag = Arc::default();
    for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
        signal_hook::flag::register(kind.as_raw_value(), Arc::clone(&flag))?;
    }
    Ok(flag)
}
