//! From a file and flags to a scenario.

use anyhow::{Result, anyhow};
use rankcast_topology::{
    DeploymentId, Draft, Role, SecretKey,
    draft::Mistake,
    text::{self, Text},
};

use super::{
    Conditions, Flags, Liar, LieKind, LinkSpec, Rank, Scenario, Traffic, chaos, faults,
    file::{File, MAX_RATE, MAX_SECONDS, within},
    hosts, mesh,
    placement::Placer,
};
use crate::{check::Summary, deployment::Deployment};

/// A file and flags. With a seed, they make a [`Scenario`].
#[derive(Clone, Debug)]
pub struct Recipe {
    text: Option<Text>,
    file: File,
    flags: Flags,
}

/// Blames a top-level key, or one of its tables.
pub(super) fn blame(key: &'static str, entry: impl Into<Option<usize>>) -> impl Fn(String) -> Mistake {
    let entry = entry.into();
    move |cause| Mistake { key, entry, cause }
}

impl Recipe {
    /// Reads the file that the flags name, if any.
    pub fn new(flags: Flags) -> Result<Self> {
        let text = flags.scenario.as_deref().map(text::read).transpose()?;
        Self::from_text(text, flags)
    }

    /// Takes a file's text.
    pub fn from_text(text: Option<Text>, flags: Flags) -> Result<Self> {
        let file = text.as_ref().map(text::parse).transpose()?.unwrap_or_default();
        Ok(Self { text, file, flags })
    }

    /// The seed that the flags or the file ask for.
    pub fn seed(&self) -> u64 {
        self.flags.seed.or(self.file.seed).unwrap_or(1)
    }

    /// Makes every choice that is left, from `seed`.
    pub fn scenario(&self, seed: u64) -> Result<Scenario> {
        if let Some(kind) = self.flags.campaign {
            let mut flags = self.flags.clone();
            flags.campaign = None;
            return Self::from_text(Some(kind.draw(seed)), flags)?.scenario(seed);
        }
        let mut file = if self.flags.random { chaos::random_file(seed) } else { self.file.clone() };
        self.flags.amend(&mut file).map_err(|cause| anyhow!(cause))?;
        self.flags.conditions().over(Conditions::default()).map_err(|cause| anyhow!(cause))?;
        self.flags.traffic().over(&Traffic::default()).map_err(|cause| anyhow!(cause))?;
        self.resolve(&file, seed).map_err(|mistake| match &self.text {
            Some(text) => mistake.locate(text).into(),
            None => mistake.into(),
        })
    }

    fn resolve(&self, file: &File, seed: u64) -> Result<Scenario, Mistake> {
        let mut scenario = settings(file, seed)?;
        mesh::build(file, &mut scenario)?;
        for link in &mut scenario.links {
            link.conditions = self.flags.conditions().over(link.conditions).map_err(blame("links", None))?;
        }
        for stream in &mut scenario.streams {
            stream.traffic = self.flags.traffic().over(&stream.traffic).map_err(blame("traffic", None))?;
            let scale = self.flags.scale.unwrap_or(1.0);
            stream.traffic.declared_rate =
                stream.traffic.declared_rate.map(|rate| (f64::from(rate) * scale).ceil() as u32);
            for rate in &mut stream.traffic.rates {
                *rate = within("the scaled rate", *rate * scale, 0.0, MAX_RATE)
                    .map_err(blame("traffic", None))?;
            }
        }
        let mut placer = placer_for(&scenario, file)?;
        for (entry, table) in file.liar.iter().enumerate() {
            let liar = placer.liar(table, &file.liar, &scenario).map_err(blame("liar", entry))?;
            scenario.liars.push(liar);
        }
        if expose_a_receiver(&mut scenario, file, &placer) {
            placer = placer_for(&scenario, file)?;
        }
        scenario.hosts = hosts::place(file.hosts, &scenario, &placer).map_err(blame("hosts", None))?;
        for (entry, table) in file.fault.iter().enumerate() {
            faults::add(table, &mut scenario, &placer).map_err(blame("fault", entry))?;
        }
        if file.chaos {
            chaos::add_faults(&mut scenario);
        }
        if self.flags.random {
            chaos::vary(&mut scenario);
        }
        Ok(scenario)
    }
}

