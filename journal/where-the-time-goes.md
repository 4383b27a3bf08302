# Where the time goes

The main job is `scenarios/bench/whole-grid.toml`: 12,000 batches a second through 160 relays to 900 receivers, with 1% loss and a lasting liar. Repeat this after each big change:

```sh
rankcast lab run scenarios/bench/whole-grid.toml --duration 0.2 --dilate auto --charge 0.5 --work-dir /dev/shm --trace --out run
scripts/where_the_time_goes.py run
```

## The second table

**Every time here is dilated, 1,912 times on average, at a charge of 0.5, and none stands for real time.** It is the better of two runs of seed 1, with 0.25 s of load, on four of the host's threads for 11 minutes. 0.51% of the timers were late. The machines are as in [the first table](#the-first-table).

**The build was a branch's.** It has the new flow control and a cheaper lab liar. It also has early forms of [two changes](node-loads.md) that main got later: plans that spread children over nodes, and links that are dealt to sending threads as they become busy. We ran none of these four alone on the whole grid, so we cannot say what each gained.

All 2,700,000 deliveries were exact, decoding corrected 193,072 of them, and none came by repair. **The worst receiver's p99.9 was 54 ms,** where the first table has 1,122 and the target is 50. All nodes together used 1,642 cores. The mesh was empty for about the first eighth of the load, so a steady state takes about 1,850.

| ms from when it was due until (typical batch / slowest 1%) | half of the receivers | 90% | the last |
|---|---|---|---|
| its flight was closed (gathering) | 4.8 / 9.8 | 4.8 / 9.8 | 4.8 / 9.8 |
| it was committed | 11.7 / 17.0 | 11.7 / 17.0 | 11.7 / 17.0 |
| its last packets had crossed the mesh | 31.5 / 38.8 | 37.6 / 47.3 | 42.4 / 51.3 |
| it was decoded | 31.7 / 39.0 | 37.8 / 47.5 | 42.5 / 51.3 |
| **the application had it** | 32.1 / 39.5 | 38.3 / 47.8 | 43.3 / 51.9 |
| **the limit** | 9.5 | 12.6 | 16.8 |

| ms in each phase alone (typical batch / slowest 1%) | half of the receivers | 90% | the last |
|---|---|---|---|
| gathering | 4.8 / 9.8 | 4.8 / 9.8 | 4.8 / 9.8 |
| commit | 7.0 / 9.7 | 7.0 / 9.7 | 7.0 / 9.7 |
| mesh | 19.5 / 27.5 | 26.1 / 35.7 | 30.6 / 40.2 |
| decode | 0.2 / 0.2 | 0.2 / 0.3 | 0.5 / 0.9 |
| delivery | 0.4 / 0.8 | 0.9 / 1.3 | 1.9 / 3.7 |

| ms of a hop (mean / slowest 1%) | the link, and the wait to be sealed | sealing and sending | the parent's card | until the child's last input | that input | a byte's wait for the child's card | and in its socket |
|---|---|---|---|---|---|---|---|
| source to relay | 1.15 / 1.5 | 0.21 / 0.4 | 1.44 / 3.4 | 0.34 / 1.0 | 0.29 / 0.5 | 0.00 | 0.16 |
| relay to relay | 1.10 / 1.5 | 0.12 / 0.3 | 0.00 / 0.1 | 0.34 / 1.1 | 0.31 / 0.6 | 0.00 | 0.16 |
| relay to receiver | 1.54 / 2.8 | 0.26 / 0.5 | 0.04 / 0.8 | 0.88 / 3.5 | 0.16 / 0.4 | 0.66 | 0.20 |

The first five columns follow each other, and add up to a hop. The link takes 1.0 ms of the first. The last two are means over all bytes, and lie within the fourth.
A hop between relays now takes 2.2 ms, and took 3.5. A flight has about 13 batches and 1 MB, so it spends 0.7 ms in a receiver's card of 10 Gbit/s, and 1.4 in a source's, behind the keepers' copies.

| the median | cores | computing | sending | on disk | waiting for input | its busiest thread | threads queued for a core | Gbit/s in / out | MB |
|---|---|---|---|---|---|---|---|---|---|
| source | 0.77 of 2 | 31% | 7% | 0% | 61% | 50% | 0.01 | 0.0 / 4.9 | 160 |
| the busiest | 0.81 of 2 | 33% | 7% | 0% | 60% | 52% | 0.02 | 0.1 / 4.9 | 159 |
| keeper | 0.19 of 2 | 9% | 0% | 0% | 90% | 11% | 0.00 | 0.9 / 0.0 | 73 |
| the busiest | 0.22 of 2 | 11% | 0% | 0% | 89% | 19% | 0.00 | 0.9 / 0.1 | 73 |
| relay | 3.26 of 12 | 21% | 7% | 0% | 73% | 34% | 0.00 | 6.9 / 44.0 | 195 |
| the busiest | 5.65 of 12 | 32% | 15% | 0% | 53% | 52% | 0.00 | 6.7 / 90.6 | 274 |
| receiver | 1.25 of 2 | 62% | 0% | 0% | 37% | 55% | 0.15 | 6.5 / 0.0 | 70 |
| the busiest | 1.38 of 2 | 68% | 0% | 0% | 31% | 65% | 0.22 | 6.7 / 0.0 | 72 |
| monitor | 0.20 of 2 | 10% | 0% | 0% | 90% | 19% | 0.00 | 0.0 / 0.0 | 34 |
| the busiest | 0.20 of 2 | 10% | 0% | 0% | 90% | 19% | 0.00 | 0.0 / 0.0 | 34 |

