# A keeper's memory grew with `retention_s`, and `doctor` did not count it

Found by a tester, on real processes.

**How it showed.** With 7.5 million batches that had not expired, and publishers' ids of 64 B, a keeper took 1,301 MiB. With a `retention_s` of 35 it took 196.

**Cause.** Its index holds a receipt for each batch, of about 55 B with a short id and 170 with the longest.

**What was done.** `doctor` counts 300 B a batch at a keeper, and the manual says so. That is no bound. One would need the index on disk, which was not tried.

**Test.** `a_keeper_needs_more_than_was_seen_with_a_long_retention`, in `node/src/doctor/memory.rs`.
The expected failure is `a_keeper_stays_within_its_memory_at_a_retention_of_an_hour`. It weighs a keeper after 12 and 24 s, and extends that growth to the hour.

**Mended in 0.5.0.** Long times belong in `keep_s`, which takes next to no memory, and a `retention_s` that would take too much is refused. See [keeping](../keeping.md#memory-within-retention_s).
