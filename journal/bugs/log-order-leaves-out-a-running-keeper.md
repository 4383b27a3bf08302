# A restart of the log gave up batches that a running keeper held

Found by a tester, on real processes.

**How it showed.** One keeper had been down for 15 s, another was put back from a backup, and operators restarted the log while both still copied from the third.
Between 104 and 229 acknowledged batches came as a gap, in 4 runs of 5.

**Cause.** After an order, a majority with its disks counted once 1 s had passed, whatever the rest had said. A claim that continued the third keeper's log timed out while they copied, and the next did without that keeper (bug 47).

**Fix.** No such majority counts while a peer that it has heard in the last 5 s knows of a later commit than its own log reaches. And a source opens no epoch on a log that ends before the commit of any keeper that it hears.
Each covers a cut that the other cannot see through.
A tester found a third: a keeper that lagged and still counted. So a keeper that hears of such a commit also sends no promise in the new era.

**Cost.** The restart waits for the copying. A keeper that is heard and cannot be copied halts it, until that is mended or the keeper is stopped.

**Test.** `an_order_gives_up_nothing_that_a_running_keeper_has_while_the_others_are_yet_to_copy_it` and the next test in `log/tests/sim/keeping.rs`.
