# The log's simulation sticks on a few seeds beyond CI's

Found by running `random_faults_break_no_promise` with `LOG_SEEDS` past its usual 40. Seeds 249, 349 and 504 end with a publisher that is told for ever that an earlier request has to come first.

**Cause.** An offer from before a disaster is committed just after the `log restart`. That uses up the one gap that an id is [allowed then](log-out-of-turn-after-a-restart.md), and the publisher is already 30 to 50 requests further.
The simulation's publisher names no epoch in its offers. The real API names that of the call's opening in each, and the writer refuses any other, so we take this for the test's fault.

**Tried.** With an epoch in each offer, no seed stuck that way among about 440. Three others (419, 514, 664) ended halted after a disaster, with `keeper_merging` asking for another order. We did not trace
which of the [cases that need one](log-changes-on-one-side-of-a-split.md) they are. The test was left as it is.

**Mended.** A trace of seed 64 showed the cause more exactly: the publisher offered again requests whose answers had been lost, though later ones were acknowledged. It now takes those as committed, as the real clients do.
Naming the epoch in each offer slowed every test's start, and resuming only after an order changed nothing.
