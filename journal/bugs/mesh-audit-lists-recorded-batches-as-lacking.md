# `audit` listed batches as unrecorded, though the monitor had their records

Found by the simulator, once a new file of the monitor's changed what a crash tears.

**Cause.** A torn block took its numbers out of those that count as recorded. The monitor had fetched them again, but a later segment's block still passed for a repeat.

**Fix.** A later block stands in for a torn one. Counting it as recorded was the first guess, and was not enough.

**Test.** `a_monitor_that_crashes_leaves_no_hole_even_if_the_source_has_forgotten_or_is_dead`, in `sim/tests/mesh/history.rs`, failed without it.
