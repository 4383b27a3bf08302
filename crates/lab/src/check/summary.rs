//! A run's outcome in figures.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use rankcast_topology::Role;
use rankcast_wire::{Counter, Event, LinkFault};
use serde::Serialize;
use serde_json::Value;

use super::{Breaches, Judge, Rule, delivery::Tally, lag, ledger::Ledger, naming::Verdicts};
use crate::records::{Effect, HostUse, Micros, Outage, Usage, seconds};

pub(super) const ROLES: [Role; 4] = [Role::Source, Role::Keeper, Role::Relay, Role::Receiver];

/// What `--json` prints. `docs/lab.md` defines each field.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Summary {
    pub ok: bool,
    pub seed: u64,
    pub simulated: bool,
    pub dilation: Option<f64>,
    pub charge: Option<f64>,
    pub late_timer_share: Option<f64>,
    pub void: bool,
    pub memory_backed: bool,
    pub nodes: usize,
    pub offered: u64,
    pub acknowledged: u64,
    pub confirmed: u64,
    pub delivered: u64,
    pub wrong: u64,
    pub out_of_order: u64,
    pub missing: u64,
    pub expired: u64,
    pub corrected: u64,
    pub refused: u64,
    pub short: u64,
    pub repaired: u64,
    pub repaired_share: f64,
    pub rank_t_share: f64,
    pub latency_ms: Latency,
    pub steady_latency_ms: Latency,
    pub p99_by_second_ms: BTreeMap<usize, f64>,
    pub steady_max_by_second_ms: BTreeMap<usize, f64>,
    pub delivered_by_second: BTreeMap<usize, u64>,
    pub final_lag_ms: f64,
    pub acknowledge_ms: Latency,
    pub confirmed_ms: Latency,
    pub takeover_s: Option<f64>,
    pub wire_bytes_per_delivered_byte: f64,
    pub addressed_only_kbit: f64,
    pub cpu_us_per_batch: BTreeMap<Role, f64>,
    pub max_rss_mb: BTreeMap<Role, f64>,
    pub max_cores: BTreeMap<Role, f64>,
    pub max_gbit: BTreeMap<Role, f64>,
    pub total_cores: Option<f64>,
    pub hosts: Vec<HostUse>,
    pub outages: Vec<HostOutage>,
    pub clock_error_ms: Option<f64>,
    pub bare_udp_ms: Latency,
    pub liars: Vec<String>,
    pub spoiled: BTreeMap<String, u64>,
    pub named: Vec<Named>,
    pub honest_named: u64,
    pub bad_links: BTreeSet<BadLink>,
    pub entry_links: BTreeSet<String>,
    pub alarms: BTreeMap<String, u64>,
    pub counters: BTreeMap<String, u64>,
    pub broken: BTreeMap<Rule, Breaches>,
}

/// Percentiles in milliseconds, each for the receiver or the stream where it is worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Latency {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

/// A relay that operators were told had lied.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Named {
    pub relay: String,
    /// Seconds from its 20th spoiled generation, or 0 if it was named sooner.
    pub after_s: f64,
    /// Seconds from its first.
    pub after_first_s: f64,
}

/// When the first host did not hear from another, in seconds of the run.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct HostOutage {
    pub host: usize,
    pub from_s: f64,
    pub until_s: Option<f64>,
}

/// A link that operators were told was faulty.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct BadLink {
    pub link: String,
    pub ends: [String; 2],
    pub kind: LinkFault,
}

impl Latency {
    pub(crate) fn widen(&mut self, spans: &mut [Micros]) {
        spans.sort_unstable();
        let worst =
            [(&mut self.p50, 500), (&mut self.p99, 990), (&mut self.p999, 999), (&mut self.max, 1000)];
        for (worst, per_mille) in worst {
            if let Some(rank) = (spans.len() * per_mille).div_ceil(1000).checked_sub(1) {
                *worst = worst.max(spans[rank] as f64 / 1e3);
            }
        }
    }
}

