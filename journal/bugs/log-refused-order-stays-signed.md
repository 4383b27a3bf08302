# A refused order stayed signed, and halted the stream at a later `apply`

**Found by** a tester (a model) of the operator's tools, on real processes.

**How it showed.** `log restart` with a pending `format = 6` said that nothing was applied. A named keeper restarted, and a plain `apply` then put the void order in force.

**Cause.** The command saved the version before its last check. And `apply` never looked at an order's runs.

**Fix.** It saves after that check. `apply` refuses a new order that names an earlier run of a keeper, which covers `--print` too.

**What was left.** It took an order whose keeper was down, or had restarted within two seconds. Refusing one whose keeper is not heard also refused a merge across a split, so that was undone. `apply` now [surveys the keepers as `log restart` does](../giving-up.md), except for a merge's era. `an_order_is_not_applied_while_a_keeper_that_it_names_is_down` tests that.

**Tests.** `an_order_that_is_refused_for_its_format_leaves_nothing_signed` and `an_order_is_not_applied_once_a_keeper_that_it_names_has_restarted`. Both failed without the fix.

**Cost.** None.
