# `subscribe --position` hung if its parent read only after the exit

**Found by** a model that listed the manual's caveats as bugs. Release 0.4.0 exited, and skipped what was then left unread.

**Cause.** The position moves only as the pipe is read, so the command waited for that.

**Fix.** If an ancestor has the pipe's far end and has read nothing after 1 s, it exits, and leaves a process with the pipe and the position's lock. That saves the position as the rest is read.

[An earlier note](../consumers.md#what---position-still-does) ruled this out, as the process would hold the lock against the next run. But it holds the pipe too, so a reader that reads to the end finds the position saved. Any other run waits for it.

**My wrong guess** was that any reader could be left to that process. A tester (a model) then had a slow one repeat commands: the job's next output in the same pipe passed for unread batches, and a container's end killed the process. `a_reader_that_is_only_slow…` covers that. On a socket it lost all three commands of a run, as the next program took the error that shows unread bytes. That part of de2b98d9 is undone, so a socket is still waited for.

**Test.** `cli/outputs.rs`: `a_parent_that_reads_only_after_the_exit…`, which replaces an expected failure. I saw that fail against the earlier build.

**Cost.** The exit no longer shows that the position is final. A service manager that ends the process causes repeats, of which the next start warns. A parent that reads a part and then waits still hangs, with a warning, as it looks like a slow reader.

**Since then,** [a position moves only on a real acknowledgement](../positions-and-now.md#a-position-moves-only-on-a-real-acknowledgement). Pipes and sockets are refused, so the watcher, its tests and the hang on a socket are gone.
