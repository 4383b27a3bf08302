//! Times what ordering adds to a batch that arrives in order, with one subscription.

use std::time::Instant;

use bytes::Bytes;
use rankcast_order::Receiver;
use rankcast_topology::{Hash, Sample, StreamId, Verified};
use rankcast_wire::{
    Action, Content, Flight, FlightHeader, Generation, GenerationInfo, Identity, Lane, Outbox, Time,
    api::{Answer, Delivery, Request, Start},
    batch_hash,
};

const BATCHES: u64 = 400_000;
const FLIGHT: usize = 8;

fn main() {
    let (mesh, stream) = (Sample::new().stream("s", &["r"]).receiver("x", &["r"]).mesh(), StreamId(0));
    let [source, node] = ["s", "x"].map(|name| mesh.node_named(name).expect("it is in the sample"));
    // The receiver never reads the bytes, so their number does not matter.
    let payload = Bytes::from_static(b"open breaker 7");
    let (len, hash) = (payload.len() as u32, batch_hash(&payload));
    let info = GenerationInfo { len, hash, content: Content::Batch(Default::default()) };
    let flight = |first| {
        let header = FlightHeader {
            deployment: mesh.deployment,
            stream,
            signer: source,
            epoch: 1,
            plan: Hash::default(),
            code: mesh.code,
            accepted: Time(first * 500),
            wall: 0,
            first,
            generations: vec![info.clone(); FLIGHT],
            lineage: None,
            version: None,
            counts: None,
        };
        let header = Verified::sign(header, &Sample::key("s"));
        Flight::verify(header, vec![payload.clone(); FLIGHT])
            .expect("it matches")
            .generations()
            .collect::<Vec<_>>()
    };
    let batches: Vec<Generation> = (1..=BATCHES).step_by(FLIGHT).flat_map(flight).collect();

    let mut receiver = Receiver::new(
        &Identity {
            node,
            key: Sample::key("x"),
            mesh,
            room: usize::MAX,
            held_keys: Vec::new(),
            entropy: [1; 32],
        },
        stream,
    );
    let mut out = Outbox::new(Lane::Stream(stream));
    receiver.request(
        Request::Subscribe { ticket: 1, from: Start::At(1), credit: u32::MAX, timely: false },
        &mut out,
    );
    let is_batch = |action: &Action| matches!(action, Action::Reply(reply) if matches!(reply.answer, Answer::Delivery(Delivery::Batch { .. })));
    let (started, mut delivered) = (Instant::now(), 0);
    for batch in batches {
        out.now = Time(batch.seq() * 500);
        receiver.live([batch], &mut out);
        std::hint::black_box(receiver.deadline());
        delivered += out.actions.drain(..).filter(is_batch).count() as u64;
    }
    assert_eq!(delivered, BATCHES);
    println!("{:.2} µs a batch", started.elapsed().as_secs_f64() * 1e6 / BATCHES as f64);
}
