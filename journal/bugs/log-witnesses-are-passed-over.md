# A number was used again, though witnesses had it on their disks

**Found by** two testers (models), of the operator's tools and of the record of requests, on real processes, in 6ccae152.

**How it showed.** After a blackout, restored keepers got a source with a new key, and the old one was revoked. Or a site was rebuilt with empty disks, and started before its lines to the relays. Each acknowledged a used number.

**Cause.** Nodes dropped a saved heartbeat under a revoked key. A source took empty keepers for a new deployment, and waited for no relay.

**Fix.** Such a heartbeat is kept apart and passed on, as one in memory is, until a writer is heard. Empty keepers wait for a relay too, unless an order names their runs.

**Tests.** `after_a_blackout_the_witnesses_disks_show_what_a_revoked_key_committed` and `keepers_whose_disks_are_all_empty_wait_for_a_relay_too`.

**Cost.** A new deployment whose log has several relays takes no batch until one of them is up, or an operator runs `takeover`.
