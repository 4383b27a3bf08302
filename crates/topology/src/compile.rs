//! From a draft's names to a topology's ids.

use std::{collections::BTreeMap, time::Duration};

use crate::{
    Additions, Code, Draft, End, Extensions, Failover, Format, Founding, Link, LinkId, Mesh, Node, NodeId,
    PublicKey, SecretKey, Stream, StreamId, Topology, Verified, dismissal,
    draft::{self, Mistake},
    era, handover, identity, lineage, sealing, validate,
};

const MAX_NODES: usize = 30_000;
const MAX_LINKS: usize = 60_000;
const MAX_STREAM_ID: u32 = 200;

impl Draft {
    /// Checks the draft and signs it as the version after `previous`, whose ids it keeps.
    pub fn sign(&self, previous: Option<&Topology>, operator: &SecretKey) -> Result<Mesh, Mistake> {
        let mut topology = self.compile(previous, operator.public())?;
        if !previous.unwrap_or(&topology).operators.contains(&topology.signer) {
            let cause =
                format!("the signing key {} is not an operator of the version in force", topology.signer);
            return Err(Mistake::at("operators", None)(cause));
        }
        if let Some(previous) = previous {
            handover::record(&mut topology, previous, operator);
        }
        dismissal::sign(&mut topology, operator);
        sealing::sign(&mut topology, operator).map_err(Mistake::at("operators", None))?;
        Ok(Mesh::new(Verified::sign(topology, operator)))
    }

