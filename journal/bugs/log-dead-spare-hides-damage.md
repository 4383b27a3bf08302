# A spare that had never been heard kept `log_cut` from being raised

**Found by** a reader (a model), and reproduced in the simulation.

**How it showed.** Every copy of a due batch was damaged. Subscribers got their notice, and operators no alarm.

**Cause.** The spare might hold the batch, so that counted as away and not as lost.

**Fix.** A keeper raises the alarm when a batch that it holds damaged comes to count as away.

**Test.** `damage_to_every_copy_raises_an_alarm_though_a_spare_has_never_been_heard` failed without the fix.

**Cost.** None.
