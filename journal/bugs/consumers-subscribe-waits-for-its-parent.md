# `subscribe --position` hung if its parent read only after the exit

**Found by** a model that listed the manual's caveats as bugs. Release 0.4.0 exited, and skipped what was then left unread.

**Cause.** The position moves only as the pipe is read, so the command waited for that.

**Fix.** After 1 s in which nothing is read, it exits, and leaves a process with the pipe and the position's lock. That saves the position as the rest is read.

[An earlier note](../consumers.md#what---position-still-does) ruled this out, as the process would hold the lock against the next run. But it holds the pipe too, so a reader that reads to the end finds the position saved. Any other run waits for it.

**Test.** `cli/outputs.rs`: `a_parent_that_reads_only_after_the_exit…`, which replaces an expected failure. I saw that fail against the earlier build.

**Cost.** The exit no longer shows that the position is final. A service manager that ends the process causes repeats, of which the next start warns. For that reason a named pipe is still waited for.
