# What the second checker found

[Promises](../docs/promises.md) describes the runs, and gives today's results. This is what earlier runs found, and what we made of each breach.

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

## Release 0.2.0

At 5ffd9e0, runs A to E and H held. So did 1,500 seeds of the simulator's `--random` and 200 of `--chaos`.

| run | what broke | since |
| --- | --- | --- |
| I, on six machines | `recoverable`: 662 deliveries expired, with notices | 8ce5dcc. A slow reader's prefetch took half of an uplink, and the repair window shrank for delay that was no queue |
| F, on a busy 32-core machine, seeds 1 to 4 | `recoverable` in three seeds, for 13,746 deliveries. `starts` once, and `live_is_current` three times | held on 8ce5dcc and later, but on a quiet machine with the clients on other cores, so we cannot say which change did it |
| G, at a load average of up to 640, twelve seeds | `falls_silent` nine times, and `true_age` three | the checker was starved too: see below |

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

The other breaches, apart from G's `recoverable`, were the system's.

| breach | cause | fix |
| --- | --- | --- |
| `falls_silent` | The Python client's wait for renewals took all of the 250 ms by which a state may be late | fb9ddab |
| `expiry_reported` | Batches that had come live, and had not fitted in memory, expired with no event and no alert | 37988bc |
| a sound link called `corrupting` | A restarted neighbour's first frames fail the old session's seal until the handshake ends, which loss can delay | bdcad35 |
| | A starved neighbour went on sealing for the session before | 9d39248 |
| `alarms_true` | A proof was replaced during a start. The listed length cut the new file short, and the node called it damaged | c6666e8 |
| `entry_links_true` | Only the last link was listed if an uplink's statement was lost | f584bf8 |
| | An error that one receiver saw alone was dropped whenever another had been seen twice. Sightings now also go out three times | ace40a5 |

## After those fixes

At 53dc7c1 none of those breaches came back. A held in 12 runs, CI's in 6, a rota in 8, damaged packets in 4, F in 6 and B in 2, and so did D, E, H and I on six machines.

| like | runs | held | what broke |
| --- | --- | --- | --- |
| I, emulated | 5 | 4 | seed 13: `recoverable`, for 435 deliveries |
| C, on 8 cores in place of 32 | 2 | 0 | seed 201: `recoverable`, for 1,021. Seed 12: `decoded_within_t` |
| G, with 20 busy processes for each core | 6 | 0 | only `recoverable`, for 126 to 11,404 |

**I was a bug.** A receiver came back holding some of the expired batches. It waited a second at each hole between them, while batches that it could have fetched
expired too. Since d1e5ad6 it passes all expired holes after one wait.

**C looks like overload, which we have not shown.** The load average was 15 to 16, and a recorder lacked a processor for 9 s. In seed 12, before the first fault, the receiver behind a liar had
repaired 1,147 batches and corrected 1,097. On 32 cores at d1e5ad6 it repaired none, and both seeds held. That changed the machine and the commit at once, and an earlier run on 8 cores had held.

**G is outside the promise,** which needs processor time. We sampled each node's threads. Relays got 2.5 to 3.1% of a core and waited for one 70 to 82% of the time.
On quiet machines they use 4.8 to 10.5%.

## Three breaches at d1e5ad6

J's seed 13, the emulated I above, now held. We changed no rule for the three that broke, and repeated none of them.

| run | what the records show | whose |
| --- | --- | --- |
| I on six machines, seed 13 | `sub-1`, behind liars of ranks 1 and 3, was connected from 110.9 to 125.4 s. From 116 s it delivered 17 to 43 batches in each 2 s, while 131 to 258 were acknowledged. It was then connected for only 13 s of the next 38, and lost 379 | the system's |
| F, seed 201 | `sub-6` came back at 56.5 s, stayed at the edge of expiry for 28 s, and lost 1,246. `sub-1` came back at 88.4 s, got a notice each second and no batch of that stream until 96.6 s, and lost 111 | the system's, unless it lacked processor time, which we did not sample. The load average was 18 |
| J, seed 208 | `core-1` was paused from 101.2 to 108.6 s, and then spoiled 21 generations in 20 ms. Every receiver had delivered them by 106.7 s. It next lied at 123.3 s, and a monitor named it at 123.6 s | probably the rule's, which takes a path for proof that a receiver got the error. The records do not say whether those packets reached one |

The first two seeds had held at 53dc7c1. A seed fixes the faults and not the timing, so one run of each cannot tell chance from a regression.
