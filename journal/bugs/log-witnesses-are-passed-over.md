# A number was used again, though witnesses had it on their disks

**Found by** two testers (models), of the operator's tools and of the record of requests, on real processes, in 6ccae152.

**How it showed.** After a blackout, restored keepers got a source with a new key, and the old one was revoked. Or a site was rebuilt with empty disks, and started before its lines to the relays. Each acknowledged a used number.

**Cause.** Nodes dropped a saved heartbeat under a revoked key. A source took empty keepers for a new deployment, and waited for no relay.

**Fix.** Such a heartbeat is kept apart and passed on, as one in memory is, until a writer is heard. Empty keepers wait for a relay too, unless an order names their runs or the deployment is new. It was new if the source's folder had no event log yet, and no source had been replaced.

**Tests.** `after_a_blackout_the_witnesses_disks_show_what_a_revoked_key_committed` and `keepers_whose_disks_are_all_empty_wait_for_a_relay_too`.

**Wrong guess.** At first every empty log waited, which stopped new deployments that start their relays last, as 0.5.0 allowed. So unused copies of all of a log's folders still pass for a new deployment. A backup from before format 6 does not wait either.

**Cost.** A source that restarts before its new log has begun waits for one of several relays, or for `takeover`.

## Checked by a second reader (a model)

Folders that are installed again hold the same bytes as new ones, and a site without relays gets the same messages in both cases. So both begin at number 1, or both wait. The same holds after one restart of the source, where both now wait.

Having every empty log wait is the only rule that closes it. Release 0.6.0 did without it, because scripts of 0.5.0 published to a new deployment with no relay running. The topology's age would only move the line, by a wall clock.

## The rule

Every empty log now waits for a relay, in a new deployment too, and where the stream has only one. No batch can reach anybody without a relay, so the wait costs no delivery. That deleted both exceptions, and the node's word to its lanes that it runs for the first time.

`a_site_that_is_installed_again_…` in `hosts/test_keeping.py` was the expected failure. If the relays in reach remember nothing, as when they die within 5 s of the first batch, the number is still used again: see [restored disks](../restored-disks-and-memory.md).
