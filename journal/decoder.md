# The decoder

**Problem.** A receiver has 83 µs for a batch, and 40% of batches may carry an error of rank 4. The aims, beside
`rlnc-simdx`: a clean decode 1.8 times as fast, a rank-4 decode faster than its clean one, a 60/40 mix of the two
twice as fast, and mixing 2.3 times as fast. `docs/code.md` has the current figures.

**Outcome.** With AVX-512 and GFNI all are met. The 60/40 mix at k = 32 was the last: it rose from 1.92 to 2.16 in the
[second round](#second-round-fewer-multiplications). **With plain AVX2 the aims are missed:** that mix is 0.95 times the peer's speed, and rank 4 is 0.67.

Times below are the best of several alternating runs on Zen 5. The same binary took up to 1.8 times as long at other
moments, probably when the core's other hardware thread was busy, so only paired runs mean anything.

## Design

- **One kernel for most full-width steps:** a small matrix times long rows, in tiles of 16 vectors, with two
  products for each three-way XOR. It takes 0.135 ns for a 64-byte product; a bare loop of multiplies takes 0.13.
- **Syndromes have their own kernel.** It reads each packet rotated in place. Since 51 = 3 × 17, packets 17 apart
  combine first, and a syndrome takes 17 products.
- **Toom-3 gives the error values,** unless they are few or short.
- **Inversion in place.** Gauss-Jordan by exchange keeps each row in one vector, with no identity beside it. The same
  kernel gives erasure locators, the root space, and the plain erasure code's inverse.
- **Berlekamp-Massey without division** solves the key equation. A Moore system is solved in about m² products,
  with one inversion in F for all its pivots. Its inverse follows from one column and the locator polynomial.
- **No second check at full width.** The locators must explain all n − k folded syndromes. Unless the fold lost rank,
  that implies the same at full width. The tests check each answer, on junk too, against a fresh encoding.
- **Every spare packet is checked,** at 0.25 µs each. Skipping them would still give the right batch, but would hide a
  liar whose packets come last.

## First round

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

## Second round: fewer multiplications

The products already ran at the multiplier's rate, so only fewer of them could help. Times are µs at k = 32 and 48,000 B
unless stated, each beside its own baseline. The core's clock moved between 3.8 and 4.3 GHz, so rows do not add up.
`bdcad35` is the code before.

| change | result | kept |
| --- | --- | --- |
| syndromes in one pass, by threes, a vector at a time, with the tile's height chosen at run time | slower: clean 9.3 to 9.6. Finding each window cost more than multiplying it | no |
| the same two vectors at a time, with fixed heights | clean 8.2 to 7.5 | yes |
| the encoder through that kernel | no gain with AVX-512; 3.1 to 3.5 on `avx2-gfni`, 5.9 to 5.5 on `avx2` | no |
| Toom-3 for the error values | with the syndromes, 8 erasures 28.9 to 25.8, and 129 to 104 on AVX2. Little at rank 4 with AVX-512 | yes |
| Toom-3 at every size | up to 0.5 slower at 100 to 12,000 B, or at rank 1 | no |
| Moore systems in m² products where they took m³ | 8 erasures 23.3 to 21.5; nothing at rank 4 | yes |
| the same with a second inversion, to make the polynomial monic | rank 1 10.7 to 11.1: an inversion is a chain of 8 products that cannot overlap | no |
| multiplying in F with small steps in the 13 spare lanes, one way for all engines | AVX2: about 70 to 52 ns. AVX-512: none | yes |
| on AVX2, Karatsuba over GF(16), with two outputs in each lookup | mixing 25.6 to 20.5 | yes |
| the same for small matrices | 8 × 32 takes 1.1 to 1.3 times as long as the plain way, 24 × 24 0.9 to 1.0, and 44 × 44 0.8 | no |
| data and parity unmixed in one product, so that inputs change basis once | AVX2: clean 26.1 to 24.0 | yes |
| on AVX2, a row of 32 to 63 bytes as two overlapping halves, with no padded copy | clean at 100 B: 7.9 to 3.9, and 5.9 to 2.7 with GFNI | yes |
| trying the first free column as the pivot before searching | 0.1 for each elimination | yes |
| prefetching into the first-level cache, and in the syndromes too | 1 to 2% | yes |
| subtracting errors four rows at a time, from end to end | none | no |
| four inputs for each turn of the product's loop | 1% slower | no |
| Winograd's inner products again, in a bare C loop, for 2 to 8 of a tile's 8 rows | 4.7 against 4.5 | no |

Old and new gave the same packets, batches, errata and refusals for 40,000 random shapes and errors, on each x86 vector engine.

Wrong guesses: that Karatsuba would pay from 8 outputs on; that Toom-3 would save 1 µs at rank 4, when listing its windows and its
extra passes take half of that; and that the arithmetic in F was slow because blocks are copied outside the vector code,
which a build for the native processor did not improve.

## What is left

| part of a rank-4 decode at k = 32 | AVX-512 | AVX2 |
| --- | --- | --- |
| unmixing | 5.1 | 19.3 |
| error values, and subtracting them | 3.4 | 10.8 |
| arithmetic in F | 2.1 | 7.9 |
| syndromes | 1.3 | 4.0 |
| folding | 1.0 | 3.4 |
| the two eliminations | 0.9 | 2.1 |

On AVX2 the products fill about 3.6 of the 4 vector pipes, and the peer does under half as many. These were counted, not built:

- A second level of Karatsuba, over GF(4), saves about 9% of the unmixing on AVX2, once its tables are built for each matrix.
- Four-Russians tables, bit-sliced or not, are bound by loads at about the rate that Karatsuba reaches.
- One level of Strassen, inside a strip, saves 6 to 7% of the unmixing on either engine.

Two shortcuts would be faster, and were refused:

- Checking only t syndromes of a clean-looking word keeps the guarantee, but lets an error of rank t + 1 pass as clean.
- A cheap fold with the full one as a fallback speeds up random errors only. A liar would always choose the slow path.

## NEON

The tests of both crates passed on the NEON engine under `qemu-aarch64`, cross-compiled with Rust 1.94. It has not run
on Arm hardware, and its tile is the AVX2 one, untuned. It does not use Karatsuba, whose gain there is unknown.

## Every case beside the peer

`cargo bench -p rankcast-codec --bench peer`, on one core of a 32-core AMD EPYC (Zen 5) virtual machine. Each sample
has new data, and its result is checked. `rankcast bench codec` times the main cases on your machine.

The peer is `rlnc-simdx` 1.3.1, which corrects no errors. It decodes k packets where rankcast decodes n, and it mixes
the same n rows into n. It gets aligned rows, and the better of exact and padded lengths. Times are µs for one
generation. In brackets is the speed-up over the peer's mixing or clean decode.

| `avx512-gfni` | 48,000 B, k = 32 | 48,000 B, k = 36 | 4,096 B, k = 36 | 100 B, k = 36 |
| --- | --- | --- | --- | --- |
| the peer: mix, decode | 24.1, 21.9 | 28.4, 26.6 | 9.4, 15.3 | 9.1, 14.4 |
| encode | 2.3 | 2.4 | 0.7 | 0.6 |
| track the rank of n packets | 0.9 | 1.1 | 1.1 | 1.1 |
| mix n into n | 5.2 (4.7) | 6.0 (4.8) | 1.1 (8.7) | 0.6 (15.6) |
| decode n, clean | 7.1 (3.1) | 8.0 (3.4) | 2.3 (6.6) | 1.8 (8.1) |
| decode n, rank 1 | 10.8 (2.0) | 11.8 (2.2) | 4.7 (3.3) | 4.0 (3.6) |
| decode n, rank 4 | 14.5 (1.5) | 15.8 (1.7) | 6.9 (2.2) | 6.0 (2.4) |
| decode n, 60% clean and 40% rank 4 | 10.1 (2.16) | 11.1 (2.39) | 4.2 (3.67) | 3.5 (4.13) |
| decode n + 6, clean | 8.5 (2.6) | 9.5 (2.8) | 2.7 (5.6) | 2.1 (6.9) |
| decode n + 6, rank 4 | 13.5 (1.6) | 14.5 (1.8) | 5.6 (2.7) | 4.9 (2.9) |
| decode n − 4, clean | 13.7 (1.6) | 14.9 (1.8) | 6.0 (2.5) | 5.2 (2.8) |
| decode n − 8, clean | 22.3 (1.0) | 23.9 (1.1) | 11.3 (1.3) | 9.6 (1.5) |
| decode n − 1 unmixed and 3 mixed | 4.2 | 4.4 | 2.2 | 1.9 |

The machine is shared, so its times vary far more than the ratios do. In 15 of 16 runs the 60/40 speed-up was 2.15
to 2.17 at k = 32, and 2.34 to 2.39 at k = 36. In the other, with the machine overloaded, it was 1.94 and 2.15.

Erasures cost time as their square, so a receiver should wait briefly for rank n when more packets are on their way.

For AVX2 against the peer's AVX2, on the same machine:
`RUSTFLAGS="-C target-feature=+avx2" cargo bench -p rankcast-codec --bench peer -- avx2`.

| `avx2` | 48,000 B, k = 32 | 48,000 B, k = 36 |
| --- | --- | --- |
| the peer: mix, decode | 42.4, 34.2 | 45.8, 38.5 |
| encode | 5.7 | 5.8 |
| mix n into n | 20.9 (2.0) | 23.0 (2.0) |
| decode n, clean | 25.8 (1.3) | 27.7 (1.4) |
| decode n, rank 4 | 50.9 (0.7) | 52.6 (0.7) |
| decode n, 60% clean and 40% rank 4 | 35.9 (0.95) | 37.7 (1.02) |
| decode n − 8, clean | 88.3 (0.4) | 89.6 (0.4) |

Without GFNI a receiver therefore needs about 3.5 times the CPU for decoding. With `avx2-gfni` it needs about twice.
