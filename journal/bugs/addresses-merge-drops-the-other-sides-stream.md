# A merge gave up the batches of a stream that the other side had added

**Found by** a tester (a model) of the operator's tools, on real processes. 0.5.0 has it too.

**How it showed.** One side of a fork added a stream, and the other changed a rate. If the second did the merge by the runbook, the stream started anew, and commands of 2 s ago were gone.

**Cause.** A merge is built on one side, and keeps nothing that only the other has. So the stream got a new id and era.

**Fix.** It is built on the side that has such a stream, with the signer's own operators and `failover`. Ids are counted, so only one side can have a stream whose id the other has not given out.

**What I did not choose.** Taking each of the other side's things in, with all that a version records of them. That repeats the whole merge for every field.

**Cost.** Receivers and relays that the signer's own side has added are then added anew, as the other's were before. A new sealed stream needs a key that was an operator's on its side, and is otherwise refused.

**What stays.** If each side has added a stream, both have one id, which every stored header signs. Both start anew. `sign` now says that their batches are given up, and the runbook says to drain them first. That is an expected failure.
Below format 6 the merge also stays on its own side if that has new sources or keepers, whose log would otherwise be at risk.

**Tests.** `a_merge_from_either_side_keeps_a_stream_that_one_has_added`, which was seen to fail without the fix, and the two after it, in `cli/slips.rs`.
