//! The rule of what is recoverable, on the cases that the second checker is tested on too.

use std::collections::BTreeMap;

use rankcast_topology::text::Text;
use serde::Deserialize;

use super::{Rule, at, breaks, check, clean, cut_near, near};
use crate::{
    records::{Effect, Got, Manifest, Published, Received, Records, micros},
    scenario::{Conditions, DiskState, Flags, Recipe, Scenario},
};

const CASES: &str = include_str!("../../../../../checker/tests/recoverable.toml");
const BATCHES: u64 = 1000;

#[derive(Deserialize)]
struct Cases {
    case: Vec<Case>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Case {
    name: String,
    retention: Option<u32>,
    keep: u32,
    link: Vec<toml::Table>,
    liars: Vec<String>,
    outage: Vec<Outage>,
    starved: BTreeMap<String, f64>,
    starved_until: Option<f64>,
    stall: Option<Stall>,
    late: BTreeMap<String, Vec<Late>>,
    lost: BTreeMap<String, Vec<Vec<u64>>>,
    untold: bool,
    missing: u64,
}

#[derive(Deserialize)]
struct Outage {
    node: String,
    from: f64,
    until: f64,
    #[serde(default)]
    kill: bool,
}

#[derive(Clone, Copy, Deserialize)]
struct Stall {
    from: f64,
    until: f64,
}

#[derive(Deserialize)]
struct Late {
    first: u64,
    last: u64,
    from: f64,
    rate: f64,
}

fn sent(seq: u64) -> f64 {
    (seq as f64 - 0.5) / 10.0
}

impl Case {
    fn scenario(&self) -> Scenario {
        let ends = self.link.iter().flat_map(|link| link["ends"].as_array().unwrap());
        let names: std::collections::BTreeSet<_> = ends.map(|end| end.as_str().unwrap()).collect();
        let mut text = format!("duration = 100\nretention = {}\n", self.retention.unwrap_or(45));
        text += &format!("keep = {}\nkeep_mb = 100000\n", self.keep);
        for name in names {
            let role = match name {
                "src" => "source",
                _ if name.starts_with("sub") => "receiver",
                _ => "relay",
            };
            text += &format!("[[node]]\nname = '{name}'\nrole = '{role}'\n");
            if let Some(Stall { from, until }) = self.stall.filter(|_| name == "sub") {
                text += &format!("slow_readers = [{{ rate = 0, from = {from}, until = {until} }}]\n");
            }
        }
        text.extend(self.link.iter().map(|link| format!("[[link]]\n{link}")));
        text.extend(self.liars.iter().map(|relay| format!("[[liar]]\nrelay = '{relay}'\nrank = 4\n")));
        let text = Text { file: "case".into(), text };
        Recipe::from_text(Some(text), Flags::default()).unwrap().scenario(1).unwrap()
    }

    fn records(&self) -> Records {
        let scenario = self.scenario();
        let manifest =
            Manifest { zero: 0, simulated: false, memory_backed: false, scenario: scenario.clone() };
        let mut records = Records { end: micros(200.0), ..Records::new(manifest) };
        let published = (1..=BATCHES).flat_map(|request| {
            let offered = Published::Offered { request, len: 48_000, hash: request, to: Vec::new() };
            [offered, Published::Acknowledged { request, seq: Some(request) }]
                .map(|line| at(sent(request), line))
        });
        records.published.insert("src".into(), published.collect());
        for (node, &share) in &self.starved {
            records.faults.push(at(0.0, Effect::Processor { node: node.clone(), cpu_share: Some(share) }));
            let relief = |until| at(until, Effect::Processor { node: node.clone(), cpu_share: None });
            records.faults.extend(self.starved_until.map(relief));
        }
        for outage in &self.outage {
            let node = || outage.node.clone();
            let (down, up) = match outage.kill {
                true => {
                    (Effect::Kill { node: node() }, Effect::Start { node: node(), disk: DiskState::Intact })
                }
                false => (Effect::Pause { node: node() }, Effect::Resume { node: node() }),
            };
            records.faults.extend([at(outage.from, down), at(outage.until, up)]);
        }
        records.faults.sort_by_key(|fault| fault.at);
        for node in scenario.nodes.iter().filter(|node| node.takes(&scenario.streams[0])) {
            let lines = records.received.entry(node.name.clone()).or_default();
            for (reader, _) in node.readers() {
                // Beside a reader that stalls, the prompt one loses nothing.
                let loses = reader == node.slow_readers.len();
                let got = self.deliveries(&node.name, loses, scenario.retention.max(self.keep).into());
                let got = got.filter(|(_, got)| !self.untold || matches!(got, Got::Batch { .. }));
                lines.extend(got.map(|(time, got)| at(time, Received { stream: 0, reader, got })));
            }
        }
        records
    }

