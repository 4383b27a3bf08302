# An interrupted `apply` or `sign` refused its own retry

Suspected by a model that read the code. Another reproduced it, by making the write of `topology.signed` fail.

**How it showed.** The next command said that `topology.signed` had gone back, and asked for a copy by hand. Nothing was lost or applied.

**Cause.** A new version went into `history/` first. An interruption there left what a restored old `topology.signed` does, which must be refused.

**Fix.** `topology.signed` is written first. The next `sign` or `apply` adds it to the history. No node or node's folder gets a version before both have it.

**Cost.** An operator who takes an interrupted command's `topology.signed` to a node by hand, and then abandons it with no `sign` or `apply` between, can sign its number again. That shows as a fork.

**Test.** `a_signing_that_is_cut_short_at_either_file_can_be_repeated`, in `cli/setup.rs`. It was seen to fail without the fix.
