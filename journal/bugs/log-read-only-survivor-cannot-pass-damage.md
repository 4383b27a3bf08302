# No order opened on a read-only survivor with a bad sector at a segment's start

**Found by** a tester (a model) who checks a record of requests, on real processes.

**Cause.** Peers get past a damaged entry once its keeper has archived it. That waited for a checkpoint to list the entry, and this disk could take none.

**Fix.** A keeper that cannot write strands those entries instead, which needs no checkpoint. All damaged entries go at once, and not one in two beats.

**Test.** `an_order_opens_its_era_on_a_read_only_survivor_with_a_bad_sector_…` failed without the fix.

**Cost.** None.
