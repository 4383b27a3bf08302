# An order gave up batches that a running keeper held

**Found by** a tester (a model) of the log, on real processes of 0.5.0.

**How it showed.** Keepers restarted on full or read-only disks. `log restart` opened the era on empty keepers or spares, and voided every acknowledged batch. It printed the same whether or not anything was lost.

**Cause.** A keeper told nobody of its log until its run had synced a state, so "has not said" passed for "has nothing". One whose first sync failed did not even load.

**Fix.** A keeper tells the state that it loaded, with no vote. The writer opens an era only on all that any keeper heard since the order knows to be committed, and spares that an order names copy that first. The command refuses while a running keeper is loading, or holds more than the era could get, and says whether a quorum of disks is unaccounted for. A damaged entry at the only survivor now costs that entry alone. So does [damage in its last segment](log-order-ends-the-log-at-damage.md).

**Tests.** `log/tests/sim/ordering.rs`, and in `cli/orders.rs` `no_order_gives_up_what_a_running_keeper_holds` and `an_order_says_whether_acknowledged_batches_are_at_risk`.

**Wrong guesses.** We thought that telling the loaded state was enough. The first test still failed, because a failed sync ended the load itself. We then let such a keeper go on writing once a later sync succeeded. The nemesis (seed 9 with due batches) showed that the failed sync can tear a checkpoint that was already read, and so break the chain. Now it only serves, and loads again. A second tester (a model) showed that the refusal needs a monitor, since a source cannot tell a keeper out of its reach from a dead one. That is [fixed](log-order-through-a-source-gives-up-batches.md).

**Cost.** If the only holder dies between the order and the copy, another order is needed. A source that starts under an order waits up to 1 s for unheard keepers. To replace all keepers in one order, the old ones must be stopped or stay as spares.
