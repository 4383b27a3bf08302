# A shaper that fades again and again goes unused

Found by a tester (a model) on [real shaped lines](../trying-the-later-mends.md#real-shaped-lines). It is a regression from 0.6.0, and the rest of [an earlier bug](flapping-lines-go-unused.md).

**How it showed.** A `tbf` with a bucket of 3,000 B gave 0.4 Mbit/s for 2 s in every 3, and 50 in the third, under a stream of 0.8. In three runs of eight with the measured rate, the link kept under 0.5 Mbit/s to the end.
Two of those kept batches for only 45 s, and lost 43 and 82 of 550. 0.6.0 lost none in three runs. The simulator's lines have no bucket, so its scenarios of this rhythm hold.

**Cause.** The bucket lets two datagrams through at once, so the link rightly takes the line for a shaper, and raises its rate only in steps of 3, 6, 12% and so on. At 50 kB/s each step takes 2 s, and the next fade undoes them.
The earlier fix forgets the shaper once three times the rate has been delivered. But a link that keeps to that rate never delivers so much, so nothing ends the state.

**Open.** Only the first of these was tried:

| way | doubt |
| --- | --- |
| Let the belief in a shaper lapse, and remember that a line has flapped | Its author saw 0.37 Mbit/s pass in the test below, and a real shaper was offered 1.44 times its rate, where 1.2 is allowed. |
| Take the steps sooner | The far end's reports allow about three steps in a second, which is 22%. |
| Now and then send a train that is longer than the bucket, and pause to pay for it | It seems the right one. The link must learn the bucket's depth, and the far end must time the train's end. |

**Test.** `rate::the_good_seconds_of_a_flapping_shaper_are_used` in the link's tests is an expected failure. Its line passes 0.41 Mbit/s with a bucket of 60 or 200 ms, and about 16 with none or one of 30 ms.

## A retry that lost

The belief in a shaper lapsed after 2 s, and then after ever longer, and a line that had been seen wide was not taken for a shaper for 10 s. Both retries in the link's test fell in bad seconds, so 0.37 Mbit/s passed. On a steady shaper the retries sent 1.44 times its rate, where a test allows 1.2. A blind retry floods, and finds a good second only by chance.

At 33 datagrams a second, loss takes 2 s to judge, so no rule that goes by loss can find a spell of 1 s. Not tried: about twice a second, send one train that is just longer than the bucket, and have the far end report the spacing of its last datagrams. Today it reports the closest gap, which the bucket always supplies.
