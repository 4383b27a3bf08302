//! BLAKE3 of many short inputs at once, each in a vector lane of its own.
//!
//! The result is always [`blake3::keyed_hash`], which the test below holds it to for every length. Only the
//! order of work differs: the library fills its lanes from one long input, and a packet is too short for that.
//! Its entry for several inputs is not a stable interface, so this crate pins its version.

use blake3::{BLOCK_LEN, CHUNK_LEN, IncrementCounter, OUT_LEN, hazmat::left_subtree_len, platform::Platform};

/// The most inputs that any processor takes at once.
pub const LANES: usize = 16;

// The flags of the BLAKE3 specification, section 2.2.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const PARENT: u8 = 4;
const ROOT: u8 = 8;
const KEYED_HASH: u8 = 16;

type Values = [[u8; OUT_LEN]; LANES];

/// The keyed hash of each input, filled up with zeros to one or more whole blocks. There are from one to [`LANES`]
/// inputs, all of one length.
pub fn hash_each(key: &[u8; 32], inputs: &[&[u8]]) -> Values {
    let (platform, key) = (Platform::detect(), blake3::platform::words_from_le_bytes_32(key));
    // One wide pass costs less than the several narrower ones that an odd count would take.
    let width = inputs.len().next_power_of_two().min(inputs.len().next_multiple_of(platform.simd_degree()));
    let width = if width == 2 { platform.simd_degree().clamp(2, 4) } else { width };
    Pass { platform, key, inputs, width }.subtree(0, inputs[0].len(), ROOT)
}

/// Inputs that go through the compression function side by side.
struct Pass<'a> {
    platform: Platform,
    key: [u32; 8],
    inputs: &'a [&'a [u8]],
    /// How many lanes are used. Those beyond the inputs repeat the last.
    width: usize,
}

impl Pass<'_> {
    /// The chaining values of `len` bytes from `start`. `root` is the flag for the topmost node.
    fn subtree(&self, start: usize, len: usize, root: u8) -> Values {
        if len <= CHUNK_LEN {
            return self.chunk(start, len, root);
        }
        let half = left_subtree_len(len as u64) as usize;
        let (left, right) = (self.subtree(start, half, 0), self.subtree(start + half, len - half, 0));
        let pairs: [_; LANES] = std::array::from_fn(|lane| [left[lane], right[lane]]);
        self.compress::<BLOCK_LEN>(|lane| pairs[lane].as_flattened(), 0, [PARENT | root, 0, 0])
    }

    fn chunk(&self, start: usize, len: usize, root: u8) -> Values {
        // The library takes the length as a constant.
        macro_rules! for_blocks {
            ($($blocks:literal)*) => {
                match len.div_ceil(BLOCK_LEN).max(1) {
                    $($blocks => self.filled_to::<{ $blocks * BLOCK_LEN }>(start, len, root),)*
                    _ => self.filled_to::<CHUNK_LEN>(start, len, root),
                }
            };
        }
        for_blocks!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15)
    }

    /// [`Pass::chunk`], for bytes that zeros bring to `LEN`.
    #[inline(never)]
    fn filled_to<const LEN: usize>(&self, start: usize, len: usize, root: u8) -> Values {
        let (counter, flags) = ((start / CHUNK_LEN) as u64, [0, CHUNK_START, CHUNK_END | root]);
        if len == LEN {
            return self.compress::<LEN>(|lane| &self.inputs[lane][start..][..len], counter, flags);
        }
        let mut filled = [[0; LEN]; LANES];
        for (filled, input) in filled.iter_mut().zip(self.inputs) {
            filled[..len].copy_from_slice(&input[start..][..len]);
        }
        self.compress::<LEN>(|lane| &filled[lane], counter, flags)
    }

    /// Runs `LEN` bytes of each lane through, with flags for every block, the first and the last.
    fn compress<'a, const LEN: usize>(
        &self,
        bytes: impl Fn(usize) -> &'a [u8],
        counter: u64,
        flags: [u8; 3],
    ) -> Values {
        let inputs: [&[u8; LEN]; LANES] = std::array::from_fn(|lane| {
            bytes(lane.min(self.inputs.len() - 1)).try_into().expect("the inputs are of one length")
        });
        let ([every, first, last], mut values) = (flags, Values::default());
        let (inputs, out) = (&inputs[..self.width], values.as_flattened_mut());
        self.platform.hash_many(
            inputs,
            &self.key,
            counter,
            IncrementCounter::No,
            KEYED_HASH | every,
            first,
            last,
            out,
        );
        values
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_length_and_count_gives_the_librarys_keyed_hash() {
        let mut bytes = vec![0; 50_000];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        let key = *bytes.last_chunk().unwrap();
        for len in (0..=4200).chain([7168, 8191, 8192, 8193, 49_215]) {
            let inputs: Vec<_> = (0..=len % 37).map(|at| &bytes[at..at + len]).collect();
            let plain = |input: &&[u8]| {
                let mut filled = input.to_vec();
                filled.resize(len.max(1).next_multiple_of(BLOCK_LEN), 0);
                *blake3::keyed_hash(&key, &filled).as_bytes()
            };
            let pass = |inputs: &[&[u8]]| hash_each(&key, inputs)[..inputs.len()].concat();
            let hashes: Vec<_> = inputs.chunks(LANES).flat_map(pass).collect();
            assert_eq!(hashes, inputs.iter().flat_map(plain).collect::<Vec<_>>(), "{len} bytes");
        }
    }
}
