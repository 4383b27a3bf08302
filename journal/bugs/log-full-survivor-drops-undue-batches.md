# A full survivor dropped batches that were not due

**Found by** a fixer (a model) in the simulation, while following a reader's doubt about `make_way`.

**How it showed.** An order's only survivor had a full disk and damage, and its peers could not copy for 20 s. Sound batches within `retention_s` were lost.

**Cause.** An order sends what lies before damage to the archive. A full disk takes the whole archive for due, and drops an eighth at each failed write. Only a salvage that had yet to be stored was spared.

**Fix.** Until those batches are due, a full disk drops only what is. Nor does it note them as freed, which a tester (a model) found to expire them at a restart if `keep_s` is 0. That part was checked by the tester's script alone.

**Test.** `a_full_survivor_makes_no_way_with_batches_that_damage_has_sent_to_its_archive_early` failed without the fix. Slow links did not show it, as peers had copied the batches by then.

**The doubt itself did not hold,** by reading. It was that `make_way` returns early. It does so only after an order's salvage, and a full keeper has by then let its due batches go.

**What is left,** also by reading. A peer that has copied such batches, or the survivor after a restart, takes them for due. They are dropped only if every copy's disk then fills.

**Cost.** None.
