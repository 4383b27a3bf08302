//! The hash function of a tree's levels.

use blake2b_simd::{
    Params,
    many::{HashManyJob, hash_many},
};
use rankcast_topology::{Format, Hash};

use super::{HASH, LANES, lanes};

/// Each level hashes in a domain of its own.
pub const LEAF: &[u8] = b"rankcast leaf";
pub const GROUP: &[u8] = b"rankcast group";
const ROOT: &[u8] = b"rankcast root";

/// Gives `take` the hashes of items, in their order and several at a time. Each item comes with its place in the level.
pub fn hash_all<'a>(
    format: Format,
    domain: &[u8],
    items: impl Iterator<Item = (usize, &'a [u8])>,
    mut take: impl FnMut(&[u8]),
) {
    match format {
        Format::One => take(&blake2b_all(domain, items)),
        // The level above binds each hash's place, as the plan fixes the tree's shape.
        _ => blake3_all(domain, items.map(|(_, item)| item), take),
    }
}

pub fn root(format: Format, groups: &[u8]) -> Hash {
    match format {
        Format::One => {
            let hash = Params::new().hash_length(HASH).personal(ROOT).hash(groups);
            Hash(std::array::from_fn(|at| hash.as_bytes()[at]))
        }
        _ => blake3::keyed_hash(&key(ROOT, groups.len()), groups).into(),
    }
}

fn blake2b_all<'a>(domain: &[u8], items: impl Iterator<Item = (usize, &'a [u8])>) -> Vec<u8> {
    let mut params = Params::new();
    params.hash_length(HASH).personal(domain);
    let job = |(index, item): (usize, _)| HashManyJob::new(params.salt(&(index as u64).to_le_bytes()), item);
    let mut jobs: Vec<_> = items.map(job).collect();
    hash_many(&mut jobs);
    let mut hashes = Vec::with_capacity(jobs.len() * HASH);
    jobs.iter().for_each(|job| hashes.extend_from_slice(job.to_hash().as_bytes()));
    hashes
}

fn blake3_all<'a>(domain: &[u8], items: impl Iterator<Item = &'a [u8]>, mut take: impl FnMut(&[u8])) {
    let mut items = items.peekable();
    while let Some(first) = items.next() {
        let (mut run, mut count) = ([first; LANES], 1);
        while let Some(item) = items.next_if(|item| count < LANES && item.len() == first.len()) {
            run[count] = item;
            count += 1;
        }
        take(lanes::hash_each(&key(domain, first.len()), &run[..count])[..count].as_flattened());
    }
}

/// It binds the length, which the zeros that fill an item's last block would hide.
fn key(domain: &[u8], len: usize) -> [u8; 32] {
    let mut key = [0; 32];
    key[..domain.len()].copy_from_slice(domain);
    key[24..].copy_from_slice(&(len as u64).to_le_bytes());
    key
}
