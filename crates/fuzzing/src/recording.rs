//! One short run of the simulator, with everything that each lane was given and left on its disk.

use std::{
    sync::{Arc, LazyLock, Mutex},
    time::Duration,
};

use bytes::Bytes;
use rankcast_plan::Plan;
use rankcast_protocol::{Input, Machine, Output};
use rankcast_sim::Conditions;
use rankcast_topology::{Mesh, NodeId, Sample, Signed};
use rankcast_wire::{
    Event, Identity, Lane, Time, api,
    disk::{MemoryDisk, Op, Outcome, Request},
    encode,
};

use crate::{
    hostile::{Hostility, STREAM, Siege, addressed, plan_in, sample},
    layers::Layer,
};

pub static RECORDING: LazyLock<Recording> = LazyLock::new(record);

/// A run with `addressed_only` receivers. It leaves no files.
pub static ADDRESSED: LazyLock<Recording> = LazyLock::new(record_addressed);

pub struct Recording {
    pub mesh: Mesh,
    pub tapes: Vec<Tape>,
    pub plans: Vec<Signed<Plan>>,
    pub files: Vec<(NodeId, String, Bytes)>,
    pub events: Vec<Event>,
}

/// One lane's inputs, each with its monotonic and wall time.
#[derive(Clone)]
pub struct Tape {
    pub me: Identity,
    pub lane: Lane,
    pub inputs: Vec<(Time, u64, Input)>,
}

/// The keeper whose machine is frozen, when, and for how long. Sources vouch for so short a gap.
const FROZEN: (&str, Time, Duration) = ("s-k1", Time(4_000_000), Duration::from_millis(300));

struct Recorder {
    lane: Box<dyn Machine>,
    tapes: Arc<Mutex<Vec<Tape>>>,
    tape: usize,
    is_frozen: bool,
    started: Option<Time>,
    /// For how many microseconds its clock has stood still.
    behind: u64,
}

impl Machine for Recorder {
    fn handle(&mut self, input: Input, out: &mut Output) {
        let (now, (_, from, span)) = (out.io.now, FROZEN);
        if self.is_frozen {
            let from = Time(self.started.get_or_insert(now).0 + from.0);
            self.behind = now.since(from).min(span).as_micros() as u64;
        }
        out.io.now.0 -= self.behind;
        self.tapes.lock().expect("no lane has panicked")[self.tape].inputs.push((
            out.io.now,
            out.io.wall,
            input.clone(),
        ));
        self.lane.handle(input, out);
        out.io.now = now;
    }

    fn deadline(&self) -> Option<Time> {
        self.lane.deadline().map(|at| Time(at.0.saturating_add(self.behind)))
    }
}

/// Wraps each lane, so that it adds to `tapes`.
pub fn taping(
    tapes: Arc<Mutex<Vec<Tape>>>,
    frozen: Option<&'static str>,
) -> impl FnMut(&Identity, Lane, Box<dyn Machine>) -> Box<dyn Machine> {
    move |me, lane, machine| {
        let mut all = tapes.lock().expect("no lane has panicked");
        all.push(Tape { me: me.clone(), lane, inputs: Vec::new() });
        Box::new(Recorder {
            lane: machine,
            tapes: Arc::clone(&tapes),
            tape: all.len() - 1,
            is_frozen: frozen == Some(&me.mesh.node_name(me.node)),
            started: None,
            behind: 0,
        })
    }
}

