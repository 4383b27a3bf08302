# `subscribe` left its reader `live` while a disk stalled

Found by a tester, on real processes.

**How it showed.** The disk of the position file was frozen, and the source killed. `silent` came 15 s later, at the thaw.

**Cause.** Positions and the files of `--out` were written on the one thread that also heard states.

**Fix.** That work is done on another thread, one piece at a time. Meanwhile the command takes only states, so a crash repeats no more than before.
A batch in `--out` moves the position only once its file is written.

**Holes,** found by another tester.

- One hand-over for each batch made `--out` four times slower, and left out 55,090 batches as stale at 12,000 a second. All that are ready now go together, up to 64.
- A warning on a standard error that was stuck still held states back. `subscribe` now logs from another thread.
- A stop gave up on a write to a frozen file after 1 s, and saved a position before it. The write then landed, and was repeated. It now waits.
- With the position's own disk full, up to 140 batches were repeated. The file is now overwritten in place then.
- A batch that is judged fresh, and then waits for a stalled disk, appears old. No check can come after the write, so the manual says so.

**Tests.** `a_disk_that_stalls_holds_back_no_state` and `nor_does_a_standard_error_that_is_stuck`, in `rankcast/tests/cli/stops.rs`, and `test_a_position_is_saved_on_a_disk_that_has_filled`.
The stop in a stall has no test, as it needs a file system that can be frozen.
