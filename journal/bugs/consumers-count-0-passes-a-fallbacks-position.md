# Saving `now` passed a position that only an absent fallback held

Found by a tester (a model) of [the rule against `now`](../positions-and-now.md), on real processes.

**How it showed.** A consumer's position was at its fallback alone, which was down. `subscribe --from now --count 0` warned, saved the log's end at the first receiver, and exited 0. A consumer resumes from its furthest position, so it skipped the batches between the two for good. The manual says that this command leaves a position alone.

**Cause.** The command turns `now` into a number, and a number goes on without a receiver that does not answer. In 0.6.0, `now` became `oldest` in that case.

**Fix.** The command asks every listed receiver first, and saves nothing unless all answer. It is run once, by hand, so it can wait for a receiver's return.

**What is left.** A receiver can still fail in the moment between that question and the saving. The warning then shows it.

**Test.** `cli/starts.rs`: `now_is_not_saved_while_a_fallback_that_may_hold_a_position_is_away`.
