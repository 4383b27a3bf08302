# A fork forgot the era of a stream that one side had deleted

Found by a tester, on real processes.

**How it showed.** Across a split, one side restarted a log, into era 1. The other signed two versions, and deleted the stream in one. That side won with no alarm.
When the stream was added again it began in era 1, and three numbers got two contents, in 3 runs of 3. Under format 3 a subscriber that resumed skipped three batches.

**Cause.** Nodes compared eras only for the streams that the newer version still had.

**Fix.** A version that lacks a stream must start new ones above its era, or it is a fork. A merge already recorded that.

**Cost.** Such a split needs `topology sign --merge`. So does a deletion that an earlier release signs under format 1 or 2, if the era was set by hand as high as the version.

**Test.** `a_version_that_deletes_a_stream_and_does_not_know_its_era_is_a_fork`, in `topology/tests/lineage.rs`.
`a_merge_descends_from_both_sides_of_any_fork` used to require that nodes take a merge under format 2 that deletes a stream of era 7 in version 4. `sign` refuses that one, and the test now requires that nodes do too.