/// A liar brings audits and proofs, a cut brings reports, a replay brings repairs, a lost disk brings a refill,
/// and a keeper that is frozen while another is dead brings a new run.
fn record() -> Recording {
    let tapes = Arc::new(Mutex::new(Vec::new()));
    let mut siege = Siege::new(
        &sample(),
        Hostility { relay: "a", layers: vec![Layer::Packet], chance: 0.7, seed: 1 },
        taping(Arc::clone(&tapes), Some(FROZEN.0)),
    );
    siege.wait(1000);
    for size in [300, 1, 3000, 300] {
        siege.publish(size);
        siege.wait(if size == 1 { 0 } else { 30 });
    }
    let keeper = siege.node("s-k3");
    siege.world.kill(keeper);
    *siege.world.disk(keeper) = MemoryDisk::default();
    for receiver in ["x", "y", "z"] {
        siege.degrade(receiver, Conditions { blocked: true, ..Conditions::default() });
    }
    siege.wait(1500);
    siege.publish(300);
    siege.wait(100);
    siege.world.start(keeper);
    ["x", "y", "z"].into_iter().for_each(|receiver| siege.degrade(receiver, Conditions::default()));
    siege.wait(1200);
    // A reader that stays gets repairs. One that leaves at once withdraws its cursor's
    // holes. That comes second, as only the first of each kind becomes a seed, and its answers are thrown away unread.
    for stays_ms in [20, 0] {
        let replay = api::Request::Subscribe { ticket: 1, from: api::Start::At(1), credit: 0, timely: false };
        siege.world.request(siege.node("x"), STREAM, replay);
        siege.wait(stays_ms);
        siege.world.request(siege.node("x"), STREAM, api::Request::Unsubscribe { ticket: 1 });
    }
    let frozen = siege.node(FROZEN.0);
    siege.wait(FROZEN.1.since(siege.world.now()).as_millis() as u64);
    siege.world.kill(siege.node("s-k2"));
    siege.world.pause(frozen);
    siege.wait(FROZEN.2.as_millis() as u64);
    siege.world.resume(frozen);
    siege.wait(300);
    siege.world.request(
        siege.node("m"),
        Lane::Mesh,
        api::Request::Apply {
            ticket: 0,
            topology: rankcast_wire::encode(sample().after(&siege.mesh).signed()),
        },
    );
    siege.wait(100);

    let tapes = tapes.lock().expect("no lane has panicked").clone();
    let mut files =
        Vec::from_iter(siege.mesh.nodes.keys().flat_map(|&node| files(node, siege.world.disk(node))));
    files.extend(rare_files(&siege));
    Recording { mesh: siege.mesh, plans: plans(&tapes), tapes, files, events: siege.events }
}

/// Bundles bring excerpts. A cut that outlasts the counts brings questions, denials, and repairs of single batches.
fn record_addressed() -> Recording {
    let tapes = Arc::new(Mutex::new(Vec::new()));
    let hostility = Hostility { relay: "a", layers: Vec::new(), chance: 0.0, seed: 1 };
    let mut siege = Siege::new(&addressed(), hostility, taping(Arc::clone(&tapes), None));
    siege.wait(1000);
    for (blocked, millis) in [(false, 100), (true, 3200), (false, 1500)] {
        ["w", "x"]
            .into_iter()
            .for_each(|name| siege.degrade(name, Conditions { blocked, ..Conditions::default() }));
        for to in [Some("x"), Some("y"), Some("w"), Some("y"), Some("y"), Some("x"), None] {
            siege.publish_to(to, 300);
        }
        siege.wait(millis);
    }
    let tapes = tapes.lock().expect("no lane has panicked").clone();
    Recording { mesh: siege.mesh, plans: plans(&tapes), tapes, files: Vec::new(), events: siege.events }
}

fn plans(tapes: &[Tape]) -> Vec<Signed<Plan>> {
    let mut plans: Vec<_> =
        tapes.iter().flat_map(|tape| &tape.inputs).fold(Vec::new(), |mut plans, (.., input)| {
            plans.extend(plan_in(input, &plans));
            plans
        });
    plans.sort_by_key(Signed::hash);
    plans.dedup_by_key(|plan| plan.hash());
    plans
}

/// Files that so short a run does not leave.
fn rare_files(siege: &Siege) -> [(NodeId, String, Bytes); 4] {
    let alarm = Event::Alarm { kind: "disk".into(), detail: "it is full".into() };
    let suspicions = vec![(Sample::key("a").public(), Sample::key("x").public())];
    [
        ("x", "alarm-disk", serde_json::to_vec(&alarm).expect("an event always encodes").into()),
        ("x", "missed", encode(&(3_u64, 1_u64))),
        ("m", "suspected-a-x", encode(&suspicions)),
        ("c", "operators-1", encode(siege.mesh.signed())),
    ]
    .map(|(node, file, bytes)| (siege.node(node), file.into(), bytes))
}

pub fn files(node: NodeId, disk: &mut MemoryDisk) -> Vec<(NodeId, String, Bytes)> {
    let mut run = |op| disk.apply(Request { token: 0, op }).result;
    let Ok(Outcome::Listed(names)) = run(Op::List { prefix: String::new() }) else { return Vec::new() };
    let read =
        |(file, len): (String, u64)| match run(Op::Read { file: file.clone(), offset: 0, len: len as usize })
        {
            Ok(Outcome::Read(bytes)) => Some((node, file, bytes)),
            _ => None,
        };
    names.into_iter().filter_map(read).collect()
}
