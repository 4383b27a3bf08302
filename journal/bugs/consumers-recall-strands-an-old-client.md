# A recall sent a subscriber of 0.5.0 to its fallback for good

**Found by** a tester (a model) of the clients, on real processes. The fix for [read-ahead](consumers-read-ahead-outlives-expiry.md) caused it. The subscriber then passed over every command for its own receiver.

**Cause.** A recall ended any call that had a window. An older client takes that for a lost receiver, and never goes back.

**Fix.** Only a client that asks for `ended` has batches recalled once they are sent.

**Test.** `cli/read_ahead.rs`: `a_client_that_knows_no_recall…`. I saw it fail without the fix.

**Cost.** Any other client hands out what it holds, as it does with a receiver of 0.5.0.

**Since then,** clients of 0.5.0 are not supported, and the receiver refuses a window without `ended`. That ends the cost. The test is now `a_client_that_reads_ahead_must_hear…`.
