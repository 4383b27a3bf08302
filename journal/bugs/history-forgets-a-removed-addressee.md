# The history forgets an addressee that missed its command

Found by a tester (a model) of the clients and connectors, on real processes of 0.5.0.

**How it showed.** Once the dead addressee was removed, `trace` said "received by 1 of 1".

**Cause.** A record listed today's receivers, and those that had the batch.

**Fix.** It lists the batch's addressees too. For a batch to everyone, the monitor records who takes which stream as it gets each version. A receiver has a row until the monitor learnt that it had left. One that has had two ids has one row.

**Cost.** A list of receivers for each version and each start of the monitor. Records of 0.5.0 have none.

**Test.** `test_the_history_shows_a_removed_addressee_that_missed_its_command`, and `a_removed_receiver_has_a_row_…` in `crates/sim/tests/mesh/history.rs`.
