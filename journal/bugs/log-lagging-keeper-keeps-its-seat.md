# A keeper that lagged kept its seat, and halted a restart

**Found by** a tester (a model) of the log, on real processes of 0.5.0.

**How it showed.** A keeper with a slow disk was 20 s behind, with no alarm. A clean restart of another halted publishing for 38 s.

**Cause.** Only silence cost a seat. After a restart every seat is needed, so commits waited for the backlog.

**Fix.** A keeper that takes 3 s to sync what the others have committed loses its seat, and a spare is called. It gets the seat back within 1.5 s of the commits, and raises `keeper_merging` meanwhile. A second tester (a model) found that a slow spare was called again and again, so the next one is called now (`a_slow_spare_makes_way_for_the_next`).

**Tests.** `a_keeper_that_lags_loses_its_seat_so_that_another_may_restart`.

**Cost.** Such a keeper counts as a dead one. With three keepers and no spare, the death of a second then halts publishing until it returns or an order is given. Before, the stream went on at the slow disk's pace.
