//! A scenario's nodes, links and streams: generated, listed, and added where the file leaves them out.

use rankcast_plan::generate::{Counts, generate};
use rankcast_topology::{Resources, Role, draft::Mistake};

use super::{
    Conditions, LinkSpec, NodeSpec, Scenario, StreamSpec, Traffic,
    file::{File, Generate, LinkTable, NodeTable, StreamTable, cpu_share, within},
    recipe::blame,
};

/// With the prompt one, that is as many subscriptions to one stream as a receiver takes.
const MAX_SLOW_READERS: usize = 255;

struct Builder<'a> {
    scenario: &'a mut Scenario,
    links: Conditions,
    keeper_links: Conditions,
    traffic: Traffic,
    /// The links before this one were generated.
    first_listed: usize,
}

pub fn build(file: &File, scenario: &mut Scenario) -> Result<(), Mistake> {
    let links = file.links.over(Conditions::default()).map_err(blame("links", None))?;
    let keeper_links = file.keeper_links.over(links).map_err(blame("keeper_links", None))?;
    let traffic = file.traffic.over(&Traffic::default()).map_err(blame("traffic", None))?;
    let mut builder = Builder { scenario, links, keeper_links, traffic, first_listed: 0 };
    if let Some(counts) = file.generate {
        builder.generate(counts).map_err(blame("generate", None))?;
    }
    let first_node = builder.scenario.nodes.len();
    for (entry, node) in file.node.iter().enumerate() {
        builder.listed_node(node).map_err(blame("node", entry))?;
    }
    for (entry, link) in file.link.iter().enumerate() {
        builder.link(link).map_err(blame("link", entry))?;
    }
    for (entry, stream) in file.stream.iter().enumerate() {
        builder.stream(stream).map_err(blame("stream", entry))?;
    }
    builder.give_sources_streams();
    for index in 0..builder.scenario.streams.len() {
        builder.complete_center(index, 3);
    }
    if file.generate.is_none() {
        builder.add_monitor();
    }
    for (entry, node) in file.node.iter().enumerate() {
        let takes =
            node.takes.as_ref().map(|takes| takes.iter().map(|name| scenario.find_stream(name)).collect());
        scenario.nodes[first_node + entry].takes = takes.transpose().map_err(blame("node", entry))?;
    }
    for node in &mut scenario.nodes {
        node.resources = file.roles.get(&node.role).copied().unwrap_or_default().under(node.resources);
    }
    super::addresses::resolve(file, scenario)
}

