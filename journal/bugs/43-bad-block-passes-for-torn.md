# A bad block that cost synced batches was reported as a torn write

**How it showed.** With 4 KiB zeroed in the middle of its last segment, a keeper dropped all that followed, raised `disk_torn`, and still passed for whole.

**Cause.** The loader tells damage from a torn write by finding later groups' ends. It looked for them by following frames' lengths, which the bad block had destroyed.

**Fix.** After the last sound group it tries every offset for a seal, which names its own place. A seal now also says where its group begins, so one that survives is enough.

**Cost.** Up to 4 bytes in each seal, and a pass over the torn part at a start. Damage that reaches the segment's very end still looks like a torn write, and is treated like an old disk.

**Test.** `a_bad_block_before_the_last_write_is_not_taken_for_a_torn_one` in `log/tests/sim/keeping.rs`, and one with real processes in `rankcast/tests/hosts/test_disks.py`.
