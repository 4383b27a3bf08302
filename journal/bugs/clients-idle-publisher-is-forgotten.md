# An idle publisher fails after many other runs and a takeover

**Open.** Found by a tester (a model) of the clients, on real processes. 0.5.0 has it too.

**How it showed.** After 1,100 runs of `publish` and a takeover, an idle gateway refused its next command. An idle `publish` ended with "unknown". Neither batch was sent.

**Cause.** The publisher stays at the former writer, and offers there. So the batch is in doubt, and the log has forgotten the id that could settle it.

**Left to try.** A former writer could end idle calls, so that publishers move before they offer. No fix was tried.

**Test.** `test_an_idle_gateways_next_command_passes_after_many_other_publishers_and_a_takeover`, an expected failure.
