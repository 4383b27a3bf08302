# A batch was written past `--max-age` after a wait for its turn

**Found by** a tester (a model), by reading. I reproduced it on real processes.

**How it showed.** With a neighbour paused in its turn at a shared file, a batch was written 1 s after it was judged, under `--max-age 900ms`.

**Cause.** It was judged only as it was taken.

**Fix.** It is judged again once the turn has come, by `--max-age` and by its own limit, and left out with the usual notice. JSON is written as before, since it says when the age held.

**Test.** `cli/shared_files.rs`: `a_batch_that_turns_stale…`. I saw it fail without the fix.

**Cost.** One reading of the clock for each write.

**Since then,** [a position moves only on a real acknowledgement](../positions-and-now.md#a-position-moves-only-on-a-real-acknowledgement). An output file has one subscriber, so this case cannot arise. `cli/outputs.rs` tests the refusal.
