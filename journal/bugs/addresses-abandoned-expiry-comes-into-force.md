# An `expire_before` that was signed by mistake came into force with the next change

**Found by** a tester (a model) of the operator's tools, on real processes. 0.5.0 does not have it.

**How it showed.** The operator took the line out again, and applied another change. Batches of seconds ago expired.

**Cause.** A version inherits `expire_before` from the last one signed. The check for corrected slips did not compare it.

**Fix.** `apply` refuses an expiry that neither the file, the version in force nor a merge has. A raised `format` is inherited in the same way, and shuts older releases out, so it is checked too. An inherited `failover` shows in the list of changes, and can be undone.

**Cost.** Through a node that lags, an expiry that is in force elsewhere looks the same, and is refused too if the file has lost its line. A tester (a model) of the fix met that. The refusal now gives the line to write, and is an expected failure. A record of what was applied from the folder would tell the two apart, and has not been tried.

**Test.** `an_expiry_or_a_format_that_was_signed_and_taken_out_again_does_not_come_into_force`, in `cli/slips.rs`. It was seen to fail without the fix.
