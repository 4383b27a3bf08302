# A segment that was emptied kept its keeper out for good

Found by a tester, on real processes.

**How it showed.** A keeper's newest segment was truncated while it ran. After a restart it raised `disk_unusable`, told operators to upgrade, and was never refilled. Publishing halted when a second keeper died.

**Cause.** The keeper appended its next records at the start of the file. A record has a true checksum, so it was read as a label, with its tag as the format.

**Fix.** A first frame with neither this format nor this deployment, which reads as a record, is damage. A later release's segment has this deployment, and is still left alone.
A record that resets the log has the format's number as its tag, so it still passes for another deployment's label. That alarm says to move the file away, which mends it.

**Cost.** None.

**Test.** `test_a_segment_that_has_lost_its_label_is_not_taken_for_a_later_format`.
