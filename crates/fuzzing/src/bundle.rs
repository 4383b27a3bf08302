//! Bundles of small batches under a stolen key, and the attestations that `rankcast verify` reads.

use std::sync::LazyLock;

use bytes::Bytes;
use rankcast_topology::{Badge, NodeId, Role, Sample, StreamId, StreamKeys, Verified};
use rankcast_wire::{
    Addressees, Attestation, Batch, Flight, FlightHeader, Generation, Hashed, OwnCounter, OwnCounts, Packer,
    Seat, Time, api::Publish, batch_hash, decode, encode,
};

const BATCHES: u8 = 7;

static KEYS: LazyLock<StreamKeys> = LazyLock::new(|| {
    let mut sample = Sample::new().stream("s", &["r"]);
    sample.draft.streams[0].sealed = true;
    sample.mesh().stream_keys(StreamId(0), &Sample::key("s"))
});

static MESH: LazyLock<rankcast_topology::Mesh> =
    LazyLock::new(|| Sample::new().stream("s", &["r"]).receiver("x", &["r"]).mesh());

static TAKERS: LazyLock<rankcast_topology::Mesh> = LazyLock::new(|| {
    let add = |sample: Sample, nth| sample.receiver(&format!("x{nth}"), &["r"]);
    let mut sample = (0..20).fold(Sample::new().stream("s", &["r"]), add);
    sample.draft.nodes.iter_mut().for_each(|node| node.addressed_only = node.role == Role::Receiver);
    sample.mesh()
});

static SEATS: LazyLock<Vec<(NodeId, Badge, Seat)>> =
    LazyLock::new(|| Seat::all(&TAKERS, StreamId(0)).collect());

/// Every third batch is sealed.
static FLIGHT: LazyLock<Flight> = LazyLock::new(|| {
    let (mesh, mut packer) = (Sample::new().stream("s", &["r"]).mesh(), Packer::default());
    for nth in 0..BATCHES {
        let batch = Hashed::new(Publish {
            publisher: format!("p{}", nth % 2),
            request: nth.into(),
            resumes: false,
            repeats: false,
            epoch: None,
            valid_for_ms: (nth > 3).then_some(500),
            made: None,
            to: Vec::new(),
            payload: vec![nth; 5].into(),
        })
        .addressed(
            Addressees::only((0..20).step_by(usize::from(nth) + 1).map(NodeId)).expect("they are few"),
        );
        packer.push(if nth % 3 == 0 { batch.sealed(&KEYS, u64::from(nth) + 1, [nth; 8]) } else { batch });
    }
    let header = FlightHeader {
        deployment: mesh.deployment,
        stream: StreamId(0),
        signer: NodeId(0),
        epoch: 1,
        plan: Default::default(),
        code: mesh.code,
        accepted: Time(0),
        wall: 0,
        first: 1,
        generations: Vec::new(),
        lineage: None,
        version: None,
        counts: None,
    };
    Flight::sign_packed(header, packer.finish(), &Sample::key("s"))
});

fn opened() -> impl Iterator<Item = Batch> {
    FLIGHT.batches().map(|batch| batch.opened(&KEYS).expect("it was sealed under these"))
}

/// A writer's counts for all, and for those with news.
fn counts() -> Vec<Vec<u8>> {
    let mut counter = OwnCounter::new(&TAKERS, StreamId(0)).expect("it has such receivers");
    let to = |(id, ..): &(NodeId, _, _)| Addressees::named(&[], &[*id], &TAKERS);
    let addressed = SEATS.iter().step_by(2).chain(&SEATS[..5]).filter_map(to);
    counter.add(1..16, Default::default(), addressed);
    [None, Some(1)]
        .into_iter()
        .filter_map(|since| Some(encode(&counter.counts(since, 16)?).to_vec()))
        .collect()
}

pub fn seeds() -> Vec<Vec<u8>> {
    let attestations = opened().map(|batch| batch.attestation().to_vec());
    let excerpts = FLIGHT.generations().flat_map(|it| it.seqs().filter_map(move |seq| it.excerpt(seq)));
    let others = excerpts.map(|excerpt| encode(&excerpt).to_vec()).chain(counts());
    attestations.flat_map(|attestation| [attestation, FLIGHT.payloads()[0].to_vec()]).chain(others).collect()
}

/// As an attestation or an excerpt, the bytes may vouch only for what was sent. As a signed bundle, they give all its batches
/// or none. As a writer's counts, they may say anything.
pub fn run(data: &[u8]) {
    for (attestation, batch) in Attestation::read(data).iter().cycle().zip(opened()) {
        let vouched = attestation.vouches_for(FLIGHT.header(), batch.payload());
        assert!(vouched.iter().all(|(seq, info)| (*seq, info) == (batch.seq(), batch.info())));
        _ = attestation.header.peek().map(|header| header.seqs());
    }
    if let Some(excerpt) = decode(data).and_then(|it| Generation::verify_excerpt(FLIGHT.header(), it)) {
        let facts = |batch: Batch| (batch.info().clone(), batch.payload().clone());
        let sent = FLIGHT.batches().filter(|batch| batch.seq() == excerpt.seq());
        assert!(excerpt.clone().batches().map(facts).eq(sent.map(facts)));
    }
    decode::<OwnCounts>(data).inspect(|counts| SEATS.iter().for_each(|&(.., seat)| _ = counts.of(seat)));
    let mut header = FlightHeader::clone(FLIGHT.header());
    (header.generations[0].len, header.generations[0].hash) = (data.len() as u32, batch_hash(data));
    let header = Verified::sign(header, &Sample::key("s"));
    if let Some(generation) = Generation::verify(&header, 0, Bytes::copy_from_slice(data)) {
        let read =
            generation.batches().inspect(|batch| _ = (batch.is_for(NodeId(5), &MESH), batch.attestation()));
        assert_eq!(read.count(), usize::from(BATCHES));
    }
}
