# A stale command of unknown age stayed `lacking`

**Found by** a tester (a model), on real processes. The log halted for 4 s just after a consumer had started again. The consumer left its first command out, and the publisher was never told so.

**Cause.** "Left out" is said only if no earlier run can have had the batch. The receiver's record of what it has sent begins at its own start, and only an age showed that a batch came after that.

**Fix.** A number shows it too. The receiver tells the client where the log ended as it started, or how far a deleted consumer had got, if that is further. From there on its record covers every batch.

**Test.** `cli/repeats.rs`: `a_batch_of_unknown_age_is_reported_as_left_out…`. It also shows that a killed or deleted consumer's batch stays in doubt.

**My slip.** The test first gave the batch an hour's validity, and hung. A client waits that long for an age before it calls a batch stale.
