# A receiver's restart lost replies and receipts

**Found by** a model that listed the manual's caveats as bugs.

**How it showed.** A consumer replied and acknowledged, the receiver restarted, and the publisher never got the reply. Receipts of expired batches went the same way.

**Cause.** Both were held only in memory.

**Fix.** A thread writes both to the node's folder. `SendReply` waits up to 0.2 s for the write. Replies are synced before the positions that pass them are, so that no reply waits for a sync of its own.

**Test.** `cli/lost_receipts.rs`: `a_batch_that_was_in_hand…`. `mesh/receipts.rs`: `an_expired_batch_is_confirmed…`. The tests of `consumers/answers.rs`.

**Cost.** A reply from Python took 1.0 to 1.1 ms, against 0.6 to 0.8, in three alternating runs on a busy machine. It takes up to 16 MB of disk for a stream.
