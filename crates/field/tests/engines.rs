//! Every engine against plain loops that share no code with the kernels.

use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rankcast_field::{BLOCK, Block, DEGREE, Engine, Matrix, Rows, scalar};

fn mul(mut a: u8, b: u8) -> u8 {
    let mut product = 0;
    for bit in 0..8 {
        product ^= a * (b >> bit & 1);
        a = (a << 1) ^ (0x1B * (a >> 7));
    }
    product
}

fn times(a: &Block, b: &Block) -> Block {
    let mut product = Block::ZERO;
    for (i, j) in (0..DEGREE).flat_map(|i| (0..DEGREE).map(move |j| (i, j))) {
        product[(i + j) % DEGREE] ^= mul(mul(a[i], b[j]), if i + j < DEGREE { 1 } else { 3 });
    }
    product
}

fn bytes(len: usize, rng: &mut ChaCha8Rng) -> Vec<u8> {
    let mut bytes = vec![0; len];
    rng.fill_bytes(&mut bytes);
    bytes
}

fn on_every_engine(rounds: usize, test: impl Fn(Engine, usize, &mut ChaCha8Rng)) {
    for engine in Engine::available() {
        println!("{}", engine.name());
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        (0..rounds).for_each(|round| test(engine, round, &mut rng));
    }
}

#[test]
fn engines_are_found_by_name() {
    assert!(Engine::available().all(|engine| Engine::named(engine.name()) == Some(engine)));
    assert_eq!(Engine::available().next(), Some(Engine::best()));
    assert!(Engine::named("naive").is_some() && Engine::named("abacus").is_none());
}

#[test]
fn every_product_in_k_is_right() {
    let all: Vec<u8> = (0..=255).collect();
    on_every_engine(256, |engine, a, _| {
        let (a, mut scaled) = (a as u8, [0; 256]);
        engine.scale(a, &all, &mut scaled);
        assert!(all.iter().all(|&b| scaled[usize::from(b)] == mul(a, b) && scalar::mul(a, b) == mul(a, b)));
        assert_eq!(mul(a, scalar::inverse(a)), u8::from(a != 0));
    });
}

#[test]
fn products_of_every_length_touch_only_their_rows() {
    on_every_engine(700, |engine, len, rng| {
        let (outputs, columns) = (rng.random_range(0..10), rng.random_range(0..7));
        let (stride, add) = (len + rng.random_range(0..3), rng.random());
        let matrix = bytes(outputs * columns, rng);
        let inputs: Vec<_> = (0..columns).map(|_| bytes(len, rng)).collect();
        let mut buffer = bytes(1 + outputs * stride + BLOCK, rng);

        let (mut expected, mut without) = (buffer.clone(), buffer.clone());
        for (i, at) in (0..outputs).flat_map(|i| (0..len).map(move |at| (i, at))) {
            let sum = &mut expected[1 + i * stride + at];
            *sum *= u8::from(add);
            without[1 + i * stride + at] = *sum;
            (0..columns).for_each(|j| *sum ^= mul(matrix[i * columns + j], inputs[j][at]));
        }
        let inputs: Vec<_> = inputs.iter().map(Vec::as_slice).collect();
        let apply = if add { Engine::add_product } else { Engine::product };
        apply(
            engine,
            Matrix::new(&matrix, columns),
            &inputs,
            Rows::new(&mut buffer[1..], outputs, len, stride),
        );
        assert_eq!(buffer, expected, "{outputs} × {columns} × {len}");

        // Adding the product once more takes it off.
        let addends = Vec::from_iter((0..outputs).map(|i| &expected[1 + i * stride..][..len]));
        let out = Rows::new(&mut buffer[1..], outputs, len, stride);
        engine.product_plus(Matrix::new(&matrix, columns), &inputs, &addends, out);
        assert_eq!(buffer, without, "{outputs} × {columns} × {len}");
    });
}

