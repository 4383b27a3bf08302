//! The plain erasure code.

use rand::seq::SliceRandom;
use rankcast_codec::erasure::{self, Error};

use crate::channel::{bytes, seeded};

#[test]
fn any_k_chunks_give_the_data_and_fewer_do_not() {
    let mut rng = seeded(1);
    for (k, total, len) in [(1, 5, 1), (2, 4, 300), (3, 3, 64), (5, 12, 63), (64, 256, 70)] {
        let data = bytes(k * len, &mut rng);
        let mut parity = vec![0; (total - k) * len];
        erasure::encode(&data.chunks(len).collect::<Vec<_>>(), &mut parity);
        let mut chunks: Vec<_> = data.chunks(len).chain(parity.chunks(len)).enumerate().collect();
        for _ in 0..100 {
            chunks.shuffle(&mut rng);
            let mut decoded = vec![0; data.len()];
            let repeated = chunks[..k - 1].repeat(2);
            assert_eq!(erasure::decode(k, &repeated, &mut decoded), Err(Error::TooFew));
            assert_eq!(erasure::decode(k, &[&repeated, &chunks[k - 1..k]].concat(), &mut decoded), Ok(()));
            assert_eq!(decoded, data);
            chunks[..k].sort();
            assert_eq!(erasure::append_data(&chunks[..k], &mut decoded), Ok(()));
            assert_eq!(decoded, data.repeat(2));
        }
    }
}

#[test]
fn numbers_that_do_not_fit_are_refused() {
    for (k, index, len) in [(0, 0, 0), (65, 0, 65), (1, 256, 1), (1, 0, 2), (usize::MAX, 0, 1)] {
        assert_eq!(erasure::decode(k, &[(index, &[7])], &mut vec![0; len]), Err(Error::Malformed));
    }
}
