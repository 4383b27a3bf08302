//! Times the ciphers that could seal frames: µs to seal, and to open, the 50 datagrams of one full batch.

use std::{hint::black_box, time::Instant};

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

const FRAMES: usize = 50;
const FRAME: usize = 1427;
const ROUNDS: u32 = 500;

/// The best of several tries, for `work` on each frame, the room for its result, and its tag.
fn time(
    from: &[u8],
    to: &mut [u8],
    tags: &mut [[u8; 16]],
    work: impl Fn(&[u8], &mut [u8], &mut [u8; 16]),
) -> f64 {
    let once = |_| {
        let began = Instant::now();
        for _ in 0..ROUNDS {
            for ((from, to), tag) in black_box(from).chunks(FRAME).zip(to.chunks_mut(FRAME)).zip(&mut *tags) {
                work(from, to, tag);
            }
        }
        (began.elapsed() / ROUNDS).as_secs_f64() * 1e6
    };
    (0..20).map(once).fold(f64::MAX, f64::min)
}

fn report(
    name: &str,
    seal: impl Fn(&[u8], &mut [u8], &mut [u8; 16]),
    open: impl Fn(&[u8], &mut [u8], &mut [u8; 16]),
) {
    let plain = vec![7; FRAMES * FRAME];
    let (mut sealed, mut opened, mut tags) = (plain.clone(), vec![0; plain.len()], [[0; 16]; FRAMES]);
    let sealing = time(&plain, &mut sealed, &mut tags, seal);
    let opening = time(&sealed, &mut opened, &mut tags, open);
    assert_eq!(plain, opened);
    println!("{name:12} {sealing:5.1} {opening:5.1}");
}

macro_rules! aegis {
    ($module:ident :: $cipher:ident) => {
        let cipher = || aegis::$module::$cipher::<16>::new(&[1; 16], &[2; 16]);
        report(
            stringify!($cipher),
            |from, to, tag| {
                to.copy_from_slice(from);
                *tag = cipher().encrypt_in_place(to, &[]);
            },
            |from, to, tag| {
                to.copy_from_slice(from);
                cipher().decrypt_in_place(to, tag, &[]).unwrap();
            },
        );
    };
}

fn main() {
    let gcm = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &[1; 16]).unwrap());
    let nonce = || Nonce::assume_unique_for_key([2; 12]);
    report(
        "AES-128-GCM",
        |from, to, tag| gcm.seal_out_of_place_scatter(nonce(), Aad::empty(), from, to, &[], tag).unwrap(),
        |from, to, tag| gcm.open_separate_gather(nonce(), Aad::empty(), from, tag, to).unwrap(),
    );
    aegis!(aegis128l::Aegis128L);
    aegis!(aegis128x2::Aegis128X2);
    aegis!(aegis128x4::Aegis128X4);
}