impl Builder<'_> {
    fn generate(&mut self, counts: Generate) -> Result<(), String> {
        let counts = Counts {
            sources: within("sources", counts.sources, 1, 64)?,
            standbys: within("standbys", counts.standbys, 0, 4)?,
            relays: within("relays", counts.relays, 1, 4_000)?,
            receivers: within("receivers", counts.receivers, 1, 20_000)?,
            monitors: within("monitors", counts.monitors, 0, 100)?,
        };
        let layout = generate(counts, self.scenario.seed);
        for place in &layout.nodes {
            self.add_node(&place.name, place.role, Some(place.position));
        }
        for ends in &layout.links {
            let [a, b] = ends.map(|end| &layout.nodes[end]);
            self.add_link(&a.name, &b.name, self.usual([a.role, b.role]));
        }
        self.first_listed = self.scenario.links.len();
        for center in layout.streams {
            let traffic = self.traffic.clone();
            let stream = StreamSpec {
                name: center.name,
                sources: center.sources,
                keepers: center.keepers,
                spares: Vec::new(),
                publisher_at: None,
                traffic,
            };
            self.scenario.streams.push(stream);
        }
        Ok(())
    }

    fn usual(&self, roles: [Role; 2]) -> Conditions {
        let inside_a_center = roles.iter().all(|role| matches!(role, Role::Source | Role::Keeper));
        if inside_a_center { self.keeper_links } else { self.links }
    }

    fn node(&self, name: &str) -> &NodeSpec {
        self.scenario.nodes.iter().find(|node| node.name == name).expect("the name has been looked up")
    }

    fn add_node(&mut self, name: &str, role: Role, position: Option<[f32; 2]>) {
        self.scenario.nodes.push(NodeSpec { position, ..NodeSpec::new(name, role) });
    }

    fn listed_node(&mut self, table: &NodeTable) -> Result<(), String> {
        if table.role != Role::Receiver && !table.slow_readers.is_empty() {
            return Err("only a receiver can have `slow_readers`".into());
        }
        within("the number of slow readers", table.slow_readers.len(), 0, MAX_SLOW_READERS)?;
        let slow_readers = table.slow_readers.iter().map(|reader| reader.resolve(self.scenario.duration));
        self.scenario.nodes.push(NodeSpec {
            site: table.site.clone(),
            position: table.position,
            cpu_share: table.cpu_share.map(cpu_share).transpose()?,
            stall_ms: within("stall_ms", table.stall_ms.unwrap_or_default(), 0.0, 2000.0)?,
            store_mb: table.store_mb,
            resources: Resources { cores: table.cores, nic_mbit: table.nic_mbit, memory_mb: table.memory_mb },
            slow_readers: slow_readers.collect::<Result<_, _>>()?,
            ..NodeSpec::new(&table.name, table.role)
        });
        Ok(())
    }

    fn add_link(&mut self, a: &str, b: &str, conditions: Conditions) {
        self.scenario.links.push(LinkSpec {
            name: format!("{a}--{b}"),
            ends: [a.into(), b.into()],
            conditions,
        });
    }

    /// Adds a link. One with no name takes the place of a generated link between the same ends.
    fn link(&mut self, table: &LinkTable) -> Result<(), String> {
        let [a, b] = table.ends.each_ref().map(|end| self.scenario.find_node(end, None));
        let ends = [a?, b?];
        let conditions = table.keys().over(self.usual(ends.each_ref().map(|end| self.node(end).role)))?;
        let same =
            |link: &&mut LinkSpec| table.name.is_none() && ends.iter().all(|end| link.ends.contains(end));
        match self.scenario.links[..self.first_listed].iter_mut().find(same) {
            Some(generated) => (generated.ends, generated.conditions) = (ends, conditions),
            None => {
                let name = table.name.clone().unwrap_or_else(|| ends.join("--"));
                self.scenario.links.push(LinkSpec { name, ends, conditions });
            }
        }
        Ok(())
    }

    /// Adds a stream, or amends the generated one of that name.
    fn stream(&mut self, table: &StreamTable) -> Result<(), String> {
        let find = |names: &[String], role| -> Result<Vec<_>, _> {
            names.iter().map(|name| self.scenario.find_node(name, Some(role))).collect()
        };
        let streams = &self.scenario.streams;
        let index = streams.iter().position(|stream| stream.name.eq_ignore_ascii_case(&table.name));
        let known = index.map(|index| &streams[index]);
        let sources = match (&table.sources, known) {
            (Some(names), _) => find(names, Role::Source)?,
            (None, Some(known)) => known.sources.clone(),
            (None, None) => find(std::slice::from_ref(&table.name), Role::Source).map_err(|cause| {
                format!("{cause}; name the stream after its source, or give it `sources`")
            })?,
        };
        let keepers = match &table.keepers {
            Some(names) => find(names, Role::Keeper)?,
            None => known.map(|known| known.keepers.clone()).unwrap_or_default(),
        };
        if sources.is_empty() || table.keeper_count.is_some_and(|count| count != 3 && count != 5) {
            return Err("a stream needs a source, and a `keeper_count` of 3 or 5".into());
        }
        let name = known.map_or(&table.name, |known| &known.name).clone();
        let count = within("spare_count", table.spare_count.unwrap_or(0), 0, 5)?;
        let spares = (1..=count).map(|number| format!("{name}-spare{number}")).collect();
        let publisher_at = find(table.publisher_at.as_slice(), Role::Source)?.pop();
        if publisher_at.as_ref().is_some_and(|source| !sources.contains(source)) {
            return Err("`publisher_at` must be one of the stream's sources".into());
        }
        let stream = StreamSpec {
            name,
            sources,
            keepers,
            spares,
            publisher_at,
            traffic: table.keys().over(&self.traffic)?,
        };
        let index = index.unwrap_or(streams.len());
        for name in &stream.spares {
            self.add_node(name, Role::Keeper, self.node(&stream.sources[0]).position);
        }
        self.scenario.streams.splice(index..(index + 1).min(self.scenario.streams.len()), [stream]);
        self.complete_center(index, table.keeper_count.unwrap_or(3));
        Ok(())
    }

    /// A source that no stream lists gets one of its own name.
    fn give_sources_streams(&mut self) {
        let listed = |name| self.scenario.streams.iter().any(|stream| stream.sources.contains(name));
        let alone = self.scenario.with_role(Role::Source).filter(|node| !listed(&node.name));
        let stream = |node: &NodeSpec| StreamSpec {
            name: node.name.clone(),
            sources: vec![node.name.clone()],
            keepers: Vec::new(),
            spares: Vec::new(),
            publisher_at: None,
            traffic: self.traffic.clone(),
        };
        let added: Vec<_> = alone.map(stream).collect();
        self.scenario.streams.extend(added);
    }

    /// Adds the keepers that a stream lacks, and the links that its sources and keepers lack.
    fn complete_center(&mut self, index: usize, keepers: usize) {
        let mut stream = self.scenario.streams[index].clone();
        for number in stream.keepers.len() + 1..=keepers {
            let name = format!("{}-keeper{number}", stream.name);
            self.add_node(&name, Role::Keeper, self.node(&stream.sources[0]).position);
            stream.keepers.push(name);
        }
        let members: Vec<_> = stream.sources.iter().chain(&stream.keepers).chain(&stream.spares).collect();
        for (place, &member) in members.iter().enumerate() {
            if self.uplinks(member).is_empty() {
                for (relay, conditions) in self.uplinks(members[0]) {
                    self.add_link(member, &relay, conditions);
                }
            }
            for &peer in members[..place].iter().filter(|_| place >= stream.sources.len()) {
                if !self.scenario.links_of(member).any(|link| link.ends.contains(peer)) {
                    self.add_link(peer, member, self.keeper_links);
                }
            }
        }
        self.scenario.streams[index] = stream;
    }

    /// The relays that a node links to, with the conditions as it sees them.
    fn uplinks(&self, node: &str) -> Vec<(String, Conditions)> {
        let mut uplinks = Vec::<(String, Conditions)>::new();
        for link in self.scenario.links_of(node) {
            let (far, mut conditions) = (link.far_from(node), link.conditions);
            if link.ends[0] != node {
                conditions.capacity_mbit.reverse();
            }
            if self.node(far).role == Role::Relay && uplinks.iter().all(|(known, _)| known != far) {
                uplinks.push((far.clone(), conditions));
            }
        }
        uplinks
    }

    fn add_monitor(&mut self) {
        let relays: Vec<_> = self.scenario.with_role(Role::Relay).map(|relay| relay.name.clone()).collect();
        if self.scenario.with_role(Role::Monitor).next().is_none() && !relays.is_empty() {
            self.add_node("monitor", Role::Monitor, None);
            for relay in relays.iter().step_by((relays.len() - 1).max(1)) {
                self.add_link(relay, "monitor", self.links);
            }
        }
    }
}
