# Two readers at one receiver, on a nearly full link

Found by testers, on real processes. **Both bugs are open.** Three fixes were tried, and each moved the harm to another reader.

**How the first shows.** A link had 12 Mbit/s for 28 batches of 24,000 B a second. One subscriber was current and then stopped reading. Another resumed from 26 s back, fell further behind,
and lost 156 batches at a `retention_s` of 35, and 9 at 45. In the test it loses 27 to 207 behind a slow one, and 282 behind a current one.

**Its cause.** Only the foremost subscription decides whether its receiver leaves the feed. That one lacks nothing, as the feed goes into the store for it.

**How the second shows.** A live reader is cut off for 10 s, beside a client that keeps reading from `oldest`. A minute later it is 21 s behind, in the test. It came to light through the first attempt below.

**Its cause.** The receiver has left the feed, and the foremost subscription's half of each window is less than the stream, on a link of 1.7 times that.

| attempt | what it cured | why it was not kept |
| --- | --- | --- |
| a slow subscription is foremost only if all are (0a659ff) | the first, behind a slow reader. With small batches only in part, as a stalled client has credit until 2 MiB are full | A live reader that paused for 10 s then met the second bug, and was still 30 s late three minutes on |
| that, and three quarters of each window for the foremost (91dfd9d) | the second too | Of two readers that resumed 12 and 25 s back, the second lost 58 to 79, where it had lost none. A live one was also 7 s late after 6 of 10 pauses, for a reason that was not found |
| the hindmost reader that is not slow decides on the feed | the first, behind a current reader too | That reader's slowest batch took 1.4 s, and not 5 ms. Any client that read from `oldest` would make live commands late, and three tests of that failed |

Other testers found what the first two broke, on real processes. A cure needs shares that follow each reader's time to expiry, and no fixed part of the window.

**Tests.** The last four in `order/tests/delivery/crowds.rs`. Three are expected failures, and the other fails with the first attempt.

**Since 0.5.0.** The second is mended, and the first is left only after minutes away, where the current reader must not be late. See [complete or timely](../complete-or-timely.md).

**Since [cursors](../flow-cursors.md).** The parent ends a feed while an expiring backlog waits for the link, and current holes go first. So the current reader stays fresh on a link of undeclared capacity. Behind two full trunks it is still late as the feeds come back.
