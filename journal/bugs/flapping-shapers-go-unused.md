# A shaper that fades again and again goes unused

Found by a tester (a model) on [real shaped lines](../trying-the-later-mends.md#real-shaped-lines). It is a regression from 0.6.0, and the rest of [an earlier bug](flapping-lines-go-unused.md).

**How it showed.** A `tbf` with a bucket of 3,000 B gave 0.4 Mbit/s for 2 s in every 3, and 50 in the third, under a stream of 0.8. In three runs of eight with the measured rate, the link kept under 0.5 Mbit/s to the end.
Two of those kept batches for only 45 s, and lost 43 and 82 of 550. 0.6.0 lost none in three runs. The simulator's lines had no bucket then, so its scenarios of this rhythm held.

**Cause.** The bucket lets two datagrams through at once, so the link rightly takes the line for a shaper, and raises its rate only in steps of 3, 6, 12% and so on. At 50 kB/s each step takes 2 s, and the next fade undoes them.
The earlier fix forgets the shaper once three times the rate has been delivered. But a link that keeps to that rate never delivers so much, so nothing ends the state.

**Fix.** The link [probes with loans](#loans), and [remembers that a line flaps](#long-links). We had first weighed these ways:

| way | doubt |
| --- | --- |
| Let the belief in a shaper lapse, and remember that a line has flapped | Its author saw 0.37 Mbit/s pass in the test below, and a real shaper was offered 1.44 times its rate, where 1.2 is allowed. |
| Take the steps sooner | The far end's reports allow about three steps in a second, which is 22%. |
| Now and then send a train that is longer than the bucket, and pause to pay for it | It seems the right one. The link must learn the bucket's depth, and the far end must time the train's end. |

**Tests.** `rate::the_good_seconds_of_a_flapping_shaper_are_used` passed 0.41 Mbit/s before the fix, and passes 14.8. A line with no bucket passes 16.3.
That test meets the belief in a shaper only once, so `rate::a_good_second_after_a_long_fade_is_used_whatever_the_bucket` has fades that are long enough to renew it. Both fail without the fix.

## A retry that lost

The belief in a shaper lapsed after 2 s, and then after ever longer, and a line that had been seen wide was not taken for a shaper for 10 s. Both retries in the link's test fell in bad seconds, so 0.37 Mbit/s passed. On a steady shaper the retries sent 1.44 times its rate, where a test allows 1.2. A blind retry floods, and finds a good second only by chance.

At 33 datagrams a second, loss takes 2 s to judge, so no rule that goes by loss can find a spell of 1 s. The next idea was this: about twice a second, send one train that is just longer than the bucket, and have the far end report the spacing of its last datagrams. Today it reports the closest gap, which the bucket always supplies.

## Loans

A bucket passes only so many bytes beyond its rate, however they are sent. So the far end now reports a tally: all the bytes that have arrived, and when the last came. The sender lends itself two datagrams, asks for
the tally, and sees how many bytes arrived beyond the rate. If most did, it lends three times as much. If none did, it pays back. Once 0.7 s of the rate has passed, the link forgets the rate. `flow/probe.rs` has the rules.

The bucket's depth need not be learnt. Loans that pass are not paid back, so the bucket stays empty, and two datagrams are enough to test a bucket of any depth.
A shaper also stays a timed line, and is no longer handed to the policer's steps. The tally between two failed loans is a lower bound of its rate, and that follows a small widening.

### The tries

Each row adds to the one above. All are on two link ends in virtual time.

| try | result |
| --- | --- |
| Loans that double, judged by the next pulse | The flapping test passed 0.42 Mbit/s. That link sends pulses only every 500 ms, so each loan took as long. |
| Ask for the pulse | It passed 14.9. But at a round trip of 200 ms no loan ever passed, and the link stayed at 0.66 of a line that had widened by half. A datagram is paid for after it leaves, so the ask overtook the loan's end. |
| Ask a datagram later. Triple the loans, begin with 25 ms of the rate, allow for the path's own loss, and pay back only what was wholly refused | At 200 ms the link filled the wider line. A policer of 0.4 Mbit/s was sent 1.22 times its rate. These five were not measured apart. |
| While the link loses over a tenth, wait in proportion to the whole failed loan | That policer was sent 1.12 to 1.14 times its rate. |
| Judge only by a report that can have seen the ask | A line with no bucket that had widened from 2 to 3 Mbit/s had stayed at 1.97, as the far end's early news of a wider line was taken for the answer. It now passes over 0.85 of it. |
| Drop the belief where the far end's hold shows jitter | No gain, and removed. Under 1 s of jitter a false belief still shed 266 frames of a feed, which an older test forbids. |
| Believe in a shaper only if it delivers half of what was timed | No frame was shed. |
| The first loan is at least a third of a round trip | At 200 ms and 20% loss, the worst case went from 6 to 47 Mbit/s of 50, measured from 5 s after the widening. After a doubling, the worst share of the line at 12 s went from 0.60 to 0.83. |

We weighed three more ways, and built none.

| way | why not |
| --- | --- |
| Raise the rate in each round trip that shows no queue and no loss | Frames bring no acknowledgements, and their loss is judged 200 ms late. A deep bucket also shows neither until the rate is far too high. |
| Keep the policer's steps, and add loans to them | Lost loans would pass for heavy loss, and spoil the steadiness that a trial needs. |
| Confirm every widening with loans, which deletes the belief altogether | It takes three or four round trips, and a test gives messages about three to refill a line after a fade. So a link still floods a shaper once, to learn that it is one. |

### Before and after

Each row has 18 cases: queues of 0, 50 and 1,000 ms, buckets of 60, 250 and 1,300 ms, and a backlog of frames or of messages. Each case runs 8 s, then 30 s that count as steady, and then five seconds of 50 Mbit/s that are 6 s apart.

| shaper, round trip | Mbit/s in the good seconds | steady cases sent over 1.2 times the rate | the least share of a steady rate that was used |
| --- | --- | --- | --- |
| 0.4 Mbit/s, 2 ms | 5.8, now 19.0 | 8, now 4 | 0.86, now 0.96 |
| 4 Mbit/s, 10 ms | 11.4, now 28.2 | 2, now 0 | 0.92, now 1.00 |
| 0.4 Mbit/s, 100 ms | 5.6, now 6.0 | 12, now 4 | 0.95, now 0.98 |
| 2 Mbit/s, 200 ms | 3.8, now 4.6 | 0, now 0 | 0.90, now 0.98 |

On real `tbf`, the flapping line lost none of 550 batches in three runs, and their slowest took 5.1 to 8.8 s. A run whose first fade lasted 9 s lost none either. The old code failed only three runs in eight, so three clean runs alone would prove little.

### Sweeps

The figures above are of a build that sent tallies to every neighbour with a measured rate. It ran 890 seeds of 21 scenarios of fades, flaps, shared queues and long trunks, and two lost batches.
`long-bursts-on-a-long-trunk` fails on seed 22 in the same way without this change. `fade-to-a-trickle` lost 6 batches on seed 76, which held without it.
We did not trace that, but suspected the longer pulses. So tallies now go only to a neighbour that probes. That build passes the link's tests of rates and fades. On it, seed 76 ended with exit code 0 (0 is a pass). Of seeds 32 to 95, these failed: [].

### What is left

- Eight of the 72 steady cases were sent up to 9.4 times their rate, against 22 and 13 times before. That is probably the one flood by which a link learns of the bucket, but we did not trace it.
- A small widening is followed more slowly. At 200 ms, a line that had doubled was used to 0.83 or more after 12 s, against 0.98 before.
- Links went down 21 times in those cases, both before and after. Of four that we looked at, three were in the first flood of messages into the narrow line.
- A pulse to a neighbour that probes a shaper is 8 B longer.

## Long links

Loans mostly missed a good second from a round trip of 100 ms, and that was filed as a limit of speed. A second reader (a model) gave the lab's links a `bucket_kb`, to see what it cost. **It lost batches.**
In 192 simulated runs of four rhythms, 16 lost batches that there was room for, the first at a round trip of 120 ms. A line with no bucket lost some too, at 600 ms: jitter or a fade's return had it taken for a shaper.
0.6.0 was no better. With no bucket, it let batches expire in 4 of 8 runs at 300 ms, and in 7 of 8 at 600.

A run of loans takes three or four round trips, and begins up to a second late. No tuning fits that into a good second. But a link need not find *each* good second that way. It only has to learn once that the line flaps, and can then use pairs, as on a plain line.

The cells are the slowest batch in seconds, on three seeds, with a bucket of 3 kB. From 39 s on, batches expired. The first two columns fade for 2 s in every 3, and the others begin with a fade of 12 s, so that the link believes in a shaper before it sees a good second.

| change | 20 to 0.2 Mbit/s, 120 ms | the same, 300 ms | 50 to 0.4, 300 ms | the same, 600 ms | a real policer of 2.3 Mbit/s was sent |
| --- | --- | --- | --- | --- | --- |
| loans alone | 3, 10, 42 | 20, 27, 42 | 10, 39, 39 | 39, 39, 40 | 2.0 |
| A: a line that returns to a rate that it has really left is no shaper for 30 s | 3, 2, 2 | 5, 5, 5 | 10, 39, 39 | not run | 2.1, 2.2 |
| A and B: loans have proved a widening once more has arrived, since the bucket was last empty, than it can have gained | 3, 2, 2 | 5, 5, 5 | 10, 10, 14 | 39, 39, 40 | 6.4, 21.4 |
| A, B and C: beyond 250 ms, the first loan is large enough to decide | not run | not run | 10, 15, 16 | 17, 15, 17 | 2.1, 8.7, 9.5 |
| **A and C** | 3, 2, 2 | 6, 5, 5 | 10, 17, 17 | 17, 15, 17 | 2.0 to 2.2 |

B lost, and only real `tbf` showed it: the link's own tests and the simulator passed. It needs the shaper's rate to within a tenth, and a policer that drops what it cannot pass is probably timed less well than that. Each false widening then passed for a flap. Its code is in the commit "Remember that a shaper flaps, and bound its bucket by the time to refill".
We first blamed A, as a deep bucket can deliver three times its rate for a moment. So A now asks that for 200 ms. We did not see it fail without that.

With A and C, none of the 72 runs that we repeated lost a batch, with buckets of 0 to 64 kB and round trips of up to 600 ms. On real `tbf`, three flapping runs and one with a long first fade lost none, and their slowest batches took 5.1 to 7.4 s. Beside it, 0.6.0 took 4.1 to 5.8 s and had over half of its datagrams dropped, against 27 to 38%. The kernel had no `netem`, so long round trips were only simulated.

**What it costs.** A flapping shaper is flooded now and then, and for up to 30 s after its last good spell. A full shaper beyond 250 ms gets a loan of 1.2 s of its rate every few seconds, which a deep queue turns into delay.

**Tests.** `scenarios/shaper-that-fades-again-and-again.toml` and `scenarios/long-shaper-that-fades-again-and-again.toml`. Both fail with loans alone.

**Loans back to back lost.** On a trunk of 400 ms that had faded to 120 kbit/s, a loan could just miss the fade's end, and the next then found it 3 s later. We dropped the payback and shortened the pause between long loans, to none or to 300 ms. That made it worse: 15 and 10 of 128 seeds lost batches, against 3, and 17 with smaller loans. We did not trace why, but a line that is overdriven all the time loses more of its requests and answers. It was not committed.
