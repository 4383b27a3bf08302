//! The flags that describe a scenario, or amend a file's.

use std::path::PathBuf;

use rankcast_topology::{PlanKind, draft::Capacity};

use super::{
    CampaignKind,
    file::{ConditionKeys, File, LiarTable, NumberOrWord, Several, TrafficKeys, within},
};

/// What to run.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(allow_negative_numbers = true)]
pub struct Flags {
    /// A scenario file. Flags override what it says. Without one, they generate a mesh
    pub scenario: Option<PathBuf>,
    /// Control centers, each with three keepers [default: 1]
    #[arg(long, value_name = "N")]
    sources: Option<usize>,
    /// Standbys for each source [default: 0]
    #[arg(long, value_name = "N")]
    standbys: Option<usize>,
    /// Relays [default: 6]
    #[arg(long, value_name = "N")]
    relays: Option<usize>,
    /// Receivers [default: 8]
    #[arg(long, value_name = "N")]
    receivers: Option<usize>,
    /// Monitors [default: 1]
    #[arg(long, value_name = "N")]
    monitors: Option<usize>,
    /// Batches a second for each source [default: 20]
    #[arg(long, value_name = "R")]
    rate: Option<f64>,
    /// Multiply every stream's rates by this [default: 1]
    #[arg(long, value_name = "FACTOR")]
    pub scale: Option<f64>,
    /// The size of a batch [default: 48000]
    #[arg(long, value_name = "BYTES")]
    size: Option<u32>,
    /// How long to offer load [default: 5]
    #[arg(long, value_name = "SECONDS")]
    duration: Option<f64>,
    /// The share of datagrams that every link loses [default: 0]
    #[arg(long, value_name = "P")]
    loss: Option<f64>,
    /// The share of datagrams in which every link flips a bit [default: 0]
    #[arg(long, value_name = "P")]
    corruption: Option<f64>,
    /// Every link's one-way delay [default: 1]
    #[arg(long, value_name = "MS")]
    delay: Option<f64>,
    /// Every link's capacity each way [default: uncapped]
    #[arg(long, value_name = "MBIT")]
    capacity: Option<f64>,
    /// Every link's MTU [default: 1500]
    #[arg(long, value_name = "BYTES")]
    mtu: Option<u16>,
    /// Declare the links' conditions, and leave it to the real network to impose them
    // Off by default: see `File::real_links`.
    #[arg(long)]
    real_links: bool,
    /// The topology's `plan`, which has no effect
    #[arg(long, hide = true, value_parser = ["lean", "n-1"], ignore_case = true)]
    plan: Option<String>,
    /// The highest error rank that decoding corrects [default: 4]
    #[arg(long = "t", value_name = "T")]
    t: Option<u8>,
    /// How long after its acknowledgement a batch expires [default: 45]
    #[arg(long, value_name = "SECONDS")]
    retention: Option<u32>,
    /// How long keepers hold it if they have room. Deployments have 600 [default: the retention time]
    // Off by default, as it would hide slow repair. See journal/keeping.md.
    #[arg(long, value_name = "SECONDS")]
    keep: Option<u32>,
    /// Relays that add errors, placed near the sources [default: 0]
    #[arg(long, value_name = "N")]
    liars: Option<usize>,
    /// The rank of their errors, or `unlimited` [default: t]
    #[arg(long, value_name = "R")]
    liar_rank: Option<String>,
    /// The share of the generations that a liar forwards in which it lies [default: 0.4]
    #[arg(long, value_name = "SHARE")]
    taint: Option<f64>,
    /// Keep using relays that have been named
    // On, a liar stays in the plans, so decoding is tried for the whole run. Off by default, as deployments
    // avoid named relays. Turn it on to time the decoder or to test inquiries. See journal/baselines.md.
    #[arg(long)]
    no_quarantine: bool,
    /// Every stream's within_ms [default: 50]
    #[arg(long, value_name = "MS")]
    within_ms: Option<u32>,
    /// Add kills, pauses, restarts and partitions of every role, within what the promises cover
    // Off by default: see `File::chaos`.
    #[arg(long)]
    chaos: bool,
    /// Draw a small mesh with its traffic, faults, liars and key rotations from the seed
    // On, each seed tries another mesh: the first 1,000 seeds failed 29 times, on one bug. Off by default, as
    // a run is usually of a mesh that was asked for. Turn it on to look for bugs. See journal/lab.md.
    #[arg(long, conflicts_with = "scenario")]
    pub random: bool,
    /// Draw the scenario from the seed, as `lab draw` prints it
    // On, each seed tries another scenario of that kind, with faults that `--random` is too short for. Off by
    // default, as a long seed takes 10 to 12 core-seconds. Turn it on after a change to repair or to links.
    // See journal/simulator.md.
    #[arg(long, value_name = "KIND", ignore_case = true, conflicts_with_all = ["scenario", "random"])]
    pub campaign: Option<CampaignKind>,
    /// Every random choice follows from it [default: 1]
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
    /// How many hosts share the nodes.
    #[arg(skip)]
    pub host_count: Option<usize>,
}