    /// Checks the draft and compiles it as the version after `previous`, for `signer` to sign.
    pub fn compile(&self, previous: Option<&Topology>, signer: PublicKey) -> Result<Topology, Mistake> {
        let unused = previous.map_or((NodeId(0), LinkId(0), StreamId(0)), |previous| previous.unused);
        let before = previous.iter();
        let known = before.clone().flat_map(|t| &t.nodes).map(|(id, node)| (&node.name, id.0));
        let format =
            self.format.unwrap_or(previous.map_or(Format::NEWEST, |it| it.format.max(Format::OLDEST_LIVE)));
        let named = before.clone().flat_map(|t| self.new_log_members(t));
        let known = known.chain(named.map(|(id, name)| (name, id.0)));
        let nodes = Names::assign("node", self.nodes.iter().map(|n| &n.name), known, unused.0.0, MAX_NODES)?;
        let known = before.clone().flat_map(|t| &t.links).map(|(id, link)| (&link.name, id.0));
        let links = Names::assign("link", self.links.iter().map(|l| &l.name), known, unused.1.0, MAX_LINKS)?;
        let known = before.flat_map(|t| &t.streams).map(|(id, stream)| (&stream.name, id.0.into()));
        let streams =
            Names::assign("stream", self.streams.iter().map(|s| &s.name), known, unused.2.0.into(), 64)?;
        if streams.unused > MAX_STREAM_ID {
            return Err(Mistake::at("stream", None)(format!(
                "a deployment may create {MAX_STREAM_ID} streams in its life"
            )));
        }

        let keys = |key, list: &[String]| -> Result<Vec<PublicKey>, _> {
            list.iter().map(|text| text.parse().map_err(Mistake::at(key, None))).collect()
        };
        let mut revoked = keys("revoked", &self.revoked)?;
        revoked.extend(previous.iter().flat_map(|previous| &previous.additions.past.revoked));
        let in_use = |key: &PublicKey| self.nodes.iter().any(|node| node.key.parse() == Ok(*key));
        let stolen_too = previous.iter().flat_map(|previous| keys_before(previous, &revoked));
        revoked.extend(Vec::from_iter(stolen_too.filter(|key| !in_use(key))));
        let bursts = links.entries(&self.links, LinkId, |link| {
            Ok(within("burst", link.burst.unwrap_or(1.0), 1.0, u8::MAX.into())?.round() as u8)
        })?;
        let stores = nodes.entries(&self.nodes, NodeId, |node| {
            node.store_mb.map(|mb| within("store_mb", mb.into(), 16.0, 1e6).map(|_| mb)).transpose()
        })?;
        let mut topology = Topology {
            deployment: self.deployment.parse().map_err(Mistake::at("deployment", None))?,
            version: previous.map_or(1, |previous| previous.version + 1),
            signer,
            operators: keys("operators", &self.operators)?,
            code: Code { k: 32, t: self.t },
            plan: self.plan,
            quarantine: self.quarantine,
            retention: Duration::from_secs(self.retention_s.into()),
            nodes: nodes.entries(&self.nodes, NodeId, |node| compile_node(node, &streams))?,
            links: links.entries(&self.links, LinkId, |link| self.compile_link(link, &nodes))?,
            streams: streams.entries(
                &self.streams,
                |id| StreamId(id as u8),
                |s| compile_stream(s, &nodes),
            )?,
            unused: (NodeId(nodes.unused), LinkId(links.unused), StreamId(streams.unused as u8)),
            format,
            additions: Additions {
                bursts: bursts.into_iter().filter(|&(_, burst)| burst > 1).collect(),
                stores: stores.into_iter().filter_map(|(node, mb)| Some((node, mb?))).collect(),
                ..Additions::default()
            },
            extensions: Extensions::default(),
            rival_keys: Default::default(),
        };
        let histories = nodes.entries(&self.nodes, NodeId, |node| match node.history_mb {
            Some(_) if node.role != crate::Role::Monitor => Err("only a monitor has `history_mb`".into()),
            given => given.map(|mb| within("history_mb", mb.into(), 1.0, 1e6).map(|_| mb)).transpose(),
        })?;
        topology.extensions.histories =
            histories.into_iter().filter_map(|(node, mb)| Some((node, mb?))).collect();
        topology.extensions.resources = nodes.entries(&self.nodes, NodeId, crate::Resources::compile)?;
        topology.extensions.resources.retain(|_, declared| *declared != crate::Resources::default());
        let own_rates = nodes.entries(&self.nodes, NodeId, crate::OwnRate::compile)?;
        topology.extensions.addressed_only =
            own_rates.into_iter().filter_map(|(node, own)| Some((node, own?))).collect();
        let metered = links.entries(&self.links, LinkId, |link| Ok(link.metered))?;
        topology.extensions.metered = metered.into_iter().filter_map(|(id, is)| is.then_some(id)).collect();
        let is_node = |name: &str| nodes.find(name).is_ok();
        for (id, groups) in
            nodes.entries(&self.nodes, NodeId, |node| crate::groups::compile(node, is_node))?
        {
            groups
                .into_iter()
                .for_each(|group| topology.extensions.groups.entry(group).or_default().push(id));
        }
        topology.extensions.failover =
            self.failover.unwrap_or(previous.map_or(Failover::Auto, |it| it.extensions.failover));
        let orders = streams.entries(
            &self.streams,
            |id| StreamId(id as u8),
            |it| compile_order(it, &nodes, previous),
        )?;
        topology.extensions.orders =
            orders.into_iter().filter_map(|(id, order)| Some((id, order?))).collect();
        let spares =
            streams.entries(&self.streams, |id| StreamId(id as u8), |it| nodes.node_ids(&it.spares))?;
        topology.extensions.spares = spares.into_iter().filter(|(_, spares)| !spares.is_empty()).collect();
        let keeping = streams.entries(
            &self.streams,
            |id| StreamId(id as u8),
            |stream| {
                // An order stands until a file lowers it, as a receiver that was away must still learn of it.
                let ordered = previous
                    .and_then(|it| it.extensions.keeping.get(&it.stream_named(&stream.name)?)?.expire_before);
                Ok(crate::Keeping {
                    seconds: stream.keep_s,
                    megabytes: stream.keep_mb,
                    expire_before: stream.expire_before.or(ordered),
                    rivals_expire_before: 0,
                })
            },
        )?;
        topology.extensions.keeping =
            keeping.into_iter().filter(|(_, it)| *it != crate::Keeping::default()).collect();
        let within =
            streams.entries(&self.streams, |id| StreamId(id as u8), |stream| Ok(stream.within_ms))?;
        topology.extensions.within_ms = within
            .into_iter()
            .filter_map(|(id, ms)| Some((id, ms.filter(|&ms| ms != crate::USUAL_WITHIN_MS)?)))
            .collect();
        let sealed = streams.entries(&self.streams, |id| StreamId(id as u8), |stream| Ok(stream.sealed))?;
        let sealed = sealed.into_iter().filter_map(|(id, is)| is.then_some(id)).collect();
        sealing::inherit(&mut topology, previous, &sealed);
        let roomy = topology.links.values().all(|link| validate::fits(topology.code, link));
        topology.code.k = self.k.unwrap_or(if roomy { 32 } else { 36 });
        if let Some(previous) = previous {
            keep_former_keys(&mut topology, previous, &revoked);
            dismissal::inherit(&mut topology, previous);
            identity::inherit(&mut topology, previous);
            crate::groups::inherit(&mut topology, previous);
            crate::rewiring::inherit(&mut topology, previous);
            topology.record_moves(previous);
            era::inherit(&mut topology, previous).map_err(Mistake::at("stream", None))?;
            let gives_up = streams.entries(
                &self.streams,
                |id| StreamId(id as u8),
                |it| Ok(it.order.as_ref().is_some_and(|order| order.gives_up)),
            )?;
            topology.record_lossy_eras(previous, |id| gives_up[&id]);
            topology.additions.handovers.clone_from(&previous.additions.handovers);
        }
        lineage::record(&mut topology, previous, &revoked);
        previous.inspect(|previous| topology.record_turnover(previous));
        validate::check(&topology, previous, &revoked).map_err(|(place, cause)| match place {
            validate::Place::Key(key) => Mistake::at(key, None)(cause),
            validate::Place::Node(id) => nodes.mistake(id.0, cause),
            validate::Place::Link(id) => links.mistake(id.0, cause),
            validate::Place::Stream(id) => streams.mistake(id.0.into(), cause),
        })?;
        Ok(topology)
    }

