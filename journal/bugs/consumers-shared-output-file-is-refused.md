# Two subscribers with positions could not append to one file

**Found by** a tester (a model) of the consumers. Release 0.4.0 allowed it.

**Cause.** After a crash, a subscriber cuts its file back, which could delete another's lines. So each took its file alone.

**A failed attempt,** in de2b98d9. Only half a line need ever be cut while each batch is one line. Such subscribers shared the lock, wrote in turns, and cut off half a line that another had left.
A tester (a model) killed one in a write, and then started the other. That could not tell the half line from another program's text, so it joined its batch to it, for good. One that was paused in its turn also stalled the other.
A false command is worse than a refusal, so I undid it.

**Fix.** They write in turns again. An extended attribute marks the file until its last subscriber has ended well, so any that starts knows that half a line is a crash's. A turn that lasts 1 s is passed over, as no process is paused within a write.

**Test.** `cli/shared_files.rs`, whose first test was the expected failure.

**Cost.** Four more system calls for each write, and a sync of the file at the first start. Another program's unfinished line is now cut off during a run too, after 0.2 s. Other formats, batches of several lines, and file systems without such attributes still need a file each.
A line can still be joined to a half, if one subscriber is paused just before its write, and another is killed within one just before it wakes.

**Since then,** [a position moves only on a real acknowledgement](../positions-and-now.md#a-position-moves-only-on-a-real-acknowledgement). An output file has one subscriber, so this case cannot arise. `cli/outputs.rs` tests the refusal.
