# Two subscribers with one `--out` folder made empty files appear

Found by a tester, on real processes.

**How it showed.** Of 1,000 files, 15 were empty when they appeared, and the subscribers ended each other 304 times.

**Cause.** Both gave a batch's draft the same name. One emptied what the other had synced and was renaming.

**Fix.** A draft's name ends in a number that each run draws. A lock on the folder was weighed: subscribers to different streams may share one, and its reader may lock it too.

**What the fix broke,** as another tester found: the drafts that a kill leaves were no longer written over, and eight kills left 128. A run now locks its drafts, and at its start removes those that nobody has locked.

**Cost.** A start lists the folder. One that falls between another run's making a draft and locking it ends that run with an error.

**Test.** `test_two_subscribers_leave_each_others_drafts_alone` and `test_the_next_run_removes_the_drafts_that_a_kill_has_left`, in `rankcast/tests/hosts/test_disks.py`.
