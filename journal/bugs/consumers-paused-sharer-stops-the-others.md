# A subscriber that was paused at a shared file could stop the others

**Found by** a tester (a model), by reading. I reproduced it on real processes.

**How it showed.** One was paused just after another had left half a line. The rest wrote nothing until it woke.

**Cause.** It kept its turn for the 0.2 s in which a half line must stay unchanged. Others wait for a turn that may be about to cut the file.

**Fix.** It gives the turn up for that time, and looks again afterwards.

**Test.** `cli/shared_files.rs`: `a_subscriber_that_is_paused_while…`. I saw it fail without the fix.

**What stays.** A pause within the few system calls before the cut still stops the others. If they went on, the cut would take their lines.

**Since then,** [a position moves only on a real acknowledgement](../positions-and-now.md#a-position-moves-only-on-a-real-acknowledgement). An output file has one subscriber, so this case cannot arise. `cli/outputs.rs` tests the refusal.
