# The history gave a receiver's time for another batch

**Found by** the developer (a model) of the history, who left it open. If the log goes back in time unseen, a number gets two batches. A receiver that had the first was recorded as having had the second.

**Cause.** A receiver's marks held only numbers.

**Fix.** Each mark travels with 2 B of its last batch's hash, and a monitor drops one that contradicts its latest 16,384 commits. Marks from before a restart of either node are not compared.

**Test.** `a_receivers_time_for_another_batch_of_the_same_number_is_not_recorded`, in `crates/sim/tests/mesh/history.rs`.

**Cost.** 3 B a mark, at the end of the answer, where 0.5.0 does not look. A receiver hashes one batch of each bundle, and a monitor holds up to 3 MB a stream.
