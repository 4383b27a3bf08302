# Two subscribers with positions could not append to one file

**Found by** a tester (a model) of the consumers. Release 0.4.0 allowed it.

**Cause.** After a crash, a subscriber cuts its file back, which could delete another's lines. So each took its file alone.

**A failed attempt,** in de2b98d9. Only half a line need ever be cut while each batch is one line. Such subscribers shared the lock, wrote in turns, and cut off half a line that another had left.
A tester (a model) killed one in a write, and then started the other. That could not tell the half line from another program's text, so it joined its batch to it, for good. One that was paused in its turn also stalled the other.
A false command is worse than a refusal, so I undid it.

**Test.** The expected failure is `cli/consumer_limits.rs`: `two_subscribers_with_positions_append_to_one_file`.
