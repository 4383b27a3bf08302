use rankcast_topology::{MAX_BUNDLED_BYTES, NodeId, Sample, StreamId};

use super::*;
use crate::{Lineage, MAX_BATCH_BYTES, Time, api::Publish};

fn publish(nth: usize, len: usize) -> Publish {
    Publish {
        publisher: format!("p{}", nth % 3),
        request: 1000 + nth as u64 / 3,
        resumes: false,
        repeats: false,
        epoch: None,
        valid_for_ms: nth.is_multiple_of(4).then_some(nth as u32),
        made: None,
        to: Vec::new(),
        payload: nth.to_le_bytes().into_iter().cycle().take(len).collect(),
    }
}

fn header() -> FlightHeader {
    let mesh = Sample::new().stream("s", &["r"]).mesh();
    FlightHeader {
        deployment: mesh.deployment,
        stream: StreamId(0),
        signer: mesh.node_named("s").unwrap(),
        epoch: 1,
        plan: Hash::default(),
        code: mesh.code,
        accepted: Time(0),
        wall: 0,
        first: 70,
        generations: Vec::new(),
        lineage: Some(Lineage { before: 1, after: 2 }),
        version: None,
        counts: None,
    }
}

/// As many of these as fit in a flight, and that flight as a receiver gets it.
fn pack(lens: impl IntoIterator<Item = usize>) -> (Vec<Hashed>, Flight) {
    let (mut packer, mut sent) = (Packer::default(), Vec::new());
    let to = |nth| Addressees::only([NodeId(nth as u32)]).filter(|_| nth % 5 == 1).unwrap_or_default();
    for batch in
        lens.into_iter().enumerate().map(|(nth, len)| Hashed::new(publish(nth, len)).addressed(to(nth)))
    {
        if !packer.has_room(&batch) {
            break;
        }
        sent.push(batch.clone());
        packer.push(batch);
    }
    let flight = Flight::sign_packed(header(), packer.finish(), &Sample::key("s"));
    let mesh = Sample::new().stream("s", &["r"]).mesh();
    let header = FlightHeader::verify(flight.header().signed().clone(), &mesh, StreamId(0)).unwrap();
    (sent, Flight::verify(header, flight.payloads().to_vec()).unwrap())
}

#[test]
fn any_mix_of_sizes_comes_out_as_it_went_in_and_each_batch_is_vouched_for_alone() {
    let edge = MAX_BUNDLED_BYTES;
    for mix in [
        &[100][..],
        &[2],
        &[MAX_BATCH_BYTES],
        &[9, 9, 9, edge + 1],
        &[edge],
        &[5, MAX_BATCH_BYTES, 700, edge],
    ] {
        let (sent, flight) = pack(mix.iter().copied().cycle().take(2500));
        assert_eq!(flight.header().seqs(), 70..70 + sent.len() as u64);
        assert_eq!(flight.batches().count(), sent.len());
        for ((seq, sent), batch) in (70..).zip(&sent).zip(flight.batches()) {
            assert_eq!((batch.seq(), batch.info(), batch.payload()), (seq, &sent.info, &sent.payload));
            assert_eq!((batch.follows(), batch.history()), (if seq == 70 { 1 } else { 2 }, 2));
            let attestation = Attestation::read(&batch.attestation()).unwrap();
            assert_eq!(attestation.vouches_for(flight.header(), &sent.payload), [(seq, sent.info.clone())]);
        }
    }
}

#[test]
fn an_attestation_vouches_for_no_other_bytes_number_or_addressees() {
    let (_, flight) = pack([100; 5]);
    for batch in flight.batches() {
        let vouches = |payload: &[u8], change: &dyn Fn(&mut attestation::Inclusion)| {
            let mut attestation = Attestation::read(&batch.attestation()).unwrap();
            change(attestation.inclusion.as_mut().unwrap());
            !attestation.vouches_for(flight.header(), payload).is_empty()
        };
        assert!(!vouches(&batch.payload()[1..], &|_| {}) && !vouches(&flight.payloads()[0], &|_| {}));
        assert!(!vouches(batch.payload(), &|proof| proof.info.to = Addressees::only([NodeId(9)]).unwrap()));
        for place in 0..20 {
            assert_eq!(vouches(batch.payload(), &|proof| proof.place = place), batch.index() == place.into());
        }
    }
}

#[test]
fn an_excerpt_gives_its_batch_as_the_bundle_does_and_no_changed_one_passes() {
    let (_, flight) = pack([100; 7]);
    let (header, bundle) = (flight.header(), flight.generations().next().unwrap());
    let read = |bytes: &[u8]| Generation::verify_excerpt(header, crate::decode(bytes)?);
    let facts = |it: Batch| {
        (it.seq(), it.info().clone(), it.payload().clone(), it.follows(), it.history(), it.attestation())
    };
    for batch in flight.batches() {
        let bytes = crate::encode(&bundle.excerpt(batch.seq()).unwrap());
        let alone = read(&bytes).unwrap();
        assert_eq!(alone.seqs(), batch.seq()..batch.seq() + 1);
        assert_eq!(alone.addressed().len(), usize::from(!batch.info().to.is_everyone()));
        assert!(alone.batches().map(facts).eq([facts(batch)]));
        for at in 0..bytes.len() {
            let mut changed = bytes.to_vec();
            changed[at] ^= 1;
            assert!(read(&changed).is_none(), "byte {at}");
        }
    }
    assert!(pack([100]).1.generations().all(|lone| lone.excerpt(lone.seq()).is_none()));
}

#[test]
fn small_batches_share_generations() {
    let (sent, flight) = pack([100; 1000]);
    assert_eq!((sent.len(), flight.payloads().len()), (1000, 3));
}

#[test]
fn release_0_4_0_reads_a_header_to_its_end_only_if_it_has_no_bundle_and_no_addressees() {
    type Entry = (String, u64, u32, Hash, Option<u32>);
    type Released = ([u8; 16], u8, u32, u64, Hash, Code, u64, u64, u64, Vec<Entry>, Option<Lineage>);
    let is_read = |lens: &[usize]| {
        let bytes = crate::encode(&**pack(lens.to_vec()).1.header());
        postcard::take_from_bytes::<Released>(&bytes).unwrap().1.is_empty()
    };
    // Each second batch has addressees.
    assert_eq!([&[100][..], &[100, 100], &[48_000, 48_000]].map(is_read), [true, false, false]);
}

#[test]
fn a_signed_bundle_that_is_malformed_is_refused_or_gives_all_its_batches() {
    let (_, flight) = pack([3; 4]);
    for (at, flip) in (0..flight.payloads()[0].len()).flat_map(|at| [(at, 1), (at, 0x80)]) {
        let (mut bytes, mut header) = (flight.payloads()[0].to_vec(), FlightHeader::clone(flight.header()));
        bytes[at] ^= flip;
        header.generations[0].hash = batch_hash(&bytes);
        let generation = Generation::verify(&Verified::sign(header, &Sample::key("s")), 0, bytes.into());
        assert!(
            generation.is_none_or(|it| it.batches().filter(|it| !it.attestation().is_empty()).count() == 4)
        );
    }
}
