//! One short run of the simulator, with everything that each lane was given and left on its disk.

use std::sync::{Arc, LazyLock, Mutex};

use bytes::Bytes;
use rankcast_plan::Plan;
use rankcast_protocol::{Input, Machine, Output};
use rankcast_sim::Conditions;
use rankcast_topology::{Mesh, NodeId, Signed};
use rankcast_wire::{
    Event, Identity, Lane, Time,
    disk::{MemoryDisk, Op, Outcome, Request},
};

use crate::{
    hostile::{Hostility, Siege, plan_in, sample},
    layers::Layer,
};

pub static RECORDING: LazyLock<Recording> = LazyLock::new(record);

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

struct Recorder(Box<dyn Machine>, Arc<Mutex<Vec<Tape>>>, usize);

impl Machine for Recorder {
    fn handle(&mut self, input: Input, out: &mut Output) {
        self.1.lock().expect("no lane has panicked")[self.2].inputs.push((
            out.io.now,
            out.io.wall,
            input.clone(),
        ));
        self.0.handle(input, out);
    }

    fn deadline(&self) -> Option<Time> {
        self.0.deadline()
    }
}

/// A liar brings audits and proofs, a cut brings reports, idle feeds and repairs, and a lost disk brings a refill.
fn record() -> Recording {
    let tapes = Arc::new(Mutex::new(Vec::new()));
    let shared = Arc::clone(&tapes);
    let watch = move |me: &Identity, lane, machine| -> Box<dyn Machine> {
        let mut tapes = shared.lock().expect("no lane has panicked");
        tapes.push(Tape { me: me.clone(), lane, inputs: Vec::new() });
        Box::new(Recorder(machine, Arc::clone(&shared), tapes.len() - 1))
    };
    let mut siege = Siege::new(
        &sample(),
        Hostility { relay: "a", layers: vec![Layer::Packet], chance: 0.7, seed: 1 },
        watch,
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
    siege.world.request(
        siege.node("m"),
        Lane::Mesh,
        rankcast_wire::api::Request::Apply {
            ticket: 0,
            topology: rankcast_wire::encode(sample().after(&siege.mesh).signed()),
        },
    );
    siege.wait(100);

    let tapes = tapes.lock().expect("no lane has panicked").clone();
    let mut plans: Vec<_> =
        tapes.iter().flat_map(|tape| &tape.inputs).filter_map(|(.., input)| plan_in(input)).collect();
    plans.sort_by_key(Signed::hash);
    plans.dedup_by_key(|plan| plan.hash());
    let files = siege.mesh.nodes.keys().flat_map(|&node| files(node, siege.world.disk(node))).collect();
    Recording { mesh: siege.mesh, tapes, plans, files, events: siege.events }
}

fn files(node: NodeId, disk: &mut MemoryDisk) -> Vec<(NodeId, String, Bytes)> {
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
