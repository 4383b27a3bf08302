# Two subscribers with positions could not append to one file

**Found by** a tester (a model) of the consumers. Release 0.4.0 allowed it.

**Cause.** After a crash, a subscriber cuts its file back, which could delete another's lines. So each took its file alone.

**Fix.** Only half a line need ever be cut while each batch is one line. Such subscribers share the lock, write in turns, and cut off half a line that another has left. Any other still takes the file alone.

**Test.** `cli/outputs.rs`: `two_subscribers_append_lines…` and `a_file_is_not_shared…`.

**What is left.** Batches of several lines, `raw` and `framed` cannot share a file, as nothing in it shows whose bytes a power cut has left unfinished.

**Cost.** The second subscriber starts 0.4 s later. One that is paused within a write holds up the other.
