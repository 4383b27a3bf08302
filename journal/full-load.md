# The full load on one machine

**Reached on one machine, with keepers in memory.** Until 247c808, six sources kept up with 1,500 batches a second each, and fell behind at 1,750.
[What changed](#what-reached-it) was in good part the test bed, and the earlier sections are as we saw it before.

The command is `rankcast lab run --sources 6 --relays 4 --receivers 4 --rate R --duration 15 --loss 0.01 --liars 1 --liar-rank 4 --taint 0.4
--no-quarantine --plan lean --keeper-dir /dev/shm`, on a 32-core AMD EPYC (Zen 5) virtual machine. Every promise held in every run that ended.
[The performance page](../docs/performance.md) has the current figures.

| commit | load | p50, ms | p99.9, ms |
| --- | --- | --- | --- |
| 04a8b27 | R = 800 | 22.5 | 46.5 |
| | R = 900, three runs | 25.6, 25.8, 24.5 | 50.8, 53.4, 46.0 |
| | R = 1,000 | 31.2 | 83.2 |
| | R = 1,300, for 4 s | 73.8 | 448 |
| 9f8e83e, on [a harder mesh](#the-liars-place) | R = 1,250 | 34.6 | 141 |
| | R = 1,500 | 268 | 8,085 |
| | R = 2,000 | stopped unfinished | |
| 5ffd9e0, with 24 GB touched and freed before each run | R = 1,500, three runs | 29.2, 29.8, 27.5 | 67.9, 51.2, 49.7 |
| | R = 1,750 | 326 | 8,248 |

At 1,250 on 9f8e83e the worst second was the first, and the next seven had a p99 of 44 to 61 ms. Once a node falls behind, repair adds to the load, and the mesh
stays behind until the load ends. Runs of 6 s on commits between the two varied widely: R = 1,500 gave 82 ms once and 390 ms once, and R = 2,000 gave 912 ms once and over 4 s twice.

## What reached it

We had concluded that the limit was total CPU, and that a third of it had to go. Then the same command, on another 32-core Zen 5 machine with
faster cores, kept up at R = 2,000 with a quarter of them idle. Its p99 was about 30 ms in most seconds, and hundreds in others.

| tried, at R = 2,000 | p99.9, ms | what it showed |
| --- | --- | --- |
| 12 GB touched and freed before 6 s of load | 175, 84 | only the last second was slow, as the touched pages ran out |
| 45 GB before 15 s | 644, 538 | a stall after 7 or 8 s. The system hands free pages back to its host within seconds, so touching more does not help |
| The sockets' thread naps for 200 or 500 µs after a full read (2159597) | 125, 297; 225 | wake-ups were 7% of the profile, but context switches fell by only a tenth, and CPU not at all. Removed |
| Holding the keepers' memory, and freeing it 1 GB ahead of them | 138, 140 | only the first second was slow, while the nodes' own memory grew |
| The same, 4 GB ahead, for 3 s | 29 | |
| The same in the lab, paced by the file system's free space | 4,866, 5,422, 4,912 | other programs were on the machine, and their files probably freed it all at once |
| **The same, paced by the keepers' folders** | 37, 32, 45 | kept |

Keepers that have run for the retention time free as much as they take, so the stalls belong to a short run. This is a change to the lab, and makes no node faster.

**Uneven sources** still gave 161 to 370 ms, nearly all of it before the acknowledgement at the source of 4,000 a second.

| change | p99.9, ms |
| --- | --- |
| A publisher's socket holds 2 MB. At the usual 208 KB, each refill waited for two threads to be run | 65, 219, 109 |
| Other threads seal for that source, whose stream's thread was 89% busy, and is now under 40% | 29, 43, 30 |

On a 32-core Zen 3 without GFNI, whose host took a quarter of the cores' time, R = 1,500 fell 14 s behind. `SCHED_BATCH`, huge pages and no purging made no difference there.

## Where the time goes

In µs for one batch. The full load allows 2,600 with every core busy.

| role | 04a8b27, R = 900 | 9f8e83e, R = 1,250 | 24dc884, two streams of 1,500 on 8 cores | largest parts now, from `perf record` |
| --- | --- | --- | --- | --- |
| source | 980 | 533 | 315 | sealing, copies, hashing and encoding |
| keeper, each of three | 320 | 199 | 125 | the disk's thread, a quarter; opening, copies and waking |
| relay, each of about 3.3 | 485 | 362 | 254 | sealing, leaves, mixing and opening |
| receiver, each of four | 243 | 201 | 135 | decoding, opening and the client service |
| the lab's clients, in all | 435 | about 165 | about 140 | copies through their sockets |

That is about 3,300 where it was 4,900. The same work costs about 2,000 on the machine of 8 cores, partly in fuller flights. We suspect that the 32 share
cores and span several caches, but a guest cannot see that. Even the smaller machine, three quarters busy, had a p99.9 of 46 to 115 ms.

Memory-backed folders are not free here. A page that the guest has not used lately comes from its host, which costs a keeper 110 µs a batch
once the used ones run out. The disk would be cheaper, but it took 1.0 GB/s of the 1.7 that are needed.

## Designs for the log

These are on 8 cores. The first three are in [the log's transport](log-transport.md).

| design | result | kept |
| --- | --- | --- |
| Flights as frames, with spares | halves a commit at 1% loss | yes |
| Marks and reports as frames | a source takes 75 less in flights of 4 | yes |
| Direct I/O | a keeper's disk thread takes 19, where fresh pages made it 150 | yes |
| The gap follows the declared load | flights of 16 for flights of 4: source 326 to 236, keeper 152 to 89 | yes |
| A publisher sends its offers together every 2 ms | its thread and the service's went from 92 and 106 to 63, for 1 ms of delay | yes |
| One thread for a source, so that reports need no hand-off | 276, 255, 247 against 236, 257, 238, and longer tails. A one-line change, not committed | no |
| Feed only a majority, and let the third keeper copy from its peers (98ea8f8) | source 313 to 300, keeper 125 to 163, and 3 ms more at the median acknowledgement. The bytes cross a link anyway, and a disk too | no |
| Send each mark with the next flight (7058dca) | source 313 to 311, keeper 125 to 122, and 4 ms more there. The mark still gets a sync of its own | no |

The last two are means of three alternating runs of two streams at 1,500. Giving the third keeper no batches at all, or each keeper
half of an erasure code, would save bytes, but one keeper could no longer serve the log alone. We built neither.

## Earlier designs

One source at 2,000 a second, with 1 ms and 1% loss on every link, keepers in memory, and other work on half of the machine.
Each figure is one run of 2 s, so differences under 5% mean nothing. CPU times are µs a batch.

| design | result | kept |
| --- | --- | --- |
| A log's packets share allocations, and each lab client has one thread | source 739 to 674, keeper 245 to 207, receiver 196 to 171 | yes |
| The gap between flights follows the commit time | see below | yes |
| Acknowledge a log's packets only at a gap, or with its own answers | source 674 to 688, keeper 207 to 209. Receive offload already merges them | no |
| Huge pages for the heap | source 688 to 694, keeper 209 to 204, and a stall of 70 ms | no |
| Send the commit mark in a frame too, so that it does not wait for the next flight's lost packets | 2 ms sooner in the simulator (median 14.6 to 12.6), but a keeper went from 180 to 208. CPU is what is short | no |
| Build the command itself for speed, in case its level held back link-time optimisation | no change in the simulator's time, and 1.4 MB more | no |
| Send the log as sealed frames | put off. An MTU of 9,000 suggested a saving of only 270 µs of the total, but that left out the waits for lost packets |

## The gap between flights

A fixed 3 ms was wrong both ways. Beside quick keepers it was the largest part of an acknowledgement: 1 ms took the p99 of
`keepers.toml` from 10.8 to 6.2 ms. With six sources at 800 a second it left flights of under three, at 4,600 µs a batch.

We first made the gap as long as a commit. That feeds on itself, since a larger flight takes longer to commit: `keepers.toml` settled at
flights of 11 and a p99 of 18 ms. Half a commit gave flights of 5.5 and 17 ms, and a third gave flights of 3 and 8.3 ms.

The source sees only its own commits. Beside quick keepers, 1,000 batches a second went in flights of one and took a third more CPU,
so a flight of fewer than three now waits 3 ms. We did not measure that case again.

Commit times tell a source nothing of relays and receivers until its own machine is full. Those pay for every stream's flights, and the
topology says how many batches that is. So the gap is also at least 1 ms for every 1,500 a second that are declared, up to 8 ms.
A single stream over many hops keeps its small flights. For streams of 1,500, a gap of 5.3 ms cost the same as one of 8, within the noise.

## The liar's place

Under seed 1 the lab puts the liar on `relay1`, which is on all six plans, so the rule for placing it is met. But no receiver takes
all six streams through any one relay. Naming each relay in turn in the simulator gives 28%, 13%, 20% and 33% of receptions corrected at rank 4
at the most exposed receiver, and `relay4` spoils fewer generations than `relay1`. So moving the liar is not enough.

The lab now makes the liar the only uplink of the most exposed receiver, where none meets it in every stream. That is harder on
both: the liar sends more, and the receiver has no clean path, not even for repair. Figures from before this have the easier mesh.
