# A takeover that had failed overrode a later one

Found by a tester, on real processes. **It is fixed unless a keeper heard the first.**

**How it showed.** A standby was cut off just as `takeover` ran there, which failed. `takeover` at the source then succeeded. When the cut healed, the standby became the writer. No batch was lost.

**Cause.** A claim that no majority answers is kept, so that slow promises are not asked for twice. It outlived its order.

**Fix.** A source that is not the active one drops its claim as the order fails. If keepers did take it, their reports make it the active one, and it claims again.
The first attempt dropped it at the next input, and the test showed that a beat sent it once more before that.

**What is left.** A keeper that heard the claim holds it as its fence, and fences the writer when it is back. A higher epoch for a takeover at the writer would not help: both sides would count the same number of takeovers.

**Cost.** None was seen.

**Tests.** `a_takeover_that_failed_unheard_does_not_override_a_later_one` and the two after it, in `log/tests/sim/vouching.rs`. The second is the expected failure.
