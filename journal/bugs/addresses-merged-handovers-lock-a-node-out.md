# After a merge, a returning node refuses valid versions

Found by a tester (a model) of the operator's tools, on real processes. It was a regression from 3d8387ea.

**How it showed.** Both sides of a fork had changed `operators`. A node that was away throughout refused what the kept side's new key signed, for good.

**Cause.** A merge carries both sides' handovers, and a node trusts the last. That could be the overruled side's, and the merge added none, as its own operators had not changed.

**Fix.** A version adds a handover whenever the last one lists other operators. That one also vouches for the version's own signer.

**Cost.** One handover.

**Test.** `a_merge_that_keeps_one_sides_operators_convinces_a_node_that_missed_both`, which failed without the fix.
