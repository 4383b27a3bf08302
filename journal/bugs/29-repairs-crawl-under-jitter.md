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

**Four more causes** showed in those seeds, and in others under a shorter retention time.

- A round with few acknowledgements has the jitter of the way back even in its least sample. That passed for a queue, and held the window near 10. The queue that is allowed now adds this end's hold.
- The tenth that messages may always send beside frames was reckoned over the least round trip: 29 packets, where it is over 400. It now adds the shorter hold, as the feed's room does.
- The hold shrank after each 1,024 packets. In a burst, several such spells pass before the first late packet can have come. A spell now also lasts two holds.
- The window grew to 45,000 packets, and overflowed the sorter. It now sends no more in a hold than the sorter has room for.

| with `retention = 39`, on new seeds | lose batches | mean of the slowest batch, s |
| --- | --- | --- |
| before | 1 of 24 | 41.7 |
| the way back's jitter alone | 4 of 48 | 42.1 |
| all but the tenth | 0 of 24 | 37.4 |
| all four | 0 of 24 | 37.5 |
| and the hold kept from the last session | 0 of 48 | 37.8 |

The last was dropped, since the next session may find another path. Those runs had a limit of about 8,500 packets, which halved a backlog's speed between two ends, so it now
allows for both holds. Such a backlog then brings 303 MB for 318 MB sent, where it brought 251 for 438. An earlier try of that limit alone had failed two seeds of twelve.
As built, `scenarios/slow-start-under-seconds-of-jitter.toml` holds on all its 256 seeds.

**Cost.** On such a path a real loss waits longer. The pulse's format is the same. An older neighbour still sorts for 100 ms, and believes no longer wait, so both ends need the new build to gain.
Where the way back reorders, messages may cause a queue that is longer by that much.

**Tests.** `jitter_of_any_length_does_not_slow_repairs_to_a_crawl` in `crates/link`, up to 2 s and also undeclared, `scenarios/outage-under-heavy-jitter.toml` and `outage-under-seconds-of-jitter.toml`.
For the last four causes: `a_new_session_is_soon_up_to_speed_under_seconds_of_jitter`, `the_smallest_window_still_sends_a_tenth_of_what_frames_do_under_jitter`,
`the_hold_does_not_shrink_before_the_late_packets_of_a_burst_can_have_come` and `a_backlog_does_not_overflow_the_sorter_under_seconds_of_jitter`.
