//! Faults, liars and whole scenarios drawn from a seed.

use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use rankcast_topology::{PlanKind, Role};

use super::{
    Action, Arrivals, Conditions, DiskState, Fault, LieKind, Scenario, SizeBand,
    file::{ConditionKeys, File, Generate, LiarTable, NumberOrWord, Several, TrafficKeys},
};
use crate::seeded;

const ROLES: [Role; 5] = [Role::Relay, Role::Source, Role::Keeper, Role::Receiver, Role::Monitor];
/// The mean seconds between faults.
const GAP: f64 = 0.8;

fn pick<T: Clone>(rng: &mut ChaCha8Rng, items: &[T]) -> T {
    items.choose(rng).expect("there is something to pick from").clone()
}

fn names(scenario: &Scenario, role: Role) -> Vec<String> {
    scenario.with_role(role).map(|node| node.name.clone()).collect()
}

fn fault(at: f64, action: Action) -> Fault {
    Fault { at, trigger: None, after: 0.0, action }
}

/// Adds overlapping faults that take the roles in turn. Each is undone well within the retention
/// time, and only one keeper of a stream ever loses what it has synced.
pub fn add_faults(scenario: &mut Scenario) {
    let rng = &mut seeded::rng(scenario.seed, "chaos", "");
    let frail: Vec<_> = scenario.streams.iter().map(|stream| pick(rng, &stream.keepers)).collect();
    let longest = (scenario.duration / 3.0).min(f64::from(scenario.retention) / 10.0);
    let first = rng.random_range(0..ROLES.len());
    for turn in 0..((scenario.duration / GAP) as usize).max(ROLES.len()) {
        let Some(node) = names(scenario, ROLES[(first + turn) % ROLES.len()]).choose(rng).cloned() else {
            continue;
        };
        let at = scenario.duration * rng.random_range(0.05..0.9);
        let lasts = longest * rng.random::<f64>().powi(2);
        let heal = Action::Heal { fault: scenario.faults.len() };
        let nodes = vec![node.clone()];
        let (action, undo) = match rng.random_range(0..10) {
            0..4 => {
                let lost = [DiskState::Intact, DiskState::Empty, DiskState::AsOf(at * rng.random::<f64>())];
                let durable = scenario.streams.iter().any(|stream| stream.keepers.contains(&node))
                    && !frail.contains(&node);
                let disk = if durable { DiskState::Intact } else { pick(rng, &lost) };
                (Action::Kill { nodes: nodes.clone() }, Action::Restart { nodes, disk })
            }
            4..6 => (Action::Pause { nodes: nodes.clone() }, Action::Resume { nodes }),
            6..8 => (partition(rng, scenario, node), heal),
            8 => (degrade(rng, scenario, &node), heal),
            _ => {
                let seconds = rng.random_range(-3600.0..3600.0);
                (
                    Action::ClockStep { nodes: nodes.clone(), seconds },
                    Action::ClockStep { nodes, seconds: -seconds },
                )
            }
        };
        scenario.faults.extend([fault(at, action), fault(at + lasts, undo)]);
    }
    for (stream, frail) in frail.iter().enumerate() {
        if rng.random_bool(0.5) {
            strand(rng, scenario, stream, frail);
        }
    }
}

/// Leaves a stream's newest batches on as few disks as it can, and then cuts the power of its source
/// and some keepers. One loses its disk. Faults that are drawn one by one almost never line up so.
fn strand(rng: &mut ChaCha8Rng, scenario: &mut Scenario, stream: usize, frail: &String) {
    let (source, keepers) = (scenario.streams[stream].sources[0].clone(), &scenario.streams[stream].keepers);
    let mut behind: Vec<_> = keepers.iter().filter(|&keeper| keeper != frail).cloned().collect();
    let ahead: Vec<_> = behind.drain(..rng.random_range(0..behind.len())).collect();
    let mut intact = vec![source.clone()];
    intact.extend(ahead.iter().chain(&behind).filter(|_| rng.random_bool(0.4)).cloned());
    let near = [&[source, frail.clone()], &ahead[..]].concat();
    let (at, first) = (scenario.duration * rng.random_range(0.1..0.6), scenario.faults.len());
    let (cut, back) = (at + rng.random_range(0.1..0.5), rng.random_range(0.05..0.3));
    scenario.faults.extend([
        fault(at, Action::Partition { nodes: near, others: behind, one_way: false }),
        fault(cut, Action::Kill { nodes: [&intact[..], std::slice::from_ref(frail)].concat() }),
        fault(cut, Action::Partition { nodes: ahead, others: Vec::new(), one_way: false }),
        fault(cut + back, Action::Heal { fault: first }),
        fault(cut + back, Action::Restart { nodes: vec![frail.clone()], disk: DiskState::Empty }),
        fault(cut + back, Action::Restart { nodes: intact, disk: DiskState::Intact }),
        fault(cut + back + rng.random_range(0.2..1.0), Action::Heal { fault: first + 2 }),
    ]);
}

/// Cuts off a node, alone or with its neighbours.
fn partition(rng: &mut ChaCha8Rng, scenario: &Scenario, node: String) -> Action {
    let share = pick(rng, &[0.0, 0.7]);
    let neighbours = scenario.links_of(&node).map(|link| link.far_from(&node).clone());
    let mut nodes: Vec<_> = neighbours.filter(|_| rng.random_bool(share)).collect();
    nodes.push(node);
    Action::Partition { nodes, others: Vec::new(), one_way: rng.random_bool(0.3) }
}

