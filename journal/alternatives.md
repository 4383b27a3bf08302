# Comparing with Zenoh and NATS

## The problem

The target was twice the better peer's rate at 1% loss, within a p99.9 of 50 ms. A comparison like that is easy to win by
accident: lose whole 64 KB bundles, leave TCP at its defaults, or pick the peer's slowest way to deliver. [The manual](../docs/alternatives.md) has the method,
and the latest runs are [those of 0.5.0](#the-results-of-050). The other figures are the worst subscriber's p99.9 in ms, from single
runs of 15 s unless there are three. The runs are in `compare/results`.

## The emulator

The kernel has no netem, so links are TUN devices. Without offload every wire packet is a system call in each direction, which
at 6,000 messages a second would be two million a second on 8 cores. So the devices keep segmentation offload on, and the
emulator draws a loss for each packet inside a bundle, and passes on each surviving run as a bundle. Bare UDP measures 0.98 to
1.01% for a setting of 1%. The lab's shaper was no option, as it sits inside rankcast's nodes.

## TCP

| Zenoh over TCP | loss | rate | BBR | CUBIC |
| --- | --- | --- | --- | --- |
| | 1% | 25 | 72 | 90 |
| | 1% | 100 | 163 | falls behind |
| | 0.1% | 25 | 52, 113, 52 | 39, 73, 39 |
| | 0.1% | 400 | 200 | falls behind |
| | none | 2,000 | 211 | 8 |

The guess was that BBR would win wherever there is loss. It does for throughput, but its tail was about 200 ms even with no loss.
`ss -ti` on a router showed why: about every 10 s the window drops to 4 packets for 200 ms, with up to 18 MB waiting. That is
BBR's probe of the round trip, which has no setting. So each peer is reported with whichever of the two is better at that loss.
Runs last 20 s or more, since one shorter than 10 s could miss the stall.

At low rates BBR paces each message out over several milliseconds on each hop, for a median of 22 ms on a 6 ms path.
Larger buffers, a 5 ms minimum timeout and quick acknowledgements gave 72 against 80 at 25 a second, which is within the noise.
They are kept, since none can hurt here.

## Zenoh

| transport | 1%, 10 a second | 0.1%, 100 | no loss, 6,000 |
| --- | --- | --- | --- |
| TCP | 61, 63, 72 | 103 | 100, 103, 104 |
| TCP, low latency | 61, 77, 58 | | 41, 26, 23 |
| QUIC | 65, 91, 66 | 32, 30, 31 | falls behind, at 2,000 too |

Each transport is the best at one loss, so all three stay in the harness. Zenoh has no setting for QUIC's congestion control or
windows. The publisher and subscribers are clients of the relays' routers. A router beside each would only add a process.

## NATS

| delivery | 1%, 10 a second | no loss, 2,000 | wire ÷ payload |
| --- | --- | --- | --- |
| an ordered consumer for each subscriber, on the stream | 121, 125, 135 | 86 | 1.9 |
| consumers on a mirror at the last leaf node | 65, 71, 66 | 55 | 1.05 |
| republishing, with no consumer | 69, 71, 88 | 116 | 1.05 |

The mirror is the headline: it is as fast as republishing and can resume. On a clean network NATS's tail varies widely from
1,000 a second up: those 55 ms were luck, and later runs gave 160 to 313. Stores in memory did not help (166), so it is not the disk.
Debian 12 has version 2.9, which is years old, so the server is 2.15.1 from Debian unstable.

## Noise

Some minutes were bad for everything on a machine. In one, twelve light runs all came out 13 to 61 ms worse, and the emulator
was itself up to 21 ms late. No run was dropped. Where machines disagree on a peer, it is credited with the best rate that held
three times out of three on any one of them. Rankcast must hold in every run at that rate, on every machine.

The first guess for rankcast, from single runs, was 1,500 a second at 1% loss (45 and 49 ms). With three runs on more machines it
became 500, because one stall of about 100 ms fails a run. The next guess was the disk, but keepers in memory stall too (78, 104,
and 81 with no loss). The cause is still open. `85d2361` gave 21, 105 and 59 at 1,000 a second on 3.2 cores. `21b954c`, whose
gap between flights follows the commit time, gave 56, 46 and 124 on 4.2.

## Not tried

- Striping one stream over many TCP connections, and putting it back in order in the application. It would raise CUBIC's rate.
- BBRv3, whose probe only halves the window. The kernel lacks it. It could bring the peers much closer at 0.1%.
- NATS with `sync_interval: always`, and TLS for the TCP peers. Both would match rankcast's promises better, and slow the peers.

## A later build, alone

The runs beside the peers were then of `21b954c`. These are of `b3b6b04` alone, on two other machines of the same kind, whose hosts took 1 to 4% of
their cores' time. The cells are each run's p99.9 in ms, and a semicolon parts the machines.

| loss | 500 | 750 | 1,000 | 1,500 | 2,000 |
| --- | --- | --- | --- | --- | --- |
| 1% | ; 73, 26, 90 | 22, 15, 72 | 15, 45, 22; 36, 68, 21 | 78, 22, 128; 85, 42, 40 | 54, 44, 78; 56, 214, 62 |
| 0.1% | | 15, 24, 17 | 19, 25, 20 | 27, 42, 71 | 50, 81, 43 |
| none | | 15, 51, 16 | 56, 25, 16 | 23, 52, 56 | 44, 77, 121 |

At 1% loss, 1,000 a second held three runs of three on the quieter machine, on 2.9 cores. No rate held on both: stray stalls fail runs at every rate.

## The results before 0.3.0

A rate *holds* if every message arrives exactly and in order, and the worst subscriber's p99.9 is within 50 ms. This is the highest
rate tried, in messages of 48,000 B a second, that held three runs out of three on one machine:

| loss on each link | rankcast | Zenoh | NATS JetStream | rankcast ÷ the better peer |
| --- | --- | --- | --- | --- |
| 1% | 500 | none | none | no ratio |
| 0.1% | 750 | 100 | 50 | 7.5 |
| none | 750 | 7,000 or more | 1,000 | 0.11 or less |

Rankcast's rates had to hold on every machine that ran them, and a peer's on any one. The lines are not sharp: every system has
stray slow runs, and rankcast missed the bound in 5 of its 21 runs below the rates shown.

**Where the peers win.** On a clean network Zenoh carries nine times the rate on less CPU, and NATS about the same rate as rankcast. Both have a
lower median there. At any loss they put two thirds of the bytes on the wire, and Zenoh over TCP needs a third to a seventh of the CPU. At 1% loss both
still deliver 1,500 a second, with a tail of 0.2 to 0.6 s. Zenoh stores nothing, and neither checks what a relay forwards.

### The curve at 1% loss

The p99.9 of each run in ms, with the mean p50 in brackets. The peers use BBR, and NATS a mirror.

| rate | rankcast | Zenoh | NATS JetStream |
| --- | --- | --- | --- |
| 5 | 14, 14, 21 (12) | 65, 62, 54 (22) | 58, 79, 56 (23) |
| 25 | 20, 14, 103 (12) | 75, 78, 62 (23) | 71, 77, 66 (23) |
| 100 | 30, 62, 14 (12) | 251, 169, 184 (22) | 193, 182, 306 (23) |
| 400 | 24, 22, 28 (10) | 260, 341, 268 (19) | 363, 248, 237 (21) |
| 500 | 16, 13, 31 (10) | | |
| 750 | 35, 101, 35 (13) | | |
| 1,000 | 56, 46, 124 (13) | | |
| 1,500 | 79, 352, 59 (27) | 228, 378, 351 (19) | 518, 576, 474 (24) |
| 2,000 | 74, 1,089, 253 (59) | | |

At low rates the peers miss narrowly. From 100 a second their tail is Linux's BBR, which all but stops for 200 ms about every 10 s.
CUBIC has no such stall, but at this loss it cannot carry 100 a second.

### The deciding runs, and their cost

Cores are the servers' and clients' CPU time over the timed part. Wire is IP bytes on the five links, both ways, over one copy of the payload on each.
A semicolon parts machines.

| loss | system | rate | p99.9, ms | at the next rate | p50, ms | cores | wire |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1% | rankcast | 400 | see above | | 10 | 2.05 | 1.63 |
| | Zenoh | 400 | see above | | 19 | 0.33 | 1.05 |
| | NATS | 400 | see above | | 21 | 1.42 | 1.05 |
| 0.1% | rankcast | 750 | 16, 35, 33; 26, 17, 16 | 1,000: 33, 115, 101; 34, 53, 22 | 11 | 3.6 | 1.57 |
| | Zenoh, QUIC | 100 | 32, 30, 31; 49, 42, 29, 33, 56, 54 | 125: 253, 44, 101 | 15 | 0.34 | 1.05 |
| | NATS, republishing, CUBIC | 50 | 40, 40, 37 | 75: 51, 37, 77 | 14 | 0.22 | 1.05 |
| none | rankcast | 750 | 18, 18, 19 | 1,000: 33, 111, 40; 109, 30, 26 | 10 | 3.4 | 1.57 |
| | Zenoh, low latency, CUBIC | 7,000 | 30, 28, 43; 42, 31, 42 | 8,000: 56, 63, 114 | 8 | 2.1 | 1.04 |
| | NATS, republishing, CUBIC | 1,000 | 21, 20, 19; 60, 119, 221 | 1,250: 118, 77, 31 | 7 | 2.6 | 1.04 |

Those runs had 20 s each, or more at low rates, on six 8-core Zen 5 virtual machines.

**The emulator** works on TUN devices, since this kernel has no netem. With bare UDP on all five links (`compare links`, twelve
runs at each rate), a link's p99.9 is 3 to 15 ms up to 6,000 messages a second, which is a million packets a second in all. It is 4 to 37 ms
at 8,000, and packets are dropped from 14,000. So Zenoh's clean rate may be the emulator's limit and not its own.

## The results of 0.5.0

Five virtual cores of a shared Zen 5 host carried everything: nine rankcast nodes, four clients and the link emulator. The host capped UDP buffers at 4 MiB. Each run had 5 s of warm-up and 6 s timed. `compare table compare/results/0.5.0/runs.jsonl` prints them all.

A rate *holds* if every message arrives exactly and in order, and the worst subscriber's p99.9 is within 50 ms. This is the highest
rate tried, in messages of 48,000 B a second, that held in three runs out of three:

| loss on each link | rankcast | Zenoh | NATS JetStream | rankcast ÷ Zenoh |
| --- | --- | --- | --- | --- |
| 0.1% | 1,000 | 100 | none, though 100 nearly did | 10 |
| none | 1,000 | 3,500 | 500 | 0.29 |

**Where the peers win.** On a clean network Zenoh carries several times the rate on fewer cores. Both peers have a lower median at the rates that they hold,
and put about 30% fewer bytes on the wire. Zenoh stores nothing, and neither peer checks what a relay forwards.

Below, *cores* is the servers' and clients' processor time. *Wire* is the IP bytes on a link for each byte of payload.

| loss | system | rate | p99.9 of each run, ms | median, ms | cores | wire | p99.9 at higher rates |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1% | rankcast | 1,000 | 29, 30, 52 | 20 | 2.2 | 1.56 | |
| | Zenoh, BBR | 25 | 66, 67, 60 | 23 | 0.1 | 1.06 | |
| | NATS, mirror, BBR | 25 | 94, 66, 77 | 25 | 0.3 | 1.06 | |
| 0.1% | rankcast | 1,000 | 36, 33, 30 | 22 | 2.5 | 1.49 | 2,000: 232, 226, 69 |
| | Zenoh, QUIC | 100 | 32, 29, 47 | 17 | 0.6 | 1.05 | 200: 230, 342, 125 |
| | NATS, republishing, CUBIC | 50 | 60, 56, 48 | 18 | 0.4 | 1.05 | 100: 49, 60, 45 |
| none | rankcast | 1,000 | 34, 31, 30 | 22 | 2.4 | 1.49 | 2,000: 600, 254, 53 |
| | Zenoh, low latency, CUBIC | 3,500 | 18, 22, 17 | 8 | 1.5 | 1.04 | 5,000: 39, 51, 20; 7,000: 237, 200, 43 |
| | NATS, republishing, CUBIC | 500 | 29, 27, 19 | 8 | 2.2 | 1.04 | 1,000: 56, 46, 29 |

At 3,000 a second, rankcast fell seconds behind.

## Narrow lines, at 68c2eb49

These have [the manual's method](../docs/alternatives.md#narrow-lines), on a quieter host than the manual's runs. On 2 Mbit/s, parity gave rankcast the lower p99, since TCP must send a lost command again.
At normal priority on that host's busy disk, NATS's p99 on 2 Mbit/s was 20 to 1,329 ms, and rankcast's, whose keepers sync, 302 to 339 ms.

| lines, and commands a second | system | median, ms | p99 of each run, ms | slowest of all, ms | kbit/s toward it | with no commands |
| --- | --- | --- | --- | --- | --- | --- |
| 2 Mbit/s, 10 | rankcast | 10 | 22, 22, 21 | 141 | 218 | 14 |
| | NATS | 8 | 56, 23, 115 | 346 | 23 | 0 |
| | NATS, tuned TCP | 8 | 30, 31, 31 | 113 | 23 | 0 |
| 64 kbit/s, 1 | rankcast | 118 | 321, 261, 244 | 330 | 33 | 12 |
| | NATS | 42 | 71, 329, 77 | 330 | 2.3 | 0 |
| | NATS, tuned TCP | 42 | 110, 108, 48 | 121 | 2.3 | 0 |
