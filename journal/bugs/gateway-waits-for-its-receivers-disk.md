# An RTU's gateway carried no command while its receiver could not save

**Found by** a tester (a model) of the clients. Release 0.5.0 passes.

**How it showed.** The receiver's disk was full or read-only, and the gateway was new, or a stream was added. Every command was refused.

**Cause.** A new consumer begins at `now` only once that place is saved, or its next start could skip batches.

**Fix.** The gateway's consumer is exempt. A command from before its start is of no use to it, and its tickets rule out repeats.

**Test.** `cli/consumers.rs`: `the_gateways_consumer_begins_at_now…`. I saw it fail without the fix.

**What stays.** Any other consumer from `now` that starts with a new stream waits for the disk in all its streams, and says why. `cli/consumer_limits.rs` has that as an expected failure.
