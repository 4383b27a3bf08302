# Restarts expire the batches that an absent keeper alone holds

**Open.** Only one keeper has room for some batches past `retention_s`, and it is away. If both other keepers then restart, those batches expire. If one restarts, they do not.

**Found** by the fixer (a model), in the simulation, on making `check_hold_all` strict after a tester had judged it looser. The test of these restarts checked that no subscriber waits, and not that nothing expires.

**Likely cause.** Keepers know what an absent peer holds only in memory. No fix has been tried: it was found in the round's last minutes.

**Test.** `what_an_absent_keeper_alone_holds_outlasts_a_restart_of_both_others` is an expected failure.
