# The rates of 0.7 beside 0.6.0

**Below the limit, nodes are 4 to 23% cheaper than in 0.6.0. The aims for one machine are missed, and an overloaded small mesh got worse.**

## The question, and how we asked it

Each change for speed had been measured by itself, mostly on a few cores of a busy host. We wanted their sum on a whole machine, at the loads of the aims: 12,000 batches a second over twelve hops, 16,000 in the small mesh and 900 in a tenth of the grid, with each role 1.5 to 2 times cheaper.

We ran three builds with [the manual's commands](../docs/performance.md#a-whole-mesh).

| build | commit | made by |
| --- | --- | --- |
| 0.6.0 | 44b80161 | `cargo build --release -p rankcast`, which then ordered hot functions by a list |
| profile | 5d8b208f | `scripts/release-build` |
| plain | 5d8b208f | `cargo build --release -p rankcast` |

The two commits took turns, three times, each going through all ten loads, with no warm-up. The plain build ran three of the loads, each straight after the profile's. A load lasted 8 s, and had the same seed for every build and a new one in each turn. All 69 runs are below. In each the lab's verdict was good, and nothing was wrong, missing or expired.

**The machine is not the one that the aims are for.** They suppose 32 idle Zen 5 cores. This one had 32 of an AMD EPYC of family 25, model 1, which is Zen 3, so all figures are for the AVX2 engine. [The runs on Zen 5](rates-on-zen-5.md) came later.

## Processor time

Each cell is the median cost of a batch over 0.6.0's, at a source, a keeper, a relay and a receiver. Less is better. Only the first row of each mesh, and the second of twelve hops, are below the limit. In the others the builds do different work, since different shares come by repair.

| mesh | a second | with the profile | plain |
| --- | --- | --- | --- |
| twelve hops | 3,000 | 0.82; 0.79; 0.84; 0.77 |  |
| twelve hops | 4,500 | 0.93; 0.84; 0.93; 0.91 | 1.02; 1.04; 0.99; 0.97 |
| twelve hops | 6,000 | 0.97; 0.80; 0.98; 1.02 |  |
| twelve hops | 12,000 | 1.14; 1.02; 1.07; 0.96 |  |
| 4 relays, 4 receivers | 6,000 | 0.93; 0.83; 0.85; 0.84 | 1.06; 1.01; 0.95; 0.92 |
| 4 relays, 4 receivers | 9,000 | 1.21; 0.97; 1.09; 0.95 |  |
| 4 relays, 4 receivers | 12,000 | 1.38; 1.64; 1.14; 0.85 |  |
| 16 relays, 90 receivers | 150 | 0.80; 0.79; 0.80; 0.96 | 0.92; 0.96; 0.93; 1.06 |
| 16 relays, 90 receivers | 300 | 0.89; 0.82; 1.23; 1.07 |  |
| 16 relays, 90 receivers | 600 | 0.96; 0.96; 1.30; 0.90 |  |

## Every run

Latencies are the worst receiver's. "Stolen" is the share of the processors' time that the host took during the run, from `/proc/stat`. Costs are medians, in the same order of roles.

| mesh | a second | build | median, ms | p99.9, ms | by repair, % | `rank_t_share`, % | stolen, % | µs a batch |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| twelve hops | 3,000 | 0.6.0 | 32; 36; 31 | 56; 166; 53 | 0; 0; 0 | 40; 40; 40 | 0; 8; 0 | 774; 230; 348; 402 |
| twelve hops | 3,000 | profile | 30; 30; 30 | 52; 50; 45 | 0; 0; 0 | 40; 40; 40 | 0; 0; 0 | 632; 182; 292; 311 |
| twelve hops | 4,500 | 0.6.0 | 63; 74; 34 | 707; 738; 82 | 3; 12; 0 | 40; 21; 40 | 3; 3; 0 | 673; 196; 315; 349 |
| twelve hops | 4,500 | profile | 32; 32; 31 | 73; 64; 75 | 0; 0; 0 | 40; 40; 40 | 0; 0; 0 | 623; 165; 292; 316 |
| twelve hops | 4,500 | plain | 37; 46; 43 | 121; 98; 197 | 0; 0; 0 | 40; 40; 40 | 0; 3; 3 | 687; 204; 313; 340 |
| twelve hops | 6,000 | 0.6.0 | 854; 581; 106 | 2,024; 1,989; 954 | 58; 54; 6 | 40; 39; 40 | 3; 3; 0 | 514; 171; 278; 277 |
| twelve hops | 6,000 | profile | 175; 462; 64 | 847; 3,086; 664 | 7; 51; 0 | 40; 40; 40 | 1; 8; 0 | 500; 136; 273; 282 |
| twelve hops | 12,000 | 0.6.0 | 3,650; 4,687; 3,591 | 5,647; 7,425; 5,516 | 92; 96; 96 | 38; 40; 39 | 1; 6; 1 | 338; 189; 242; 217 |
| twelve hops | 12,000 | profile | 3,815; 3,690; 4,605 | 6,556; 5,779; 6,612 | 92; 93; 93 | 40; 40; 40 | 1; 1; 7 | 386; 193; 258; 208 |
| 4 relays, 4 receivers | 6,000 | 0.6.0 | 33; 161; 20 | 192; 1,761; 39 | 0; 11; 0 | 40; 39; 40 | 5; 12; 0 | 548; 159; 393; 290 |
| 4 relays, 4 receivers | 6,000 | profile | 21; 22; 20 | 33; 46; 36 | 0; 0; 0 | 40; 37; 40 | 0; 4; 0 | 507; 132; 334; 243 |
| 4 relays, 4 receivers | 6,000 | plain | 26; 25; 21 | 149; 81; 78 | 0; 0; 0 | 40; 40; 40 | 3; 5; 2 | 579; 160; 375; 268 |
| 4 relays, 4 receivers | 9,000 | 0.6.0 | 338; 2,154; 87 | 2,446; 5,314; 637 | 31; 79; 2 | 39; 32; 40 | 2; 4; 0 | 450; 161; 330; 249 |
| 4 relays, 4 receivers | 9,000 | profile | 222; 1,069; 223 | 2,336; 2,339; 1,542 | 36; 68; 37 | 15; 33; 40 | 2; 3; 2 | 545; 156; 361; 236 |
| 4 relays, 4 receivers | 12,000 | 0.6.0 | 1,780; 5,444; 1,780 | 3,424; 8,071; 4,017 | 17; 87; 7 | 40; 40; 40 | 0; 4; 1 | 403; 147; 329; 254 |
| 4 relays, 4 receivers | 12,000 | profile | 2,012; 2,740; 3,158 | 4,683; 5,421; 6,312 | 68; 85; 85 | 40; 40; 42 | 0; 1; 3 | 557; 241; 375; 216 |
| 16 relays, 90 receivers | 150 | 0.6.0 | 34; 26; 25 | 1,402; 272; 328 | 2; 0; 0 | 24; 24; 32 | 10; 2; 0 | 3,852; 1,593; 1,890; 811 |
| 16 relays, 90 receivers | 150 | profile | 21; 22; 21 | 208; 309; 161 | 0; 0; 0 | 38; 36; 36 | 0; 0; 0 | 3,067; 1,262; 1,518; 778 |
| 16 relays, 90 receivers | 150 | plain | 23; 25; 24 | 240; 564; 234 | 0; 4; 0 | 35; 29; 28 | 0; 2; 0 | 3,542; 1,524; 1,754; 863 |
| 16 relays, 90 receivers | 300 | 0.6.0 | 1,444; 679; 592 | 3,621; 3,552; 2,501 | 88; 67; 75 | 30; 44; 35 | 9; 0; 0 | 3,715; 1,354; 1,286; 445 |
| 16 relays, 90 receivers | 300 | profile | 1,016; 1,542; 226 | 2,784; 3,261; 2,326 | 59; 79; 51 | 41; 46; 40 | 0; 4; 0 | 3,314; 1,111; 1,583; 478 |
| 16 relays, 90 receivers | 600 | 0.6.0 | 4,897; 5,826; 5,155 | 6,849; 8,059; 7,692 | 92; 92; 92 | 40; 37; 44 | 1; 1; 0 | 2,692; 1,072; 1,191; 350 |
| 16 relays, 90 receivers | 600 | profile | 6,050; 6,698; 4,561 | 9,464; 9,073; 7,533 | 90; 90; 91 | 42; 38; 45 | 5; 2; 1 | 2,573; 1,025; 1,544; 316 |

## What we take from it

- **The gain is about that of [the profile](profile-guided-builds.md).** The plain build costs within a tenth of 0.6.0 in every role. It has lost 0.6.0's list of functions and gained the new flow control, so these runs cannot say what the other savings gave.
- **Only one load met 50 ms in three runs of three:** the small mesh at 6,000 a second, with the profile. Twelve hops at 3,000 missed once, by 2 ms. 0.6.0 met it in one run of its thirty.
- **The tails flatter the new build.** Stolen time sets them, and 0.6.0 had more of it at the lower rates. In runs with none, 0.6.0 against the profile was 53 and 56 against 45 to 52 ms over twelve hops at 3,000, and 82 against 64 to 75 at 4,500. In the small mesh at 6,000 it was 39 against 33 and 36. That is a gain of about a tenth, and not the manyfold one that the medians show. Stolen time also raises costs: in the small mesh at 6,000, the relay of 0.6.0 took 312 µs in its one undisturbed run, and that of the profile 299 and 334.
- **The overloaded small mesh is worse.** At 12,000 a second, in runs with at most 1% stolen, it fell 4.7 and 5.4 s behind where 0.6.0 fell 3.4 and 4.0 s. Then 68 and 85% came by repair, against 17 and 7%. A source costs 38% more there, and a fifth more at 9,000. Repair alone does not explain that, as 0.6.0's source was no dearer in its run with 87% by repair. We have not profiled it. The source's [new sender thread](one-stream-on-several-cores.md) is the first thing that we would try without.
- **Relays of the overloaded tenth cost 23 to 30% more** than 0.6.0's.
- **`rank_t_share` is the largest of any receiver's.** With the profile it was at least 0.36 below the limit. In the tenth at 150 it was lower for the other two builds, so their receivers may have corrected less there, which would favour their costs.

## Figures that the manual had before

Release 0.5.0 ran the same meshes for 10 s on 32 Zen 5 cores, whose shared host at times took 12% of them away. The last mesh had quarantine.

| mesh | batches a second | p99.9 of each run, ms | µs a batch at a source, keeper, relay and receiver |
| --- | --- | --- | --- |
| 4 relays, 4 receivers | 12,000 | 31, **607, 2,860** | 323, 105, 195, 120 |
| | 13,500 | **535, 2,731, 3,775** | 314, 151, 206, 118 |
| twelve hops | 6,000 | 37, 49, **97** | 445, 144, 207, 163 |
| | 7,500 | 48, **123, 199** | 370, 120, 189, 152 |
| | 9,000 | **135** | 323, 103, 175, 137 |
| | 12,000 | **2,469,** with half by repair | 257, 111, 172, 144 |
| 16 relays, 90 receivers, with quarantine | 300 | **62, 70, 683** | 2,546, 1,097, 1,116, 358 |

Releases 0.5.0 and 0.6.0 ran in turns, three times each, on a slower 32-core AMD EPYC with logs in memory. The last two loads are in `scenarios/bench/`. No run lost a batch.

| load | p99.9 in ms, 0.5.0 | 0.6.0 | a receiver's µs a batch, 0.5.0 | 0.6.0 |
| --- | --- | --- | --- | --- |
| 4 relays, 4 receivers, at 12,000 a second | 4,799, 4,976, 5,384 | 5,470, 7,246, 7,767 | 213, 208, 225 | 218, 245, 254 |
| twelve hops at 6,000 | 2,490, 2,746, 5,013 | 1,988, 1,544, 3,217 | 225, 261, 259 | 263, 260, 258 |
| 16 relays, 90 receivers, at 198 | 164, 126, 185 | 806, 2,498, 858 | 493, 473, 493 | 647, 679, 631 |
| `small-commands` | 37, 32, 31 | 34, 35, 33 | 2.7, 2.6, 2.7 | 3.3, 3.3, 3.5 |
| `failover-killed` | 227, 307, 253 | 236, 238, 246 | 183, 181, 168 | 205, 226, 208 |

### One node at the full rate

**These figures are from release 0.5.0,** on a quicker machine: a 32-core AMD EPYC (Zen 5) on a shared host. The commands feed 12,000 prepared batches a second to one node, over loopback. The relay has eight cores and eight children, and the receiver has two cores and a liar before it.

```sh
rankcast lab feed scenarios/bench/relay-full-load.toml --relay hub --cores 8 --flight 16 --duration 5
rankcast lab feed scenarios/bench/fed-receiver.toml --cores 2 --flight 16
```

| node | p99.9 of each run, ms | µs a batch | memory |
| --- | --- | --- | --- |
| the relay | 20, 29, 36 | 313 to 330 | 650 MB |
| the receiver | 20, 21, 21 | 75 to 85 | 120 MB |

### Hardware for 12,000 a second

**This is worked out from the costs of release 0.5.0 on Zen 5, and has not been shown.** It supposes a machine for each node, full flights, and network cards that segment and coalesce UDP. Their drivers' time is not included.

| role | Zen 5 cores in use | cores to give it | network, Gbit/s | disk |
| --- | --- | --- | --- | --- |
| a source, at 2,000, with three keepers and two relays | 0.7 | 2 | 5 out | |
| each of its keepers | 0.3 | 2 | 0.9 in | its own, for 100 MB/s of synced writes |
| a relay with eight children | 4 | 8 | 7.4 in, and 7.4 to each child | |
| a receiver | 1 to 1.5 | 3 | 7.4 in | |

### The grid

**These figures are from release 0.5.0.** No run delivered wrong bytes, but not all kept every promise. The one run with a real loss of power failed its verdict, by a bug in the lab.

#### On many machines

The grid has 160 relays and 900 receivers, in 54 regions. Each region runs on a virtual machine of 8 Zen 5 cores, with logs on disk and a round trip of 2 ms between machines.

```sh
scripts/regions.py --rate 500 --seconds 12 > grid.toml
rankcast lab run grid.toml --within-ms 150 --drain 6 --hosts ... --host I --out records
```

Such machines differ. The first set was quick, and ran a build from shortly before that release. The second was slow.

| machines | batches a second; `within_ms` | the worst receiver's median, ms | its p99.9 in each run | bare UDP's median along the longest path |
| --- | --- | --- | --- | --- |
| quick | 100; 50 | 55 | 90, 94, 98 | 15 |
| | 350; 150 | 121 | 238 | 21 |
| | 500; 150 | 143 | 885, 934, 1,334 | 27 |
| slow | 100; 50 | 70, 88 | 221, 1,163 | 20, 28 |
| | 350; 150 | 127 to 4,871 | 360, 410, and one region stayed behind | 23 to 44 |
| | 500; 150 | 1,134, 2,969 | 3,575, 6,248 | 29, 46 |
| | 1,000; 250 | 3,256 | 7,476 | 111 |
| | 1,500; 250, with quarantine | 6,383 | 11,734 | 106 |

No rate stays within 50 ms there, and 1,000 a second comes mostly by repair. [Nothing was lost](whole-grid-on-hosts.md#faults) when a host's nodes were killed, a writer's host lost power, or a region was cut off.

#### On one machine

The whole grid is 1,085 processes. At 18 batches a second, in three runs, the worst receiver's median was 111 to 129 ms, and its p99.9 0.5 to 2.9 s.

```sh
rankcast lab run --sources 6 --relays 160 --receivers 900 --rate 3 --duration 10 --loss 0.01 --liars 1 --liar-rank 4 --taint 0.4 --keeper-dir /dev/shm
```
