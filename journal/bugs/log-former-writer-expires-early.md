# A former writer that took over again expired a batch that a retry held

A tester suspected it, and a test in virtual time showed it.

**How it showed.** A standby took over, and acknowledged a retry shortly before that batch's time was up. The first source then took over again, and expired the batch at once.

**Cause.** A source's expiry mark ran on while it stood by. It took its successor's ages, and kept its own mark.

**Fix.** It goes on from the keepers' mark whenever it goes on from another writer's ages, as a source that starts does.

**Cost.** None.

**Test.** `a_former_writer_that_takes_over_again_keeps_what_a_retry_at_its_successor_holds` in `log/tests/sim/expiring.rs`.
