# Comparing with Zenoh and NATS

## The problem

The target was twice the better peer's rate at 1% loss, within a p99.9 of 50 ms. A comparison like that is easy to win by
accident: lose whole 64 KB bundles, leave TCP at its defaults, or pick the peer's slowest way to deliver. The figures that stand
are in [`docs/alternatives.md`](../docs/alternatives.md). Those below are the worst subscriber's p99.9 in ms, from single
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

The manual's runs are of `21b954c`, beside the peers. These are of `b3b6b04` alone, on two other machines of the same kind, whose hosts took 1 to 4% of
their cores' time. The cells are each run's p99.9 in ms, and a semicolon parts the machines.

| loss | 500 | 750 | 1,000 | 1,500 | 2,000 |
| --- | --- | --- | --- | --- | --- |
| 1% | ; 73, 26, 90 | 22, 15, 72 | 15, 45, 22; 36, 68, 21 | 78, 22, 128; 85, 42, 40 | 54, 44, 78; 56, 214, 62 |
| 0.1% | | 15, 24, 17 | 19, 25, 20 | 27, 42, 71 | 50, 81, 43 |
| none | | 15, 51, 16 | 56, 25, 16 | 23, 52, 56 | 44, 77, 121 |

At 1% loss, 1,000 a second held three runs of three on the quieter machine, on 2.9 cores. No rate held on both: stray stalls fail runs at every rate.
