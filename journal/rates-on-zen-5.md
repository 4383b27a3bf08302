# 0.7.0 on Zen 5, beside 0.6.0 and the first version

**Twelve hops hold 50 ms at 6,000 batches a second, and keep up with 12,000 at 0.2 to 0.5 s. The small mesh holds 50 ms at 12,000. Every aim for rate and cost is still missed.**

[The earlier comparison](rates-of-0.7.md) was on Zen 3. This one is on the machine that the aims are for: 32 virtual Zen 5 cores, with nothing else running, and socket buffers of 64 MiB.
0.7.0 is eb829135, built by `scripts/release-build`. The release differs from it by one mend, in how a topology is adopted. 0.6.0 is 44b80161, and the first working version is bc489ab, both from a plain `cargo build --release`. So the gains include the profile's.

## Whole meshes

These are [the manual's commands](../docs/performance.md#a-whole-mesh). The builds took turns, with one seed for both in each turn. We had 17 idle minutes for all of this page, so some loads ran only once or twice. Every run is below, and each kept every promise.

| mesh | a second | build | median, ms | p99.9, ms | by repair, % | `rank_t_share` | cores busy | stolen, % | µs a batch: source; keeper; relay; receiver |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| twelve hops | 6,000 | 0.6.0 | 31; 32; 31 | 55.3; 47.0; 50.4 | 0; 0; 0 | 0.40; 0.40; 0.40 | 64%; 65%; 63% | 0.4; 1.1; 0.4 | 473; 158; 204; 212 |
| twelve hops | 6,000 | 0.7.0 | 30; 30; 29 | 45.8; 45.3; 39.1 | 0; 0; 0 | 0.40; 0.40; 0.40 | 62%; 60%; 53% | 1.8; 1.3; 0.2 | 438; 137; 185; 180 |
| twelve hops | 7,500 | 0.7.0 | 32; 36; 32 | 55.5; 69.6; 51.8 | 0; 0; 0 | 0.40; 0.40; 0.40 | 66%; 72%; 64% | 1.4; 3.0; 0.5 | 355; 111; 169; 160 |
| twelve hops | 9,000 | 0.6.0 | 41 | 85.5 | 0 | 0.40 | 78% | 0.3 | 329; 111; 171; 166 |
| twelve hops | 9,000 | 0.7.0 | 36; 38; 34 | 61.8; 83.5; 58.8 | 0; 0; 0 | 0.40; 0.40; 0.40 | 73%; 75%; 70% | 0.5; 0.8; 0.4 | 335; 101; 160; 144 |
| twelve hops | 12,000 | 0.6.0 | 306; 132 | 1,681.6; 509.2 | 7.6; 0 | 0.40; 0.40 | 97%; 94% | 0.9; 0.2 | 260; 103; 164; 150 |
| twelve hops | 12,000 | 0.7.0 | 85; 110; 125 | 194.1; 387.4; 468.7 | 0; 0; 0 | 0.40; 0.40; 0.40 | 88%; 91%; 93% | 0.2; 0.5; 0.1 | 277; 93; 151; 130 |
| 4 relays, 4 receivers | 12,000 | 0.6.0 | 26; 24; 26 | 63.7; 53.1; 65.7 | 0; 0; 0 | 0.32; 0.37; 0.33 | 78%; 73%; 77% | 0.3; 0.9; 0.2 | 329; 113; 201; 135 |
| 4 relays, 4 receivers | 12,000 | 0.7.0 | 22; 21; 23 | 44.4; 38.4; 45.8 | 0; 0; 0 | 0.40; 0.40; 0.38 | 73%; 66%; 73% | 0.5; 1.2; 0.7 | 332; 103; 192; 117 |
| 4 relays, 4 receivers | 16,000 | 0.7.0 | 298 | 2,016.6 | 11 | 0.04 | 96% | 0.3 | 361; 128; 195; 123 |
| 16 relays, 90 receivers | 150 | 0.7.0 | 16; 17 | 183.6; 237.1 | 0; 0 | 0.39; 0.38 | 41%; 43% | 0.7; 0.3 | 3,536; 1,362; 1,337; 600 |
| 16 relays, 90 receivers | 300 | 0.6.0 | 183; 187; 67 | 1,163.1; 727.6; 441.7 | 8.6; 7.8; 2.5 | 0.39; 0.39; 0.39 | 78%; 75%; 69% | 2.8; 1.1; 0.3 | 3,120; 1,228; 1,244; 519 |
| 16 relays, 90 receivers | 300 | 0.7.0 | 20; 16; 17 | 354.0; 353.2; 362.6 | 0.3; 0; 0.3 | 0.40; 0.39; 0.39 | 67%; 62%; 62% | 4.5; 0.3; 0.3 | 2,451; 926; 1,056; 447 |
| 16 relays, 90 receivers | 900 | 0.7.0 | 4,255 | 6,952.8 | 84.4 | 0.42 | 96% | 0.3 | 1,627; 625; 1,166; 215 |

Each cell here is 0.7.0's median cost over 0.6.0's, in the same order of roles. The aim was 0.5 to 0.67.

| mesh | a second | cost |
| --- | --- | --- |
| twelve hops | 6,000 | 0.93; 0.87; 0.91; 0.85 |
| twelve hops | 9,000 | 1.02; 0.91; 0.94; 0.87 |
| twelve hops | 12,000 | 1.06; 0.90; 0.92; 0.86 |
| 4 relays, 4 receivers | 12,000 | 1.01; 0.91; 0.96; 0.87 |
| 16 relays, 90 receivers | 300 | 0.79; 0.75; 0.85; 0.86 |

## What stops each aim

- **12,000 over twelve hops.** It keeps up with no repair, on cores that are 88 to 93% busy. Every run that held 50 ms had them at most 73% busy, and twelve hops held only up to 62%. So the nodes must cost about a third less. [Straight lanes](a-relays-hop.md) were to give that, and are not built: work on speed had to wait for the losses, and new ones kept being found.
- **16,000 in the small mesh** fills the machine, at 96%. The source has not become cheaper at all.
- **900 in a tenth of the grid** fills it too. At 150 and 300 the cores have room and the median is 16 to 20 ms, so only the tail misses. We did not trace it here. [Earlier](plan-storms.md) it was the second of the first lie.

**A wrong conclusion.** On Zen 3 the small mesh at 12,000 was worse than with 0.6.0, and we feared a regression. There both builds were far past their limits. Here, at the same load, 0.7.0 is the quicker one in all three turns. What an overloaded 0.7.0 costs beside 0.6.0 we did not measure again.

## One stream, since the first version

```sh
rankcast lab run --sources 1 --relays 2 --receivers 2 --rate 6000 --duration 4 --loss 0.01 \
    --liars 1 --liar-rank 4 --taint 0.4 --no-quarantine --keeper-dir /dev/shm
```

| a second | build | p99.9 of each run, ms | µs a batch |
| --- | --- | --- | --- |
| 4,000 | the first | 1,561; 1,095; 1,957 | 472; 192; 452; 229 |
| 4,000 | 0.6.0 | 28; 31; 26 | 260; 92; 154; 116 |
| 4,000 | 0.7.0 | 22; 27; 24 | 271; 85; 147; 101 |
| 6,000 | the first | 5,053; 4,747; 4,732 | 449; 182; 421; 200 |
| 6,000 | 0.6.0 | 35; 38; 37 | 256; 83; 123; 114 |
| 6,000 | 0.7.0 | 18; 26; 21 | 259; 78; 139; 91 |

A batch now costs a relay a third of what it first did, and a receiver under half. Against 0.6.0, one stream's tail at 6,000 fell by about 40%, and its relay costs 13% more. We take both for the price and the gain of [using several cores](one-stream-on-several-cores.md), and did not separate that from the profile.
The first version's lab does not take its memory beforehand. With that done for it, it once [held 4,000](baselines.md).
