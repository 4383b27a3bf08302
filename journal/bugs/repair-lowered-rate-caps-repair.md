# A lower rate slowed the repair of what came before it

Found by a tester, on real processes. By reading, it is in df1fb0e too.

**How it showed.** A receiver was cut off for 20 s at 1,500 small batches a second, and `rate` was then lowered from 2,000 to 50. It lost 15,872 of 32,768 on an idle link.

**Cause.** Quotas and windows are four times the declared rate, but the backlog expires as fast as it came.

**Fix.** A heartbeat says how many batches the log holds. If that is more than the declared rate brings in `retention_s` and 10 s, the rate that it implies counts instead, and the highest such stays until the log has shrunk.
Remembering the former topology's rate was the first idea, but a relay that restarts would forget it.

Another tester showed that the count alone is too little for a short job: of 16,000 batches in 2 s, 4,626 expired. So a node that runs through the change also remembers the former rate, until what came under it has expired.
A short job behind a node that has restarted since is left: `nor_that_of_a_short_job_through_relays_that_have_restarted_since`. A heartbeat does not say how fast its batches came, and
taking the highest rate there is would lift every quota whenever a stream had run a little above its rate.

A third tester found the same behind a relay that was cut off while the rate went up and down again, and so never saw it: 3,381 and 4,532 of 16,000 expired.
Format 4 could record a stream's highest rate in the topology, which would cure both. That has not been tried.

**Cost.** None at a steady rate.

**Test.** `a_lower_rate_does_not_slow_the_repair_of_what_came_before_it`, in `order/tests/delivery/catch_up.rs`.
