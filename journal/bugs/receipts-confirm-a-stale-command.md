# A command that was left out as stale was confirmed as taken

**Found by** a model that listed the manual's caveats as bugs.

**How it showed.** `subscribe --consumer` left a stale command out, and `taken_by` succeeded.

**Cause.** Only the acknowledgement counted.

**Fix.** A consumer's statement lists what it left out, and the wait ends by saying so. See [the design](../stated-receipts.md).

**Test.** `cli/taken.rs`: `a_batch_is_left_out_if…` and `publish_says_that…`. Python's `test_a_batch_that_the_consumer_finds_too_old_is_not_taken`.

**Cost.** A program that acts on stale batches, and wants them confirmed, must call `set_taken`. Rust's `Unconfirmed` has a new variant, and `Batch` a new field.
