# A prepared heap that nobody used

**Problem.** Over twelve hops, [the first second](first-second.md) alone missed 50 ms. We had blamed the first lie, new plans and lone flights, and had made relays prepare more heap.
**That made it worse:** past about 256 MB, no prepared page was ever used.

## How we knew

- With the liar starting at 2 s, the first second was still slow. So the lie was not the cause.
- Against a later 0.2 s, the profile of the first 0.2 s had little but page faults. We had seen those at 3% of a whole second, and had dismissed them. But each hop's faults add up along the path.
- `perf record -e page-faults -c 1 -d` showed a relay with 360 MB resident that faulted from its first packet on, and at addresses a gigabyte below the prepared ones.

The heap was prepared by allocating one block, touching it and freeing it. The allocator keeps its metadata every 256 MiB, and maps a larger block apart. That memory stayed resident, and served no packet.
The test prepared 160 MB. With 480 it has 8,053 faults for a load, where a cold heap has 8,066.

## Options

| way to prepare 480 MB | faults in each of ten loads of 32 MB | in huge pages |
| --- | --- | --- |
| one block | 8,052 to 8,055 | |
| blocks of 2 MiB, each advised | 468 to 795, and once 5,040 | none to 16 MB |
| blocks that leave no gaps, in a range advised beforehand | 0 to 325, and once 4,950 | 480 MB |
| **no blocks: `MADV_POPULATE_WRITE` on the range above the heap's top** | 7,045 while a region that the test had begun lasts, and then 3 to 21 | |

The last is the shortest, and leaves no hole. Before Linux 5.14 it does nothing, and pages come as they are used. The two with small blocks were a few lines each, and were not committed.

## What each change gains

`longest-path.toml` at 6,000 a second for 3 s, on 32 nearly idle Zen 5 cores, in turns, without link-time optimisation.

| | the first second's p99, ms | p99.9 | a relay, µs a batch |
| --- | --- | --- | --- |
| before | 145, 102, 168 | 156, 107, 176 | 249, 246, 260 |
| the range is mapped | 40, 47, 59 | 45, 61, 64 | 216, 230, 231 |
| and a heavy mesh's sources and keepers prepare theirs too | 45, 44, 45 | 47, 50, 57 | 227, 224, 223 |

The second change is within the noise of the latency. It spares each source about 12,000 faults in that second, and 2 to 8% of its time in these short runs. Its cost is that such sources and keepers, like other prepared nodes, keep the memory that a backlog took.

A second reader noted two cases, which we did not try. With strict overcommit, nothing should be prepared. And if the allocator could reserve only a small arena, the range may map pages beside it, which wastes memory.
