# After a crash, `subscribe` joined a batch to half of another

Found by a tester, on real processes.

**How it showed.** `subscribe --position at >> log` was killed while it caught up, and started again. The file had a line that nobody had sent, in 10 of 150 runs with SIGKILL, 16 with SIGHUP and none with SIGTERM.

**Cause.** A fatal signal cuts a write to a file short, as a power cut does. The next run appended to what was left.

**Fix.** A run that writes only whole lines to a file notes that file and its length in the position's lock file, and clears the note as it ends. A start that finds the note cuts off what follows the last line feed.
That batch comes again, since no position is saved past it.

| not chosen | why |
| --- | --- |
| Stop cleanly on SIGHUP | It would also stop under `nohup`, and does nothing for SIGKILL |
| Cut any last line that has no line feed | It may be the user's, or the bare batch of a `--count 1` |
| Cut back to the length at the last save | That deletes whole lines that others have appended |
| Refuse to start | Commands would expire while it waited for an operator |

**Open.** `framed` and `raw` keep their half batch. Finding the last whole frame means reading from the run's start, which may be months of output. So does a file that something else has written to since the crash.

**Cost.** One synced write at each start.

**Tests.** `half_a_line_that_a_crash_has_left_is_joined_to_no_batch`, and the expected failure `nor_is_half_a_frame`.
