//! A Bloom filter of names. It never forgets one, and as it fills it claims more that it was never given.

use rankcast_wire::batch_hash;
use serde::{Deserialize, Serialize};

/// With these it claims one other name in 500,000 when it holds 10,000, and one in 100 when it holds 100,000.
const BYTES: usize = 128 << 10;
const PROBES: usize = 4;

/// It takes no room until it is given a name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bloom(Vec<u8>);

impl Bloom {
    pub fn insert(&mut self, name: &str) {
        self.0.resize(BYTES, 0);
        bits(name).into_iter().for_each(|(byte, mask)| self.0[byte] |= mask);
    }

    pub fn may_hold(&self, name: &str) -> bool {
        bits(name).into_iter().all(|(byte, mask)| self.0.get(byte).is_some_and(|byte| byte & mask != 0))
    }
}

fn bits(name: &str) -> [(usize, u8); PROBES] {
    let hash = batch_hash(name.as_bytes());
    std::array::from_fn(|probe| {
        let bit = u32::from_le_bytes(hash.0.as_chunks().0[probe]) as usize;
        (bit / 8 % BYTES, 1 << (bit % 8))
    })
}
