# A stop of the source's clock passed for overload

**How it showed.** After the source's machine had been paused with its clock for 10 s, the live feed went off for 183 s.

**Cause.** Nodes tell overload from heartbeats that come later and later by the source's clock. After the stop all seemed 10 s late, any jitter looked like growth, and lateness is forgiven at a twentieth of the time that passes.

**Fix.** A jump of over 250 ms is taken for a step of that clock, and added to the usual offset, if the next heartbeat neither jumps again nor comes in a rush.

**Not taken.** Starting afresh at every jump. A starved node reads heartbeats in clumps, each of which begins with one, so its overload would never show.

**Cost.** A queue that fills at one stroke and then grows slowly shows only once it has grown by 250 ms more.

**Tests.** `a_stop_of_the_sources_clock_is_not_taken_for_overload`, which fails without the fix, and the unit tests in `heads/lateness.rs`.
