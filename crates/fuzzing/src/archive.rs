//! Starts a keeper on a log whose older half is archived, and asks it for every batch.
//!
//! An input is a byte that picks a segment other than the last, one that says whether to mend its checksums, and its bytes.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use rankcast_log::{Keeper, Served};
use rankcast_topology::StreamId;
use rankcast_wire::{
    Action, Outbox, Seq,
    disk::{MemoryDisk, Op, Request},
};

use crate::{
    aged::{AGED, BATCHES, KEEPER, SIZE},
    hostile::{STREAM, payload},
};

/// A frame's length and its CRC-32.
const FRAME_HEAD: usize = 8;

pub fn seeds() -> Vec<Vec<u8>> {
    let segments = (0..).zip(&AGED.segments[..AGED.segments.len() - 1]);
    segments
        .flat_map(|(number, (_, bytes))| [0, 1].map(|mends| [&[number, mends], &bytes[..]].concat()))
        .collect()
}

pub fn run(data: &[u8]) {
    served(data);
}

/// The numbers of the batches that it serves, all of which must be true.
fn served(data: &[u8]) -> BTreeSet<Seq> {
    let &[number, mends, ref contents @ ..] = data else { return BTreeSet::new() };
    let (mut disk, mut contents) = (MemoryDisk::default(), contents.to_vec());
    if mends & 1 == 1 {
        mend(&mut contents);
    }
    let mut segments = AGED.segments.clone();
    segments[usize::from(number) % (AGED.segments.len() - 1)].1 = Bytes::from(contents);
    for (file, bytes) in segments {
        disk.apply(Request { token: 0, op: Op::Replace { file, bytes } });
    }

    let tape = AGED.tapes.iter().find(|tape| tape.me.mesh.node_name(tape.me.node) == KEEPER);
    let mut me = tape.expect("it has run").me.clone();
    me.mesh = AGED.mesh.clone();
    let (mut keeper, mut out) = (Keeper::new(&me, StreamId(0)), Outbox::new(STREAM));
    let mut answers: Vec<Served> = Vec::new();
    for seq in 0..=BATCHES {
        out.now = out.now + Duration::from_millis(50);
        keeper.tick(&mut out);
        answers.extend(keeper.read(seq, seq..seq + 1, &mut out));
        while !out.actions.is_empty() {
            for action in std::mem::take(&mut out.actions) {
                if let Action::Disk(request) = action {
                    answers.extend(keeper.disk(disk.apply(request), &mut out));
                }
            }
        }
    }
    let batches = answers
        .into_iter()
        .flat_map(|answer| answer.flights)
        .flat_map(|flight| Vec::from_iter(flight.batches()));
    batches
        .inspect(|batch| assert_eq!(*batch.payload(), payload(batch.seq() as usize, SIZE)))
        .map(|batch| batch.seq())
        .collect()
}

fn mend(mut rest: &mut [u8]) {
    while let Some((head, after)) = rest.split_first_chunk_mut::<FRAME_HEAD>() {
        let len = u32::from_le_bytes([head[0], head[1], head[2], head[3]]) as usize;
        let Some((body, after)) = after.split_at_mut_checked(len) else { return };
        head[4..].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
        rest = after;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::aged::REVOKED;

    #[test]
    fn a_seed_serves_every_batch_that_needs_no_writer_and_an_emptied_segment_costs_only_its_own() {
        let all = BTreeSet::from_iter(REVOKED + 1..=BATCHES);
        assert!(seeds().iter().all(|seed| served(seed) == all), "{:?}", served(&seeds()[0]));
        let rest = served(&[2, 0]);
        let lost = Vec::from_iter(&all - &rest);
        assert!(rest.contains(&(REVOKED + 1)) && (1..=4).contains(&lost.len()), "{lost:?}");
    }
}
