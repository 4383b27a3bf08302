# Adding a stream lost the answers to open commands

Found by a tester (a model) of the clients, on real processes. It was a regression from our fix for streams that connectors never read.

**How it showed.** An operator added an unrelated stream. Four breakers operated with no confirmation, and 16 commands lost their terminations.

**Cause.** The RTU's gateway made a new subscriber, and only the subscriber that returned a batch can answer it.

**Fix.** It adds the stream to the subscriber that it has. It subscribes anew only if the subscription fails after a stream has gone, or a name comes back.

**Cost.** None seen. In those two cases open commands still end in doubt.

**Test.** `test_a_stream_that_is_added_costs_no_open_command_its_answer`, seen to fail without the fix.
