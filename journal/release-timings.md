# Timings for 0.5.0

## Beside earlier builds

The mesh is `scenarios/bench/uneven-sources.toml` with its rates scaled: Poisson arrivals, 1% loss, a liar, logs in memory, 5 s, a new seed for each pair. Against bc489ab the six rates are equal.
Release builds took turns on idle 32-core EPYC machines. "New" is 112ed9ac. No run had a wrong or missing delivery.
The machines had no GFNI, so **all of these use the AVX2 engine,** and the builds were not compared with GFNI.

| a second; seeds | build | p99.9, ms | source, µs a batch | keeper | relay | receiver |
| --- | --- | --- | --- | --- | --- | --- |
| 3,000; 9111-3 | aac82bb | 93, 42, 50 | 1283, 1188, 1153 | 519, 446, 436 | 763, 720, 750 | 510, 478, 470 |
| | new | 39, 37, 38 | 626, 586, 595 | 190, 175, 179 | 340, 301, 315 | 254, 245, 250 |
| | times less | | 2.0 | 2.5 | 2.4 | **1.9** |
| 6,000; 9111-3 | aac82bb | 3244, 476, 307 | 840, 786, 791 | 299, 246, 248 | 604, 545, 591 | 403, 341, 350 |
| | new | 96, 63, 82 | 521, 488, 484 | 152, 142, 140 | 317, 282, 281 | 249, 237, 237 |
| | times less | | **1.6** | 1.7 | **2.1** | **1.5** |
| | the target | | 2 | 1.5 | 2.2 | 3 |
| 3,000; 9121-3 | bc489ab | 47, 43, 50 | 1587, 1582, 1586 | 609, 558, 561 | 845, 1089, 930 | 483, 522, 518 |
| | new | 40, 36, 39 | 607, 666, 629 | 177, 199, 182 | 316, 360, 328 | 237, 254, 246 |
| | times less | | 2.5 | 3.1 | 2.8 | 2.1 |

bc489ab ran at no higher rate. In a first try only the new build ran, since aac82bb lacks `--scale` (seeds 9101-3). Its p99.9 at 3,600 a second was 53, 40 and 37 ms,
and 36, 40 and 33 with `RANKCAST_ENGINE=avx2`. At 9,000 it fell behind: **2,366, 3,531 and 1,741 ms,** with 6 to 30% by repair.

## The other targets

These ran on five cores of a shared Zen 5 host, with a release build from shortly before 112ed9ac. [Alternatives](../docs/alternatives.md) has the peers' runs.
Those came from single `compare run` calls in turns, because `compare/run.sh` finishes one system before the next.

| | target | measured |
| --- | --- | --- |
| commands of 100 B, for 3 s | 100,000 a second, at 5 B a byte | met: a p99.9 of 25, 34 and 39 ms, at 1.8 |
| a lone command's bytes on its last link, at 50 a second | 4,000 | met: 3,625, 3,653 and 3,635 |
| beside Zenoh at 0.1% loss | 20 times | **10,** in steps of two |
| beside Zenoh on a clean network | 0.5 | **0.29** |
| Python with 100 B, beside `nats-py` | 2 | met: 3.0, 2.6 and 2.6. Reading again: 1.6, 2.6 and 1.4 |
| 100 subscribers, for 3 s | 2,000 a second | **a p99.9 of 130, 694 and 486 ms.** It [held on 12 cores](shared-memory.md) |

At 2,000 a second in `compare/`, rankcast takes 3.4 of the five cores, beside the emulator.

The interfaces' benchmark ran three times, each giving its worst of three. The manual has the worst of all, and the best was up to 2.6 times that.
Most figures are about half of those that the manual had, and the idle median is 1.7 to 4.7 ms with logs on disk. No old build ran beside them, so the host or the code may be the cause.
An embedded receiver's p99 at 37 B was 23 to 24 ms all three times, against 3 to 6 ms for the others. The cause is unknown.
