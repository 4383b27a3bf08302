# `publish --resume --wait` succeeded without receipts

**Found by** a tester (a model) of the clients, on real processes.

**How it showed.** It exited 0 at once, while the receiver was still down.

**Cause.** Batches that were skipped as committed were never waited for.

**Fix.** It asks the source for their numbers, and waits for each. Where those are forgotten it finishes the job, and fails with "unknown". Waiting for the last alone would not do, as a consumer may have left an earlier one out.

**Test.** `cli/taken.rs`: `a_resumed_job_waits…`.

**Cost.** One call for each earlier batch, before anything is sent.
