# A damaged keeper that could not write made the log forget a request

**Found by** a tester (a model) who checks a record of requests, on real processes. It came with af190967.

**How it showed.** One keeper started read-only with a bad byte in its last segment, one lagged, and the sound one was 5 s late. With no order, a committed command was sent twice. If the bad byte was in the latest charter, the stream halted for good.

**Cause.** A keeper that could not write went on after its salvage as soon as it heard a majority. That base lacks the damaged flights' requests, and the lagging keeper copied it.

**Fix.** Only an order makes a keeper salvage. Until then its reports say how far it could, and a new era waits for that as for what a keeper knows to be committed.

**Tests.** `a_damaged_keeper_that_cannot_write_makes_the_log_forget_no_request_…` failed without the fix. `an_era_waits_for_the_salvage_…` holds what the early salvage was for.

**What the fix broke,** as another tester (a model) found. An era opened at the damage if its writer did not hear that keeper, or was of 0.5.0. So keepers tell each other too, and hold their promises back until they have copied it. `an_era_waits_for_the_salvage_of_a_survivor_that_only_its_peers_hear` failed without that.

**Cost.** One more field in a damaged keeper's reports, and a byte in gossip. Its era may open one attempt later, about a second.
