# A publisher that failed over sent a command on another stream

**How it showed.** Found by a tester, on real processes. North's standby was moved to a new stream, south, under a running `publish s1 --standby s2`. When s1 restarted, the publisher opened at s2,
and its first command was committed and delivered on south.

**Cause.** A publisher named no stream when it opened, so any source took it.

**Fix,** in both clients. Before its first opening a publisher asks the source for its stream, with `Describe`, and names that in every opening. Sources of every release answer the one, and check the other.
After a refusal, a publisher that has opened before asks again. If that source has left the stream, it tries the next.
One that starts while its source is down can only go by the standby, so `publish --stream` and Python's `stream` name it, as Rust's builder could already.

**Cost.** One more round trip at the start. A publisher no longer follows a rename: its batches fail after `give_up_after`, and it must be started again.

**Not done.** Following a rename. To a client it looks like a move, and to a source like a deletion whose source is given to a new stream. The new log also knows nothing of the old one's requests,
so a batch in doubt could be sent on both.

**Tests.** `a_publisher_passes_over_a_source_of_another_stream`, in `rankcast/tests/cli/outages.rs` and Python's `test_outages.py`.
