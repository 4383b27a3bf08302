# Batches that `log restart` gave up left no `gap` at a receiver

Found by a tester, on real processes.

**How it showed.** All keepers' disks were wiped, and a subscriber skipped 60 acknowledged batches with a notice. Its receiver logged nothing, and showed `live` and `missed 0`.

**Cause.** Only expiry was counted. Every restart gives up a run of numbers, and a receiver cannot tell whether any of them was used.

**Fix.** Every receiver [logs the void](../histories-are-hashes.md#voids). One whose subscriber passes it also counts `voided`, and shows `gap` for an hour, as "may have lost batches". `missed` still counts only batches that are known.

**Not chosen.** Sparing receivers that were current when the log halted. A writer can acknowledge a batch and die before anyone hears of it, so `live` would be a guess.

**Cost.** After an order that lost nothing, `BatchesExpired` fires for an hour at every receiver that has a subscriber.

**Tests.** `a_receiver_shows_a_gap_once_its_subscriber_has_passed_what_a_restart_of_the_log_gave_up`, and the tester's case in `rankcast/tests/hosts/test_operating.py`.
