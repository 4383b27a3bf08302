# A segment that was cut to its first frame passes for expired

Found by a tester, on real processes. **It is open.**

**How it shows.** One keeper's oldest segments were cut back to exactly their first frame while it was down. 142 batches then expired everywhere, the youngest 6.5 s old, with no alarm. One byte more lost nothing.
The tester found no crash that leaves that length.

**Cause.** A keeper on a full disk frees expired entries in just that way, before it can record their expiry. So a start takes such a segment as that record, and its peers take its mark.

**The attempt that failed.** Such a segment counted as damage, unless its expiry was recorded. That cured this case. But publishing stuck in seed 48 of `random_faults_with_failing_syncs_and_padded_groups_break_no_promise`,
and `keepers_that_free_expired_segments_while_they_cannot_write_lose_nothing_else_in_a_power_cut` failed. Full disks are the likelier fault, and both leave the same bytes.

**Test.** `nor_does_one_that_is_cut_to_just_its_first_frame`, in `log/tests/sim/keeping.rs`, is an expected failure.

**Mended in 0.5.0.** A keeper notes what it is about to free in the name of an empty file. Any other entry that lies beyond its segment's end is damage, and is now found at the start. Cutting to an odd length instead would only have moved the coincidence.
