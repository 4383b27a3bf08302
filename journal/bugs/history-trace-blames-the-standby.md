# The history puts a revoked source's batches down to the standby

Found by a tester (a model) of the connectors, on real processes of 0.5.0.

**How it showed.** `trace` named the standby for a batch that the thief's source had committed.

**Cause.** A keeper has the writer sign such a flight anew before it serves it, and the record took that signer.

**Fix.** The keeper hands on the signer that its disk has.

**Cost.** None. Records that are already wrong stay so.

**Test.** `test_the_history_names_a_revoked_source_for_what_it_committed` in `hosts/test_connectors.py`.
