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
relay came back with a heartbeat of a source that had died 3 s before. We left the rule alone. The third is the system's: [two timeouts add up](../docs/promises.md#what-still-breaks).
A client could end `live` by itself, if the receiver told it until when the source counts as heard. That is not built.
