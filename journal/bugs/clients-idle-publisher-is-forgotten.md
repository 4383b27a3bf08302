# An idle publisher fails after many other runs and a takeover

**Found by** a tester (a model) of the clients, on real processes. 0.5.0 has it too.

**How it showed.** After 1,100 runs of `publish` and a takeover, an idle gateway refused its next command. An idle `publish` ended with "unknown". Neither batch was sent.

**Cause.** The publisher stays at the former writer, and offers there. So the batch is in doubt, and the log has forgotten the id that could settle it.

**Fix.** The publisher already keeps a call at each source that tells it of a takeover, but it looked at that news only after it had offered. It now looks first, and moves with nothing in doubt.

The first idea was that a former writer should end idle calls. That does nothing if the former writer is frozen or cut off, which is the usual cause of a takeover. It would also send a replaced program to the new writer at once, [where it may race its replacement](clients-idle-publisher-ends-its-replacement.md). A plain gRPC client needs neither: a former writer that runs tells it "not sent", which leaves no doubt.

**What stays.** A batch that is offered during the takeover itself is truly in doubt. If the log has also forgotten its temporary id, it ends as "unknown". A lasting id avoids that.

**Test.** `an_idle_publisher_that_the_log_has_forgotten_goes_on_after_a_takeover`, with a former writer that runs and one that is frozen.
