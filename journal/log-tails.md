# Where the log's slowest acknowledgements come from

## The problem

At 5ffd9e0, `keepers.toml` had p99s of 39, 7.4 and 9.4 ms against an aim of 10, and the slowest batches of `keeper-death.toml` took
39, 42 and 52 ms against 50. [Earlier](log-transport.md#every-run) we had blamed the host, but it took almost nothing from these runs.

We logged each disk operation and each round of a worker that took over 3 ms, with its CPU time and its wait for a core. Beside those went the
machine's write-back of cached pages, every 50 ms. Keepers write directly, so that is other programs' writing. All runs had 8 cores of a
32-core AMD EPYC (Zen 5) virtual machine that other work used too, and one virtual disk with ext4. The host took at most 0.1 s from any.

## What the traces showed

| suspect | finding |
| --- | --- |
| the wait for a dead keeper | there is none. Slow batches cluster at a keeper's return. One run stalled for 69 ms just after a death, with both other keepers waiting for the disk |
| starting and removing segments | nothing. A run of 60 s with 50 MB of write-back had a p99 of 4.1 ms, and its slowest batch took 10 |
| a keeper's return | its peer's reads held up syncs, by about 6 ms at a time. Once the source spent 17 ms of CPU in a round, we think on the keeper's backlog |
| other programs' writes | at over 2 GB a second, an append or a sync takes 20 to 120 ms at all keepers together, and a commit needs four or more. Batches took up to 297 ms |
| other programs on the same cores | workers wait up to half of each second for a core. Batches took up to 97 ms |

## Options

| option | without | with | kept |
| --- | --- | --- | --- |
| two reads at a time for a peer, not an answer's sixteen. The slowest commit in twelve seeds of the log's simulation, ms | 33 | 20 | yes |
| no read-ahead, which was 8 MB here. Disk operations over 3 ms in the first 7 s of `keeper-refill.toml`'s refill | 221, 157, 226 | 168, 26, 147 | yes |
| the same. Batches over 10 ms in those 7 s | 410, 1,155, 1,231 | 810, 364, 1,504 | |
| feeding a keeper that lags at twice the declared rate, not three times. The slowest batch of `keeper-death.toml`, ms | 10, 9, 11 | 9, 27, 17 | no |
| `ionice -c1`, beside two writes of 600 MB with `dd conv=fsync`. The p99 of `keepers.toml --duration 8`, ms | 136, 133, 147 | 68, 2,331, 119 | no |

The evidence for dropping read-ahead is thin: other programs wrote up to 3 GB during those runs.

## Every run

Release 0.2.0 (247c808) and the build with both changes, alternately. Load averages were 8 to 73.

| | 0.2.0 | with both |
| --- | --- | --- |
| `keeper-death.toml`: p99, ms | 7.4, 7.6, 8.1, 8.1, 8.1 | 6.4, 6.5, 7.5, 6.6, 6.4 |
| slowest, ms | 16, 16, 18, 25, 50 | 9, 11, 12, 11, 10 |
| `keepers.toml`: p99, ms | 4.4, 426, 17,972, 7.3 | 3,969, 11,245, 938, 43 |
| write-back, MB | 80, 304, 451, 85 | 1,313, 543, 12, 45 |

The runs of `keepers.toml` that stalled for half a second or more came one after another, in both builds, and were not traced. Write-back does not explain
them all. We could not bring the stalls back in ten traced runs of the new build:

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| p99, ms | 10.2 | 6.6 | 4.7 | 6.7 | 8.0 | 4.6 | 31 | 19 | 6.2 | 4.9 |
| slowest, ms | 107 | 20 | 16 | 19 | 185 | 12 | 82 | 97 | 16 | 14 |
| write-back, MB | 754 | 150 | 5 | 181 | 1,050 | 43 | 151 | 317 | 218 | 342 |
| what the slowest met | writes | | | | writes | | no core | no core | | |

Traced runs of `keeper-death.toml` with paced reads alone had slowest batches of 69, 32, 23, 22 and 28 ms. The last four had 650 to 970 MB of write-back, and
the first's was not counted. With under 10 MB they took 9, 14 and 11.

## The figures against the aims

One source offers 2,000 batches of 48,000 B a second, with its three keepers, a relay and a receiver. The keepers share one disk.
Times run from when a batch is due to its acknowledgement, through the gRPC client, in one run on each of three virtual machines of 8 AMD EPYC (Zen 5) cores.

| `rankcast lab run scenarios/bench/...` | p50, ms | p99, ms | slowest, ms |
| --- | --- | --- | --- |
| `keepers.toml`: 60 s, so that segments are removed | 2.6 to 3.6 | 3.9, 11.8, 5.3 | 8, 25, 13 |
| `keeper-death.toml`: each keeper dies in turn, and catches up | 2.6 to 3.4 | 5.3, 10.7, 8.8 | 11, 42, 26 |

The aims are a p99 under 10 ms, **which one run missed,** and under 50 ms for a death. They need a disk that nothing else uses. Writing 600 MB twice beside
an 8 s run raises the p99 to about 140 ms, and I/O priority is no cure. A machine that is full of other work can stall commits for seconds, for [a cause that is not known](log-tails.md).

On a machine of 8 such cores, a source takes about 345 µs for a batch, and a keeper 160 and under 75 MB. In flights of 16 they take about 240 and 95.
In `keeper-refill.toml` an empty keeper copies 4.6 GB in 9 s, and no batch takes over 60 ms. With keepers 10 ms apart and 1% loss, it copies 1.9 GB in 5 s.

On 4 cores of a busy machine, when the writer is killed, frozen or cut off at that rate (`failover-*.toml`), the slowest batch is delivered in 206 to 322 ms, or in 394 to 605 ms with keepers 20 ms away and back.
The aims are 300 and 500 ms, **which [4 runs of 50 missed](failover.md#the-aims-measured-again).**
In `spare.toml` a spare should have a dead keeper's seat within 30 s, with no acknowledgement over 50 ms. One run on 8 cores met both. **On 4, one of three met the first, and none the second.**
