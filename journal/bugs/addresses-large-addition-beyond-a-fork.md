# A receiver takes another's command after a fork has added over 33 to its group

It is closed from topology format 7, by [naming a large set by its hash](../large-groups.md). At format 6 it now takes about 290 additions. What follows is how it stood in 0.6.0.

**How it shows.** One side of a fork adds 40 receivers to a group. The other side gives the first of their ids to a substation outside it, which delivers the group's command. In the simulator that took a receiver that got batches and no gossip. With gossip, the rival version came first, and it gave an `ambiguous` gap.

**Cause.** A batch lists 32 badges, and a sum over the rest. A receiver that has never heard of an id in the sum cannot check it, and goes by its id.

**What failed.** In 95dffe9d it waited until its own version or a rival had counted that far. That closed the bug for 1 to 80 additions. But a tester (a model) of the fix showed on real processes that a rival may never be held, as when the receiver's side has replaced its operator's key. One command to the group then stopped the stream at every receiver on that side, for the 20 s that each was watched. That is worse than the bug, and takes no withheld gossip, so the fix was undone.

| not built | why |
| --- | --- |
| Wait a few seconds, then give an `ambiguous` gap | A receiver that returns over a narrow link after a large addition would lose its commands, with no fork at all. |
| Wait a few seconds, then go by the id | It leaves the bug wherever it was seen. |
| List more badges | It only moves the limit, and lengthens every batch for a large group. |

**Test.** `a_group_that_an_unknown_fork_has_enlarged_by_many_…`, in `wire/tests/addressees.rs`, is its expected failure.