    fn deliveries(&self, receiver: &str, loses: bool, retention: f64) -> impl Iterator<Item = (f64, Got)> {
        let mut time = 0.0_f64;
        (1..=BATCHES).map(move |seq| {
            let mut lost = self.lost.get(receiver).into_iter().flatten().filter(|_| loses);
            let lost = lost.any(|run| {
                (run[0]..=run[1]).contains(&seq) && (seq - run[0]).is_multiple_of(*run.get(2).unwrap_or(&1))
            });
            time = time.max(sent(seq) + if lost { retention } else { 0.0 } + 0.01);
            for late in self.late.get(receiver).into_iter().flatten() {
                if (late.first..=late.last).contains(&seq) {
                    time = time.max(late.from + (seq - late.first) as f64 / late.rate);
                }
            }
            for outage in
                self.outage.iter().filter(|each| each.node == receiver || !each.node.starts_with("sub"))
            {
                if (outage.from..outage.until).contains(&time) {
                    time = outage.until;
                }
            }
            let batch = Got::Batch { seq, request: seq, len: 48_000, hash: seq, age: None, stale: false };
            (time, if lost { Got::Expired { first: seq, next: seq + 1 } } else { batch })
        })
    }
}

#[test]
fn the_shared_cases_get_their_verdicts() {
    let cases = toml::from_str::<Cases>(CASES).unwrap().case;
    let verdict = |case: &Case| {
        let summary = check(&case.records());
        assert!(summary.broken.keys().all(|&rule| rule == Rule::Missing), "{}\n{summary}", case.name);
        (summary.missing != case.missing).then(|| format!("{}: {}", case.name, summary.missing))
    };
    assert_eq!(cases.iter().filter_map(verdict).collect::<Vec<_>>(), [""; 0]);
}

/// The second checker's links keep one capacity, so this case is not shared.
#[test]
fn a_links_capacity_that_comes_back_is_room_after_three_round_trips_and_no_later() {
    let case = "link = [{ ends = ['src', 'oak'], delay_ms = 999 }, { ends = ['oak', 'sub'] }]\nlost.sub = [[1, 100]]";
    let mut records = toml::from_str::<Case>(case).unwrap().records();
    for (time, capacity) in [(0.0, Some(0.001)), (44.0, None)] {
        let conditions = Conditions { capacity_mbit: [capacity; 2], ..Conditions::default() };
        records
            .faults
            .push(at(time, Effect::Wire { link: "oak--sub".into(), from: "oak".into(), conditions }));
    }
    // Room begins at 50 s, when the first 50 have expired.
    assert_eq!(breaks(&records, &[Rule::Missing]).missing, 50);
}

/// `near` is cut off for 20 s, and gets each batch at the time that `came` gives for its number.
fn lagging(capacity_mbit: Option<f64>, came: impl Fn(f64) -> f64) -> Records {
    let mut records = clean("");
    cut_near(&mut records, 0.0, 20.0);
    for fault in &mut records.faults {
        if let Effect::Wire { from, conditions, .. } = &mut fault.what {
            (*from, conditions.capacity_mbit) = ("a".into(), [capacity_mbit; 2]);
        }
    }
    for line in near(&mut records) {
        if let Got::Batch { seq, age, stale, .. } = &mut line.what.got {
            (line.at, *age, *stale) = (line.at.max(micros(came(*seq as f64))), None, true);
        }
    }
    records
}

#[test]
fn a_lag_must_end_in_half_as_long_again_as_it_could() {
    // After 3 s to react, 20 s are made up in 20 s.
    breaks(&lagging(None, |seq| if seq < 50.0 { 54.0 } else { 0.0 }), &[]);
    breaks(&lagging(None, |seq| if seq < 50.0 { 55.0 } else { 0.0 }), &[Rule::Lagging]);
}

#[test]
fn a_lag_that_comes_back_after_the_last_fault_fails() {
    let relapse = |until| move |seq| if seq == 70.0 { until } else { 21.0 };
    breaks(&lagging(None, relapse(73.9)), &[]);
    breaks(&lagging(None, relapse(74.1)), &[Rule::Lagging]);
}

#[test]
fn a_lag_may_last_only_on_a_link_with_no_room_to_spare() {
    // The stream takes 0.0046 Mbit/s when it is fetched.
    breaks(&lagging(Some(0.0046), |seq| seq + 21.0), &[]);
    breaks(&lagging(Some(0.0092), |seq| seq + 21.0), &[Rule::Lagging]);
}
