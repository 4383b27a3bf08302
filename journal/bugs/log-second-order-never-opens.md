# A second order did not open its era

**Found by** the nemesis, at seeds 5002595 and 5006549 of `no_promise_breaks_with_bad_disks_and_orders_for_spares`.

**How it showed.** An order's opening reached some keepers and was never committed. After a second order nothing was committed, though every keeper ran.

**Cause.** A spare in reserve knew later entries to be committed, which the first order had given up. The second era waited for its founders to copy those. They could not, as the opening made their logs the better ones, and a spare in reserve copies nothing.

**Fix.** A spare takes the opening in that case, as a listed keeper does.

**Test.** `a_second_order_opens_its_era_though_a_spare_holds_what_the_first_gave_up` failed without the fix.

**Cost.** None. If that keeper cannot write, the era still waits until it is stopped and another order is given.
