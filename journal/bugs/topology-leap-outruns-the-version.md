# Below format 3, a stream that came back could use its numbers again

Found by a tester, on real processes. It came with [eras that leap](log-both-sides-order-one-era.md), though an era that was set by hand could always do it.

**How it showed.** Under format 2 a keeper's key was rotated, and `log restart` gave era 13 in version 3. The stream was deleted and added again, in era 4. Every saved position was then beyond the head.
Where the version happened to be the old era, numbers had two contents, and a subscriber skipped three batches.

**Cause.** Formats 1 and 2 do not record a deleted stream's era. They use the version's number, which was enough while each restart raised the era by one.

**Fix.** `sign` and `apply` refuse to delete or rename a stream whose era has reached the version, until the format is 3. So does a merge.

A first try put the check into the inheritance of eras. That has lost the stream's name in a merge, and so also refused merges that keep the stream.

**Cost.** A mesh that still has nodes of 0.3.0 must keep such a stream until they are upgraded.

**Test.** `no_format_forgets_the_era_of_a_stream_that_is_renamed_after_a_leap`.
