# A second `log expire` with a lower number took the first order back

**Found by** a tester (a model) of the operator's tools, in the code. A receiver that was cut off through both would have delivered the cancelled batches that it held.

**Cause.** The command wrote its number over the one in force. **Fix.** It keeps the higher, unless that lies beyond the log's end.

**Test.** `a_revoked_sources_batches_are_delivered_until_operators_expire_them`, in `crates/rankcast/tests/cli/revoking.rs`. The fix costs nothing.