fn placer_for(scenario: &Scenario, file: &File) -> Result<Placer, Mistake> {
    let deployment = Deployment::on_loopback(scenario, 1).map_err(|cause| in_file(cause, scenario, file))?;
    Ok(Placer::new(deployment.mesh().clone()))
}

/// A lasting attack within t is there to load a decoder. If the mesh and the liar's place are the lab's own,
/// and no receiver meets the liar in every stream, this makes it the only uplink of one, and says so.
fn expose_a_receiver(scenario: &mut Scenario, file: &File, placer: &Placer) -> bool {
    let [Liar { relay, kind: LieKind::Error, rank: Rank::Of(rank), .. }] = &scenario.liars[..] else {
        return false;
    };
    let left_to_the_lab = file.node.is_empty() && file.link.is_empty() && file.liar[0].relay.is_none();
    if !left_to_the_lab || scenario.quarantine || *rank > scenario.t {
        return false;
    }
    let Some(receiver) = placer.partly_exposed(relay, *rank) else { return false };
    let Some(&LinkSpec { conditions, .. }) = scenario.links_of(&receiver).next() else { return false };
    scenario.links.retain(|link| !link.ends.contains(&receiver));
    let ends = [relay.clone(), receiver];
    scenario.links.push(LinkSpec { name: ends.join("--"), ends, conditions });
    true
}

/// A scenario with the file's settings, and no mesh yet.
fn settings(file: &File, seed: u64) -> Result<Scenario, Mistake> {
    if let Some(path) = file.expect.keys().find(|path| !Summary::has_figure(path)) {
        return Err(blame("expect", None)(format!("the summary has no figure `{path}`")));
    }
    let defaults = Draft::new(DeploymentId([0; 16]), SecretKey::from_seed(&[0; 32]).public());
    let duration = within("duration", file.duration.unwrap_or(5.0), 0.001, MAX_SECONDS);
    Ok(Scenario {
        seed,
        duration: duration.map_err(blame("duration", None))?,
        k: file.k,
        t: file.t.unwrap_or(defaults.t),
        plan: file.plan.unwrap_or(defaults.plan),
        quarantine: file.quarantine.unwrap_or(defaults.quarantine),
        retention: file.retention.unwrap_or(defaults.retention_s),
        keep: file.keep.unwrap_or(0),
        keep_mb: file.keep_mb,
        within_ms: file.within_ms,
        sealed: file.sealed,
        failover: file.failover.unwrap_or_default(),
        real_links: file.real_links,
        nodes: Vec::new(),
        hosts: None,
        links: Vec::new(),
        streams: Vec::new(),
        faults: Vec::new(),
        liars: Vec::new(),
        expect: file.expect.clone(),
    })
}

/// Points a mistake in the topology at the table of the file that caused it.
fn in_file(mistake: Mistake, scenario: &Scenario, file: &File) -> Mistake {
    let entry = mistake.entry.and_then(|entry| match mistake.key {
        "node" => file.node.iter().rposition(|node| node.name == scenario.nodes[entry].name),
        "link" => file.link.iter().rposition(|link| link.ends == scenario.links[entry].ends),
        _ => file.stream.iter().rposition(|stream| stream.name == scenario.streams[entry].name),
    });
    let key = match mistake.key {
        "retention_s" => "retention",
        "link" if entry.is_none() => "links",
        "node" if entry.is_none() && !file.roles.is_empty() => "roles",
        key => key,
    };
    Mistake { key, entry, ..mistake }
}

impl Scenario {
    /// A node's name as the scenario spells it, if it has this role or no role is asked for.
    pub(super) fn find_node(&self, name: &str, role: Option<Role>) -> Result<String, String> {
        let node = self.nodes.iter().find(|node| node.name.eq_ignore_ascii_case(name.trim()));
        match (node.ok_or_else(|| format!("no node is named {name:?}"))?, role) {
            (node, Some(role)) if node.role != role => {
                Err(format!("{name} is a {:?}, not a {role:?}", node.role).to_lowercase())
            }
            (node, _) => Ok(node.name.clone()),
        }
    }

    /// A stream's name as the scenario spells it.
    pub(super) fn find_stream(&self, name: &str) -> Result<String, String> {
        let stream = self.streams.iter().find(|stream| stream.name.eq_ignore_ascii_case(name.trim()));
        stream.map(|stream| stream.name.clone()).ok_or_else(|| format!("no stream is named {name:?}"))
    }
}
