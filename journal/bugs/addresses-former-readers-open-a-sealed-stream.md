# Parties that were shut out could still read a sealed stream

**Found by** the developer (a model) of sealed streams, who left the first two open, and by a tester (a model) of the operator's tools, who read the others in the code.

| who | cause | fix |
| --- | --- | --- |
| A receiver that only an abandoned version lists | An addition keeps the present key, and the next version knew nothing of it. | A version that passes over others changes the payload key. |
| A removed receiver, while the writer is cut off with its keepers | They cannot know of the removal, and `apply` succeeded. | `apply` fails while a source and a quorum both lack the version with the new key. |
| One that the other side of a fork has removed or revoked | The source went on under its own side's key. | It stops until the merge, as when its own key is revoked there. |
| The thief of an operator's key | The handover was wrapped for its signer, and its new key came from the signer's secret. A further `apply` said "Nothing changes". | Such a version draws a random key, and wraps none for its signer. After a handover by 0.5.0, `apply` signs a new version. |

**What no fix can close.** Whoever holds a signed version could put it in force, so it reads until the next is applied. A writer that is cut off cannot tell a removal from no change, and it is promised to go on while it has a quorum.
So the operator is told, and nothing halts. With `--wait 0s`, or through a node that is no monitor, `apply` does not look, and says so.

Checked by a second reader (a model). A lease from a monitor would stop the writer, but a monitor may not affect delivery. One from relays would not, as the removed receiver's relay is on the writer's side. The argument holds, but [the check had holes](addresses-apply-ignores-a-seated-spare.md).

**Tests.** Those of shutting out in `crates/topology/src/sealing/tests.rs`, and `apply_fails_while_a_writer_and_its_keepers_may_go_on_under_the_earlier_key` in `crates/rankcast/tests/cli/sealed.rs`.

**Cost.** A sealed stream halts from when its source hears of such a fork until the merge.

**What the fix broke.** A tester (a model) found three things. A source halted for a fork in which its own side had added the stream to a receiver's `takes`. The topology now [records which side changed it](addresses-takes-beyond-a-fork.md).
A new key of fingerprints after an abandoned version kept jobs from resuming, so only the payload key changes. And `apply` counted spares without seats towards a quorum.

**Closed** by [saying when a change takes effect](../in-effect.md). `apply` now exits 3 wherever it has not seen that.
