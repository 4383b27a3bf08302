# Two subscribers with one `--out` folder made empty files appear

Found by a tester, on real processes.

**How it showed.** Of 1,000 files, 15 were empty when they appeared, and the subscribers ended each other 304 times.

**Cause.** Both gave a batch's draft the same name. One emptied what the other had synced and was renaming.

**Fix.** A draft's name ends in a number that each run draws. A lock on the folder was weighed: subscribers to different streams may share one, and its reader may lock it too.

**Cost.** The drafts that a kill leaves are no longer written over by the next run. Another tester's eight kills left 128.

**Removing them at each start (481be4d) was undone.** A run locked its drafts, and removed those that nobody had locked. A third tester's starts ended the other subscriber 72 times of 449,
between its making a draft and locking it. And another program's `.notes.batch.20270107` passed for a draft.

**Test.** `test_two_subscribers_leave_each_others_drafts_alone`, in `rankcast/tests/hosts/test_disks.py`.