#[test]
fn large_products_fill_two_buffers() {
    on_every_engine(150, |engine, _, rng| {
        let (outputs, columns) = (rng.random_range(0..70), rng.random_range(0..70));
        let (len, split, add) = (rng.random_range(1..450), rng.random_range(0..=outputs), rng.random());
        let (stride, matrix) = (len + rng.random_range(0..3), bytes(outputs * columns, rng));
        let inputs: Vec<_> = (0..columns).map(|_| bytes(len + rng.random_range(0..70), rng)).collect();
        let mut buffer = bytes(outputs * stride + 1, rng);

        let mut expected = buffer.clone();
        for (i, at) in (0..outputs).flat_map(|i| (0..len).map(move |at| (i, at))) {
            let sum = &mut expected[i * stride + usize::from(i >= split) + at];
            *sum *= u8::from(add);
            (0..columns).for_each(|j| *sum ^= mul(matrix[i * columns + j], inputs[j][at]));
        }
        let inputs: Vec<_> = inputs.iter().map(Vec::as_slice).collect();
        let (first, second) = buffer.split_at_mut(split * stride + 1);
        let out = Rows::in_two([(first, split), (second, outputs - split)], len, stride);
        let apply = if add { Engine::add_product } else { Engine::product };
        apply(engine, Matrix::new(&matrix, columns), &inputs, out);
        assert_eq!(buffer, expected, "{outputs} × {columns} × {len}");
    });
}

#[test]
fn syndromes_follow_their_definition() {
    on_every_engine(4 * (DEGREE + 1), |engine, round, rng| {
        let (n, count) = (round % (DEGREE + 1), rng.random_range(0..=DEGREE));
        let w = rng.random_range(1..if round % 3 == 0 { 33 } else { 7 });
        let (len, stride) = (DEGREE * w, DEGREE * w + 1);
        // A lone byte is the hardest to notice, and no byte at all must be reported as such.
        let mut packets = vec![vec![0; len]; n];
        match round % 5 {
            0 => {}
            1 if n > 0 => packets[rng.random_range(0..n)][rng.random_range(0..len)] = 1,
            _ => packets.iter_mut().for_each(|packet| rng.fill_bytes(packet)),
        }
        let mut buffer = bytes(count * stride, rng);

        let mut expected = buffer.clone();
        for (s, sum) in expected.chunks_mut(stride).enumerate() {
            sum[..len].fill(0);
            for (j, packet) in packets.iter().enumerate() {
                let weight = (0..5 * s * j % 255).fold(1, |power, _| mul(power, 3));
                for (at, &byte) in (j * w..).zip(packet) {
                    sum[at % len] ^= mul(weight, mul(byte, if at < len { 1 } else { 3 }));
                }
            }
        }
        let packets: Vec<_> = packets.iter().map(Vec::as_slice).collect();
        let any = engine.syndromes(&packets, Rows::new(&mut buffer, count, len, stride));
        assert_eq!(buffer, expected, "{count} sums of {n} packets, w = {w}");
        assert_eq!(any, expected.chunks(stride).any(|sum| sum[..len].iter().any(|&byte| byte != 0)));
    });
}

#[test]
#[should_panic(expected = "differ in length")]
fn a_short_packet_is_caught_before_it_is_read() {
    Engine::best().syndromes(&[&[0; 153], &[0; 102]], Rows::new(&mut [0; 153], 1, 153, 153));
}

#[test]
#[should_panic(expected = "shorter than the outputs")]
fn a_short_input_is_caught_before_it_is_read() {
    Engine::best().product(Matrix::new(&[1], 1), &[&[0; 99]], Rows::new(&mut [0; 100], 1, 100, 100));
}

#[test]
#[should_panic(expected = "matrix is too small")]
fn a_short_matrix_is_caught_before_it_is_read() {
    Engine::best().product(Matrix::new(&[1], 1), &[&[0]], Rows::new(&mut [0; 2], 2, 1, 1));
}

#[test]
fn the_first_nonzero_byte_is_found() {
    on_every_engine(150, |engine, len, _| {
        let mut row = vec![0; len];
        assert_eq!(engine.first_nonzero(&row), None);
        for at in (0..len).rev() {
            row[at] = 1 << (at % 8);
            assert_eq!(engine.first_nonzero(&row), Some(at));
        }
    });
}

