# Adding a stream lost the answers to open commands

Found by a tester (a model) of the clients, on real processes. It was a regression from our fix for streams that connectors never read.

**How it showed.** An operator added an unrelated stream. Four breakers operated with no confirmation, and 16 commands lost their terminations.

**Cause.** The RTU's gateway made a new subscriber, and only the subscriber that returned a batch can answer it.

**Fix.** It adds the stream to the subscriber that it has. It subscribes anew only if a name comes back or is respelt, or none of its streams is left.

**What failed.** Our first fix, 88c43bbb, kept the subscriber through removals too. A tester (a model) of these fixes broke it in three ways. A respelt stream was read twice, an old gateway took its name back from its replacement, and deleting the first stream ended the gateway.

Our second, 60d3e2a5, subscribed anew after any removal, and the next tester lost answers to a renaming. Our third, e3872293, exited if it woke to another stream in place of its only one, as the last tester found.

**Cost.** When a name comes back or is respelt, open commands still end in doubt.

**Test.** `test_a_stream_that_is_added_or_renamed_costs_no_open_command_its_answer`, seen to fail without the fix, and `test_a_gateway_reads_a_respelt_stream_once…`, seen to fail with the first.
