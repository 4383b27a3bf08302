# A repair after a boot cut off another subscriber's lines

**Found by** a tester (a model), by reading. I reproduced it on real processes.

**How it showed.** A subscriber had written a batch of several lines when its machine lost power. After the boot, another appended to the file and saved its position. The first then started, and cut all that off.

**Cause.** Such a repair goes back to a noted length, and nothing showed that another had had the file since.

**Fix.** An extended attribute names the last subscriber to join the file or keep others out. Only that one goes back to its noted length.

**Test.** `cli/shared_files.rs`: `a_repair_after_a_boot…`. I saw it fail without the fix.

**Cost.** A sync of the file when another subscriber joins it. If the other starts first, the whole lines of a torn batch stay, and so does half a frame. A file system without such attributes is as before.

**Since then,** [a position moves only on a real acknowledgement](../positions-and-now.md#a-position-moves-only-on-a-real-acknowledgement). An output file has one subscriber, so this case cannot arise. `cli/outputs.rs` tests the refusal.
