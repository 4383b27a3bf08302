//! One string of bytes, told by how it differs from another. Plans and topologies travel so, since they grow with the mesh
//! and their changes do not. Nothing vouches for a delta: its result has the signature.

use std::collections::HashMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The base is indexed in blocks of this many bytes, as in rsync. The smallest records of a plan hold one.
const BLOCK: usize = 8;
/// A shorter copy takes as many bytes to describe as it saves.
const LEAST_COPY: usize = 4;
/// A delta copies at most this many times its base's length, so that a small one cannot take much memory.
const MOST_COPIED: usize = 2;

/// What turns a base into a result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delta {
    steps: Vec<Step>,
    /// The bytes that steps insert, and then those that end the result.
    new: Bytes,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Step {
    insert: u32,
    /// From where in the base the last copy ended, to where this one starts.
    seek: i32,
    copy: u32,
}

impl Delta {
    /// The delta between two strings of under 2 GB.
    pub fn between(base: &[u8], result: &[u8]) -> Self {
        let blocks: HashMap<_, _> = base.as_chunks::<BLOCK>().0.iter().zip((0..).step_by(BLOCK)).collect();
        let (mut steps, mut new) = (Vec::new(), Vec::new());
        // Where the last copy ended in the base and in the result, and where the next is sought.
        let (mut copied, mut done, mut at) = (0, 0, 0);
        let mut room = MOST_COPIED * base.len();
        while at < result.len() {
            let run = |from: usize| (shared(base.iter().skip(from), result[at..].iter()), from);
            let in_place = run(copied + at - done);
            let moved = result[at..].first_chunk().and_then(|block| blocks.get(block)).map(|&from| run(from));
            let (len, from) = moved.filter(|moved| moved.0 > in_place.0).unwrap_or(in_place);
            if len < LEAST_COPY {
                at += 1;
                continue;
            }
            let back = shared(base[..from].iter().rev(), result[done..at].iter().rev());
            let Some(left) = room.checked_sub(back + len) else { break };
            room = left;
            new.extend(&result[done..at - back]);
            let seek = (from - back) as i32 - copied as i32;
            steps.push(Step { insert: (at - back - done) as u32, seek, copy: (back + len) as u32 });
            (copied, done, at) = (from + len, at + len, at + len);
        }
        new.extend(&result[done..]);
        Self { steps, new: new.into() }
    }

    /// The result. There is none if the delta leaves its base, or copies more than [`Delta::between`] would.
    pub fn apply(&self, base: &[u8]) -> Option<Vec<u8>> {
        let copies: u64 = self.steps.iter().map(|step| u64::from(step.copy)).sum();
        let copies = usize::try_from(copies).ok().filter(|&copies| copies <= MOST_COPIED * base.len())?;
        let (mut result, mut new, mut copied) =
            (Vec::with_capacity(copies + self.new.len()), &self.new[..], 0_usize);
        for step in &self.steps {
            let from = copied.checked_add_signed(step.seek as isize)?;
            result.extend(new.split_off(..step.insert as usize)?);
            result.extend(base.get(from..)?.get(..step.copy as usize)?);
            copied = from + step.copy as usize;
        }
        result.extend(new);
        Some(result)
    }
}

/// How many bytes two strings start with alike.
fn shared<'a>(a: impl Iterator<Item = &'a u8>, b: impl Iterator<Item = &'a u8>) -> usize {
    a.zip(b).take_while(|(a, b)| a == b).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn noise(len: usize) -> Vec<u8> {
        let mut bytes = vec![0; len];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        bytes
    }

    #[test]
    fn a_delta_grows_with_the_change_and_not_with_the_base() {
        for len in [1_000, 1_000_000] {
            let base = noise(len);
            let mut result = [&base[500..], b"inserted", &base[..300]].concat();
            result[100] ^= 1;
            let delta = Delta::between(&base, &result);
            assert!(postcard::to_stdvec(&delta).unwrap().len() < 40);
            assert!(delta.apply(&base) == Some(result));
        }
    }

    #[test]
    fn short_and_unrelated_strings_come_back_too() {
        let bytes = noise(60);
        let strings = [&[][..], &bytes[..3], &bytes[..20], &bytes[10..30], &bytes[30..], &[0; 20], &[0; 33]];
        for (base, result) in strings.iter().flat_map(|base| strings.map(|result| (base, result))) {
            assert_eq!(Delta::between(base, result).apply(base).as_deref(), Some(result));
        }
    }

    #[test]
    fn a_result_that_repeats_its_base_many_times_comes_back() {
        let base = noise(100);
        for result in [base.repeat(3), base[..20].repeat(500)] {
            assert_eq!(Delta::between(&base, &result).apply(&base), Some(result));
        }
    }

    #[test]
    fn a_delta_that_leaves_its_base_or_multiplies_it_has_no_result() {
        let apply = |steps: &[(u32, i32, u32)]| {
            let steps = steps.iter().map(|&(insert, seek, copy)| Step { insert, seek, copy }).collect();
            Delta { steps, new: Bytes::new() }.apply(&[7; 10])
        };
        assert!(apply(&[(0, 0, 10), (0, -10, 10)]).is_some());
        let thrice = [(0, 0, 10), (0, -10, 10), (0, -10, 10)];
        for steps in [&thrice[..], &[(1, 0, 0)], &[(0, -1, 1)], &[(0, 5, 6)], &[(0, i32::MAX, u32::MAX)]] {
            assert_eq!(apply(steps), None);
        }
    }
}
