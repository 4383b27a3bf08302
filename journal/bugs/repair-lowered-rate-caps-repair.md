# A lower rate slowed the repair of what came before it

Found by a tester, on real processes. By reading, it is in df1fb0e too.

**How it showed.** A receiver was cut off for 20 s at 1,500 small batches a second, and `rate` was then lowered from 2,000 to 50. It lost 15,872 of 32,768 on an idle link.

**Cause.** Quotas and windows are four times the declared rate, but the backlog expires as fast as it came.

**Fix.** A heartbeat says how many batches the log holds. If that is more than the declared rate brings in `retention_s` and 10 s, the rate that it implies counts instead, and the highest such stays until the log has shrunk.
Remembering the former topology's rate was the first idea, but a relay that restarts would forget it.

**Cost.** None at a steady rate.

**Test.** `a_lower_rate_does_not_slow_the_repair_of_what_came_before_it`, in `order/tests/delivery/catch_up.rs`.