fn ratio(part: u64, whole: u64) -> f64 {
    if whole == 0 { 0.0 } else { part as f64 / whole as f64 }
}

fn count(usage: &[Usage], counter: Counter) -> u64 {
    usage.iter().filter_map(|usage| usage.counters.get(counter.name())).sum()
}

impl Summary {
    pub(super) fn new(
        mut judge: Judge,
        ledgers: &[Ledger],
        tallies: BTreeMap<&str, Tally>,
        verdicts: Verdicts,
    ) -> Self {
        let manifest = &judge.records.manifest;
        let breaches = |rule| judge.broken.get(&rule).map_or(0, |breaches| breaches.count);
        let mut summary = Self {
            seed: manifest.scenario.seed,
            simulated: manifest.simulated,
            memory_backed: manifest.memory_backed,
            nodes: judge.records.usage.len(),
            wrong: breaches(Rule::Wrong),
            out_of_order: breaches(Rule::OutOfOrder),
            missing: breaches(Rule::Missing),
            honest_named: breaches(Rule::HonestNamed),
            liars: verdicts.spoiled.keys().cloned().collect(),
            spoiled: verdicts.spoiled,
            named: verdicts.named,
            ..Self::default()
        };
        summary.add_publishers(&judge, ledgers);
        summary.add_receivers(&judge, tallies);
        summary.final_lag_ms = lag::at_end(&judge, ledgers) as f64 / 1e3;
        summary.delivered_by_second = lag::delivered_by_second(&judge);
        summary.add_usage(&judge);
        summary.add_dilation(&judge);
        summary.add_hosts(&judge);
        summary.add_reports(&judge);
        summary.judge_expectations(&mut judge);
        Self { ok: judge.broken.is_empty(), broken: judge.broken, ..summary }
    }

    fn add_publishers(&mut self, judge: &Judge, ledgers: &[Ledger]) {
        for (ledger, stream) in ledgers.iter().zip(&judge.scenario().streams) {
            let acknowledged =
                || ledger.offers.values().filter_map(|offer| Some((offer.due, offer.acknowledged?)));
            let mut waits: Vec<_> = acknowledged().map(|(due, at)| at - due).collect();
            self.offered += ledger.offers.len() as u64;
            self.acknowledged += waits.len() as u64;
            self.acknowledge_ms.widen(&mut waits);
            // One that is never confirmed counts until the run's end, so that the figure cannot gain by it.
            let asked =
                ledger.offers.values().filter(|offer| stream.traffic.confirm && offer.acknowledged.is_some());
            self.confirmed += asked.clone().filter(|offer| offer.confirmed.is_some()).count() as u64;
            self.confirmed_ms.widen(&mut Vec::from_iter(
                asked.map(|it| it.confirmed.unwrap_or(judge.records.end) - it.due),
            ));
            for fault in &judge.records.faults {
                if matches!(&fault.what, Effect::Takeover { node } if stream.sources.contains(node)) {
                    let first = acknowledged().find(|&(due, _)| due >= fault.at);
                    let wait = seconds(first.map_or(judge.records.end, |(_, at)| at) - fault.at);
                    self.takeover_s = Some(wait.max(self.takeover_s.unwrap_or(0.0)));
                }
            }
        }
    }

