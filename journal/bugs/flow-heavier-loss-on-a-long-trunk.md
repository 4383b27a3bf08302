# Batches from before a cut are lost on a long trunk that lost 42%

It is open, and **a regression:** 0.6.0 holds this scenario on all its 512 seeds.

**How it shows.** A trunk of 662 ms loses 42% of its datagrams in runs of 9, for 17 s, and is then cut for 45 s. The log keeps batches for only 35 s.
With [one flow control](../flow-control.md), repair does not bring all that was owed before the cut. Seeds 56, 91, 163, 172, 186 and 199 lose 7 to 58 batches, of about 230 seeds that were run. Subscribers get a notice.

**Cause.** Not traced, and no fix was tried. The full sweep first ran on the new code just before it was handed in. `long-bursts-on-a-long-trunk` is the same scenario with longer runs, and fails about as often, so one cause is likely.
Look first at the measured rate, which a cursor never exceeds: two earlier losses came from a rate that read too low and rose too slowly.

**Test.** `scenarios/failing/heavier-loss-on-a-long-trunk.toml`, with the limits and seeds that it had.
