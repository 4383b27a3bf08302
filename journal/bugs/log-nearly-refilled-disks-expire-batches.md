# Batches expired that an absent keeper held, while the others' new disks were nearly refilled

Suspected by a model that read [an earlier fix](log-copying-ends-at-a-blip.md), and reproduced by another in the simulator.

**How it showed.** Two of three equal disks were replaced. When they had nine tenths of the log, the third keeper went off for 15 s. The 19 oldest batches expired, though it held them and all three had room.

**Cause.** A keeper that was three quarters full raised its floor past what no peer in reach held, in case it had let that go before a restart. Keepers with the same room are taken to let go the same, so nobody waited for the absent one.

**Fix.** The raised floor is only a guess, made anew at each beat, and goes with the room that the log really takes. Subscribers still get a notice and do not wait. Nothing expires on it unless the absent keeper has no more room than that, and the copying goes on when it returns. The guess also stops at the batches that are due.

**Cost.** None measured.

**Test.** `what_an_absent_keeper_alone_holds_is_kept_though_the_others_equal_disks_are_nearly_refilled`, in `log/tests/sim/archiving.rs`. It was seen to fail without the fix.
