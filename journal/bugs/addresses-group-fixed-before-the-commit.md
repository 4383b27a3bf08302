# Commands went to a group's former member

**Found by** a tester (a model) of the operator's tools. A job that the stream's rate pushed back went to a substation that had left its group up to 13 s before.

**Cause.** The service looked groups up as it read each offer, up to 256 ahead of the commit.

**Fix.** Names travel to the writer, which looks them up as it numbers the batch. Only the keepers' round trip lies between that and the commit. A batch that is numbered just as the log halts is signed already, so [the change waits for it](addresses-group-changes-under-a-halted-log.md).

**Test.** `a_group_is_looked_up_as_a_batch_gets_its_number_however_long_it_has_queued`, in `crates/sim/tests/mesh/addresses.rs`.

**Cost.** The lookup runs on the stream's lane, and names count towards the queue's 32 MiB.
