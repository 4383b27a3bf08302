# The nemesis fails at seed 7100104, where it empties both holders' disks

**Found by** `no_promise_breaks_with_due_batches_0`, which reports that batches 643 to 704 are given up.

**Cause,** from its trace. Two keepers committed them during a split of 11 s. Both their disks were then emptied within 3 s, before the third had copied those due batches.

**Verdict** of a fixer (a model), which a second reader confirmed from the trace. No copy was left, so the notice is right. The run waited for a keeper's seat before it emptied the next disk, while operators are told to wait for `disk_refilled`.

**Change.** The nemesis now waits up to 5 s for every other keeper to stop `copying`, and else leaves the disk alone. CI runs that seed.

After that change and those to [salvage](../sound-frames-are-the-truth.md), [copied disks](../restored-disks-and-memory.md) and [revoked keys](log-revoked-key-needs-a-writer.md), 3,000 new seeds passed: 1,600 with failover, 500 without, 500 with bad disks and 400 with due batches.
