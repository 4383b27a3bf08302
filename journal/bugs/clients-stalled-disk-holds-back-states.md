# `subscribe` left its reader `live` while a disk stalled

Found by a tester, on real processes.

**How it showed.** The disk of the position file was frozen, and the source killed. `silent` came 15 s later, at the thaw.

**Cause.** Positions and the files of `--out` were written on the one thread that also heard states.

**Fix.** That work is done on another thread, one piece at a time. Meanwhile the command takes only states, so a crash repeats no more than before.
A batch in `--out` moves the position only once its file is written.

**Cost.** Two switches of thread for each batch in `--out`, which was not measured.

**Test.** `a_disk_that_stalls_holds_back_no_state`, in `rankcast/tests/cli/stops.rs`.
