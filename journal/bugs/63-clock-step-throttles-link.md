# A step of the wall clock throttled a link

**How it showed.** After a source's wall clock had stepped forward by 200 ms, it committed 150 batches a second of 500, for as long as the load lasted.

**Cause.** The kernel stamps datagrams by the wall clock. An acknowledgement that waited in the socket during the step was dated 200 ms early, which gave a round trip of zero.
The least round trip bounds the window, and never rose again: the real 20 ms passed for a queue, and for less of one than the log may cause.

**Fix.** The runtime finds steps by the difference between the wall clock and `CLOCK_MONOTONIC`, and dates what was stamped before one as arriving now.
The window's bound also follows the declared round trip while the path takes at least that. That covers a route that grows longer again, and a wall clock that is slewed fast during a stall.

**Cost.** Two more readings of the clock for each read from a socket. Nothing changes on the wire.

**Tests.** `a_step_of_the_wall_clock_never_makes_a_moment_older` in `crates/node`, and `one_acknowledgement_that_is_dated_too_early_does_not_slow_the_log_for_good` in `crates/link`, which got 366 of 600 before.
