# A position file that could not be looked up passed for none

Found by a tester, on real processes.

**How it showed.** With one `EIO` for the file's `stat`, `subscribe --from now --position` skipped three commands, wrote over the file and exited 0.

**Cause.** `Path::exists` is false for any error.

**Fix.** Such an error ends the command. So it does for an operator's `topology.signed` and the files of `history/`, which had the same flaw, by reading.

**Cost.** None.

**Test.** `a_position_that_cannot_be_looked_up_does_not_pass_for_none`, in `rankcast/tests/cli/stops.rs`. The operator's files have none.
