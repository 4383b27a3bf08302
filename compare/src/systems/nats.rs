//! NATS JetStream: a cluster of three at the center, and a leaf node on each relay.
//!
//! Subscribers are clients of the second leaf node, one hop away. Stores keep the default `sync_interval`, so
//! no acknowledgement waits for a disk.

use std::{process::Command, time::Duration};

use anyhow::{Context as _, Result};
use async_nats::{
    Client,
    jetstream::{
        self, Context,
        consumer::push::OrderedConfig,
        stream::{Config, External, Republish, Source, StorageType},
    },
};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt};
use serde_json::{Value, json};

use super::{Site, patiently};
use crate::{
    client::{Messages, Publish},
    net::{CENTER, Host, RELAYS},
    process::{Process, output},
};

const STREAM: &str = "load";
const REPUBLISHED: &str = "stored";
const HUB: &str = "hub";
const EDGE: &str = "edge";
const CLIENT_PORT: u16 = 4222;
const ROUTE_PORT: u16 = 6222;
const LEAF_PORT: u16 = 7422;

/// How stored messages reach the subscribers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Delivery {
    /// Each consumer's copy crosses all three hops.
    Consumers,
    /// One copy crosses the first two hops, into a mirror in memory.
    Mirror,
    /// One copy crosses the first two hops. An application would have to fill any gap from the stream.
    Republish,
}

pub fn start(site: &Site, delivery: Delivery) -> Result<Vec<Process>> {
    // Debian 12's server knows no compression, and refuses the key.
    let compresses = !output(Command::new("nats-server").arg("--version"))?.contains("v2.9.");
    let start = |host, name: &str, mut config: Value| {
        // It is on by default between leaf nodes, and would only cost time on random bytes.
        for end in ["/leafnodes", "/leafnodes/remotes/0"] {
            if let Some(end) = config.pointer_mut(end).filter(|_| compresses) {
                end["compression"] = "off".into();
            }
        }
        config["server_name"] = name.into();
        config["max_pending"] = (256 << 20).into();
        site.start_with(host, name, "nats-server", &config)
    };
    let mut servers = Vec::new();
    for index in 0..3 {
        servers.push(start(CENTER, &replica_name(index), replica(site, index))?);
    }
    servers.push(start(RELAYS[0], "leaf-1", leaf(CENTER))?);
    let mut last = leaf(RELAYS[0]);
    if delivery == Delivery::Mirror {
        last["jetstream"] = json!({ "domain": EDGE, "store_dir": site.folder.join("mirror") });
    }
    servers.push(start(RELAYS[1], "leaf-2", last)?);
    Ok(servers)
}

fn replica_name(index: u16) -> String {
    format!("replica-{}", index + 1)
}

/// The publisher and the leaf node connect to the first replica. It is made the stream's leader, which saves every message a hop.
fn replica(site: &Site, index: u16) -> Value {
    let routes: Vec<_> =
        (0..3).map(|other| format!("nats://{}:{}", CENTER.address(), ROUTE_PORT + other)).collect();
    json!({
        "port": CLIENT_PORT + index,
        "jetstream": { "domain": HUB, "store_dir": site.folder.join(replica_name(index)) },
        "cluster": { "name": HUB, "port": ROUTE_PORT + index, "routes": routes },
        "leafnodes": { "port": LEAF_PORT + index, "no_advertise": true },
    })
}

fn leaf(upstream: Host) -> Value {
    let remote = json!({ "url": format!("nats://{}:{LEAF_PORT}", upstream.address()) });
    json!({
        "port": CLIENT_PORT,
        "leafnodes": { "port": LEAF_PORT, "remotes": [remote] },
    })
}

async fn connect(host: Host) -> Result<Client> {
    patiently(async || Ok(async_nats::connect(format!("{}:{CLIENT_PORT}", host.address())).await?)).await
}

pub async fn publisher(delivery: Delivery) -> Result<Context> {
    let context = jetstream::with_domain(connect(CENTER).await?, HUB);
    let republish = Republish { source: STREAM.into(), destination: REPUBLISHED.into(), headers_only: false };
    let config = Config {
        name: STREAM.into(),
        subjects: vec![STREAM.into()],
        num_replicas: 3,
        storage: StorageType::File,
        max_age: Duration::from_secs(45),
        republish: (delivery == Delivery::Republish).then_some(republish),
        ..Default::default()
    };
    patiently(async || Ok(context.create_stream(config.clone()).await?)).await?;
    patiently(async || lead_from_first_replica(&context).await).await?;
    Ok(context)
}

async fn lead_from_first_replica(context: &Context) -> Result<()> {
    let stream = context.get_stream(STREAM).await?;
    let leader = stream.cached_info().cluster.as_ref().and_then(|cluster| cluster.leader.clone());
    if leader.context("the stream has no leader")? == replica_name(0) {
        return Ok(());
    }
    // Servers before 2.11 take no preferred successor, so this may take a few rounds.
    let request = json!({});
    let reply: Value = context.request(format!("STREAM.LEADER.STEPDOWN.{STREAM}"), &request).await?;
    anyhow::bail!("another replica leads, and answered {reply} when asked to step down")
}

impl Publish for Context {
    async fn publish(&mut self, message: Bytes) -> Result<()> {
        // The client awaits a dropped acknowledgement in the background, and bounds how many are open.
        let _acknowledgement = Context::publish(self, STREAM, message).await?;
        Ok(())
    }
}

pub async fn subscribe(delivery: Delivery) -> Result<Messages> {
    let client = connect(RELAYS[1]).await?;
    let hub = jetstream::with_domain(client.clone(), HUB);
    // This also waits for both leaf nodes to connect.
    let origin = patiently(async || Ok(hub.get_stream(STREAM).await?)).await?;
    let stream = match delivery {
        Delivery::Republish => {
            return Ok(client.subscribe(REPUBLISHED).await?.map(|m| Ok(m.payload)).boxed());
        }
        Delivery::Consumers => origin,
        Delivery::Mirror => jetstream::with_domain(client.clone(), EDGE).create_stream(mirror()).await?,
    };
    let config = OrderedConfig { deliver_subject: client.new_inbox(), ..Default::default() };
    let messages = stream.create_consumer(config).await?.messages().await?;
    Ok(messages.map_ok(|message| message.message.payload).err_into().boxed())
}

fn mirror() -> Config {
    let external = External { api_prefix: format!("$JS.{HUB}.API"), delivery_prefix: None };
    Config {
        name: "mirror".into(),
        mirror: Some(Source { name: STREAM.into(), external: Some(external), ..Default::default() }),
        storage: StorageType::Memory,
        max_age: Duration::from_secs(5),
        ..Default::default()
    }
}
