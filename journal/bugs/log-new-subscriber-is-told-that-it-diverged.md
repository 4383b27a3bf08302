# A subscriber that had taken nothing got a `diverged` gap

**Found by** a tester (a model) of the record of requests, on real processes.

**Cause.** After an order on an old survivor, the mark from which `oldest` begins lay among the void numbers.

**Fix.** It begins after them.

**Test.** `a_subscriber_from_oldest_has_not_diverged_though_a_restart_gave_up_numbers_that_had_expired`.

**Cost.** None.