    fn add_receivers(&mut self, judge: &Judge, tallies: BTreeMap<&str, Tally>) {
        let (records, mut bytes) = (judge.records, 0);
        for (receiver, mut tally) in tallies {
            self.delivered += tally.delivered;
            self.expired += tally.expired;
            bytes += tally.bytes;
            let mut streams = judge.timeline.connected.iter().filter_map(|stream| stream.get(receiver));
            let is_steady = streams.all(|connected| connected.covers(records.manifest.zero, records.end));
            for (&second, latencies) in &mut tally.latencies {
                let (worst, mut latency) =
                    (self.p99_by_second_ms.entry(second).or_default(), Latency::default());
                latency.widen(latencies);
                *worst = worst.max(latency.p99);
                if is_steady {
                    let slowest = self.steady_max_by_second_ms.entry(second).or_default();
                    *slowest = slowest.max(latency.max);
                }
            }
            let mut latencies: Vec<_> = tally.latencies.into_values().flatten().collect();
            self.latency_ms.widen(&mut latencies);
            if is_steady {
                self.steady_latency_ms.widen(&mut latencies);
            }
            let usage = records.usage.get(receiver).map_or(&[][..], Vec::as_slice);
            self.corrected += count(usage, Counter::Corrected);
            self.refused += count(usage, Counter::Refused);
            self.short += count(usage, Counter::Short);
            self.repaired += count(usage, Counter::Repaired);
            let share = ratio(count(usage, Counter::CorrectedAtT), count(usage, Counter::Receptions));
            self.rank_t_share = self.rank_t_share.max(share);
        }
        self.repaired_share = ratio(self.repaired, self.delivered);
        let mut wire = BTreeMap::<&str, u64>::new();
        for (node, usage) in &records.usage {
            for (link, bytes) in usage.iter().flat_map(|usage| &usage.sent_bytes) {
                let far = judge.links.get(link.as_str()).map(|link| link.far_from(node).as_str());
                if let Some(receiver) = far.filter(|far| judge.roles.get(far) == Some(&Role::Receiver)) {
                    *wire.entry(receiver).or_default() += bytes;
                }
            }
        }
        self.wire_bytes_per_delivered_byte = ratio(wire.values().sum(), bytes);
        let narrow = judge.scenario().nodes.iter().filter(|node| node.addressed_only);
        let most = narrow.filter_map(|node| wire.get(node.name.as_str())).max().copied().unwrap_or(0);
        self.addressed_only_kbit = most as f64 / 125.0 / judge.scenario().duration;
    }

    /// The batches that went through a node, live or by repair. One that came both ways counts once.
    fn handled(&self, role: Role, usage: &[Usage]) -> u64 {
        let live = count(usage, Counter::Handled);
        let fetched = count(usage, Counter::Requested).saturating_sub(count(usage, Counter::Cancelled));
        live.max(match role {
            Role::Receiver => count(usage, Counter::Timed),
            Role::Relay => (live + fetched).min(self.acknowledged),
            _ => 0,
        })
    }

    fn add_usage(&mut self, judge: &Judge) {
        let all = &judge.records.usage;
        for role in ROLES {
            let nodes = all.iter().filter(|(node, _)| judge.roles.get(node.as_str()) == Some(&role));
            let nodes: Vec<_> = nodes.map(|(_, usage)| usage).collect();
            let each = nodes.iter().map(|usage| (usage, self.handled(role, usage))).filter(|each| each.1 > 0);
            let (cpu, handled) = each.fold((0, 0), |(cpu, all), (usage, handled)| {
                (cpu + usage.iter().map(|run| run.cpu_us).sum::<u64>(), all + handled)
            });
            self.cpu_us_per_batch.insert(role, ratio(cpu, handled));
            let peak = nodes.into_iter().flatten().map(|usage| usage.max_rss_bytes).max();
            self.max_rss_mb.insert(role, ratio(peak.unwrap_or(0), 1_000_000));
        }
        for (name, total) in all.values().flatten().flat_map(|usage| &usage.counters) {
            *self.counters.entry(name.clone()).or_default() += total;
        }
    }

