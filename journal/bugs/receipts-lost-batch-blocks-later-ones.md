# One batch that no keeper had blocked an idle receiver's receipts

**Found by** a tester (a model) of the operator's tools, on real processes.

**Cause.** A receiver with no subscriber must have every earlier batch that the log keeps. It skipped the voids of restarts, and not the batches that the log had given up as damaged.

**Fix.** It skips both. A wait for the lost batch itself is now treated as one for an expired batch.

**Test.** `mesh/keeping.rs`: `a_receiver_with_no_subscriber_confirms_past…`. I saw it fail without the fix.
