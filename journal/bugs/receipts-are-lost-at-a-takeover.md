# A new writer dropped true receipts

**Found by** testers (models) of the clients and of the log, on real processes.

**How it showed.** After a takeover, waits timed out for a consumer that had a backlog or had stopped, for a receiver that had been down, and for any batch before a restart of the log.

**Cause.** A writer checks a run by the history at its end, and a new one knew only that at its own opening. Nor could it tell whom an expired batch was for. A letter had room for eight runs, always the same, and a consumer's receipt reached over three gaps.

**Fix.** The writer fetches the batch at the run's end, and compares histories. The client tells it whom an expired batch was for. Letters take turns with the runs that reminders ask for.

**Test.** `cli/lost_receipts.rs`: `a_new_writer_confirms…` and `every_batch_is_accounted_for…`. `mesh/receipts.rs`: `an_expired_batch_is_confirmed…`.

**Expired runs.** A new writer cannot look up a run's last batch once that has expired. So the receiver carries a consumer's run on to the last batch that it knows to follow it. That was first ruled out, as it would confirm other batches of the same numbers after a fork. The receiver now notes any number that it has had twice, and carries no run on from below it. `mesh/receipts.rs`: `a_new_writer_confirms_an_expired_batch…` was the expected failure.

**Left open,** and checked by a second reader (a model). If the receiver itself went on to miss an expired batch, no chain of hashes leads to anything that the log keeps. Nor does anything show who was in a group when an expired batch was committed: the client's word covers only receivers' names. Both would need the log to keep headers past their batches. The wait then says that it has not heard, or cannot tell.

**These are now conditions of the promise.** On paper I tried taking the receiver's word without a chain of hashes. After a fork that would confirm another batch of the same number, which turns "unconfirmed" into a false yes. The two expected failures now check that kept batches are confirmed, and that expired ones get neither a false yes nor "left out".