    /// A latency runs from one host's clock to another's, so it is off by the two worst errors at most.
    fn add_hosts(&mut self, judge: &Judge) {
        let hosts = &judge.records.hosts;
        self.hosts = hosts.iter().map(|host| host.used.clone()).collect();
        let time = |at| seconds(at - judge.records.manifest.zero);
        let outage =
            |it: &Outage| HostOutage { host: it.host, from_s: time(it.from), until_s: it.until.map(time) };
        self.outages = judge.records.outages.iter().map(outage).collect();
        let errors: Option<BinaryHeap<_>> = hosts.iter().map(|host| host.clock_error).collect();
        self.clock_error_ms =
            errors.map(|mut all| (0..2).filter_map(|_| all.pop()).sum::<Micros>() as f64 / 1e3);
        self.bare_udp_ms.widen(&mut Vec::from_iter(hosts.iter().flat_map(|host| host.probes.iter())));
    }

    fn add_reports(&mut self, judge: &Judge) {
        let output = || judge.operator_output().filter(|&(_, at, _)| at <= judge.records.end);
        for (_, _, event) in output() {
            match event.clone() {
                Event::BadLink { link, ends, kind } => {
                    self.bad_links.insert(BadLink { link, ends, kind });
                }
                Event::Alarm { kind, .. } => *self.alarms.entry(kind).or_default() += 1,
                _ => {}
            }
        }
        // A monitor narrows what single receivers suspect, so its last word on a stream stands for theirs.
        let (mut narrowed, mut suspected) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for (node, _, event) in output() {
            match (judge.roles.get(node), event) {
                (Some(Role::Monitor), Event::EntryLinks { stream, links }) => {
                    narrowed.insert(stream, links.clone());
                }
                (_, Event::EntryLinks { stream, links }) => {
                    suspected.entry(stream).or_default().extend(links.iter().cloned());
                }
                _ => {}
            }
        }
        suspected.append(&mut narrowed);
        self.entry_links = suspected.into_values().flatten().collect();
    }

    /// The figure at a dotted path such as `latency_ms.p99`. A list counts as its length.
    pub fn figure(&self, path: &str) -> Option<f64> {
        let all = serde_json::to_value(self).ok()?;
        let (field, key) = path.split_once('.').map_or((path, None), |(field, key)| (field, Some(key)));
        let open_ended = ["spoiled", "alarms", "counters"].contains(&field);
        match (all.get(field)?, key) {
            (Value::Array(items), None) => Some(items.len() as f64),
            (Value::Object(map), Some(key)) => {
                map.get(key).and_then(Value::as_f64).or(open_ended.then_some(0.0))
            }
            (Value::Null, None) => Some(f64::NAN),
            (value, None) => value.as_f64(),
            _ if field == "named" => {
                let each = all[field].as_array()?.iter().filter_map(|named| named.get(key?)?.as_f64());
                key.filter(|key| key.starts_with("after_")).map(|_| each.fold(f64::NAN, f64::max))
            }
            _ => None,
        }
    }

    /// Whether [`Self::figure`] knows this path.
    pub fn has_figure(path: &str) -> bool {
        let zeros = || ROLES.into_iter().map(|role| (role, 0.0)).collect();
        let second = path.split_once('.').and_then(|(_, second)| second.parse().ok());
        let delivered_by_second = second.map(|second| (second, 0)).into_iter().collect();
        let p99_by_second_ms: BTreeMap<_, _> = second.map(|second| (second, 0.0)).into_iter().collect();
        Self {
            cpu_us_per_batch: zeros(),
            max_rss_mb: zeros(),
            max_cores: zeros(),
            max_gbit: zeros(),
            steady_max_by_second_ms: p99_by_second_ms.clone(),
            p99_by_second_ms,
            delivered_by_second,
            ..Self::default()
        }
        .figure(path)
        .is_some()
    }

    fn judge_expectations(&self, judge: &mut Judge) {
        for (path, bounds) in &judge.scenario().expect {
            let figure = self.figure(path).unwrap_or(f64::NAN);
            if !(bounds.min.is_none_or(|min| figure >= min) && bounds.max.is_none_or(|max| figure <= max)) {
                judge.fail(Rule::Unexpected, || format!("{path} is {figure}, and should be {bounds}"));
            }
        }
    }
}
