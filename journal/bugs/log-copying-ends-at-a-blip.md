# Operators were told to go on while keepers still lacked older batches

**Found by** a tester (a model) of the operator's tools, on real processes, in 3b56dbcb.

**How it showed.** Batches within `keep_s` were lost in four ways while keepers were replaced. After a cut of 1.5 s, a new disk raised `disk_refilled`. During one, `apply` deleted the old keepers. It also did so if one keeper that stayed had a small disk. And after a blackout, new keepers gave up all that the old ones held, if those started 10 s later.

**Cause.** Each took "I hear of nobody who has it" for "nobody has it".

**Fix.** A keeper is `copying` for as long as it lacks a batch that has not been given up, and names the peers that hold all of those. `apply` deletes no running keeper while one that stays has no such peer among those that stay. A peer that a run has never heard may hold whatever that keeper never had.

The same tester found two more. After an order, a spare in reserve passed for one that the order had given up, since its log never enters the new era. Now it only has to be heard since. And a keeper that restarted while it copied never raised `disk_refilled`. An empty file now notes that it has yet to.

**Tests.** `a_spare_that_is_heard_after_an_order_…`, `a_new_disk_is_reported_as_refilled_though_…`, `a_keeper_that_loses_its_peers_while_it_copies_…`, `keepers_that_restart_before_they_have_copied_…`, and the tests in `operator/seats.rs`.

**What the fix broke,** as another tester (a model) found. A larger new disk waited for a dead spare to bring what its peers had let go, and subscribers waited with it. An unknown peer now counts as no larger than the smallest. A restarted keeper seemed to have room for what it had let go, so one that is three quarters full waits for nothing. And `apply` took a cut of 6 s for a stop. It now needs a monitor that has missed the keeper for a minute. The tests are `a_larger_new_disk_does_not_wait_…` and `no_subscriber_waits_for_the_one_holder_…`.

**Cost.** If the only holder is dead, `disk_refilled` and complete subscribers wait until it is deleted, or `keep_s` has passed.
