//! A liar that stands in for one relay of a real deployment, for a drill.

use std::{
    path::Path,
    sync::Once,
    time::{SystemTime, UNIX_EPOCH},
};

use anyhow::{Result, ensure};
use rankcast_node::{Folder, Hooks};
use rankcast_topology::Role;

use crate::{
    hooks::{Post, PostOrders, Report},
    records::Seen,
    scenario::Liar,
};

/// Runs a relay's folder as `rankcast node` does, but adds a signed error of rank t to every batch.
/// It prints the time of its first lie.
pub fn lie(folder: &Path) -> Result<()> {
    let Folder { mesh, node, .. } = Folder::open(folder)?;
    let relay = mesh.node_name(node);
    ensure!(mesh.nodes[&node].role == Role::Relay, "{relay} is not a relay, and only relays lie");
    let liar = Liar::errors(relay, mesh.code.t.max(1));
    let first = Once::new();
    let post = Post::new(PostOrders::only(liar), move |report| {
        if let Report::Seen(line) = report
            && matches!(line.what, Seen::Lie { .. })
        {
            first.call_once(|| println!("first lie at_us {}", line.at));
        }
    });
    post.begin(SystemTime::now().duration_since(UNIX_EPOCH)?.as_micros().try_into()?);
    let wrap = move |identity: &_, lane, machine| post.wrap(identity, lane, machine);
    rankcast_service::run(folder, Hooks { machine: Some(Box::new(wrap)), ..Hooks::default() })
}
