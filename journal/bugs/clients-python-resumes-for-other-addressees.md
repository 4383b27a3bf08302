# Python's `skip_sent` could not compare addressees

**Found by** the model that mended this for `publish --resume`.

**Cause.** The call takes only the batches' bytes, so a job for other receivers passed for the one that had been sent.

**Fix.** It takes `to`, as `send` does. Without that it has nothing to compare, and a job of 0.5.0 may have addressed each batch differently. C has no such call.

**Test.** `test_receipts.py`: `test_a_job_is_not_resumed_for_other_addressees`. I saw that fail against the earlier build.
