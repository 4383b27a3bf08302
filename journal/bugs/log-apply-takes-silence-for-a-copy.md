# `apply` deleted the only holders when it could not tell

**Found by** a reader (a model), and then by a tester (a model) of the operator's tools, on real processes.

**How it showed.** Old keepers were deleted while new ones copied from them, and up to 7,149 of 8,000 batches within `keep_s` expired.

**Causes and fixes.** Each took a lack of word for a yes.

| it took | now |
| --- | --- |
| a keeper that a monitor had never heard for stopped | only after the monitor has run for a minute, which its status gives as `uptime_ms` |
| one that the monitor had missed for a minute for stopped | not while a source or keeper hears it |
| a restarted keeper for whole, until it had found its archive | it shows as `copying` meanwhile |
| any peer that stays for a supplier | only one that has spoken, and is not copying itself |
| a keeper's word on itself for word on all | through a keeper, that one must stay and be whole |

**Tests.** Those in `operator/seats.rs`, and `a_keeper_that_restarts_while_it_copies_shows_as_copying_…`, which failed without its fix. The tester's three scripts pass.

**Cost.** `apply` deletes no running keeper through one that is leaving, or while those that stay copy from each other.

**What the first fix missed,** as a tester (a model) found. It counted the monitor's time from zero, where only the simulator's clock starts. `a_monitors_uptime_counts_from_its_own_start` now checks that on a real node.
