# Keeping batches past the retention time

**The problem.** Eight scenarios lost batches that their links had room for. Each had its own cause in repair, and all had one in common: at 45 s, slowness became loss.
With `retention_s = 600` and nothing else changed, their 37 failing seeds of 508 fell to none. But that setting is not usable as it stood:

- The index holds up to 300 B for each batch, and a keeper passed 864 MiB at an hour of 3,000 a second.
- A new keeper copies the whole log before it counts. Ten minutes at the full rate are 58 GB.
- A start reads every checkpoint, and joined them by inserting at the front of a list.
- A disk of the advised size holds 110 s, and publishing halts when it is full.

## Options

| | memory | a new keeper copies | a start reads | touches the quorum protocol |
| --- | --- | --- | --- | --- |
| hold the one mark back, and keep the index | 300 B a batch | all, unless it is given a second base, which needs a second running ledger | all checkpoints | yes |
| page the index to disk | bounded | the same | the last | every lookup becomes asynchronous |
| **an archive behind the index** | 64 B a span | `retention_s` | `retention_s` of checkpoints | two numbers in messages |

Only the archive was built. The others were ruled out on paper, by the figures above.

The index and its base end where they did, at `retention_s`. What leaves the index stays in its segment, and is found by a list of *spans*: up to 64 flights or 512 KiB that lie in order. An archived batch
has one use, to answer a repair, so nothing else needs to know of it. The price is that archives are not copied or mended. If all three keepers are wiped in turn, what was past `retention_s` expires, with a notice.

**Where spans are stored: nowhere.** A file of them would need a sync of its own before each checkpoint, and a field in the checkpoint a new format. The chain of checkpoints already lists every entry, so a keeper starts as before and
walks on backwards while it runs. Two things had to be made true for that. An entry must not leave the index before a checkpoint has listed it, or the chain has a hole. And where a keeper once started afresh from a peer's base, the earlier
checkpoints list a log that lost, whose flights are validly signed. So the walk goes past a base only if the entry before has that base's epoch, number and history.

**A span may hold replaced entries,** even one with the same position, after a writer's memory went back. The later copy is the true one, so a span is served only if all of it is sound.

**Segments grew without bound,** which the test of memory showed. A segment ended at its usual size and four times its checkpoint. With tiny batches and long ids a checkpoint is over a quarter of the segment that it lists, so each was longer than
the last. Expiry had always ended one every 5 s, and the archive took that away. Only the checkpoint's base counts now.

## Who moves `oldest`

The first thought was that a keeper which is short of room raises `oldest`, as it did for revoked flights. Then one small disk, one write error or one new keeper would cost all three their archives.
So each keeper has a *floor* of its own, and `oldest` rises to the lowest. Tests that failed before their fixes showed two mistakes in that:

- A keeper that is far behind, as a spare is, kept a low floor for ever. The others let batches go, and receivers were never told.
- A new keeper that was cut off from its peers took its own floor for the lowest, and expired everything that was due.

## Full disks

Letting go when a write fails is not enough: all three disks fill at the same moment, so each time publishing would stall. A keeper asks for its disk's free room each second, and stays a tenth and 10 s of the declared load short of it.
A failed write still drops the whole archive, for quotas that the free room does not show, and is then retried after 50 ms. Segments are removed at twice the rate of writing and 160 MB/s more, since lowering `keep_mb` would otherwise queue
thousands of removals before the next sync.

**The default** `keep_mb` is the disk that the manual already advised, so that an upgrade asks for nothing, and at least 1,000 MB, so that a light stream gets its ten minutes. At the declared rate that is 100 s, and not 600.
Filling whatever is free, up to 58 GB, was the alternative. It was rejected as a surprise on shared disks, and on logs in memory.

**Scenarios and test meshes keep nothing longer unless they ask.** There, a loss at 45 s is how slow repair shows.

## Measured

Real processes, a development build, three cores, each keeper on a tmpfs of the advised size, 1,607 MB, and 300 batches of 48,000 B a second for 140 s:

| | |
| --- | --- |
| a log's size, from 90 s on | 1,325 to 1,344 MB, with no failed write |
| delay, median and worst in each 10 s | 3 to 13 ms and 16 to 108 ms before the bound, 3 to 5 ms and 16 to 62 ms at it |
| a keeper's resident memory | 32 MB at 45 s, and 34 MB at the end |
| from starting all three after a kill to the next commit | 0.17 s |
| a reader from `oldest` after that | 26,694 batches, or 89 s of the stream, in 22 s. That is the receiver's limit of four times the rate |

Eight random faults in each of 60 seeds, in the log's simulation, left every unexpired batch served and none served wrongly.

## Memory within `retention_s`

That still grows with the batches, since they must be copied, mended and summed. Dropping their receipts would need a ledger that runs ahead of the base, and an order may cut the log behind that.
With `keep_s` there is no longer a reason for a long `retention_s`, so format 5 refuses one above 45 s whose product with `rate` is over 2,000,000.

## The design in 0.5.0: archives and the count of ages

Since 0.6.0, keepers do copy and mend archives. For today's rules, see [expiry](../docs/log.md#expiry-and-disk-use).

A batch is *due* `retention_s` after it was first acknowledged. A retry, or a question about the outcome, that is answered within that time puts that off, for the batch and all after it, until 30 s later.
It *expires* when it is due and either the stream's `keep_s` has passed or no keeper has room for it. Keepers serve an expired batch for 3 s more, unless they restart.

A due batch lies in each keeper's *archive*, which takes next to no memory and does not slow a start. A keeper lets the oldest go when its log nears `keep_mb`, when less than a tenth of its room and 10 s of the declared load
would be left free, and all at once if a write fails. The others keep theirs. Archives are not copied or mended: a keeper that is new, or was away for `retention_s`, begins an empty one. What only one keeper holds expires once that has been silent for 10 s to a majority.
Where every copy of an archived batch is damaged, a complete subscriber waits until it expires. The alarm `disk_damaged` gives the `log expire` that ends that, which also gives up the batches before it.

Only time in which a source hears a majority of its keepers counts, and 1 s more. One of them must hold every acknowledged batch. One whose disk hangs, or refuses a read that no peer makes good, is left out. One that only gives wrong bytes is not. So with no source nothing expires, unless full disks keep a writer out. A source leaves its batches' ages with the keepers, and the next
one goes on from them, so restarts and takeovers do not put expiry off, however often they come. A batch that outlives its writer is kept longer by
1 s and up to a sixteenth of `retention_s`, or an eighth of `keep_s`, once. One that was never acknowledged starts its time when the next epoch opens. A restart earns no new burst.
Up to 0.1 s before each writer's death goes uncounted. If the keepers restart with it, so does up to an eighth of their run, and about 1 s at most.

Allow each keeper 2 × `rate` × (`batch_bytes` + 700) × (`retention_s` + 10) bytes, and 200 kB. Half of that is archive while all is well, and makes way for a stream
that runs above its rate, a keeper's return, and restarts of the source. The 700 B are for a batch that has a flight to itself. Each publisher id that the
log remembers needs 40 × (`retention_s` + 10) bytes more, which is 9 MB for 4,096 at the default. Temporary and displaced ids need at most half as much again. `rankcast doctor` asks for all of this.
A stream that declares 32 MiB a second or more is padded by up to 4 KiB at each sync, which is up to 5% more at 2,000 batches of 48,000 B.

`rankcast log expire STREAM --before N` expires the batches below N at once. It sets the stream's `expire_before`. While that lies beyond the log's end, nothing expires by it, and the source takes no batch.
