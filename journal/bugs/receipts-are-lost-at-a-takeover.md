# A new writer dropped true receipts

**Found by** testers (models) of the clients and of the log, on real processes.

**How it showed.** After a takeover, waits timed out for a consumer that had a backlog or had stopped, for a receiver that had been down, and for any batch before a restart of the log.

**Cause.** A writer checks a run by the history at its end, and a new one knew only that at its own opening. Nor could it tell whom an expired batch was for. A letter had room for eight runs, always the same, and a consumer's receipt reached over three gaps.

**Fix.** The writer fetches the batch at the run's end, and compares histories. The client tells it whom an expired batch was for. Letters take turns with the runs that reminders ask for.

**Test.** `cli/lost_receipts.rs`: `a_new_writer_confirms…` and `every_batch_is_accounted_for…`. `mesh/receipts.rs`: `an_expired_batch_is_confirmed…`.

**Left open.** A run whose last batch has expired cannot be checked by a new writer, as the log keeps no hashes of expired batches. Letting the receiver's own later run vouch for it would confirm other batches of the same numbers after a fork. The wait lists the receiver as not heard from.
