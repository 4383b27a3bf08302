# One damaged checkpoint cost a keeper all its earlier segments

**Found by** a tester (a model) of the log, as a lead. A fixer (a model) reproduced it in the simulation.

**How it showed.** One bit was flipped at the start of a segment at each keeper, or at an order's only survivor. Batches whose own bytes were sound were lost.

**Cause.** A start finds entries through the chain of checkpoints, and stopped at a broken link. Among due batches it dropped all that came before. Among later ones it dropped the whole log.

**Fix.** A checkpoint lists the entries of the segment before it. So the keeper reads that segment in its place, and follows the entries back from the last synced state (`store/rebuild.rs`).

**Tests.** `damaged_checkpoints_among_due_batches_cost_none` and `an_order_loses_no_batch_to_a_damaged_checkpoint_at_the_one_survivor`. Both failed without the fix.

**A missing segment, or two damaged checkpoints in a row,** cost the whole log too. The same rebuilding now stands in for those. `an_order_loses_only_the_batches_of_a_segment_that_its_one_survivor_lacks` and `…to_two_damaged_checkpoints_in_a_row_…` failed without that.

**Where a checkpoint and entries that it lists are both damaged,** nothing can stand in. The log then ends before the break, and what follows is [salvaged](log-order-ends-the-log-at-damage.md). `an_order_loses_no_sound_batch_to_damage_in_a_segment_and_…` was the expected failure. 80 random mixes of damage to four segments also passed. The first build lost the last entry before the break, whose commit only a later segment shows.

**Such a break among due batches** still cost that keeper the earlier ones, and a start gave up what lay behind six harmed segments. The keeper now [scans those segments](../sound-frames-are-the-truth.md). `an_order_loses_no_sound_batch_to_such_damage_among_due_batches` was the expected failure.

**Cost.** One read of up to 32 MiB for each damaged checkpoint. One among due batches raises no alarm.
