# The decoder

**Problem.** A receiver has 83 µs for a batch, and 40% of batches may carry an error of rank 4. The aims, beside
`rlnc-simdx`: a clean decode 1.8 times as fast, a rank-4 decode faster than its clean one, a 60/40 mix of the two
twice as fast, and mixing 2.3 times as fast. `docs/code.md` has the current figures.

**Outcome.** All are met at the default k = 36. At k = 32 the 60/40 mix **misses on a quiet machine: 1.90**, about
0.7 µs short. On a busy one it is 2.04 to 2.07. With `target-cpu=native` on both sides the peer gains 7% and
rankcast 3%, which makes it about 1.84.

Times below are the best of several alternating runs on Zen 5. The same binary took up to 1.8 times as long at other
moments, probably when the core's other hardware thread was busy, so only paired runs mean anything.

## Design

- **One kernel for every full-width step:** a small matrix times long rows, in tiles of 4 outputs by 4 vectors, with two
  products for each three-way XOR. It takes 0.16 ns for a 64-byte product; a bare loop of multiplies takes 0.15.
- **Inversion in place.** Gauss-Jordan by exchange keeps each row in one vector, with no identity beside it. The same
  kernel gives erasure locators, the root space, and the plain erasure code's inverse.
- **Berlekamp-Massey without division** solves the key equation. The Moore matrix is inverted through a Newton basis,
  with one inversion in F for all its pivots.
- **No second check at full width.** The locators must explain all n − k folded syndromes. Unless the fold lost rank,
  that implies the same at full width. The tests check each answer, on junk too, against a fresh encoding.
- **Every spare packet is checked,** at 0.25 µs each. Skipping them would still give the right batch, but would hide a
  liar whose packets come last.

## What was tried

| change | result | kept |
| --- | --- | --- |
| the fold's transposition: from 8 × 8 word swaps left to the compiler (`97c47b5`) to 16 × 16 byte shuffles | 13% of a rank-4 decode to 2%; 25.9 to 21.7 µs | yes |
| F's multiplier read through `black_box`, so each byte is one broadcast from memory; shifts in batches; later rows swept first | rank 4: 21.7 to 19.7 µs | yes |
| the same with volatile reads | slower than doing nothing: 8 erasures at w = 1, 16.6 to 18.9 µs | no |
| copying packets that arrive unmixed | n − 1 reduced rows and 3 dense spares decode in 6.0 µs, against 10.7 for n dense | yes |
| rotating 8 or 12 packets at a time, to stay in the first-level cache | within 0.2 µs | no |
| aligned stores in the rotation | none | no |
| forward elimination only, for the root space | 0.2 µs at w = 1, none at full width | no |
| tiles of 8 outputs by 2 vectors | 0.2 to 0.3 µs on warm data; the ratio to the peer stayed at 1.91 | yes |
| Winograd's inner products, for a quarter or a half of the rows | slower: 6.3 to 6.7 µs for the bare product, against 5.7 | no |
| syndromes from windows into the packets, with only their seams copied | none: listing the windows costs what the copy did | no |
| on AVX2, multiplying in F from one doubled copy | rank 4: 70 to 65 µs | yes |
| on AVX2, tiles of 5 outputs | none | no |
| an engine for AVX2 with GFNI | half of AVX2's time | yes |

Wrong guesses: that the compiler would vectorise the word swaps well, and that the rotated copy was slow because of
cache misses or alignment.

## Why the last 5% is hard

A profile of a rank-4 decode at k = 32: products 63%, arithmetic in F 10%, the two eliminations 7%, rotation 5%,
transposition 3%, and the rest in small pieces. The products already run at the multiplier's rate, so only fewer
multiplications would help. These were counted, not built:

- Toom-3 for the error values cuts 19,600 vector products to about 13,000, but needs 20 short calls where there are 4.
  It may pay on AVX2, where a product costs four times as much, and for many erasures.
- On AVX2, Karatsuba over GF(16) would save a quarter of the lookups. Even then rank 4 would stay behind the peer, which does under half the products.
- One level of Strassen saves 0.75 µs and adds about 1 µs of passes over memory.

Two shortcuts would be faster, and were refused:

- Checking only t syndromes of a clean-looking word keeps the guarantee, but lets an error of rank t + 1 pass as clean.
- A cheap fold with the full one as a fallback speeds up random errors only. A liar would always choose the slow path.

## NEON

The tests of both crates passed on the NEON engine under `qemu-aarch64`, cross-compiled with Rust 1.94. It has not run
on Arm hardware, and its tile is the AVX2 one, untuned.
