# A new writer dropped true receipts

**Found by** testers (models) of the clients and of the log, on real processes.

**How it showed.** After a takeover, waits timed out for a consumer that had a backlog or had stopped, for a receiver that had been down, and for any batch before a restart of the log.

**Cause.** A writer checks a run by the history at its end, and a new one knew only that at its own opening. Nor could it tell whom an expired batch was for. A letter had room for eight runs, always the same, and a consumer's receipt reached over three gaps.

**Fix.** The writer fetches the batch at the run's end, and compares histories. The client tells it whom an expired batch was for. Letters take turns with the runs that reminders ask for.

**Test.** `cli/lost_receipts.rs`: `a_new_writer_confirms…` and `every_batch_is_accounted_for…`. `mesh/receipts.rs`: `an_expired_batch_is_confirmed…`.

**Expired runs.** A new writer cannot look up a run's last batch once that has expired. So the receiver carries a consumer's run on to the last batch that it knows to follow it. That was first ruled out, as it would confirm other batches of the same numbers after a fork. The receiver now notes any number that it has had twice, and carries no run on from below it. `mesh/receipts.rs`: `a_new_writer_confirms_an_expired_batch…` was the expected failure.

**Left open,** and checked by a second reader (a model). If the receiver itself went on to miss an expired batch, no chain of hashes leads to anything that the log keeps. Nor does anything show another program whom an expired batch was for. Both would need the log to keep headers past their batches. The wait then says that it has not heard, or cannot tell.

**These are now conditions of the promise.** On paper I tried taking the receiver's word without a chain of hashes. After a fork that would confirm another batch of the same number, which turns "unconfirmed" into a false yes. The two expected failures now check that kept batches are confirmed, and that expired ones get neither a false yes nor "left out".

## A group's expired batch

**The fault.** The client's word was the list of names that it had sent the batch to. A new writer looked those up in its own topology, so it could believe them only if they named no group, and the client kept only lists of up to 16. A wait for a group's expired batch failed, though all had it.

**The rule.** A batch's outcome now carries the addressees as they were signed, and the publisher shows those bytes with its wait. They hold badges, so they stand for the same receivers whatever has happened to groups and names. Only the Rust client had to change, as Python and C are built on it.

| case | where the addressees come from |
| --- | --- |
| The offer gets a new number. | The writer has just resolved them, and puts them in its answer. A batch for everyone carries nothing. |
| The offer is a repeat, as after a takeover. | The log's receipt has only a digest of the names, and the group may have changed. So the service asks the lane, which fetches the batch as it does for a wait. The outcome waits for that, up to 1 s, and all of a call's repeats ask at once. |
| The repeat's batch has already expired, or the source is of 0.6.0. | The client shows the names, as before. |
| A wait goes on at a new writer for those who are `lacking`. | None are needed. The earlier writer has found those receivers among the addressees. This replaced two special cases, one in the client and one in the service, and also serves other programs' waits, and lists of over 16. |

**Memory.** The client kept 16,384 runs of batches. That is 8 s of a busy stream whose batches go to different groups, or take turns with another publisher's, and a batch expires no sooner than after 30 s. So that limit alone could have failed the wait. Runs now share their sets, and take 24 B each.

**Not chosen.** One path for new batches and repeats, by asking the lane after every addressed commit: it costs a second request a batch, and loses the answer if the writer is deposed between the two. The signed header in place of the bytes: a source already takes a publisher's word for what to send, and a header is up to 2 KB for a batch of 60 B.

**Tests.** `cli/lost_receipts.rs`: `a_new_writer_answers_a_publisher_for_the_members…`. `cli/retries.rs`: `a_retry_at_a_new_writer_is_told_its_first_addressees…`.
