# A merge gave up the batches of a stream that the other side had added

**Found by** a tester (a model) of the operator's tools, on real processes. 0.5.0 has it too.

**How it showed.** One side of a fork added a stream, and the other changed a rate. If the second did the merge by the runbook, the stream started anew, and commands of 2 s ago were gone.

**Cause.** A merge is built on one side, and keeps nothing that only the other has. So the stream got a new id and era.

**Fix.** It is built on the side that has such a stream, and takes in the signer's own undisputed nodes and links, operators and `failover`. Ids are counted, so only one side can have a stream whose id the other has not given out.

**What failed.** In 605d1aae I only swapped the sides. A tester (a model) of that fix found five faults on real processes. The signer's own new nodes lost their ids, which cost a command at format 5 and had merges refused. And `apply` took the merge for one from the other side, so it skipped its checks of quorums and slips.

**Cost.** A new sealed stream needs a key that was an operator's on its side, and is otherwise refused.

**What stays.** If each side has added a stream, both have one id, which every stored header signs. Both start anew. `sign` and `apply` [refuse that](../giving-up.md) unless `--give-up` names them, and say to drain them first.
Below format 6, a new stream's sources and keepers get new ids if the other side has added nodes too, and its log may then need a restart.

**Tests.** `a_merge_from_either_side_keeps_a_stream_that_one_has_added` and the four after it, in `cli/slips.rs`. That one was seen to fail without the fix, and the two called `a_merge_that_keeps_…` without its mend.
