# Batches that operators expired were delivered

**Found by** a tester (a model) of the operator's tools. A subscriber that was stalled during `log expire` got all 1,000 batches, with no gap. After the stolen key's runbook, a consumer ran 17 of a thief's 20 commands.

**Cause.** Only keepers and the writer read `expire_before`. A receiver delivers what it holds even after its expiry, which is right for a batch that grew old, and wrong for one that was cancelled.

**Fix.** A receiver delivers nothing below `expire_before` from the moment that it has the version, and tells each subscription, so that clients drop what they have read ahead. The gap waits for the log's signed head.
Later versions and merges carry the order on unless a file lowers it. At first only receivers remembered it, and a tester (a model) paused one through two versions. One that the log refuses, as it lies beyond the end, only holds batches back until it is withdrawn. That is why the store is not cleared.
An order from beyond a fork counts once the log has carried it out.

**Tests.** In `crates/sim/tests/mesh/revoking.rs`: `batches_that_operators_expire_reach_no_stalled_reader_from_its_receivers_store`, and the one after it.

**Cost.** A subscriber below the mark waits for a head, about a second, or for as long as the log is out of reach.
