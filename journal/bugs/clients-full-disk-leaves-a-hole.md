# `subscribe` left zeros in its output after a full disk

Found by a tester, on real processes. It came with the fix that takes half a batch back ([bug 3](03-subscribe-repeats-and-drops.md)).

**How it showed.** `until rankcast subscribe --position at; do sleep 1; done > log` on a disk that filled had 489 to 1,664 zeros before a command, in 3 of 3 runs. `>>` had none.

**Cause.** The half batch was cut off the file, but the file's offset stayed beyond its end, and the next run inherited that.

**Fix.** It seeks to the new end. That costs nothing.

**Test.** `test_a_run_that_inherits_its_output_after_a_full_disk_leaves_no_hole`, which fails on 7f91cfb.
