# A second order did not open its era

**Open, with no fix tried.** Found by the nemesis, at seed 5002595 of `no_promise_breaks_with_bad_disks_and_orders_for_spares`, with and without af190967.

**How it shows.** An order opens an era on three of six keepers and spares. Two of those restart, and a second order follows. With every keeper running, nothing is committed for 30 s, and the sources raise `cannot_commit`. Two other keepers never copy the first era's opening.

**Cause.** Not found.

**Test.** `a_second_order_opens_its_era_after_a_first_that_named_spares` is an expected failure that runs only with `--ignored`, as it rests on a seed.
