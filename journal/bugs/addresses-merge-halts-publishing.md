# Merging a fork halted a healthy stream

**Found by** a tester (a model) of the operator's tools. One side replaced two keepers while the other added two substations. After the runbook, publishing halted until the log was restarted.

**Cause.** Both sides had given out the same ids, so the merge gave the keepers new ones, and their seats were nobody's.

**Fix.** From format 6, a new source or keeper gets [an id from its name](../badges.md#sources-and-keepers), which a merge keeps. Nodes of format 5 refuse any version in which an id changes hands, so there the merge can only say that the log needs a restart.

**Test.** `a_merge_from_either_side_keeps_the_ids_by_which_a_log_knows_its_members`, in `crates/sim/tests/mesh/addresses.rs`.

**Cost.** Such an id takes 5 B on the wire, where a counted one takes 1 or 2.
