# A request with other addressees was called committed

**Found by** the developer (a model) of addresses, who left it open. A tester (a model) then showed it over gRPC: request 1 for receiver-2, and again for receiver-1, were both `committed`. Another `valid_for` passed too.

**Cause.** The log knew a request only by its bytes.

**Fix.** Each receipt also has a digest of `valid_for` and of the names as given, so a true repeat passes even after its group has changed. The signed addressees carry the names' digest, so keepers work it out as the writer does.
Mixing it into the fingerprint would have been shorter. But `--resume` chains fingerprints, and clients send it only payloads. It now compares the last request's addressees too. Comparing `valid_for` there as well refused jobs that 0.5.0 resumed rightly, which the test of stored folders caught.

**Test.** `a_repeat_is_committed_only_with_the_same_names_at_any_writer`, in `crates/sim/tests/mesh/addresses.rs`.

**Cost.** Up to 8 B a batch at keepers and at the writer. Checkpoints and promises list the digests last, where 0.5.0 does not look. A request that only a checkpoint of 0.5.0 records is still compared by its bytes alone.

**Partly undone.** Comparing `valid_for` [refused true retries](clients-retry-is-told-not-sent.md), so only the addressees are compared now.