fn degrade(rng: &mut ChaCha8Rng, scenario: &Scenario, node: &str) -> Action {
    let (loss, burst, jitter_ms) =
        (rng.random_range(0.02..0.2), rng.random_range(1.0..6.0), pick(rng, &[0.0, 5.0]));
    let worse = |link: &super::LinkSpec| {
        (link.name.clone(), Conditions { loss, burst, jitter_ms, ..link.conditions })
    };
    Action::Degrade { links: scenario.links_of(node).map(worse).collect() }
}

/// A small mesh with short batches, which the simulator runs in a fraction of a second.
pub(super) fn random_file(seed: u64) -> File {
    let rng = &mut seeded::rng(seed, "random file", "");
    let generate = Generate {
        sources: pick(rng, &[1, 1, 2]),
        standbys: pick(rng, &[0, 0, 1]),
        relays: rng.random_range(3..8),
        receivers: rng.random_range(2..6),
        monitors: 1,
    };
    let traffic = TrafficKeys {
        rate: Some(Several::One(rng.random_range(12.0..30.0) / generate.sources as f64)),
        arrivals: Some(pick(rng, &[Arrivals::Even, Arrivals::Poisson, Arrivals::Clumped])),
        sizes: Some(vec![
            SizeBand { min: 1, max: 100, weight: 1.0 },
            SizeBand { min: 100, max: 3000, weight: 3.0 },
        ]),
        valid_for_ms: rng.random_bool(0.5).then_some(500),
        confirm: None,
        clump: Some(4),
        ..TrafficKeys::default()
    };
    let links = ConditionKeys {
        delay_ms: Some(pick(rng, &[0.2, 1.0, 5.0])),
        jitter_ms: Some(pick(rng, &[0.0, 0.0, 1.0])),
        loss: Some(pick(rng, &[0.0, 0.01, 0.01, 0.03])),
        burst: Some(pick(rng, &[1.0, 1.0, 3.0])),
        corruption: Some(pick(rng, &[0.0, 0.0, 0.01])),
        ..ConditionKeys::default()
    };
    File {
        duration: Some(4.0),
        plan: Some(pick(rng, &[PlanKind::Lean, PlanKind::NMinusOne])),
        quarantine: Some(rng.random_bool(0.7)),
        chaos: rng.random_bool(0.85),
        liar: (0..pick(rng, &[0, 1, 1, 2])).map(|_| random_liar(rng)).collect(),
        generate: Some(generate),
        links,
        traffic,
        ..File::default()
    }
}

fn random_liar(rng: &mut ChaCha8Rng) -> LiarTable {
    use LieKind::*;
    let kinds = [
        Error,
        Error,
        Error,
        FlipBit,
        Coefficients,
        Forge,
        Replay,
        Malformed,
        Repair,
        FalseBytes,
        NoStatement,
        pick(rng, &LieKind::UNVOUCHED),
        Delay,
        Drop,
    ];
    let from = rng.random_range(0.0..1.5);
    LiarTable {
        kind: pick(rng, &kinds),
        from,
        until: rng.random_bool(0.5).then(|| from + rng.random_range(0.5..4.0)),
        rank: Some(NumberOrWord::Number(pick(rng, &[1.0, 2.0, 2.0, 4.0, 12.0, 255.0]))),
        share: Some(pick(rng, &[0.4, 1.0])),
        delay: Some(pick(rng, &[0.05, 1.0])),
        spares_only: rng.random_bool(0.1),
        ..LiarTable::default()
    }
}

/// Gives a random scenario's liars victims and accomplices, and adds operators' orders.
pub fn vary(scenario: &mut Scenario) {
    let rng = &mut seeded::rng(scenario.seed, "variations", "");
    let (relays, collude) = (names(scenario, Role::Relay), rng.random_bool(0.5));
    let lying: Vec<_> = scenario.liars.iter().map(|liar| liar.relay.clone()).collect();
    for (index, relay) in lying.iter().enumerate() {
        let neighbours: Vec<_> = scenario.links_of(relay).map(|link| link.far_from(relay).clone()).collect();
        let liar = &mut scenario.liars[index];
        liar.victims.extend(rng.random_bool(0.2).then(|| pick(rng, &neighbours)));
        liar.colluders = lying.iter().filter(|&other| collude && other != relay).cloned().collect();
        liar.accuse =
            rng.random_bool(0.3).then(|| pick(rng, &relays)).filter(|accused| !lying.contains(accused));
    }
    let mut orders = Vec::new();
    for _ in 0..pick(rng, &[0, 0, 1, 2]) {
        let role = pick(rng, &[Role::Relay, Role::Relay, Role::Source, Role::Keeper, Role::Receiver]);
        orders.push(Action::RotateKey { node: pick(rng, &names(scenario, role)) });
    }
    for standby in scenario.streams.iter().filter_map(|stream| stream.sources.get(1)) {
        orders.push(Action::Takeover { node: standby.clone() });
    }
    let duration = scenario.duration;
    scenario.faults.extend(orders.into_iter().map(|order| fault(duration * rng.random::<f64>(), order)));
}
