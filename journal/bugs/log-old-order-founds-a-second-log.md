# An old order restarted the log again once the keepers had changed

Found by a tester, on real processes. It is in df1fb0e too.

**How it showed.** Three of five keepers carried out a `log restart` while two were cut off. Operators then went to three on the far side, and those two began the same era again. One number got two acknowledged contents.

**Cause.** Any majority with its disks could begin an era of which it knew no epoch. But a majority of three need not overlap that of the five which had begun it.

**Fix.** A bare majority takes only an order that it saw arrive for its present keepers. That was [not enough](log-changes-on-one-side-of-a-split.md).

**Cost.** A second order, if the keepers change before the first is carried out.

**Test.** `an_order_that_five_keepers_have_carried_out_is_not_one_for_three_of_them` in `log/tests/sim/keeping.rs`.

**Mended at the root** by [charters](../charters.md): an order names runs, so it can be neither missed nor carried out twice.
