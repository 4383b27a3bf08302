# `doctor` passed a keeper that could not read its restored log

Found by a tester, on real processes.

**How it showed.** Root copied a backup's segments into `data/`. `doctor` found nothing, and the keeper then stayed out with `disk_unusable`.

**Cause.** The check for files that the folder's owner cannot read did not look in `data/`.

**Fix.** It looks there too. No other option was tried.

**Cost.** One `stat` for each file.

**Test.** `the_doctor_finds_a_restored_log_that_only_root_can_read`, in `rankcast/tests/cli/setup.rs`. It checks nothing unless root runs it.

**What the fix broke and missed.** Found by another tester, on real processes. It faulted root's `data/lost+found`, which does no harm, and passed root's segments of mode 0640 and 0644, which a keeper cannot append to.
Now `lost+found` is skipped, and another user's segment must be readable and writable, by the folder's group if it is in that, and otherwise by all. The same test covers both.

**A third tester found** that a `data/` that is root's with mode 755 passed, and so did the owner's own read-only segments. The check skipped the owner's files, and asked nothing of `data/` itself.
Now the owner's rights are judged for both. The test is `and_one_that_its_keeper_cannot_write_to`. Every file in `data/` whose name starts with `log-` counts as a segment.

**Left,** as a fourth found, with no fix tried and no test: a read-only node folder and a `data` that links to root's folder pass, and a `data/` that only a supplementary group may write to is faulted.

**Mended in 0.5.0.** Four rounds of reckoning from modes had each missed something. A thread now becomes the folder's owner, with all its groups, and asks the kernel. The tests are in `node/src/doctor/access.rs`.
