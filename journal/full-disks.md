# Full disks

**The problem.** Expiry needed a writer, and a new writer needs a majority to sync its fence. With three keepers on file systems of 16 MiB, filled and then
the source restarted, 0.3.0 had acknowledged nothing 100 s later. `retention_s` was 45.

| option | why not |
| --- | --- |
| Keep a spare file, and free it for the fence | Flights or another program take the room at once, and each restart needs it again. |
| Let a source run the clock before it has an epoch | It needs new messages, and a keeper that restarts on a full disk tells sources nothing. |
| Let keepers always expire by their own clocks | Batches would go while the source is down, which is when receivers can least spare them. |
| **Let a keeper run the clock while it cannot write and no majority can do without it** | Chosen. The ages are the ones that the last writer left, so nothing unacknowledged expires, and the clock stops as soon as there is room. |

Only the last was built. The same run then acknowledged again after 47 s. With 8 MiB, a declared 96 MB a second and every keeper restarted too, it took 46 s.

**A second halt.** A keeper cannot free its last segment, which holds its state. Segments were
a second of the declared traffic, so a small disk held one or two, and freed nothing even under a live writer. A segment is now no larger than the log before
it. What a failed write leaves at its end is cut off too.

**A loss.** With full disks among the random faults, one seed in some 800 made a source report that its keepers had lost batches, and it was right. A refilled keeper
ended its merge on entries that it had not yet synced. The write failed, the entries were dropped, and the keeper later counted. A merge now goes by the synced tip.

## The formula

The manual allowed twice the batches' own bytes. `full.rs` in the log's simulation gives the most that a keeper held, with five keepers, ids of 64 bytes and a retention of 45 s:

| batches a second | bytes | publishers | held, kB | allowed before, kB |
| --- | --- | --- | --- | --- |
| 1 | 1 | 1 | 78 | 0.1 |
| 20 | 32 | 1 | 733 | 70 |
| 100 | 1 | 1 | 2,750 | 11 |
| 100 | 1 | 4,096 | 6,157 | 11 |
| 1,000 | 32 | 3 | 16,892 | 3,520 |
| 50 | 9,000 | 1 | 23,667 | 49,500 |

The report was of 144 B for a batch of 32 B, which holds for full flights. A lone batch also pays for a header, a signature and two or three states, about 700 B in all.
The table of publishers in each checkpoint was a surprise, and has a term of its own.

## The design in 0.5.0

For today's rules, see [expiry](../docs/log.md#expiry-and-disk-use).

When a majority of disks are full, nothing is acknowledged until the oldest batches expire. A source cannot become the writer then, so a keeper that cannot
write, and that no majority can do without, goes on counting the ages itself, while it hears such a majority. So the stream goes on about `retention_s` after its oldest batch,
whoever restarts, and nothing expires early. It notes that count, and what it has freed, in the name of an empty file, `aged-ID-EPOCH-CLOCK-NUMBER`.
If something other than the log has filled the disk, expiry may not be enough.
