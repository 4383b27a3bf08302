# After a crash, `subscribe` joined a batch to half of another

Found by a tester, on real processes.

**How it showed.** `subscribe --position at >> log` was killed while it caught up, and started again. The file had a line that nobody had sent, in 10 of 150 runs with SIGKILL, 16 with SIGHUP and none with SIGTERM.

**Cause.** A fatal signal cuts a write to a file short, as a power cut does. The next run appended to what was left.

**Open.** A fix was tried and undone. In e10bb52 a run noted its output in the position's lock file, and a start that found the note cut off what followed the last line feed.
A tester then had two subscribers append to one file. A file grows page by page within a write, so the one that restarted took the other's write for half a line, and cut it off:
2 and 21 batches were lost in about 300 restarts, with no word. That is worse than the bug. A lock would keep subscribers apart, but no other program that appends, and Linux cannot shorten a file only if it has not grown.

| also not chosen | why |
| --- | --- |
| Stop cleanly on SIGHUP | It would also stop under `nohup`, and does nothing for SIGKILL |
| Begin with a line feed | The half would then pass for a shorter command |
| Cut back to the length at the last save | That deletes whole lines that others have appended |
| Refuse to start | Commands would expire while it waited for an operator |

A write that the disk loses leaves zeros in the same way, before [its batches come again](clients-failed-sync-skips-commands.md).

**Test.** The expected failure `half_a_batch_that_a_crash_has_left_is_joined_to_no_other`.

## In a pipe

Found by a tester, on real processes. A loop that restarts `subscribe` keeps one pipe, and its slow reader got a line that nobody had sent after 35 of 40 kills. A large write waited for room, half done.

**Fix.** Such a write begins only once the pipe has room for all of it, or is empty. Nothing is cut off. What is left is a batch that is longer than the pipe, which only `json` writes, and the two cases that are not paced.

**Cost.** A quick reader of large batches waits about 0.1 ms for each, until its pipe has been lengthened.

**Test.** `a_kill_leaves_no_half_batch_in_the_pipe_of_a_slow_reader`.

**Closed.** The next start cuts the half off a file, and a pipe always has room first: see [consumers](../consumers.md).