    /// The sources and keepers that `previous` lacks, by the ids that they get.
    fn new_log_members(&self, previous: &Topology) -> BTreeMap<NodeId, &String> {
        let mut named = BTreeMap::new();
        let of_logs =
            self.nodes.iter().filter(|node| matches!(node.role, crate::Role::Source | crate::Role::Keeper));
        for node in of_logs.filter(|node| previous.node_named(&node.name).is_none()) {
            let id = previous.free_ids_for(&node.name).find(|id| !named.contains_key(id));
            named.extend(id.map(|id| (id, &node.name)));
        }
        named
    }

    fn compile_link(&self, link: &draft::Link, nodes: &Names) -> Result<Link, String> {
        let listed = |side: usize| -> Result<_, String> {
            Ok(link.addresses.map(|pair| pair[side]).or(self.nodes[nodes.find(&link.ends[side])?.0].address))
        };
        let end = |side: usize| -> Result<End, String> {
            let (entry, id) = nodes.find(&link.ends[side])?;
            let dialled = listed(1 - side)?.filter(|_| self.nodes[entry].role == crate::Role::Receiver);
            let address = listed(side)?.or(dialled.map(|far| crate::stand_in(NodeId(id), far)));
            let mbit =
                link.capacity_mbit.map(|mbit| within("capacity_mbit", mbit.each_way()[side], 0.01, 1e7));
            Ok(End {
                node: NodeId(id),
                address: address
                    .ok_or(format!("give it `addresses`, or give {} an `address`", link.ends[side]))?,
                capacity: mbit.transpose()?.map(|mbit| (mbit * 1e6) as u64),
            })
        };
        Ok(Link {
            name: link.name.clone(),
            ends: [end(0)?, end(1)?],
            delay: Duration::from_secs_f64(within("delay_ms", link.delay_ms, 0.0, 2000.0)? / 1e3),
            loss: within("loss", link.loss, 0.0, 0.5)? as f32,
            mtu: link.mtu,
            dscp: within("dscp", link.dscp.into(), 0.0, 63.0)? as u8,
            drained: link.drained,
        })
    }
}

pub(crate) fn within(name: &str, value: f64, low: f64, high: f64) -> Result<f64, String> {
    match (low..=high).contains(&value) {
        true => Ok(value),
        false => Err(format!("{name} is {value}, and must be from {low} to {high}")),
    }
}

fn compile_node(node: &draft::Node, streams: &Names) -> Result<Node, String> {
    let stream = |name: &String| streams.find(name).map(|(_, id)| StreamId(id as u8));
    Ok(Node {
        name: node.name.clone(),
        role: node.role,
        key: node.key.parse()?,
        site: node.site.clone(),
        position: node.position,
        takes: node.takes.as_ref().map(|takes| takes.iter().map(stream).collect()).transpose()?,
        drained: node.drained,
    })
}

fn compile_stream(stream: &draft::Stream, nodes: &Names) -> Result<Stream, String> {
    Ok(Stream {
        name: stream.name.clone(),
        sources: nodes.node_ids(&stream.sources)?,
        keepers: nodes.node_ids(&stream.keepers)?,
        rate: stream.rate,
        batch_bytes: stream.batch_bytes,
        era: stream.era.max(stream.order.as_ref().map_or(0, |order| order.era)),
        former_keys: Vec::new(),
    })
}

