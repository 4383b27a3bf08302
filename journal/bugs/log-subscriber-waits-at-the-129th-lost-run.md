# A subscriber waited at the 129th run of batches that was damaged everywhere

**Found by** a tester (a model) of the log.

**Cause.** Gossip, reports and heads listed only the first 128 runs.

**Fix.** Each message holds a part of a longer list, which a hash of the time picks, and its readers gather the parts. Taking them in turn could have shown a metered receiver the same part for ever.

**Tests.** `any_number_of_batches_that_are_damaged_at_every_keeper_are_given_up`, which was an expected failure, and `a_subscriber_passes_more_runs_of_damaged_batches_than_one_head_can_list`.

**Cost.** With n parts, a subscriber waits about n heartbeats for the one that it needs.
