# How flights reach keepers

Figures are from a virtual machine of 8 AMD EPYC (Zen 5) cores, with one source at 2,000 batches of 48,000 B a second,
and 1 ms and 1% loss on every link. CPU times are µs a batch. The machine's speed drifts by a fifth, so only neighbouring runs compare.

## The problem

Three copies of the log over QUIC took 232 of a source's 510, and receiving one took 103 of a keeper's 260. A flight is some 400
datagrams, so at 1% loss nearly every one waited for a retransmission, and each mark waited behind it.

## Flights as frames

An entry is cut into blocks of up to 64 pieces, each with the spares that plans would give it, once for all keepers. The median
acknowledgement went from 14.9 to 6.8 ms, and the p99 from 21.9 to 9.1 (one run each). With keepers 10 ms apart the median went from 99 to 47 ms.

CPU hardly fell at first, to 462 and 221. Quicker commits had shortened the gap, and [smaller flights](full-load.md#the-gap-between-flights) ate the gain.

Frames are never sent again and never slow down. Giving them both would be a second transport, so they have neither. A mark
already shows a keeper what it lacks, and the source then goes back to messages, for longer each time. Capped links
stay on messages, since spares would take a tenth of what `rankcast plan` counts on.

A mark can overtake frames, so it asks only after entries that left two link delays and 10 ms ago. The log's rules are untouched: the model
lets any request arrive late or never, and a source act on replies of any age.

## Marks and reports as frames

Half of a keeper's time was then a flight's four small messages, with their acknowledgements and wake-ups. Each now goes twice in one system call.
An old report that replaced a newer one could stall a commit until the next beat, so reports carry a serial.

| three runs each | source | keeper |
| --- | --- | --- |
| flights of about 4, messages | 432, 466, 495 | 179, 194, 204 |
| frames | 326, 392, 415 | 152, 186, 190 |

## Refilling

A keeper asked for one segment's worth at a time, sized to three times the stream's rate, and its peer's syncs waited for each read.
Reads now have their own thread, an answer comes in parts, and it grows until it takes 250 ms or holds 12 MiB.

That was not enough with keepers 10 ms apart: 1.9 GB had not arrived after 16 s. We take the cause to be that each loss stops a
stream for a round trip. With the parts as frames it took 5.0 s. A stream of 50 batches a second refilled 20 s of log in 0.8 s.

## Stalls

We logged every disk operation and every round of a worker that took over 5 ms, with its CPU time, beside the slowest acknowledgements.

| what the trace showed | cause | now |
| --- | --- | --- |
| `perf`: 110 µs a batch at each keeper in the page allocator | the cache takes 12 fresh pages a batch, and a virtual machine's host must first supply them | direct I/O |
| a round of the source of 15 to 37 ms, all CPU, 0.3 s after a keeper came back | it joined a whole window of messages at once, into fresh pages | a keeper that lags is paced |
| syncs of 6 to 8 ms at all keepers, while a segment's last `close` took 7 to 11 | the disk discards the whole segment | freed 2 MiB at a time |
| one sync of 15 ms at each keeper, some 25 segments after its start | we infer the growth of its table of descriptors past 64 | it keeps fewer open |
| syncs of 12 to 22 ms at all keepers, 30 s into a run | we infer the system writing back the lab's records | the lab writes them as it goes |
| every thread and every disk operation slow together, for 40 to 60 ms, up to twice a minute | the host, it seems: nothing of ours was at work | **remains** |

Three writers of 284 KB and then 4 KB, each synced, took these medians on ext4 without a journal:

| | data, ms | mark, ms | CPU, µs for 48 KB |
| --- | --- | --- | --- |
| append, cached, with pages that were used before | 0.75 | 0.36 | 64 |
| **append, direct** | 0.67 | 0.33 | 48 |
| direct, into room from `fallocate` | 0.80 | 0.34 | 48 |
| direct, over an old file | 0.41 | 0.17 | 30 |

Recycling files would take 0.4 ms off a commit. We did not build it: an old file's frames have sound checksums, so telling them from
a torn write needs a new format, and there is nothing to recycle for the first 48 s. Padding needed none, as a frame may hold bytes after its value.

## Every run

The host's other guests came and went while we measured, and the tail follows the time that it took from our cores (`steal` in `/proc/stat`).
Each column is one turn of `keepers.toml --duration 8`, in which the eight cores have about 80 s.

| | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| messages: p99, ms | 30.7 | 9.7 | 13.8 | 15.1 | 20.7 | 5.2 |
| seconds taken | 9.1 | 1.5 | 3.7 | 2.7 | 2.9 | 0.05 |
| frames: p99, ms | 28.1 | 8.4 | 85.3 | 49.6 | 5.0 | 5.4 |
| seconds taken | 13.4 | 1.2 | 6.5 | 11.7 | 0.04 | 0.2 |

So on a quiet host, with no loss and no delay, frames save CPU and not time. Three earlier turns, without that count, gave 11.6, 22.6 and 25.4 for messages,
and 25.4, 33.9 and 5.2 for frames. Four later runs with frames gave 33.5, 13.6, 5.8 and 11.1, with 3.2, 4.0, 0.25 and 3.0 s taken.
The largest counts all fell in runs with frames. We could not tell whether that is chance.
Runs of 60 s gave 5.5, 15.0 and 28.3.

The slowest batch of `keeper-death.toml` took 26, 58, 172, 44, 35 and 57 ms with messages, and 20, 50, 50, 16, 49, 23, 22, 20, 34, 18 and 59 with frames.
Where it was counted, the host had taken 11 s or more from the runs above 30 ms, and under 2 s from the others.

## The window follows the syncs

On disks that take 150 ms to sync, a stream of full batches at half its declared rate got 68 of 100 a second through. The window held 100 ms of the declared bytes, and an entry stays unsynced for up to two syncs.
Keepers now report a smoothed time for a group, and the window holds three of the quickest quorum's. On real processes with that delay added to `fdatasync`, the slowest of 2,000 full batches took 669 ms, against over 6 s and rising.

Timing entries at the writer was not tried. That time includes the window's own queue, so on a link that is too narrow it would widen the window without end, and marks would wait behind it. A disk that is too slow does that to a sync's time too, so one counts for 400 ms at most.

## The design in 0.5.0: gaps, windows and frames

For today's rules, see [flights](../docs/sending.md#flights), and [`log/src/writer`](../crates/log/src/writer).

Flights overlap, and a keeper syncs all that arrived during its last sync together. Each keeper has its own window,
so a slow or dead one delays nothing. It holds the declared bytes of two round trips, and of three measured syncs or at least 100 ms: at most 64 MiB, or 16 MiB as messages. A keeper that falls half a second and two round trips behind copies from its peers. One that has heard no peer with more for 1 s copies through the source.

The gap is the longest of these:

- a third of the time that commits take, from 1 to 6 ms;
- 1 ms for every 1,500 batches a second that all the topology's streams declare, up to 8 ms;
- 3 ms, for a flight of fewer than three batches.

A lone batch with no commit under way waits only for the second of those, and 3 ms at most.

A flight of fewer than 8 batches may *linger* beyond the gap, counted from the flight before. It gets 36 ms, less the plan's declared delays, the time that commits take, and
for each hop 0.6 ms and 0.25 ms more for every 48,000 B. Where all streams together would have under 1,000 flights a second, it gets only that share of the rest.
Flights linger only while that brings them more batches, so a publisher that waits for each outcome soon loses time on only one in a thousand.

On an uncapped link, flights go to a keeper as [frames](../docs/links.md), with spares for the link's declared `loss`, and so do marks and reports.
Frames do not yield to congestion. A keeper that misses a flight gets it again as a message, counted as `resent`, and gets
messages from then on for 50 ms. That grows to 30 s while frames keep failing. A capped link always gets flights as messages.
So declare a keeper's link's `loss`, and its capacity if it is narrow.

A flight closes once it would take 200 ms on the narrowest link to a keeper, and no more than that is queued on a capped link. From 0.4 Mbit/s, marks pass that queue as frames.
A writer takes batches while its last confirmation is younger than 1 s and two measured echoes. While unsynced batches fill 200 ms and a round trip of such a link in every majority, the source takes
no burst, and only 70% of that link's bytes a second, or the declared ones if those are more. One narrow link among wide ones holds nothing back.
