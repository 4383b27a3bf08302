# Batches under a revoked key wait for a source

**Open, with no fix tried.** Found by a tester (a model), on real processes. Release 0.5.0 has it too.

**How it shows.** A source's key is revoked, and later all sources are down. Keepers serve nothing under the old key and raise `flight_unverifiable`. A subscriber that lacks such a batch gets no later one either, until a source runs.

**Cause.** The writer signs such a flight anew for each read, and no keeper stores that signature. A fix would have it sign them all after the revocation, and have keepers save the headers.

**Why it is left.** Keepers would have to read their whole logs after a revocation, and keep a signature for each flight in a new kind of file. That came too late to be tried by a tester before the release. No batch is lost by the wait, as nothing ages while no source runs.

**Test.** `batches_under_a_key_that_was_revoked_while_a_source_ran_…` is an expected failure.
