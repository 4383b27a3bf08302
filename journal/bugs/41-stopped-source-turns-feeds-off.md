# A stop of the source's clock passed for overload

**How it showed.** After the source's machine had been paused with its clock for 10 s, the live feed went off for 183 s.

**Cause.** Nodes tell overload from heartbeats that come later and later by the source's clock. After the stop all seemed 10 s late, any jitter looked like growth, and lateness is forgiven at a twentieth of the time that passes.

**Fix.** A jump of over 250 ms is taken for a step of that clock, and added to the usual offset, if the next heartbeat neither jumps again nor comes in a rush.

At first only the very next heartbeat could confirm a step. If the first came 100 ms late, or a second stop followed, the feed still went off for minutes. Now a jump is kept through a rush.
A receiver also takes from each tie the least offset that it proves, which needs no guess and mends any missed step within a second. A relay does not know when a nonce was drawn, so it has only the first rule.

**Not taken.** Starting afresh at every jump. A starved node reads heartbeats in clumps, each of which begins with one, so its overload would never show.

**Cost.** A queue that fills at one stroke and then grows slowly shows only once it has grown by 250 ms more.

**Tests.** `a_stop_of_the_sources_clock_is_not_taken_for_overload` and `nor_is_one_that_is_followed_by_a_late_heartbeat_or_by_another_stop`, which fail without the fix, and the unit tests in `heads/lateness.rs`.
