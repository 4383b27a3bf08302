# `audit` listed batches as unrecorded, though it had shown them

Found by the simulator, once a new file of the monitor's changed what a crash tears.

**Cause.** A torn block took its numbers out of those that count as recorded. The monitor had fetched them again, and that later block did not put them back.

**Fix.** It does now.

**Test.** `a_monitor_that_crashes_leaves_no_hole_even_if_the_source_has_forgotten_or_is_dead`, in `sim/tests/mesh/history.rs`, failed without it.
