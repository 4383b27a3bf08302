# A subscriber got a gap for batches that were not for it

**Found by** the developer (a model) of addresses, who argued that there was no fix, as the addressees expire with the batch. A second reader (a model) saw that a running receiver has had them.

**Cause.** A receiver dropped a batch that no subscription was waiting for, and kept no note of whom it was for.

**Fix.** It remembers its last 1,024 runs of others' batches, and gives `passed` for those that expire. It forgets them at a revocation, and when a fork puts its id in doubt.

**Still open.** A receiver that was off, or has restarted, gives the gap, which is then the true answer "unknown". The log could keep each receiver's last number for good. That would clear only the end of a gap, and none that holds a batch for everyone.

**Tests.** `batches_for_others_that_expire_…`, in `crates/sim/tests/mesh/addresses.rs`. The second is an expected failure.

**Cost.** A receiver reads each bundle's records once more, and looks up addressees even with no subscriber. It takes under 0.1 MB a stream.

**It is now a condition of the promise.** On paper I tried saving the receiver's list of others' batches, which helps only for batches that it saw before a restart, and not while it was off. The second test now checks that a gap covers all that has expired, and that kept batches are told apart.
