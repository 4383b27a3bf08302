# The shape of the quorum log

## The problem

The source keeps nothing on disk, a keeper may come back with an old or empty one, and 45 s of a stream is 4.3 GB.
So the source cannot be the one that brings keepers up to date, and a keeper cannot trust its own disk.

## Decisions

**A keeper may trade its log for any better one.** Entries are chained by epoch and index, and a log with a higher tip
holds everything that a lower one has committed. That one rule covers a merge, a keeper that lags, a keeper that the
source cannot reach, and mending a damaged entry. A new source moves no batches: it names the best tip, and keepers copy it
from each other. The alternative, a source that reads the tail and writes it again, needs a second way to catch up anyway.

**A keeper only ever reports a state that it has synced.** Fence, incarnations, tip and commit mark are one record at
the end of each group. Registering an incarnation is then plain gossip, and no reply can be ahead of the disk.

**A disk is whole or it is not.** Peers answer from disk while they merge, but an answer from a disk that has never finished
a merge does not count. Otherwise two empty keepers would merge from each other and a lagging third, and reuse numbers.
The exception is an era in which nobody has claimed an epoch, which is how a new deployment and an operator's order start.
An order needs all keepers, or a majority of whole disks. "Any majority" was rejected: an empty keeper and one that had missed
the order could then found the same era a second time.

**A restarted log keeps only marked entries.** A survivor's unmarked tail may have been overruled on the disks that were lost.

**Takeovers are counted in the epoch's high bits.** With one counter, a fenced source whose claims kept failing at a
minority would end up with the highest epoch, and take the stream back.

## Why not raft-engine

From its documentation and source; it was not built in. Its `write(batch, sync)` blocks, and it reaches the disk through a
synchronous `FileSystem` trait of `Read`, `Write` and `Seek`. It also uses threads and the system clock itself. A keeper is a state
machine whose disk answers later, so that a simulator can cut the power between any two operations and replay that from a seed.
The engine could sit below that interface in production, but then the simulator would never run the recovery code that
ships. It also rebuilds its index by replaying every file, where a checkpoint at the head of each segment needs only the last.

## What the simulation found

Each came from `crates/log/tests/sim`, in code that had passed the seeds before.

| what went wrong | cause | now |
| --- | --- | --- |
| a batch was acknowledged after it had expired | a paused source woke to old replies, after its successor had committed and expired the batch | it acknowledges only within an eighth of the retention of a confirmation |
| keepers that had merged never counted | the source kept the highest incarnation that it had ever heard, and emptied keepers started lower | incarnations are compared among current reports |
| a publisher was stuck for good after an order | the source guessed from a timeout that earlier requests were lost, once for each publisher, and a stale offer used that up | a call's first offer says that nothing earlier will come |
| each source took the other to be active | each remembered a different fence from disks that were then lost | the active source comes from current reports |

Two checks in the simulation were wrong themselves. One demanded the full retention after an acknowledgement by a source
that had just been replaced, which no timing can give; the promise is 30 s of at least 35. The other emptied a disk while a second
keeper had never merged, which is two empty disks.

Thinking through the loss of a whole site found one more. Keepers that have all lost their disks look like a new deployment, and
the source would have numbered from 1 again, with receivers dropping every batch as old. Relays now show a source the newest plan
that they hold, which proves an epoch.

## Torn blocks and failing syncs

Simulated power cuts had only ever kept a prefix of an unsynced write, and no sync had failed. Direct writes can land in any order, so a cut now keeps any
blocks or sectors, with zeros or a removed file's bytes for the rest. The lab had held unsynced writes in the node's memory, so they never reached a disk.
Now they do, and it tears them after the kill.

| what went wrong | cause | now |
| --- | --- | --- |
| keepers that could not write lost their logs at the next start | to make room they removed expired segments, whose checkpoints the last synced one still led back to | they cut those segments down to their checkpoints |
| keepers merged for ever | the only copy of an uncommitted flight was damaged, and they could not count until they had it | its keeper drops it, and merges like one that has lost its disk |
| a source and keepers that lived for 15 ms at a time needed about 2,000 lives to expire 100 batches | the log's clock was sent only with a commit or a beat, and stored at doubling gaps | early beats are closer, and the gap is an eighth of the run. It takes 634 lives |

One test was wrong itself. It flipped a bit at a fixed share of the disk and demanded an alarm, but the states between entries are never read again.
It now flips on until it reaches a batch.

## Planted bugs

The first seed that failed, with one bug at a time. The log's simulation ran up to 300 seeds (`LOG_SEEDS`), and
`rankcast lab sim --random` ran 400. Cases are the log's tests with chosen faults.

| bug | log's seeds | log's cases failing | lab's seed (how many failed) |
| --- | --- | --- | --- |
| acknowledge at one keeper | 0 | 3 | 1 (79) |
| acknowledge before the mark | 0 | 1 | none |
| never sync | 0 | 9 | 14 (55) |
| count without merging | 16 | 4 | 4 (72) |
| merge from one peer | 156 | 3 | 4 (71) |
| ignore the fence | 53 | 0 | none |
| continue the worst log | 7 | 0 | 49 (8) |
| forget publishers at a new epoch | 0 | 4 | 1 (316) |
| apply a mark by index alone | 21 | 0 | none |
| ignore incarnations | none | 1 | none |
| ignore checksums | 89 | 1 | none |

At first the lab caught only the forgotten publishers, in 200 seeds: independent faults almost never leave a batch on too few disks and
then take one away. Its chaos now does that on purpose. It still never flips a bit on disk, runs two copies of a source or leaves a source
dead, so the log's own simulation remains the sharper tool. That one missed "merge from one peer" in 600 seeds until it learnt to split hosts into two sides.

No random run found the missing incarnation rule, which needs five steps within a second. The model check finds it at once, and
a chosen case replays it on the real code.

## The runs behind the manual's figures

Each run is `rankcast lab run scenarios/bench/FILE`, at 2,000 batches of 48,000 B a second, on virtual Zen 5 cores.

| file | cores | result |
|---|---|---|
| `keepers.toml` | 8 | The p99 to an acknowledgement is 3.9 to 11.8 ms, over three runs. |
| `keeper-death.toml` | 8 | The slowest acknowledgement takes 11 to 42 ms, over three runs. |
| `keeper-refill.toml` | 8 | An empty keeper copies 4.6 GB in 9 s. |
| `spare.toml`, logs in memory | 8 | A spare has its seat within 30 s. The slowest acknowledgement takes 33 to 39 ms and the slowest delivery 38 to 52, over three runs. |
| `failover-*.toml`, logs in memory | 8 | The slowest delivery takes 218 to 232 ms, over six runs. |
| `failover-*-far.toml` | 4, busy | It takes 394 to 605 ms with keepers a 20 ms round trip away. |

## A segment's frames

| frame | holds |
|---|---|
| first | the format version (2), deployment, stream, charters, publishers' table and the previous segment's index |
| entry | a charter, or a signed flight, with the histories before and after it |
| reset | a peer's table and charter, if this keeper's whole log had expired |
| state | the disk's id, the fence, and the commit and expiry marks |
