# One flow control, timed beside 0.6.0

A tester (a model) who wrote none of [the flow control](flow-control.md) ran both on an otherwise idle virtual machine of 32 AMD EPYC cores.
The builds are releases of 44b80161 (0.6.0) and e3ed2a55. They ran in turns, three times each, in real time, and every run is below.

e3ed2a55 is **not the final build**. It lacks the later mends of the rate, of spares on narrow links, and of the detector of overload, and "Fetch in order while the way is short of time".
It also has all the other work since 0.6.0, so no difference below is shown to come from the flow control alone.

The machine's host had other tenants. In each run of about 100 s, its processors together waited for the host's for 3, 9 and 60 s under 0.6.0, and for 3, 32 and 26 s under the new build.
Tails follow those waits, so only the first pair is like for like.

## A tenth of the grid

```sh
rankcast lab run --sources 6 --relays 16 --receivers 90 --loss 0.01 --rate 50 --duration 10 --work-dir /dev/shm/D --keeper-dir /dev/shm/D --json
```

That is 300 batches a second in all, with no liar. Every run kept every promise, and nothing came by repair.

| build | run | p50, p99, p99.9, slowest (ms) | µs for a batch: source, keeper, relay, receiver |
|---|---|---|---|
| 0.6.0 | 1 | 22, 34, 46, 53 | 2,256, 1,018, 1,094, 579 |
| | 2 | 22, 31, 38, 48 | 2,143, 966, 1,085, 578 |
| | 3 | 26, 79, 122, 139 | 2,475, 1,063, 1,184, 594 |
| new | 1 | 23, 54, 99, 111 | 2,296, 1,034, 1,225, 581 |
| | 2 | 27, 132, 173, 229 | 2,472, 1,100, 1,232, 584 |
| | 3 | 29, 187, 209, 227 | 2,547, 1,134, 1,296, 598 |

**The new build is worse here.** Its p99.9 is higher in every pair, and never within 50 ms. A relay takes 13% more time by the medians, and more in every run than in any of 0.6.0's. The cause was not traced.
On this machine 0.6.0 did not tip over onto repair at this load, so these runs cannot show whether that is mended.

## The longest path

```sh
taskset -c 0-27 rankcast lab run scenarios/bench/longest-path.toml --rate 667 --work-dir /dev/shm/D --keeper-dir /dev/shm/D --json
```

That is 4,000 a second in all, behind a liar. The runs of overload, below, had the other four cores meanwhile. Every run kept every promise.

| build | run | p50, p99, p99.9, slowest (ms) | by repair | µs for a batch: source, keeper, relay, receiver |
|---|---|---|---|---|
| 0.6.0 | 1 | 37, 78, 100, 116 | 0 | 713, 227, 344, 390 |
| | 2 | 36, 60, 71, 84 | 0 | 703, 210, 342, 383 |
| | 3 | 68, 505, 654, 716 | 5.9% | 681, 222, 332, 364 |
| new | 1 | 39, 74, 107, 124 | 0 | 717, 226, 346, 380 |
| | 2 | 46, 78, 91, 102 | 0 | 699, 216, 334, 369 |
| | 3 | 41, 69, 85, 95 | 0 | 706, 214, 340, 372 |

The two cost the same, and neither stays within 50 ms. 0.6.0 went onto repair once, in the run whose host was busiest.

## Past the knee

The mesh has one source, 4 relays and 4 receivers on four cores, with 1% loss and a liar of rank 4. Each relay and receiver is held to a fifth of a core.
A script, which is not in this repository, finds the *knee*: the highest rate whose p99 is within 50 ms. It tries 300 a second, doubles that while it holds, and then bisects three times.
It then offers twice the knee for 12 s. Last, it offers 0.8 of the knee with a surge of 2 s at twice the knee, after which the p99 has 17 s to come back within 50 ms.
Each load is a scenario like this one, for `rankcast lab run`.

```toml
duration = 16
quarantine = false
generate = { sources = 1, relays = 4, receivers = 4 }
links = { loss = 0.01 }
liar = [{ rank = 4, share = 0.4 }]
traffic = { rate = [210, 210, 210, 210, 525], declared_rate = 525 }
fault = [{ kind = "starve", nodes = ["relay*", "receiver*"], cpu_share = 0.2, at = 1, for = 15 }]
```

| build | run | knee | the worst receiver's batches a second, at twice the knee | of the best | worst p99 there | back after the surge |
|---|---|---|---|---|---|---|
| 0.6.0 | 1 | 262 | 489 | 100% | 1.8 s | 3 s |
| | 2 | 262 | 493 | 100% | 1.5 s | 4 s |
| | 3 | 262 | 516 | 100% | 1.8 s | 3 s |
| new | 1 | 525 | 484 | 92% | 6.4 s | **never:** still 0.9 s late after 22 s |
| | 2 | 412 | 542 | 100% | 4.6 s | **never:** it came back once, and relapsed to 1.7 s |
| | 3 | 262 | 458 | 100% | 2.2 s | 5 s |

