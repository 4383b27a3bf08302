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
