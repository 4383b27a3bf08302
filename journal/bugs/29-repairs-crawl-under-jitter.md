# Repairs crawled under heavy jitter

**How it showed.** Behind a link that reordered by up to 300 ms, a receiver that had been away for 25 s never caught up, and batches expired.

**Cause.** The sorter waited for 100 ms at most. QUIC took half of all packets for lost, and the rest of the jitter for a queue, so the window stayed at its smallest.
Two more causes showed once that was mended. The window's growth went by the newest sample, which has the jitter of the way back in it, so it mostly grew by 4% in a round trip.
And a window was taken for unused after 2 s and two of the *least* round trips, which under jitter can be less than one real round.

**Fix.** The wait is limited by the path: its declared round trip, or twice the measured one. Growth and disuse allow for both ends' waits.

| of 3,000 messages offered in 9 s, at 300 ms of jitter | arrived |
| --- | --- |
| before | 923 |
| a longer wait | 2,062 |
| and the two changes to the window | 3,000 |

A fixed limit of seconds was not taken. The wait shrinks slowly on a quiet link, so one change of route could make every later loss wait for seconds.
We first took the measured round trip alone, but an end that only acknowledges never measures one.

**A fourth cause.** Under 2 s, the most that the lab allows, a whole mesh still lost 566 batches. What may be unacknowledged went by the least round trip, which jitter makes about 0.1 s where the real one is 5.
So the link sent 11 MB, stopped, and then took its window for unused. That limit now allows for both ends' sorting. Four seeds of four broke the rule before, and one of twelve does now.
Bursts can then overflow the sorter's 8,192 packets, so that run sends 2.3 bytes for each that it delivers, where it sent 1.7.

**A fifth cause.** The room that the feed had left was reckoned over the least round trip, 76 ms, so a link that had carried 3,100 frames a second got a window of 239.
It now adds the shorter of the two ends' holds.

| on `outage-under-seconds-of-jitter.toml`, seeds 1 to 16 | lose batches | mean of the slowest batch, s |
| --- | --- | --- |
| before | 3 | 49 |
| with the hold, as built | 0 | 44 |
| and the window kept within the sorter | 0 | 44 |
| and the feed's rate remembered across sessions | 0 | 43 |

Over seeds 6 to 101, 3 of 96 still lose 389 to 2,345. In the worst, the neighbour's hold settled at 1.5 s, short of the jitter, so the rest passed for a queue. The window stayed near 10,
which is too few late packets for the hold to grow.

**What is left.** Those seeds. In one that we traced earlier, the session starts with 40 packets and no room left by frames, and doubling takes 25 s to reach the stream's rate. It lost 243:
`scenarios/failing/slow-start-under-seconds-of-jitter.toml`. Keeping the window within the sorter saved a tenth of the bytes, but failed two seeds of twelve, and was dropped.

**Cost.** On such a path a real loss waits longer. The pulse's format is the same. An older neighbour still sorts for 100 ms, and believes no longer wait, so both ends need the new build to gain.

**Tests.** `jitter_of_any_length_does_not_slow_repairs_to_a_crawl` in `crates/link`, up to 2 s and also undeclared, `scenarios/outage-under-heavy-jitter.toml` and `outage-under-seconds-of-jitter.toml`.
