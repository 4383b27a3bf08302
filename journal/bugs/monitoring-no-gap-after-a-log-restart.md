# Batches that `log restart` gave up leave no trace at a receiver

Found by a tester, on real processes. **It is open, and no fix was tried.**

**How it shows.** All keepers' disks were wiped, and a subscriber skipped 60 acknowledged batches with a notice. Its receiver logged nothing, and showed `live` and `missed 0`.

**Cause.** Only expiry is counted. Every restart gives up a run of numbers, and a receiver cannot tell whether any of them was used. Counting each would put all receivers in trouble for an hour after an order that lost nothing.

**Test.** `test_a_receiver_shows_a_gap_for_batches_that_were_lost_with_the_keepers_disks`, in `rankcast/tests/hosts/test_operating.py`, is an expected failure.

**Since 0.5.0.** Every receiver now logs a `voided` event, and reports it. Its state still shows no `gap`, for the reason above. See [histories are only hashes](../histories-are-hashes.md#voids).
