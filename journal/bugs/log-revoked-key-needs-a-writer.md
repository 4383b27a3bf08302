# Batches under a revoked key waited for a source

**Found by** a tester (a model), on real processes. Release 0.5.0 has it too.

**How it shows.** A source's key is revoked, and later all sources are down. Keepers serve nothing under the old key and raise `flight_unverifiable`. A subscriber that lacks such a batch gets no later one either, until a source runs.

**Cause.** The writer signed such a flight anew for each read, and no keeper stored that signature.

**Fix.** After a revocation each keeper reads through its log as a repair would, resting three quarters of the time, and saves the headers that the writer returns (`keeper/gathering.rs`). A repair reads that file while no source writes. No message changed. The pass skips the rest of an epoch once one of its flights verifies, so a start in a deployment that once revoked a key costs one read for each epoch.

| option | why not |
| --- | --- |
| all new signatures in memory | Ten minutes at 2,000 flights a second would take about 100 MB, and `keep_s` may be a day. |
| copies of whole flights under the new header | It doubles the log on the disk. |
| one signature over the log's history | Receivers would have to verify a chain of hashes, in a new message. |

**Cost.** One read of the flights under that key, and their headers once more on the disk, outside `keep_mb`. The writer signs each once for each keeper. We did not measure the pass at the full rate.

**What is left.** A source must have written since the revocation, for long enough. Nobody else can sign, and a keeper's word alone must not make a command. Nothing expires meanwhile.

**Tests.** `batches_under_a_key_that_was_revoked_while_a_source_ran_…` was the expected failure. `so_are_due_batches_after_a_second_revocation_…` adds due batches, a new disk and expiry. The nemesis used to leave revocations out of its runs with due batches. A new kind of run has them, and passed 90 seeds.
