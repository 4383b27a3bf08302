# Readers that resumed far apart lost batches on idle links

Found by a tester, on real processes.

**How it showed.** Eight subscribers of one receiver had left 3.5 s apart, and came back together. Its store held 3.3 s. The first got notices for 131 and 1,499 batches, in two runs. Nothing was capped.

df1fb0e lost 436 in the same run.

**Cause.** A receiver may fetch four times the declared rate, and its subscriptions shared that equally. With more than four positions none kept up with the stream, so all drifted to the edge of expiry.

**Fix.** From four positions that fetch, the hindmost gets half of what the foremost leaves. It reaches the next, and from then on they fetch as one.

| option | why not |
| --- | --- |
| a larger quota | It moves the limit, and lets a flood of requests take more. |
| always the lowest numbers first | That [starved the live reader](repair-replays-starve-the-live-reader.md). |
| always half for the hindmost | A reader that keeps replaying would hold back two others that catch up today. |

**Cost.** From four positions on, those in the middle get about half as much until the hindmost reaches them. We expected them to lose batches beside a client that keeps replaying, and so stays the hindmost. In the test they lost none.

**Test.** `readers_that_resume_far_apart_all_catch_up_within_the_quota` and the one after it, in `order/tests/delivery/cancelling.rs`.
