# A source that was moved said "not sent" of a delivered batch

**How it showed.** Found by a tester, on real processes. A batch was committed on north at source-1, which was then given to south. There Python's `Client.outcome` raised `NotSent`.

**Cause.** A question that names no stream is answered from the log of the one that the source sends now. Python could name none, and Rust need not.

**Fix.** Python's `outcome` and `last_request` take a `stream`. A source that the topology lists among another stream's former keys answers a question that names none with "unknown", where it said "not sent".

**Options.** The argument alone leaves existing programs with the wrong answer, and requiring it breaks them. `last_request` has no "unknown", and refusing it would break the new stream's programs, so with no name it still speaks of the present stream.

**Cost.** At a source that was moved, only a question that names the stream gets "not sent". The record of the move ends when the source's key of that time is revoked, or its former stream is deleted. Only the name helps then.

**Test.** `test_a_source_that_was_moved_does_not_deny_what_it_sent_on_its_former_stream`.

**Mended for good, as format 5 records the move.** See [publishers](../publishers.md).
