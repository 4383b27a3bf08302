# The history forgets an addressee that missed its command

Found by a tester (a model) of the clients and connectors, on real processes of 0.5.0.

**How it showed.** Once the dead addressee was removed, `trace` said "received by 1 of 1".

**Cause.** A record listed today's receivers, and those that had the batch.

**Fix.** It lists the batch's addressees too. For a batch to everyone, a removed receiver that missed it still has no row: the history does not say who took which stream.

**Cost.** None.

**Test.** `test_the_history_shows_a_removed_addressee_that_missed_its_command`.