#[test]
fn arithmetic_in_f_is_right() {
    on_every_engine(DEGREE, |engine, power, rng| {
        let [a, b] = [(); 2].map(|()| Block::padded(&bytes(DEGREE, rng)));
        assert_eq!(engine.times(&a, &b, 0), times(&a, &b));
        assert_eq!(times(&a, &engine.inverse(&a)), Block::ONE);

        let mut shifted = [a; DEGREE];
        engine.shift_each(&mut shifted);
        assert_eq!(shifted[power], times(&a, &Block::unit(power)));
        let ones = Block::padded(&vec![1; power]);
        assert_eq!(engine.shifted_sum(&[a, b].repeat(power), 2), times(&a, &ones));

        let power = power as isize - 25;
        let twisted = engine.frobenius(&b, power);
        assert_eq!(engine.frobenius(&b, 0), b);
        assert_eq!(engine.frobenius(&b, power + 1), (0..8).fold(twisted, |b, _| times(&b, &b)));
        assert_eq!(engine.times(&a, &b, power), times(&a, &twisted));
    });
}

#[test]
fn a_packet_shifts_column_by_column() {
    on_every_engine(DEGREE, |engine, power, rng| {
        let w = rng.random_range(1..40);
        let (len, padded) = (DEGREE * w, bytes(DEGREE * w + 15, rng));
        let (mut shifted, mut back, mut columns) = (vec![0; len], vec![0; len], vec![Block::ONE; 2 * w]);
        engine.columns(&padded, w, &mut columns, 2);
        engine.shift_packet(&padded[..len], power as isize, &mut shifted);
        engine.shift_packet(&shifted, -(power as isize), &mut back);
        assert_eq!(back, padded[..len]);

        let column =
            |packet: &[u8], c| Block::padded(&packet.chunks(w).map(|plane| plane[c]).collect::<Vec<_>>());
        for c in 0..w {
            assert_eq!(columns[2 * c..][..2], [column(&back, c), Block::ONE]);
            assert_eq!(column(&shifted, c), times(&columns[2 * c], &Block::unit(power)));
        }
    });
}

#[test]
fn all_eliminations_agree_and_solve_their_equations() {
    let dot = |a: &[u8], b: &[u8]| a.iter().zip(b).fold(0, |sum, (&a, &b)| sum ^ mul(a, b));
    on_every_engine(200, |engine, _, rng| {
        // Sparse rows are often dependent, and leave free columns in between the pivots.
        let (width, count, density) =
            (rng.random_range(1..=BLOCK), rng.random_range(0..80), rng.random::<f64>());
        let mut entry = || if rng.random_bool(density.powi(3)) { rng.random() } else { 0 };
        let before: Vec<_> = (0..count).map(|_| (0..width).map(|_| entry()).collect::<Vec<u8>>()).collect();
        let x = bytes(BLOCK, rng);
        let y: Vec<_> = before.iter().map(|row| dot(row, &x)).collect();

        let (mut rows, mut dependent): (Vec<_>, _) =
            (before.iter().map(|row| Block::padded(row)).collect(), vec![]);
        let pivots = engine.exchange(&mut rows, &mut dependent);
        let known: Vec<_> = (0..BLOCK).map(|c| pivots.row(c).map_or(x[c], |row| y[row])).collect();
        assert!((0..BLOCK).all(|c| pivots.row(c).is_none_or(|row| dot(&*rows[row], &known) == x[c])));
        assert!(dependent.iter().all(|&row| dot(&*rows[row], &known) == y[row]));
        assert_eq!((0..BLOCK).filter_map(|c| pivots.row(c)).count() + dependent.len(), count);

        let (mut basis, mut leads) = (Vec::new(), [0; BLOCK]);
        for (i, row) in before.iter().enumerate() {
            assert_eq!(engine.extend_basis(&mut basis, &mut leads, row), !dependent.contains(&i));
        }
        for rank in [1, basis.len().max(1), basis.len() + 1] {
            let mut rows = Vec::from_iter(before.iter().map(|row| Block::padded(row)));
            let last = (0..count).filter(|i| !dependent.contains(i)).nth(rank - 1);
            assert_eq!(engine.rows_for_rank(&mut rows, rank), last.map(|last| last + 1));
        }
    });
}
