# An order deleted keepers that were still committing

**Found by** a tester (a model) of the operator's tools, on real processes. Release 0.5.0 loses the same, with a warning.

**How it showed.** `log restart` deleted two keepers of a live log, whose third trailed by under a second. It said that nothing was given up, and voided 8 to 32 acknowledged batches.

**Cause.** The check compared where the logs ended as it began. The two went on committing until the order reached them.

**Fix.** The command refuses while keepers that the era would not wait for run, can write, and are enough for a quorum.

**Test.** `no_order_deletes_keepers_that_can_go_on_committing_without_the_others` failed without the fix.

**Cost.** Such keepers must be stopped first, or stay as spares.

**What the first fix missed,** as a tester (a model) found. A keeper under a new key counted as waited for, though it may be another machine. And keepers on emptied disks were said to commit. `an_order_gives_keepers_new_keys_only_once_they_can_commit_no_more` has both. So running keepers' keys must change in a version of their own, unless the others hold the log.
