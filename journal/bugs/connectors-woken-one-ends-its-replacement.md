# A connector that woke to a new stream ended its replacement

Found by a tester (a model) of the gateway's fixes, on real processes. It was a regression from our fix for streams that connectors never read.

**How it showed.** An RTU's gateway froze and was replaced, and a stream was added meanwhile. On waking it took its name back. The new gateway exited, and five commands operated the old RTU.

**Cause.** It answered any failure by subscribing anew, if the streams changed within 2 s. `file receive` did the same.

**Fix.** Both first check that they still hold the name.

**Test.** `test_a_connector_that_wakes_to_a_new_stream_leaves_its_name_to_its_replacement`, seen to fail without the fix.
