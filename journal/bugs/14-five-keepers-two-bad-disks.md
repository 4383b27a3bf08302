# Five keepers lost acknowledged batches with one empty and one old disk

**How it showed.** Three of five keepers committed a batch and lost power. One came back empty, one with an old disk, and the third was slow to boot.
A standby then gave the batch's number to another.

**Cause.** A merge was satisfied by three peers with `whole` disks. An old disk cannot know that it is old, so the empty keeper merged from it and from the two that never had the batch.

A twin: a merge noted what each peer held when it first answered, and judged it by its latest state. So a peer that answered empty, and was whole
a moment later, vouched for an empty log.

**Fix.** Three peers are enough only if they count. Otherwise all four must answer, three of them whole. A peer is judged as it was when its log was noted, and
that is noted again when it comes to count. Three keepers always needed both peers.

**Cost.** If one of five is dead and two others restart together, or all lose power and four return, publishing halts until the fifth is back or the log is restarted.
Those four cannot be told from the case above.

**Tests.** In `log/tests/sim/restoring.rs`, `five_keepers_lose_nothing_when_one_disk_is_empty_and_one_is_old` and
`what_a_peer_held_before_it_had_merged_is_not_all_that_there_is_to_merge`. `scenarios/five-keepers-two-bad-disks.toml` has whole nodes.
