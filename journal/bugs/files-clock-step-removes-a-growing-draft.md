# A step of the wall clock removed a file that was on its way

**Found by** a tester (a model) of the connectors, in the code.

**Cause.** Each new file removes the drafts that are a day old, by the wall clock.

**Fix.** A draft stays if this run has added to it within a day of the monotonic clock. One that only an earlier run added to is still judged by the wall clock, and its sender is told if it goes.

**Test.** `a_step_of_the_wall_clock_removes_no_draft_that_is_growing`, in `crates/files/tests/inbox.rs`.

**Cost.** A dead draft may stay for two days, or longer where files are rare, unless its room is needed.
