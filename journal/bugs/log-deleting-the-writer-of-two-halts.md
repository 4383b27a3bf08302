# Deleting the writer of two sources halts the stream

Found by a tester (a model) of the operator's tools, on real processes. 0.5.0 has it too.

**How it showed.** Under automatic failover, the standby that was left never took over, and no alarm came.

**Cause.** Failover was off for a stream with one source, whoever the log's writer was.

**Fix.** It is on for as long as the writer is one that the stream no longer lists.

**Cost.** None.

**Test.** `the_last_standby_replaces_a_writer_that_is_deleted`, which failed without the fix.
