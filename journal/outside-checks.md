# What the second checker found

[Promises](../docs/promises.md) describes the runs, and gives today's results. These are of older code.

## Release 0.1.0

Runs A to D held. The others did not.

| run | what broke | since |
| --- | --- | --- |
| E, on links that reorder | `goes_on`: a stream waited 40 s for an empty keeper. `recoverable`: a receiver ended 2,136 batches short | [fixed in the link](disorder.md) |
| G, at a load average of 120 | `falls_silent`: a recorder that read 10 batches a second saw `silent` 4 s late | states overtake batches |
| F, at a load average of 450 | `recoverable`: half the deliveries expired, with notices | a limit |

## A slow reader starved the other subscribers

G had found its slow reader by accident, so we gave every run two, at ten events a second. At 24dc884 and 4cc6ce7, `recoverable` then broke in A (seeds 1 and 4), B and C.
The *other* subscriber at the same receiver got nothing for up to 32 s, until its batches had expired. The same seed held without the slow readers.

A slow reader soon sits at the edge of expiry. The receiver went on wanting hundreds of expired batches for it, since only credit moved it past them, and
relays serve a link's oldest requests first. The existing tests of a stalled subscriber had not caught it. Since 347b816 nobody asks for what has long expired, and those runs hold.

To see that the new rules can fail on real records, we ran 0.1.0 under them. It broke `falls_silent` once and `live_is_current` 279 times.

## The manual asked for too little disk

It asked for `retention_s` + 10 seconds of the declared traffic, 45 here. With no fault at a source, keepers peaked at 42 to 58. The source admits 1.2 times the rate, and a
keeper that returns copies the new log before it drops the old. We corrected the figure to twice that, and not the system. With a source that restarts every 15 s or so, nothing expired in a whole run.

## A mute receiver is not deaf

`falls_silent` took a cut in either direction for one in both, which was nearly true while a link ended within 0.8 s. Since 029f0fd a relay sends for about 2.5 s more to
a receiver that it cannot hear, so that receiver rightly said that it heard the source. The rule's time now starts when nothing can reach the receiver, or 3 s after it went mute.
In return it demands `silent`, where it had accepted `behind`, and it times the reader that naps.

It still objects to some true states. Seeds 111 to 116, 240 s each on quiet machines at 4982689, broke it in three places. In one a paused receiver woke to heartbeats in its socket. In another a
relay came back with a heartbeat of a source that had died 3 s before. We left the rule alone. The third was the system's: if the source died and the receiver was paused just before it would say so,
the client's 3 s came on top, and seed 115 stayed `live` for 6.2 s. Since 9299d1a the client ends `live` by itself.

## Silence, timed from the newest signature

At a load average of 640 the rule could not tell a starved recorder from a late system. Since 2a63e90 it works out the newest signature that can have reached each subscriber,
and recorders measure their own starvation. Its allowance fell from 1 s to 0.25. A review then looked for true breaches that the old rules caught and the new did not.

| what slipped through | repair |
| --- | --- |
| Two measures of one starved second excused two | They excuse at most the time that they cover |
| A reader that hung until its host lost power | The call that never returned is judged too |
| A receiver paused for long still counted as fed | Its uplink gives it up after 3 s, as for a mute one |
| The new stall of both ends killed the sources that a seed leaves alone. In seed 2 nothing expired, even for the receiver that is away for 43 s | It kills the other stream's, and 112 deliveries expire again |
| On bad links, a report of loss passed for news of a dead link | Only `down` counts |

247c808 lacks the client's leases and the ages that pass between writers. In seeds 1 and 2, for 200 s, it broke `falls_silent` 4 and 5 times, and `disk_bounded` in both.

## Runs of the stricter rules

These were on 8ce5dcc and bdcad35, with a 4-core machine for each run, or 8 cores for B, C and I.

| like | runs | held | what broke |
| --- | --- | --- | --- |
| A | 28 | 27 | seed 123: `falls_silent`, by the Python client's 250 ms |
| CI's, B, C | 5, 1, 1 | all | |
| F, with the clients on other cores | 4 | 4 | |
| G, with 20 busy processes for each core | 6 | 1 | `recoverable` in five. Seed 2 also met the 250 ms, and seed 4 broke `expiry_reported` |
| I, emulated | 4 | 3 | seed 14 on 8ce5dcc: a restarted keeper's link was called `corrupting`. It held on bdcad35 |
| 1% of packets damaged | 9 | 9 | |
| a rota | 13 | 11 | on 8ce5dcc, seed 3: `alarms_true`, and seed 8: `entry_links_true`. Neither came back in one more run each |
| H, the second time on E's links | 2 | 1 | `alarms_true`, by the checker's fault |

In the first H, nodes rightly called their files damaged. The checker had put old folders back without syncing them, and then cut the power. It now syncs all but a keeper's log,
and accepts `disk_damaged` only from a keeper whose copied log met a power cut.
