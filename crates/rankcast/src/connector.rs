//! What the gateways and `file receive` share: they run beside a node for as long as it does.

use std::{io, time::Duration};

use anyhow::{Result, ensure};
use rankcast_client::{Client, Endpoint, proto::Description};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

const ASK_EVERY: Duration = Duration::from_secs(1);
/// As long as a node gives a client to make a call.
const TO_ANSWER: Duration = Duration::from_secs(10);

/// Resolves at SIGTERM or Ctrl-C. SIGHUP is outlived.
pub fn stop_signal() -> io::Result<impl Future<Output = ()>> {
    rankcast_service::outlive_hangups("restart it to have it read its files again")?;
    rankcast_service::stop_signal()
}

/// A receiver's streams. They count as changed when there is a new one.
pub async fn watch_receiver(receiver: &Endpoint) -> Result<watch::Receiver<Vec<String>>> {
    let node = Client::connect(receiver).await?.describe().await?;
    ensure!(node.role == "receiver", "{} is a {}, and this needs a receiver", node.node, node.role);
    let (latest, streams) = watch::channel(node.streams.clone());
    let mut described = watch_nodes([receiver.clone()], node);
    tokio::spawn(async move {
        while described.changed().await.is_ok() {
            latest.send_if_modified(|streams| {
                let before = std::mem::replace(streams, described.borrow().streams.clone());
                streams.iter().any(|stream| !before.contains(stream))
            });
        }
    });
    Ok(streams)
}

/// Starts with `first`, and then has the description of whichever node first knew the latest topology.
pub fn watch_nodes(
    nodes: impl IntoIterator<Item = Endpoint>,
    first: Description,
) -> watch::Receiver<Description> {
    let (latest, watched) = watch::channel(first);
    for node in nodes {
        let latest = latest.clone();
        tokio::spawn(async move {
            while keep_asking(&node, &latest).await.is_err() {
                sleep(ASK_EVERY).await;
            }
        });
    }
    watched
}

async fn keep_asking(node: &Endpoint, latest: &watch::Sender<Description>) -> Result<()> {
    let mut client = Client::connect(node).await?;
    while !latest.is_closed() {
        let heard = timeout(TO_ANSWER, client.describe()).await??;
        if heard.topology_version > latest.borrow().topology_version {
            latest.send_replace(heard);
        }
        sleep(ASK_EVERY).await;
    }
    Ok(())
}
