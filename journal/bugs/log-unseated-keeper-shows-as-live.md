# A keeper that was cut off showed as live

**Found by** a tester (a model) of the core, on real processes of 0.5.0.

**How it showed.** It had lost its seat 17 s before, and neither `KeeperOut` nor `keeper_merging` came.

**Cause.** A keeper went by the last charter in its own log, however long it had heard nobody.

**Fix.** It no longer counts itself once it has heard neither a writer nor a majority for 3 s. Its vote is unchanged, as whoever counts that asks the charter.

**Tests.** `a_keeper_that_is_cut_off_from_the_log_does_not_go_on_counting`.

**Cost.** None.
