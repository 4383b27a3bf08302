# Restarts expired the batches that an absent keeper alone held

**Found by** a fixer (a model), in the simulation, on making `check_hold_all` strict after a tester had judged it looser.

**How it showed.** Only one keeper had room for some batches past `retention_s`, and it was away. Both others restarted, and those batches expired. The next fixer (a model) found that they also expired with no restart, if the absent keeper had less than twice the others' room.

**Cause.** Keepers know what a peer holds only in memory, and took one that they had not heard for one that holds nothing. They also took any disk of half the size or more for an equal, which would have let the same batches go.

**Fix.** From format 6, a peer that a keeper has not heard since its start may hold anything. Subscribers get the [notice that can be taken back](log-lone-holder-is-away.md), and nothing expires for lack of a copy until that peer is heard or deleted, or an order is given. For expiry, rooms are equal only within a sixteenth.

We did not save each peer's holdings in a file. That would be missing on a new or full disk, so it would need this rule too.

**Tests.** `what_an_absent_keeper_alone_holds_outlasts_a_restart_of_both_others` and `what_an_absent_keeper_alone_holds_is_kept_though_…`. Both failed without the fix.

**Wrong guess.** At first a keeper that heard nobody stopped expiry at peers that heard everybody. Its word now counts only where some peer is missed.

**What is left.** Below format 6 they expire, as receivers of 0.5.0 take no other notice. A dead keeper with up to a sixteenth more room loses that much.

**Cost.** While such a keeper or spare stays dead, `oldest` moves only with `keep_s`, and no `log_cut` is raised for a batch that is damaged at all the others.
