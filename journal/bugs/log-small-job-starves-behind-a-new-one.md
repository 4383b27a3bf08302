# A job starves behind a new one

Found by a tester (a model) of the fixes to keys, upgrades and turns, on real processes. My own fix in 035f4834 had caused it.

**How it showed.** After a minute beside short bursts, a job committed nothing for 5 s when a second one began.

**Cause.** Each job kept a balance of pooled turns. Those that ended took their credit with them, so the long job's debt grew without bound.

**Fix.** There is no balance. The job that has waited longest gets the next run.

**Cost.** A burst of eight or more small batches waits up to 0.1 s for each job.

**Test.** `a_long_job_owes_a_new_one_nothing_for_the_short_ones_that_have_gone`.
