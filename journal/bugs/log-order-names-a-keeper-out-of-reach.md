# An order named a keeper that its writer could not hear

**Found by** a tester (a model) of the log, on real processes of 0.5.0.

**How it showed.** `log restart` exited 0 twice, and the era never opened.

**Cause.** The order named every keeper that any node heard, and an era needs a promise from each.

**Fix.** It names those that the writer hears, and spares only where those are too few. The default writer is one that hears enough keepers. The command fails if all that the era needs are running and it has not begun within `--wait`.

**Tests.** `hosts/test_keeping.py`: `test_an_order_does_without_a_keeper_that_the_writer_cannot_reach`.

**Cost.** A script that gave a short `--wait` may now see exit 1 for an order that is still carried out. `--wait 0s` does not check.
