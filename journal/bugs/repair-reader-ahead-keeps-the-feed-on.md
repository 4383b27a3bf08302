# A subscriber that is ahead keeps the live feed on a link that another needs

Found by a tester, on real processes. **It is fixed where that subscriber is slow or stalled, and open where it is current.**

**How it showed.** A link had 12 Mbit/s for 28 batches of 24,000 B a second. One subscriber was current and then stopped reading. Another resumed from 26 s back, fell further behind, and lost 156 batches at a `retention_s` of 35.

**Cause.** Only the foremost subscription decides whether its receiver leaves the feed. The stalled one lacked nothing, as the feed went into the store for it.

**Fix.** A subscription that reads slower than the stream is foremost only if all do. In the test, 27 to 207 were lost before, and none after.

**Cost.** While a quick reader catches up, the feed stores nothing for a slow one, which fetches those batches when it gets to them.

**What the fix broke,** as another tester found on real processes. A live reader paused for 10 s, beside a client that kept reading from `oldest`. The feed went off, and the reader was still 30 s late three minutes on.
Its half of each window was less than the stream, on a link of 1.8 times that. A cut of 10 s had always done the same, and left it 21 s late in the test.
The foremost subscription now gets three quarters, so readers of old batches share a quarter while it fetches. The tests are the last two in that file.

**What is left.** A stalled client counts as current until its call's 2 MiB are full. With batches of 3,000 B that took 25 s, and the returning reader lost 63, against 240 before. Beside a current subscriber, the returning one lost 282 in the same test.

| who decides | lost | the current subscriber's slowest batch |
| --- | --- | --- |
| the foremost, as built | 282 | 5 ms |
| the hindmost that is not slow | 0 | 1.4 s, and it was `behind` six times |

The second was tried and not kept. Any client that read from `oldest` would make a substation's live commands late, and it broke three tests of that.

**Tests.** `a_slow_subscriber_that_is_ahead_keeps_no_live_feed_on_a_link_that_a_returning_one_needs`, and the expected failure after it, in `order/tests/delivery/crowds.rs`.
