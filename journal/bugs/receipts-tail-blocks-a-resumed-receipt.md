# A subscriber from `now` kept a receiver from confirming what another had resumed past

**Found by** a tester (a model) of the clients. Release 0.5.0 passes.

**How it showed.** A batch was read at a fallback. At the first receiver, somebody then joined at `now` before the subscriber was back. The batch was never confirmed there.

**Cause.** Numbers that had been joined past counted again only once they were read.

**Fix.** They count once a subscriber resumes past them, unless a slower one has yet to reach them. The one that resumes may be the one that joined.

**Test.** `a_subscriber_that_joins_past_a_batch_keeps_no_other…`, in `receipts`. I saw it fail without the fix. The next test guards the slower subscriber.

**Cost.** None that I know of.
