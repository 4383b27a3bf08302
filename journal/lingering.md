# Flights that linger, and what a source and a keeper cost

**Problem.** At 250 batches a second a commit ends before the next batch comes, so flights held one or two, and each paid for its own signatures, syncs and wake-ups.

A flight now stays open for what the plan leaves of 50 ms, counted from the flight before, so a quiet stream never waits. The hard part is the publisher that waits for each
outcome, which lingering only slows. A timeout from the declared rate would have added 12 ms to each of its commands. One from the measured spacing grows with the wait that it
causes. So the source tries, and backs off while no batch joins. In the unit test such a publisher is held up on fewer than 20 of 10,000 commands.

`lab run --sources 6 --relays 16 --receivers 12 --rate 250 --duration 5`, with 1% loss and a liar, on 12 cores of a shared Zen 5 host. Two runs each, in turns, in µs a batch:

| | source | keeper | relay | receiver | p50, ms | p99.9, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 159d3739, with no slack | 573, 586 | 300, 307 | 288, 287 | 165, 165 | 19, 18 | 63, 63 |
| the same binary, lingering | 482, 482 | 211, 212 | 181, 182 | 105, 107 | 24, 24 | 52, 38 |
| 82ab12e3, which leaves room for a detour and 0.6 ms a hop | 567, 547 | 276, 267 | 254, 256 | 149, 149 | 19, 20 | 48, 58 |

So lingering alone makes relays and receivers 1.6 times cheaper, and the two later limits give most of that back. They were not measured apart. The first keeps 50 ms through a relay's
death. The second came after twelve hops on a slower machine had a median of 39 ms, and has not been timed there.

A tenth of the grid did not keep up with 300 a second on those 12 cores while the host was busy. On the whole grid at 60 a second a stream's batches are 100 ms apart, so lingering does nothing there.

## One signed slice for all streams: not built

A probe had found that six streams in one slice save a relay 136 µs and a receiver 23, against flights of 1. Lingering saved 107 and 60, with no change to statements or proofs, and
both share out the same fixed costs. A slice also needs the streams' flights to meet at each hop, though their plans differ. At 60 a second flights are 17 ms apart, and 14 hops can wait about 3 ms each, so under a fifth would find
company. That is arithmetic: the slice was never measured in the product. [A later entry](fixed-costs.md) has aligned flights, and what limits lingering.

## The source and the keeper

For a batch of 48,000 B a source sends about 310 KB: 54 to each of three keepers, and 74 to each of two relays. Estimated from profiles, the floor is about 105 µs: the kernel's UDP 50,
sealing 19, hashes 17, coding 16, and copies 4. A keeper's is about 31, of which 20 are the write to memory-backed files.

`lab run --sources 1 --relays 2 --receivers 1 --loss 0.01 --plan lean`, on 6 cores, with keepers in memory. The new build has no link-time optimisation.

| | source | keeper | p99.9, ms |
| --- | --- | --- | --- |
| 0.4.0 at 2,000 a second | 376, 358 | 140, 133 | 21, 18 |
| this build | 246, 241 | 89, 91 | 15, 14 |
| this build at 4,000 | 189 | 69 | 18 |

That is 1.5 times for both, against aims of 2 and 1.5. Most of it is from running a stream on one thread and from the cheaper seal. An earlier run at 4,000, under the profiler on a busier host, cost 293 and 107 with a p99.9 of 81 ms, and was no better than 0.4.0.

**Wrong guess:** that copies and passes were the cost. In a profile of 439 µs, the encoder's copy took 8, cutting for the log 5 and the hash's padding 2. The kernel took 167, and the seal's
copy 28, when another thread did it. So no copy was removed. What is left is paid for each flight: two rounds to three keepers, each with two trips through a disk thread. Sending the commit mark with
the next entry would halve those rounds, and add a gap to every batch's latency. That is untried.
