# `subscribe` saved its position past output that the disk had lost

Found by a tester, on real processes. df1fb0e did not have it: it came with the save at every exit ([bug 3](03-subscribe-repeats-and-drops.md)).

**How it showed.** The output was on a thin volume whose pool was full for a moment, and the position on another disk. After a restart 7 or 8 batches were missing for good, in 4 of 4 runs. With `--out` they were files of zeros.

**Cause.** The sync before a periodic save failed, which ended the command. The save at its exit synced again. Linux reports a failed write-back once, so that sync passed, and the position moved.
By reading, `--out` also opened its folder anew for each sync, and so missed a failure that another program had been told of.

**Fix.** Once a sync of the output has failed, all later ones do, and the position stays at the last good save. The folder is open from the start.

**Cost.** Such a failure repeats what was written since the last save, as a crash does.

**Test.** `test_no_position_is_saved_past_output_that_failed_to_reach_its_disk`, which fails on 7f91cfb. The open folder has no test.

**What the fix broke,** as a tester found. `--out` failed on a folder that can be written and not read. Only a sync fails there now: `test_batches_go_into_a_folder_that_can_only_be_written`.
