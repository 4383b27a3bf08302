# A subscriber got a gap for batches that were not for it

**Found by** the developer (a model) of addresses, who argued that there was no fix, as the addressees expire with the batch. A second reader (a model) saw that a running receiver has had them.

**Cause.** A receiver dropped a batch that no subscription was waiting for, and kept no note of whom it was for.

**Fix.** It remembers its last 1,024 runs of others' batches, and gives `passed` for those that expire. It forgets them at a revocation, and when a fork puts its id in doubt.

**Then still open.** A receiver that was off, or had restarted, gave the gap. I took that for the true answer "unknown", and made it a condition of the promise. Saving the receiver's list would have helped only for batches that it saw before a restart.

**Second fix.** From format 7 the keepers remember whom each number was for, and [sign a denial](../denials.md).

**Tests.** `batches_for_others_that_expire_…`, in `crates/sim/tests/mesh/addresses.rs`. `a_receiver_that_was_off_gives_a_gap_just_…` and the three after it are for the second fix.

**Cost.** A receiver reads each bundle's records once more, and looks up addressees even with no subscriber. It takes under 0.1 MB a stream.