impl Flags {
    /// Puts these flags in place of a file's settings, but for links and traffic.
    pub(super) fn amend(&self, file: &mut File) -> Result<(), String> {
        let counts = [self.sources, self.standbys, self.relays, self.receivers, self.monitors];
        if file.node.is_empty() {
            file.generate.get_or_insert_default();
        }
        if let Some(mesh) = &mut file.generate {
            let fields = [
                &mut mesh.sources,
                &mut mesh.standbys,
                &mut mesh.relays,
                &mut mesh.receivers,
                &mut mesh.monitors,
            ];
            fields.into_iter().zip(counts).for_each(|(field, count)| *field = count.unwrap_or(*field));
        } else if counts.iter().any(Option::is_some) {
            return Err("the scenario lists its nodes, so flags cannot say how many there are".into());
        }
        let plan =
            |word: &String| if word == "n-1" || word == "N-1" { PlanKind::NMinusOne } else { PlanKind::Lean };
        file.plan = self.plan.as_ref().map(plan).or(file.plan);
        file.duration = self.duration.or(file.duration);
        file.hosts.count = self.host_count.or(file.hosts.count);
        file.t = self.t.or(file.t);
        file.keep = self.keep.or(file.keep);
        file.retention = self.retention.or(file.retention);
        file.quarantine = if self.no_quarantine { Some(false) } else { file.quarantine };
        file.within_ms = self.within_ms.or(file.within_ms);
        file.chaos |= self.chaos;
        file.real_links |= self.real_links;
        self.amend_liars(&mut file.liar)
    }

    fn amend_liars(&self, liars: &mut Vec<LiarTable>) -> Result<(), String> {
        if let Some(count) = self.liars {
            *liars = vec![LiarTable::default(); within("--liars", count, 0, 1000)?];
        }
        let rank = |text: &String| {
            text.parse().map_or_else(|_| NumberOrWord::Word(text.clone()), NumberOrWord::Number)
        };
        let taint = self.taint.map(|taint| within("--taint", taint, 0.0, 1.0)).transpose()?;
        for liar in liars {
            liar.rank = self.liar_rank.as_ref().map(rank).or(liar.rank.take());
            if taint.is_some() {
                (liar.share, liar.count) = (taint, None);
            }
        }
        Ok(())
    }

    pub(super) fn conditions(&self) -> ConditionKeys {
        ConditionKeys {
            delay_ms: self.delay,
            capacity_mbit: self.capacity.map(Capacity::Both),
            mtu: self.mtu,
            loss: self.loss,
            corruption: self.corruption,
            ..ConditionKeys::default()
        }
    }

    pub(super) fn traffic(&self) -> TrafficKeys {
        TrafficKeys { rate: self.rate.map(Several::One), size: self.size, ..TrafficKeys::default() }
    }
}
