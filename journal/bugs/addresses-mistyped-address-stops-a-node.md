# A mistyped address kept a node from starting, and so from getting the correction

**Found by** a tester (a model) of the operator's tools. The node exited with `cannot listen` at every start.

**Cause.** The start counted only the present version's links, though a former one was open.

**Fix.** A node starts if a former link is open, whatever is wrong with the new address. That also covers a port that is taken.

**Test.** `a_node_that_restarts_with_a_mistyped_address_gets_the_correction`, in `crates/rankcast/tests/cli/mistakes.rs`. The fix costs nothing.
