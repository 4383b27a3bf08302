# A takeover that has failed overrides a later one

Found by a tester, on real processes. **It is open. A fix was undone.**

**How it shows.** A standby was cut off just as `takeover` ran there, which failed, and said that it still might finish. `takeover` at the source then succeeded. When the cut healed, the standby became the writer. No batch was lost.

**Cause.** A claim that no majority answers is kept, so that slow promises are not asked for twice. It outlives its order.

**The attempt, 0af4cfc.** A source that is not the active one dropped its claim as the order failed. That cured this case, unless a keeper had heard the claim.
Another tester then left a stream with no writer. One keeper had heard it, and its link to the standby stayed down. The source deferred to that keeper's fence, and the standby heard only keepers that lacked it.
A halt is worse than a takeover that finishes late.

A higher epoch for a takeover at the writer would not do either, as both sides would count the same number of takeovers.

**Tests.** `a_takeover_that_failed_unheard_does_not_override_a_later_one` and the next, in `log/tests/sim/vouching.rs`, are expected failures. The two after them hold what a fix must keep.

**Mended** by [charters](../charters.md): a takeover names the opening that it replaces, and the writer outbids a fence that no opening follows. Both expected failures are plain tests.
