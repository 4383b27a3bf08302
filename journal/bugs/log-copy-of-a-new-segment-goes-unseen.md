# A backup that was made just as a segment began did not count as a copy

**Found by** `nor_does_a_whole_site_that_is_restored_from_copies_…`, on a machine with slow syncs. Only one of three restored keepers called its disk lost, so the log went on from the backup. No release has the rule that this breaks.

**Cause.** A keeper learns when a segment's file was made from its first sync, and notes that in the second group. A backup from between the two has no note. That lasts one sync, and keepers that share a disk wait for the same one. We inferred this from the test's log, as its files were gone, and then showed the gap in the simulation.

**Fix.** A segment's first group notes the previous segment's file. A keeper that starts on a last segment with only that group checks the previous file instead.

| option | why not |
| --- | --- |
| Make and sync the file before its first group. | Commits would wait for one more sync, and a heavy log could not write over its spare files. |
| Compare the file's time with the wall clock at the first group. | A step of that clock would halt a sound log. |

**What stays.** Such a backup still passes if the restore leaves the previous file in place, as `rsync` may, or if that file had already expired.

**Test.** `a_copy_is_noticed_though_it_was_made_just_as_a_segment_began`, in the log's simulation.