The aim of 90% at twice the knee is met, and the aim of coming back after a surge is **missed** in two runs of three.

The knees are not to be trusted. 262 means only that the first trial, at 300, failed, and that trial ran while the longest path started on the other cores. Both builds deliver about 500 a second when they are overloaded.
So 0.6.0 was tried at two fifths of what it can carry, and the new build, in its two failures, at two thirds and at five sixths. The third pair alone had equal loads, and there 0.6.0 was a little better.
The next comparison should fix the knee at 450 for both, and run alone.

## Again, after the mends for losses

This set has 44b80161 (0.6.0) and 39097747, in turns, on a virtual machine of 32 AMD EPYC cores. Each load lasts 8 s on a new seed, with 1% loss, a lasting liar and logs in memory. Every run kept every promise.
**The host was very busy:** in each series of about 40 s, the machine's processors together waited 245, 308 and 66 s for the host's under 0.6.0, and 422, 102 and 102 s under the new build. So no rate can be read from these.

| load | build | p50, ms | p99.9, ms | by repair | a relay's µs for a batch |
|---|---|---|---|---|---|
| a tenth of the grid, 300 a second | 0.6.0 | 409, 513, 106 | 1,281, 2,287, 1,599 | 20, 64, 5% | 1,599, 1,492, 1,381 |
| | new | 5,612, 2,562, 3,194 | 8,581, 5,611, 6,540 | 75, 30, 40% | 2,642, 2,338, 2,235 |
| twelve hops, 3,000 | 0.6.0 | 53, 199, 32 | 202, 2,263, 61 | 0, 38, 0% | 352, 326, 337 |
| | new | 626, 36, 35 | 2,324, 102, 61 | 79, 0, 0% | 328, 346, 354 |
| 6 sources, 4 relays and 4 receivers, 6,000 | 0.6.0 | 1,995, 525, 24 | 3,406, 1,980, 110 | 60, 46, 0% | 441, 362, 389 |
| | new | 1,725, 26, 34 | 3,218, 191, 747 | 71, 0, 9% | 442, 356, 413 |

The two smaller meshes follow the host's waits, and cost the same under both builds. **The tenth does not: the new build is far worse in all three runs,** also where its host was the quieter. Its relays take 60% more time for a batch. The cause has not been traced.

On a quiet host, where the waits were under 3 s, the tenth did not fall behind. So that gap shows only once the machine is overloaded. This set has the builds from before and after the mends for losses, and no 0.6.0.

| a tenth of the grid | build | p99.9, ms | a relay's µs for a batch |
|---|---|---|---|
| 150 a second | 6fe581c7 | 94, 48, 49 | 1,597, 1,448, 1,571 |
| | 2394acd6 | 47, 53, 77 | 1,515, 1,589, 1,563 |
| 300 a second | 6fe581c7 | 230, 338, 427 | 1,295, 1,298, 1,421 |
| | 2394acd6 | 102, 267, 183 | 1,249, 1,357, 1,248 |

## Why an overloaded host fell further behind

We reproduced it with 3 sources, 6 relays and 20 receivers on three cores, at 225 to 250 batches a second for 8 s behind a liar, with 0.6.0 on three other cores at the same time. The new builds lacked link-time optimisation, and the host was busy.
At first the slowest batch took 2.4 to 5.8 s, against 0.8 to 1.2.

**It is a gap in cost, added up.** Nearly everything came by repair under both, and the machine was full. The new build took about 19% more for a batch, so its backlog grew by a fifth of a second in each second, where 0.6.0 just kept up.

| what we tried | outcome |
| --- | --- |
| Leave the feed whenever a queue stands for 250 ms, or fetch without the bound for busy ways | No clear change |
| Relays never leave the feed for their own overload | No change. They still decline it once all their children have |
| Nobody ever leaves the feed | As late, with no repair at all. So leaving gains a shared machine nothing |
| A relay ranked its uplinks anew for each uplink and each child that asks ahead, which was 5% of its time. It now does so once for a child, and does not copy what it has decoded | Kept. With the cheaper seals and signatures, a relay went from 1.22-1.28 to 1.08-1.17 times 0.6.0's cost |
| Receivers with two uplinks got up to a third of their batches twice, as the link in use seemed slower than the idle one. While a node is late, rank its links alike | Second copies fell from 10,000 to 3,300. Not kept: an uplink that dribbles could then hold a late node for good |
| The same, but allow each link only the time that frames have really waited at the node | Second copies of 2,667, 4,598, 2,923 and 1,780 became 2,239, 1,634, 1,842 and 1,589, and the slowest batch was no sooner. Two starved scenarios missed their limits. Built in 659aa537, and taken back |

With the receivers' cheaper records too, the last of those builds had a slowest batch of 2.5 and 2.3 s, against 1.3 and 1.7. **So the gap is smaller, and not shown to be closed.** A profile-guided build was not tried on this mesh, nor was the tenth itself run again.