/// A stream's order, if it raises the era. One that has been signed before may name nodes that are gone.
fn compile_order(
    stream: &draft::Stream,
    nodes: &Names,
    previous: Option<&Topology>,
) -> Result<Option<Founding>, String> {
    let reached =
        previous.and_then(|previous| Some(previous.streams[&previous.stream_named(&stream.name)?].era));
    let is_new =
        |order: &&draft::Order| order.era >= stream.era && reached.is_some_and(|era| era < order.era);
    let Some(order) = stream.order.as_ref().filter(is_new) else { return Ok(None) };
    let id = |name: &String| nodes.find(name).map(|(_, id)| NodeId(id));
    let seat = |(name, run): (&String, &String)| -> Result<_, String> {
        let named = (!run.eq_ignore_ascii_case(draft::ANY_RUN)).then(|| u64::from_str_radix(run, 16));
        let named = named
            .transpose()
            .map_err(|_| format!("the run of {name} is {run:?}, and must be up to 16 hex digits"))?;
        Ok((id(name)?, named))
    };
    let seats = order.runs.iter().map(seat).collect::<Result<_, _>>()?;
    Ok(Some(Founding { writer: order.writer.as_ref().map(id).transpose()?, seats }))
}

/// The key that a source had before each that is newly `revoked`. Its folder holds both, so a thief of one has the other.
fn keys_before(previous: &Topology, revoked: &[PublicKey]) -> Vec<PublicKey> {
    let mut found = Vec::new();
    for stream in previous.streams.values() {
        let held = stream.sources.iter().filter_map(|&node| Some((node, previous.key(node)?)));
        let mut last = BTreeMap::new();
        for (node, key) in stream.former_keys.iter().copied().chain(held) {
            found.extend(
                last.insert(node, key).filter(|_| revoked.contains(&key) && !previous.is_revoked(key)),
            );
        }
    }
    found
}

/// Keepers still hold batches that a source signed with the key that it has just given up.
fn keep_former_keys(topology: &mut Topology, previous: &Topology, revoked: &[PublicKey]) {
    for (id, before) in &previous.streams {
        let held = before.sources.iter().filter_map(|&node| Some((node, previous.key(node)?)));
        let former = before.former_keys.iter().copied().chain(held);
        let former = former
            .filter(|&(node, key)| topology.source_key(*id, node) != Some(key) && !revoked.contains(&key));
        let former = former.collect();
        if let Some(stream) = topology.streams.get_mut(id) {
            stream.former_keys = former;
        }
    }
}

/// The ids of one kind of table. Names match in any letter case.
struct Names {
    kind: &'static str,
    /// In the file's order.
    ids: Vec<(String, u32)>,
    entries: BTreeMap<String, usize>,
    unused: u32,
}

impl Names {
    fn assign<'a>(
        kind: &'static str,
        names: impl Iterator<Item = &'a String>,
        known: impl Iterator<Item = (&'a String, u32)>,
        unused: u32,
        limit: usize,
    ) -> Result<Self, Mistake> {
        let known: BTreeMap<_, _> = known.map(|(name, id)| (name.to_lowercase(), id)).collect();
        let mut this = Self { kind, ids: Vec::new(), entries: BTreeMap::new(), unused };
        for (entry, name) in names.enumerate() {
            let fail = Mistake::at(kind, entry);
            validate::name(name).map_err(&fail)?;
            if entry == limit {
                return Err(fail(format!("a topology may have {limit} {kind}s at most")));
            }
            if this.entries.insert(name.to_lowercase(), entry).is_some() {
                return Err(fail(format!("two {kind}s are named {name}")));
            }
            let id = known.get(&name.to_lowercase()).copied().unwrap_or(this.unused);
            this.unused += u32::from(id == this.unused);
            this.ids.push((name.clone(), id));
        }
        Ok(this)
    }

    /// A name's place in the file, and its id.
    fn find(&self, name: &str) -> Result<(usize, u32), String> {
        let entry = self.entries.get(&name.trim().to_lowercase());
        entry
            .map(|&entry| (entry, self.ids[entry].1))
            .ok_or_else(|| format!("no {} is named {name:?}", self.kind))
    }

    fn node_ids(&self, names: &[String]) -> Result<Vec<NodeId>, String> {
        names.iter().map(|name| self.find(name).map(|(_, id)| NodeId(id))).collect()
    }

    fn entries<D, I: Ord, T>(
        &self,
        drafts: &[D],
        id: impl Fn(u32) -> I,
        compile: impl Fn(&D) -> Result<T, String>,
    ) -> Result<BTreeMap<I, T>, Mistake> {
        let entry =
            |(draft, &(_, raw))| Ok((id(raw), compile(draft).map_err(|cause| self.mistake(raw, cause))?));
        drafts.iter().zip(&self.ids).map(entry).collect()
    }

    fn mistake(&self, id: u32, cause: String) -> Mistake {
        let entry = self.ids.iter().position(|&(_, other)| other == id);
        let name = entry.map_or("", |entry| &self.ids[entry].0);
        Mistake::at(self.kind, entry)(format!("{} {name}: {cause}", self.kind))
    }
}
