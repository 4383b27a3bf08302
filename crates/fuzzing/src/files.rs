//! Files: a node's data folder, proofs and topologies.

use std::{collections::VecDeque, sync::LazyLock, time::Duration};

use bytes::Bytes;
use rankcast_evidence::ProofFile;
use rankcast_plan::{Conditions, Planner};
use rankcast_protocol::{Input, Output, machine};
use rankcast_topology::{
    Draft, Format, Mesh, NodeId, Sample, Signed, Topology, Verified, Wiring,
    text::{self, Text},
};
use rankcast_wire::{
    Action, decode,
    disk::{MemoryDisk, Op, Request},
    encode,
};

use crate::{hostile::sample, recording::RECORDING};

pub fn disk_seeds() -> Vec<Vec<u8>> {
    (0..).zip(&RECORDING.files).map(|(number, (.., bytes))| [&[number], &bytes[..]].concat()).collect()
}

/// Starts a node's lanes on its recorded folder. The first byte picks a file, and the rest replace it.
pub fn disk(data: &[u8]) {
    let Some((&number, contents)) = data.split_first() else { return };
    let (node, changed, _) = &RECORDING.files[usize::from(number) % RECORDING.files.len()];
    let mut disk = MemoryDisk::default();
    for (_, file, bytes) in RECORDING.files.iter().filter(|(owner, ..)| owner == node) {
        let bytes = if file == changed { Bytes::copy_from_slice(contents) } else { bytes.clone() };
        disk.apply(Request { token: 0, op: Op::Replace { file: file.clone(), bytes } });
    }
    for tape in RECORDING.tapes.iter().filter(|tape| tape.me.node == *node) {
        let (mut lane, mut out) = (machine(&tape.me, tape.lane), Output::new(tape.lane));
        let heard =
            tape.inputs.iter().map(|(.., input)| input).filter(|input| !matches!(input, Input::Disk(_)));
        let mut inputs: VecDeque<_> = heard.take(40).cloned().collect();
        while let Some(input) = inputs.pop_front() {
            out.io.now = out.io.now + Duration::from_millis(1);
            lane.handle(input, &mut out);
            let done = out.io.actions.drain(..).filter_map(|action| match action {
                Action::Disk(request) => Some(Input::Disk(disk.apply(request))),
                _ => None,
            });
            let waiting = inputs.iter().take_while(|input| matches!(input, Input::Disk(_))).count();
            (waiting..).zip(done).for_each(|(at, done)| inputs.insert(at, done));
        }
    }
}

pub fn proof_seeds() -> Vec<Vec<u8>> {
    let proofs = RECORDING.files.iter().filter(|(_, file, _)| file.starts_with("proof-"));
    proofs.map(|(.., bytes)| bytes.to_vec()).collect()
}

/// Whatever verifies must name the one relay that lied.
pub fn proof(data: &[u8]) {
    let Ok(file) = ProofFile::from_bytes(data) else { return };
    if let Ok((conviction, plan)) = file.verify(&[Sample::key("operator").public()]) {
        assert_eq!(plan.mesh.node_name(conviction.node), "a");
    }
}

fn small() -> Sample {
    Sample::new().stream("s", &["r"]).standby("t", &["r"]).receiver("x", &["r"])
}

/// The small sample, after its source's key has been replaced and revoked, and another operator has joined.
fn with_a_past(format: Format) -> (Mesh, Draft) {
    let mut draft = small().draft;
    draft.format = Some(format);
    let first = draft.sign(None, &Sample::key("operator")).expect("the sample is valid");
    let source = draft.nodes.iter_mut().find(|node| node.name == "s").expect("the sample has it");
    draft.revoked.push(std::mem::replace(&mut source.key, Sample::key("next").public().to_string()));
    draft.operators.push(Sample::key("deputy").public().to_string());
    (first, draft)
}

/// The versions in force that an input is offered to.
static EARLIER: LazyLock<[Mesh; 2]> =
    LazyLock::new(|| [Format::Six, Format::Seven].map(|format| with_a_past(format).0));

pub fn topology_seeds() -> Vec<Vec<u8>> {
    let small = small();
    let mut unusual = small.clone();
    let link = unusual.draft.links.last_mut().expect("the sample has links");
    (link.mtu, link.dscp, link.loss, link.delay_ms) = (9000, 46, 0.05, 30.0);
    unusual.draft.t = 2;
    unusual.draft.streams[0].sealed = true;
    let forms =
        |sample: Sample| [sample.draft.to_toml().into_bytes(), encode(sample.mesh().signed()).to_vec()];
    let later = |format| {
        let (first, draft) = with_a_past(format);
        let next = draft.sign(Some(&first), &Sample::key("operator")).expect("the sample is valid");
        [draft.to_toml().into_bytes(), encode(next.signed()).to_vec(), encode(&**next).to_vec()]
    };
    let later = [Format::Six, Format::Seven].into_iter().flat_map(later);
    [small, unusual, sample()].into_iter().flat_map(forms).chain(later).collect()
}

/// What nodes and `apply` do with a version that they are offered.
fn compare(earlier: &Mesh, signed: Signed<Topology>) {
    let Ok(next) = earlier.vouch(signed) else { return };
    drop((next.descends_from(earlier), earlier.descends_from(&next), next.was_made_from(earlier)));
    next.streams.keys().for_each(|&stream| drop(next.stream_keys(stream, &Sample::key("operator"))));
    drop((earlier.merged_with(&next), Wiring::new(&next).strands(earlier, NodeId(0))));
}

/// Whatever an operator can sign, a source must be able to plan for.
pub fn topology(data: &[u8]) {
    drop(decode(data).map(Mesh::trust));
    let operator = Sample::key("operator");
    let signed_again = decode::<Topology>(data).map(|body| Verified::sign(body, &operator).signed().clone());
    for signed in decode(data).into_iter().chain(signed_again) {
        EARLIER.iter().for_each(|earlier| compare(earlier, signed.clone()));
    }
    let text = Text { file: "topology.toml".into(), text: String::from_utf8_lossy(data).into() };
    let Ok(draft) = text::parse::<Draft>(&text) else { return };
    for earlier in &*EARLIER {
        if let Ok(next) = draft.sign(Some(earlier), &operator) {
            compare(earlier, next.signed().clone());
        }
    }
    match draft.sign(None, &operator) {
        Err(mistake) => drop(mistake.locate(&text)),
        Ok(mesh) => {
            let planner = Planner::new(&mesh);
            for (&id, stream) in &mesh.streams {
                planner.plan(id, stream.sources[0], &Conditions::default());
            }
        }
    }
}
