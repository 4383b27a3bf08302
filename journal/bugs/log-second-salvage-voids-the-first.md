# A second salvage gives up what the first had saved

**Found by** a tester (a model), on real processes, minutes before the release. Release 0.5.0 loses the same batches at the first order.

**How it shows.** An order salvages past damage, and a peer copies. That peer is then the only survivor, with damage early in the same segment. The second order voids the sound batches that the first had saved, and a reader from the start is told that its log has gone back in time.

**Cause,** by reading. A salvage passes over the record by which the log started afresh, and takes the whole jump to the new era for a void.

The damage also took the keeper's fence back to before the first order, so it salvaged at its start, with no new order.

**Fix.** A salvage [scans](../sound-frames-are-the-truth.md) for that record too, takes the fence from beyond the damage, waits for an order of a later era than what it has found, and voids nothing that the keeper holds.

**Tests.** `a_second_salvage_keeps_what_the_first_has_saved`, which was the expected failure, and those in `disasters.rs`.
