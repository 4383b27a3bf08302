use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use rankcast_codec::{Rank, stir, stir_coefficients};

const N: usize = 44;
const SPARES: usize = 7;

/// What stirring makes of unit vectors.
fn matrix(rng: &mut impl Rng) -> [[u8; N]; N + SPARES] {
    let units: [[u8; N]; N] = std::array::from_fn(|row| std::array::from_fn(|at| u8::from(at == row)));
    let (mut coefficients, mut rows) = ([0; stir_coefficients(N, SPARES)], [[0; N]; N + SPARES]);
    rng.fill_bytes(&mut coefficients);
    stir(&coefficients, &units.each_ref().map(|unit| &unit[..]), rows.as_flattened_mut(), N);
    rows
}

#[test]
fn every_output_is_made_of_all_inputs_but_for_chance() {
    let rows = matrix(&mut ChaCha8Rng::seed_from_u64(1));
    assert!(rows.iter().all(|row| row.iter().filter(|&&weight| weight == 0).count() <= 3));
}

/// Dense rows lack a rank once in 255 times with no spare left, and once in 65,000 with one.
#[test]
fn whichever_packets_are_lost_the_rest_lack_a_rank_as_seldom_as_dense_ones() {
    let (mut rng, mut short) = (ChaCha8Rng::seed_from_u64(2), [0; 2]);
    for trial in 0..25_500 {
        let (mut rows, mut rank) = (matrix(&mut rng), Rank::new(N));
        if trial % 2 == 0 {
            rows.shuffle(&mut rng)
        } else {
            rows.rotate_left(trial % (N + SPARES))
        }
        rows[..N].iter().for_each(|row| _ = rank.insert(row));
        short[0] += usize::from(!rank.is_full());
        rank.insert(&rows[N]);
        short[1] += usize::from(!rank.is_full());
    }
    assert!(short[0] <= 140 && short[1] <= 3, "{short:?}");
}
