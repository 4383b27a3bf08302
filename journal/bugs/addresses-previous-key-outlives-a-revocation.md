# A stolen folder's second key still vouched for batches

**Found by** a tester (a model) of the operator's tools, in reading the runbook for a stolen key.

**Cause.** A source's folder holds `node.key.previous` too, and the topology lets a former key vouch for batches until it is revoked. The runbook revoked only the present one.

**Fix.** Revoking a source's key revokes the one before it. Their stored batches are signed anew, as for any revocation.

A revocation leaves committed batches to be delivered, so `apply` [refuses it](../revoking-in-a-script.md) without `--deliver-revoked` or `log expire`.

**Tests.** `revoking_a_sources_key_revokes_the_one_that_lay_beside_it` in `crates/topology/tests/lineage.rs`, and `crates/rankcast/tests/cli/revoking.rs`.

**Cost.** `verify` needs an earlier topology from `history/` for a header under that key.
