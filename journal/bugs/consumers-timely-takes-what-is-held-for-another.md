# A timely subscriber got old batches that were held for another

**Found** by a tester (a model) of the core, on real processes. The batches were over 70 s old, at a `retention_s` of 35.

**Cause.** A timely cursor could take 6 s worth of batches below the mark, for those on their way. That is a count, and covered batches of any age that it had never asked for.

**Fix.** It has that allowance only while it waits for batches that it asked for in time.

**Test.** `order/tests/delivery/keeping.rs`: `a_timely_subscriber_that_returns_takes_nothing_outlived…`.
