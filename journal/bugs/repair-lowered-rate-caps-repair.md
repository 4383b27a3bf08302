# A lower rate slowed the repair of what came before it

Found by a tester, on real processes. By reading, it is in df1fb0e too.

**How it showed.** A receiver was cut off for 20 s at 1,500 small batches a second, and `rate` was then lowered from 2,000 to 50. It lost 15,872 of 32,768 on an idle link.

**Cause.** Quotas and windows are four times the declared rate, but the backlog expires as fast as it came.

**Fix.** A heartbeat says how many batches the log holds. If that is more than the declared rate brings in `retention_s` and 10 s, the rate that it implies counts instead, and the highest such stays until the log has shrunk.
Remembering the former topology's rate was the first idea, but a relay that restarts would forget it.

Another tester showed that the count alone is too little for a short job: of 16,000 batches in 2 s, 4,626 expired. So a node that runs through the change also remembers the former rate, until what came under it has expired.
That left a short job behind a node that had restarted since. A third tester found the same behind a relay that was cut off while the rate went up and down again, and so never saw it: 3,381 and 4,532 of 16,000 expired.

So a format 4 topology records each stream's highest rate, once it is above the present one. A node takes that for its former rate at each start and each new version. The tester's case then lost none of 16,000.
At first the tests still failed. A receiver that had been cut off greeted the restarted relay with an old heartbeat, of an empty log, and the relay took that for proof that all had expired. So the former rate also lasts `retention_s` and 10 s at least.

| option | why not |
| --- | --- |
| the highest rate there is, whenever the log holds more than is declared | It lifts every quota whenever a stream has run a little above its rate. |
| the recorded rate for good | A mistyped rate would lift a stream's quotas for its life. |
| slow the expiry mark to what repair can follow | It changes every expiry, and after a long job keeps the log for many times `retention_s`. |

**Cost.** None for a stream whose rate was never lowered. Any other takes a few bytes in the topology, and has the quotas and windows of its highest rate for about `retention_s` after each start and version.

**What is left.** Below format 4 nothing has room for the rate, and a heartbeat does not say how fast its batches came. Both cases are expected failures there.

**Tests.** `a_lower_rate_does_not_slow_the_repair_of_what_came_before_it` and the four after it, in `order/tests/delivery/catch_up.rs`.

**Since 0.5.0.** What was left concerned formats below 4, which no longer run.
