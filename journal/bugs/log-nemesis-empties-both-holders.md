# The nemesis fails at seed 7100104, where it empties both holders' disks

**Found by** `no_promise_breaks_with_due_batches_0`, which reports that batches 643 to 704 are given up.

**Cause,** from its trace. Two keepers committed them during a split of 11 s. Both their disks were then emptied within 3 s, before the third had copied those due batches.

**Verdict** of a fixer (a model), which nobody has checked. No copy was left, so the notice is right. The run waits for a keeper's seat before it empties the next disk, and operators are told to wait for `disk_refilled`. The test is unchanged, and CI does not run that seed.
