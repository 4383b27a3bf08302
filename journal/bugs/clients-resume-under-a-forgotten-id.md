# A job that resumed under a forgotten temporary id was sent again

**How it showed.** Found by a tester, on real processes. A `publish` without `--id` failed after three commands, and printed its `tmp~` id. After 1,030 other runs, `--id tmp~… --resume` exited 0,
and subscribers got 1, 2, 3, 1, 2, 3, 4, 5. `last_request` answered 0.

**Cause.** A forgotten temporary id looks new, and only `forgotten_below` says that it may not be. Both clients read that for a retry, but not in `skip_sent` or `Client::last_request`.

**Fix.** There they refuse a `tmp~` id when `forgotten_below` is above 0. An id that `Publisher::temporary` has just made up is known to be new.

**Options.** The source could refuse, but cannot tell a new id from an old one, and would turn away clients that heed the field. Refusing at the opening would stop programs that make up their own `tmp~` ids.

**Twins.** The source already refuses a lasting id that was displaced. An id whose batches were lost with the keepers' disks resumes from what is left, as the promise's conditions say.
Nothing is left to tell it from a new id, and refusing those would refuse every job's first `--resume` for ever after a `log restart`. We [later took that cost](../giving-up.md#not-sending-a-lost-request-again), for orders that may have lost something.

**Cost.** Once the log holds 1,024 temporary ids, those two calls also refuse a new `tmp~` id that the program made up itself.

**Tests.** `a_job_does_not_resume_under_a_temporary_id_that_the_log_has_forgotten`, and Python's `test_no_job_resumes_under_a_temporary_id_that_the_log_has_forgotten`.
