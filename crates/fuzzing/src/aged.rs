//! A second run of the simulator, in which the source's key is revoked and batches outlive the retention time.

use std::sync::{Arc, LazyLock, Mutex};

use bytes::Bytes;
use rankcast_topology::{Mesh, Sample};
use rankcast_wire::{
    Lane, Seq,
    api::{Request, Start},
    encode,
};

use crate::{
    hostile::{Hostility, STREAM, Siege},
    recording::{Tape, files, taping},
};

pub static AGED: LazyLock<Aged> = LazyLock::new(record);

/// How many batches there are, their size, and how many are under the revoked key.
pub const BATCHES: Seq = 48;
pub const SIZE: usize = 16_000;
pub const REVOKED: Seq = 3;
pub const KEEPER: &str = "s-k1";
/// The names of the source's two keys.
pub const KEYS: [&str; 2] = ["s", "next"];

pub struct Aged {
    /// The version that revokes the key.
    pub mesh: Mesh,
    pub tapes: Vec<Tape>,
    /// The segments of [`KEEPER`], oldest first.
    pub segments: Vec<(String, Bytes)>,
}

fn record() -> Aged {
    let mut sample = Sample::new().stream("s", &["r"]).receiver("x", &["r"]);
    sample.draft.retention_s = 35;
    let stream = &mut sample.draft.streams[0];
    (stream.rate, stream.batch_bytes, stream.keep_s) = (2, SIZE as u32, None);
    let (tapes, nobody) =
        (Arc::new(Mutex::new(Vec::new())), Hostility { relay: "", layers: Vec::new(), chance: 0.0, seed: 1 });
    let mut siege = Siege::new(&sample, nobody, taping(Arc::clone(&tapes), None));
    let [source, relay, receiver, keeper] = ["s", "r", "x", KEEPER].map(|name| siege.node(name));
    siege.world.kill(receiver);
    siege.wait(1000);
    for _ in 0..REVOKED {
        siege.publish(SIZE);
        siege.wait(100);
    }

    let [old, new] = KEYS.map(Sample::key);
    let node = sample.draft.nodes.iter_mut().find(|node| node.name == "s").expect("the sample has it");
    node.key = new.public().to_string();
    sample.draft.revoked.push(old.public().to_string());
    siege.world.prepare_key(source, new);
    let mesh = sample.after(&siege.mesh);
    let topology = encode(mesh.signed());
    siege.world.request(relay, Lane::Mesh, Request::Apply { ticket: 0, topology });
    siege.wait(2000);
    // Whatever comes for this subscription has been signed anew.
    siege.world.start(receiver);
    let subscribe = Request::Subscribe { ticket: 0, from: Start::At(1), credit: u32::MAX, timely: false };
    siege.wait(1000);
    siege.world.request(receiver, STREAM, subscribe);
    siege.wait(1000);
    let tapes = tapes.lock().expect("no lane has panicked").clone();

    for _ in REVOKED..BATCHES {
        siege.publish(SIZE);
        siege.wait(1500);
    }
    let stored = files(keeper, siege.world.disk(keeper)).into_iter().map(|(_, file, bytes)| (file, bytes));
    Aged { mesh, tapes, segments: stored.filter(|(file, _)| file.starts_with("log-")).collect() }
}
