# A notice ended half a line that another subscriber had left

**Found by** a tester (a model) of the fix for shared files.

**How it showed.** Two subscribers had `>> out 2>&1`. One was killed in a write, and the other's next notice was joined to the half, for good.

**Cause.** Standard error took no turn at the file.

**Fix.** If it is the shared file, notices, warnings and the last error take turns as batches do. Each is one write.

**Test.** `cli/shared_files.rs`: `a_notice_ends_no_half_line…`. I saw it fail without the fix.

**Cost.** A notice may wait 1 s for a neighbour that is paused. A run that fails before it has joined the file still takes no turn.

**Since then,** [a position moves only on a real acknowledgement](../positions-and-now.md#a-position-moves-only-on-a-real-acknowledgement). An output file has one subscriber, so this case cannot arise. `cli/outputs.rs` tests the refusal.
