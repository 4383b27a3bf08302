# A retry is acknowledged for a batch under a revoked key

Found by a tester, on real processes. **It is open.**

**How it shows.** A writer dies with flights that keepers have stored, and its key is revoked before the next writer starts. That one commits the flights, and tells the publishers who retry that they are committed.
No receiver takes them: 7 to 27 batches, in 8 runs of 9, under formats 3 and 4. Subscribers get a notice, and publishers none.

**Cause.** A writer knows its log by receipts, which do not say who signed.

| option | why not |
| --- | --- |
| leave those flights out of the new epoch | A keeper that has not answered may have had their mark, and served them. Their numbers would get two contents. |
| send the retry again, under a new number | For the same reason, a subscriber may have the batch already, and would get a command twice. |
| answer `unknown` | The publisher retries for ever, and its later requests wait. |
| a new outcome, that it is committed and may reach nobody | It tells the truth and saves no batch. Every client would have to learn it. |

None was built. The first two give a wrong answer, and the others still lose the batch.

**Meanwhile.** Take over, or start the source under its new key, and let subscribers catch up before you revoke.

**Test.** `nor_is_a_retry_acknowledged_for_what_a_dead_source_left_under_that_key`, an expected failure in `sim/tests/mesh/revoking.rs`.

**Mended in 0.5.0.** The next writer signs such a batch anew. See [revocation](../revocation.md).
