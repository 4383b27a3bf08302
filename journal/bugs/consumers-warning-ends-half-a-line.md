# The warning of repeats made half a batch pass for a line

**Found by** a tester (a model) of the clients, on real processes.

**How it showed.** With `>> out 2>&1`, half a line stayed in the file after a kill.

**Cause.** The next start warned before it repaired the file, which then ended in a line feed.

**Fix.** It warns after the repair.

**Test.** `cli/shared_files.rs`: `the_warning_of_a_crash…`. I saw that fail against the earlier build.