**Why the last were last.** They had the longest way: 17.4 hops, against 8.0 for the rest. No honest relay's thread was over about half busy, and the tail did not grow with time.
That depth was a fault of the branch's planner. Two relays could not be kept within their cards at the declared rate, and it made one stream 19 hops deep in trying, where 13 would do.

**A second run was far worse: 770 ms,** with 1.8% by repair and 1,904 cores. It was dilated 2,608 times, for 0.2 s. It had the planner's mend, twenty minutes more of main, and a declared rate of 2,200 in place of the lab's 3,000. Five streams' trees were as shallow as can be, and the median was 35 ms.
The host's load was over 300, and the same work was charged a fifth more at relays and 15% more at receivers. The busiest receivers used 1.6 of their 2 cores and shed frames, and their repairs took about 300 ms. Late in the run one source's commits stood still for 180 ms, which we have not traced.
We do not know how much of this is the host's doing. **So 54 ms is the better of two runs.** The grid has little slack, and once frames are shed, repair makes the tail.

**The lab's liar** parsed and framed each link's copy of a parcel anew, which took 1 to 1.5 ms a flight for nine children. It now forges a parcel once, in about 0.6 ms, and is still charged for that.

**Memory.** The run took about 62 GB at its height. Under load a receiver held 37 MB of its own and a relay about 200, which is near the shares that they declare. So 2 s should take 80 to 90 GB. **We have not run that,** as it needs an idle host for about a quarter of an hour.

**A death,** on a quarter of the grid and dilated 400 times: 11 receivers waited up to 540 ms, and the rest about 40. Each of the 11 had two uplinks, the dead relay and the quarantined liar, which has no dormant feeds. They lived on its repairs until the new plan, which came after 268 ms. Finding the link down took 214 of those. This is probably the stall that the prototype saw, and [it is followed up elsewhere](death-in-the-grid.md).

## The first table

**Every time here is dilated, 574 times on average, and none stands for real time.** The code is that of f9de6bff, which has the flow control of release 0.6.0. It is one run, of seed 1.

