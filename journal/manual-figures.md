# The manual's figures, measured again

## The problem

Before 0.7.0, the manual's figures came from several builds and machines, and some did not say which. The table of Zenoh and NATS was of 0.5.0. We measured again whatever is simulated or needs two cores, and moved the rest to the journal.

**The host was shared and overloaded,** with a load average of 80 to 200 on 32 virtual Zen 5 cores. So the figures in real time are floors. Those that are worse than before show the host, and we cannot tell from them whether the product changed too. We chose them all the same, as a reader can trace each to this release, and they promise too little and not too much.

| figures | build |
|---|---|
| simulated | cfc15091. The lines and the bytes for each t were the same before that day's mends. |
| interfaces | 97379f5d, but for the program `rankcast` itself, which was 7bcd90e3 |
| the code | 7bcd90e3 |
| naming, idle nodes, metered links, narrow lines and Python beside NATS | a profile-guided build from just before 7bcd90e3 |

## Interfaces

**The benchmark had been broken.** Its plain gRPC consumer started at `now`, which receivers have come to refuse. CI compiles benchmarks and runs none, so nobody saw it. It now starts at `oldest`, and also times the C library.

[The manual](../docs/api.md#speed) has the new table. This is the one that it replaced, in thousands of batches a second: the worst of nine runs on five cores of a busy host, without link-time optimisation.

| interface | publish 37 B | publish 49,152 B | subscribe 37 B | subscribe 49,152 B |
|---|---|---|---|---|
| Rust | 528 | 138 | 304 | 128 |
| Python | 106 | 49 | 136 | 42 |
| plain gRPC | 438 | 37 | 279 | 37 |
| command line | 325 | 32 | 247 | 21 |

The noise is over a factor of two. A first run at real-time priority, which ended at the broken consumer, had Rust subscribe at 553 and 136, where the manual's has 207 and 91.
C publishes large batches at a third of Rust's rate. It must copy each one, where the Rust benchmark sends the same `Bytes` again. We did not profile it.

Beside `nats-py`, the Python client had published and delivered 59 to 68 thousand a second against 22 to 25, and read 130 to 144 against 57 to 92. On two cores its lead fell to between 1.1 and 1.8 times. Our own time limit cut a third run short.

## The code

The times rose by a fifth with AVX-512, and doubled with AVX2, from [those of an idle core](decoder.md#every-case-beside-the-peer). The peer's rose alike: mixing is 4.4 to 4.6 times as quick as the peer's, where it was 4.8, and with AVX2 1.9 to 2.1 times, where it was 2.0.
The earlier AVX2 times were 5.8, 23.0, 27.7, 52.6, 37.7 and 89.6 µs, in the order of [the manual's rows](../docs/code.md#speed).

## A relay's fault

The manual's rows are now both simulated. On real processes, with twelve hops at 5 batches a second:

| the slowest batch, ms | no fault | one relay fails or gets a new key | all restart in turn |
|---|---|---|---|
| an earlier build | 23 | 27 to 43 | 50 |
| this one, on two overloaded cores: one seed, and four runs of a second | 69, 83 | 46 to 111 | 175 |

[At 840 a second](relay-fault-targets.md#on-idle-machines-at-4bcfa0b1) on idle cores, an earlier build took 54 to 74 ms for one fault, and up to 749 for the restarts.
The manual's table leaves out the script's run `quarantine-capped`, whose uplinks have only 20 Mbit/s at that low rate. It took 66 to 112 ms in the simulator. The script's other kinds of fault took at most 33 ms there.

## Naming

Of the twenty runs, one missed its scenario's own limit on delay: `liar-no-statement` had a p99 of 228 ms in one second, against 100. No promise broke. An earlier build on four cores had named a first liar within 0.03 s and a second within 0.08 s, in twelve of those scenarios.

Audits had added 20 to 22% to a receiver's processor time in `scripts/audit-cpu.sh 1 500`. Two cores are too few for that rate. At 200 a second, the two receivers of four that audited showed 13 and 14% in one run, and 4 and 7% in another. A third run showed 0% at all four, which we did not trace. The script counts clock ticks, of which such a receiver has only some dozens. So the manual gives no figure.

## Others

| figure | before | now |
|---|---|---|
| an idle metered receiver | 20 MB a day, from [the simulator's 18.7](dial-out.md) | 18.4, 23.1 and 27.7, in three spells of real processes. The host stalled them, and links went down meanwhile. |
| an idle node | 13 to 15 MB in all, and a receiver 21, in a packaged build | 3 to 5 MB of its own, and a receiver 19, beside the program's pages |
| the longest delay on [two narrow lines](../docs/lines.md) | 288, 81, 31 and 437 ms | 396, 88, 34 and 677, as the worst of five seeds. The medians hardly moved. |

The earlier tables of [Zenoh and NATS](alternatives.md#the-results-of-050), [narrow lines](alternatives.md#narrow-lines-at-68c2eb49) and [Aeron](beside-aeron.md#builds-toward-070) are in their own entries. The new runs on narrow lines are in `compare/results/narrow-lines/0.7.0.jsonl`. One of NATS's timed out while it made its stream.
