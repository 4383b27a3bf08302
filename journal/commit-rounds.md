# One commit round or two

## The problem

Keepers must be able to serve an acknowledged flight with the source dead, and may serve only committed ones. So they
have to learn of the commit before the publisher does. That costs a second sync and a second round trip.

## Options

| option | what it takes |
| --- | --- |
| **two rounds** (chosen) | a majority syncs the flight, then a mark. Any one keeper with the mark can serve the flight alone |
| one round | the source acknowledges after the first sync. When it falls silent, keepers must work out the commit themselves |

Commit 1b7d8bc acknowledges after one round, without the keepers' recovery. So it shows the most that one round could gain.

## Measured

`rankcast lab run scenarios/bench/keepers.toml --duration 8`: 2,000 batches of 48,000 B a second, with three keepers on
one virtual disk of a quiet 32-core AMD EPYC machine, at commit f57879a. Three runs each, alternating. Milliseconds to the acknowledgement:

| | p50 | p99 |
| --- | --- | --- |
| two rounds | 11.8, 8.6, 10.8 | 25.9, 17.8, 17.3 |
| one round | 7.1, 7.2, 7.4 | 11.7, 12.6, 16.9 |

With keepers 10 ms apart the second round adds 20 ms: `scenarios/takeover.toml` has a median of 43 ms in the simulator.

Timestamps at each step, on a faster but shared machine (Zen 5), put the second round at a quarter of a commit. Medians in µs:

| to the keepers | sync | back | mark out | sync | back | in all |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 | 1,020 | 160 | 145 | 490 | 180 | 3,090 |

We had guessed that appending was the slow part, and that overwriting recycled files would help. Three writers of 290 KB at once took
1.04 ms to append and sync, and 0.93 ms to overwrite and sync, on ext4 without a journal. That did not pay for recycling.

## The target

The aim is a p99 under 10 ms. With flights as messages, neither one round nor [smaller flights](flight-size.md) reached it,
and nor did keepers in memory. [Frames and direct I/O](log-transport.md) did, with both rounds.

## Why two

One round saves about a third of the time to an acknowledgement, and gives up two things.

- With one round, a flight is on two disks and known to be committed on none. After the source and one disk are lost, the flight
  can be served only once both other keepers are up and in touch. With two, a receiver needs a path to one keeper that has it.
- Keepers that recover by themselves must fence the source. A source that is only slow, or cut off from one of them, then
  contends with its own keepers. Passing entries on in the source's epoch avoids the fence, but fails if a new source claimed an epoch and died.

Where keepers are far apart and the delay matters more than that, one round is the next thing to build.
