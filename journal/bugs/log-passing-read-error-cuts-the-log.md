# A `log restart` gave up batches over a read that had failed only for a while

Found by a tester, on real processes, in 01b3b26. By reading and in virtual time, a repair's read did the same before it.

**How it showed.** Keepers' reads failed for 1.5 to 7 s around an order, and then worked again. All 20 acknowledged batches were gone, with `log_cut`, in 5 of 5 runs. Nobody had asked for any.

**Cause.** An order ends the log before an entry that has been damaged for 3 s. A failed read noted damage, and only a peer's copy cleared the note.
Since 01b3b26 keepers below format 4 read their oldest flight under each new version, to see whether its key is revoked, and an order is a version.

**Fix.** That read notes no damage. A sound read clears the note, and an entry is read once more before it is given up.

**Open.** If it is asked for, and reads go on failing for 3 s and through the order, it is still given up. That cannot be told from a bad block.
Waiting while the newest entry cannot be read either was considered: a bad block in that entry would then halt the stream through every order.

**Cost.** One more read and beat before a cut. A revoked flight that is also damaged is no longer mended just to be judged.

**Tests.** `an_order_gives_up_no_batch_whose_reads_have_failed_only_for_a_while`, and the expected failure `nor_one_that_is_asked_for_while_they_fail_for_seconds_after_it`.

**Mended in 0.5.0.** The cause was that a refused read and a failed checksum counted alike. Only the second shows that the bytes are gone. An entry that the disk refuses is now read again at each beat, keeps its keeper out of the majority that runs the log's clock, and is not given up by an order. The price is that one which no disk will ever read stops expiry, until operators run `log expire`, which the alarm names. Each damaged entry also has its own 3 s now: with one time for all, a flight that was being committed could be dropped as a damaged end.