- **The size** is the full one: 1,085 processes at the full rate. But the load lasted **0.2 s, and not 2 s,** for [lack of memory](#the-run-that-did-not-fit). So this is the grid's start, with its first lie, and no steady state.
- **The machines** are as declared: 12 cores and 120 Gbit/s for a relay, and 2 cores and 10 Gbit/s for the others. Relays have 280 MB and receivers 112, so their buffers are far below the usual. Links have 1 ms and no cap. Logs are in memory, so no disk's time is in these figures.
- **The cores are taken to be about twice as quick as the host's.** The charge was 0.5, which is [roughly a Zen 5](dilated-time.md#the-charge), and not the 0.95 that we calibrated for this host. At 0.95 even a tenth of the grid is overloaded (below).
- **The host** gave 16 of its 32 Emerald Rapids threads, beside other work, for 4 minutes and 70 GB. 0.83% of the timers were late, so the run counts.

All 2,160,000 deliveries were exact, and the liar was named in 5 ms. 0.7% came by repair.
**The target of 50 ms is missed by far:** the worst receiver's p99.9 was 1,122 ms, and 39% of all deliveries took over 50 ms.

### Against the limit

The tables follow every 17th batch to all of its receivers. A cell has the median over those batches, and then their slowest 1%.

| ms from when it was due until (typical batch / slowest 1%) | half of the receivers | 90% | the last |
|---|---|---|---|
| its flight was closed (gathering) | 6.2 / 10.9 | 6.2 / 10.9 | 6.2 / 10.9 |
| it was committed | 18.1 / 39.0 | 18.1 / 39.0 | 18.1 / 39.0 |
| its last packets had crossed the mesh | 43.9 / 74.0 | 66.1 / 168.4 | 369.2 / 476.9 |
| it was decoded | 44.2 / 74.2 | 66.3 / 168.6 | 369.4 / 477.1 |
| **the application had it** | 45.0 / 75.1 | 66.8 / 169.0 | 370.2 / 477.4 |
| **the limit** | 9.5 | 12.6 | 16.8 |

The typical batch takes **4.7 times the limit** to reach half of its receivers, and 22 times to reach the last.

**The limit** is for a lone batch on the quickest path from each source to each receiver. It counts one round trip to a majority of keepers, and then for each hop the link's delay, the batch's 40 packets on the slower of the two cards, and one seal and one opening (16 µs).
It adds one encoding (10 µs), a mixing at each relay (25 µs) and a decoding (30 µs), as `rankcast bench codec` times them on the host, and two hashes (21 µs). Links' delays are over nine tenths of it. It leaves out signatures, which flights share, and so it has no gathering.

### Each phase

| ms in each phase alone (typical batch / slowest 1%) | half of the receivers | 90% | the last |
|---|---|---|---|
| gathering | 6.2 / 10.9 | 6.2 / 10.9 | 6.2 / 10.9 |
| commit | 12.0 / 30.3 | 12.0 / 30.3 | 12.0 / 30.3 |
| mesh | 25.2 / 43.3 | 47.4 / 143.6 | 347.9 / 448.3 |
| decode | 0.2 / 0.3 | 0.3 / 0.4 | 0.6 / 1.2 |
| delivery | 0.7 / 1.2 | 1.4 / 2.3 | 2.9 / 4.1 |

| hops | of deliveries | mesh ms: half | 90% | 99% | the last | ms a hop | ms in relays' lanes |
|---|---|---|---|---|---|---|---|
| 2 | 1.5% | 9.5 | 13.7 | 51.5 | 174.2 | 4.76 | 0.3 |
| 4 | 7.5% | 15.5 | 23.2 | 218.8 | 1100.0 | 3.87 | 1.1 |
| 6 | 15.2% | 21.5 | 37.2 | 247.2 | 443.7 | 3.58 | 1.9 |
| 8 | 14.9% | 27.8 | 44.0 | 329.6 | 448.3 | 3.47 | 2.7 |
| 10 | 9.8% | 36.8 | 59.5 | 315.3 | 446.8 | 3.68 | 3.5 |
| 12 | 2.4% | 42.3 | 52.8 | 155.9 | 291.2 | 3.52 | 4.3 |
| 14 | 0.7% | 48.9 | 61.7 | 110.6 | 300.4 | 3.49 | 4.9 |
| not traced | 0.2% | 188.9 | 352.9 | 376.9 | 381.5 |  |  |

A hop takes 3.5 ms, of which the link has 1.0 and mixing 0.4. The other 2.1 ms are sealing, sending, the cards, opening, and waiting for the threads that do those. The trace did not split them then.

### What machines did

These are shares of each node's declared cores over the 0.2 s, for the median node of each role and for the busiest. The mesh was empty for about the first fifth of that, so relays and receivers under load use about a quarter more. "Sending" is the kernel's part alone.

| the median | cores | computing | sending | on disk | waiting for input | its busiest thread | threads queued for a core | Gbit/s in / out | MB |
|---|---|---|---|---|---|---|---|---|---|
| source | 0.94 of 2 | 38% | 9% | 0% | 53% | 89% | 0.00 | 0.1 / 5.1 | 154 |
| the busiest | 0.95 of 2 | 40% | 8% | 0% | 53% | 90% | 0.00 | 0.3 / 5.0 | 154 |
| keeper | 0.31 of 2 | 15% | 1% | 0% | 85% | 17% | 0.00 | 0.8 / 0.1 | 68 |
| the busiest | 0.47 of 2 | 22% | 1% | 0% | 76% | 36% | 0.00 | 0.9 / 0.4 | 67 |
| relay | 3.90 of 12 | 24% | 9% | 0% | 68% | 46% | 0.00 | 6.1 / 40.5 | 180 |
| the busiest | 7.31 of 12 | 41% | 20% | 0% | 39% | 83% | 0.00 | 6.0 / 85.0 | 477 |
| receiver | 1.40 of 2 | 70% | 0% | 0% | 30% | 66% | 0.40 | 5.6 / 0.0 | 67 |
| the busiest | 1.63 of 2 | 81% | 1% | 0% | 18% | 78% | 0.61 | 7.3 / 0.0 | 98 |
| monitor | 0.16 of 2 | 8% | 0% | 0% | 92% | 16% | 0.00 | 0.0 / 0.0 | 41 |
| the busiest | 0.16 of 2 | 8% | 0% | 0% | 92% | 16% | 0.00 | 0.0 / 0.0 | 41 |

All nodes together used 1,914 cores. Most cores wait for input while single threads are full. A source's one thread is 89% busy beside an idle core. On the busiest relays the six streams' threads and the links' thread are 64 to 93% busy, while the sending threads are at 13 to 45% and two have no work.

### Why the last were last

| mean ms of | all | gathering | commit | mesh | decode and delivery | hops | the longest hop | what completed it |
|---|---|---|---|---|---|---|---|---|
| the quickest 90% | 46.0 | 6.1 | 13.1 | 25.8 | 1.0 | 7.1 | 6.9 | frames 100.0%, client 0.0%, timer 0.0% |
| the slowest 1% | 347.5 | 6.6 | 15.5 | 324.7 | 0.8 | 7.8 | 278.6 | frames 95.0%, client 5.0% |

| the slowest 1%'s longest hop | of them | ms | most from (busiest thread) | most into |
|---|---|---|---|---|
| into a receiver, ended by the feed | 72% | 280.9 | relay70 (93%), relay30 (88%), relay50 (48%) | receiver397 (59%), receiver19 (60%), receiver295 (60%) |
| into a receiver, ended by another link's frames | 17% | 277.7 | relay70 (93%), relay49 (84%), relay29 (83%) | receiver293 (75%), receiver883 (79%), receiver416 (70%) |
| into a receiver, ended by a client | 5% | 280.5 | relay70 (93%), relay30 (88%), relay50 (48%) | receiver652 (73%), receiver19 (60%), receiver560 (58%) |
| into a relay, ended by a child's call | 2% | 179.8 | relay33 (57%), relay30 (88%), relay49 (84%) | relay30 (88%), relay29 (83%), relay82 (66%) |
| into a relay, ended by a timer | 0% | 139.5 | relay33 (57%) | relay29 (83%) |

| due from, ms | 0 | 20 | 40 | 60 | 80 | 100 | 120 | 140 | 160 | 180 |
|---|---|---|---|---|---|---|---|---|---|---|
| p50 | 38.7 | 39.2 | 41.3 | 41.8 | 45.0 | 48.9 | 51.1 | 51.9 | 54.5 | 54.7 |
| p99 | 57.0 | 66.0 | 80.3 | 219.8 | 264.6 | 310.9 | 336.9 | 329.2 | 336.3 | 338.9 |
| the last | 63.0 | 81.2 | 463.7 | 461.1 | 457.2 | 462.6 | 443.1 | 435.3 | 477.4 | 1117.2 |

They had no longer way, and no slower machine. **They lost frames, and waited for a repair.**

1. **A busy relay's threads filled,** so it fell behind. The slowest came most often from the liar, relay70, and from relays with many links. The lab's liar is also charged for its lying.
2. **Queues overflowed.** 18 relays shed 107,000 frames, and 174 receivers 1.1 million. Of the slowest 1%, 70% had their longest hop from such a relay, and 47% were at such a receiver. All were at receivers that needed repairs. The small buffers have a part in this: on a simulated tenth of the grid, the p99 is 63 ms with the usual ones and 115 with these.
3. **A repair took about 280 ms,** and all later batches of its stream waited behind it.
4. **The median grew too,** from 39 to 55 ms. Half of that is the commit, which went from 9 to 17 ms as the sources' threads fell behind.

The first lie brought 17,000 inquiries and 3,195 `unverifiable` events, as it did in the prototype.

### What to speed up

In this order: spread a relay's and a source's work over the cores that they have; make a repair take a few round trips; then the 2.1 ms of a hop that are neither link nor mixing. Gathering and the commit take 18 ms before a batch moves at all, where the limit has 2.

## The run that did not fit

We first ran it for 1.2 s, and stopped it at 0.36 s, when it reached the 80 GB that we had. It has no verdict. **So the grid has not been shown to fit 125 GB for 2 s.**

| at | idle | 0.1 s | 0.17 s | 0.36 s |
|---|---|---|---|---|
| the processes' own memory, GB | 44 | about 58 | about 62 | 74, and 2 of logs |

Two things grew. Buffers that hold the latest packets fill to their shares, and the allocator keeps what they once took. In a mesh of 5 relays and 20 receivers that kept up for the whole 2 s, that levelled off after 1 s: a receiver went from 30 to 48 MB of its own, and an honest relay to about 143.
And nodes that fall behind fill their queues and stores, which takes a receiver to about 70 MB. From those we expect 85 to 100 GB for 2 s, with the logs. The declared sizes add up to 154 GB, of which 33 are code that all share.

Its batches of the first 0.09 s were traced whole. They reached half, 90% and all of their receivers in 39, 55 and 81 ms, typically.

## On the host's own cores

At the calibrated charge of 0.95, a tenth of the grid (16 relays and 90 receivers, for 0.15 s, dilated 237 times) does not keep up. The worst receiver's p50 was 303 ms and its p99.9 786 ms, and 17% came by repair. Every delivery was exact.
A source sent 3.6 of its 5 Gbit/s on 1.07 cores, nearly all of it on one thread. We did not run the whole grid that way, as overloaded nodes would not have fitted the memory.
