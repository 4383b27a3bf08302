# Revoking the writer's key held every later batch up for the retention time

Found by a tester, on real processes.

**How it showed.** One version gave the writer a new key and revoked the old one, under load. A subscriber that lacked one batch under the old key then got nothing for 46 s at a `retention_s` of 45,
and for 72 s at 70, although the source went on acknowledging under the new key. That was 2 of 4 runs with no fault, and every run with a reader 1 s behind. `log restart` did not end it.

**Cause.** Keepers withhold a flight that no longer verifies, and only the clock moved the expiry mark. So nobody signed a notice for it.

**Fix.** While the topology revokes any key, a keeper that counts reads its oldest unexpired flight, once for each epoch and version (`keeper/revoked.rs`). If a revoked key signed it, the keeper moves its own mark past that epoch.
The writer takes the mark from keepers' reports. It needs no memory of the old key, so it works after a restart or a takeover. No message or file changes.

| option | why not |
| --- | --- |
| sign those flights again | A thief may have written them. |
| expire whatever fails to verify | A keeper with an old topology would expire the new key's flights. |
| act when a read for a repair fails | Earlier epochs of the same key are not read, and would pass for sound batches that must keep their time. |
| expire all before the last such flight | After a takeover, sound batches lie before it, and subscribers are owed those. |

**Cost.** One read for each epoch and version, in a deployment that has ever revoked a key. Such a loss is told as an expiry, and sooner than `retention_s`. A receiver still delivers what it holds.

**What is left.** Where sound batches lie before the revoked ones, later batches wait until those expire, which is `retention_s` after the takeover. A notice for a range in the middle would need a new kind of void, in the ledger and in heads.
A tester showed that this also loses sound batches. Those that were acknowledged within about 2 s of the earlier ones expire with them, and a subscription that is not its receiver's foremost has fetched few of them: 245 on real processes,
and 178 of 296 in `nor_do_they_expire_with_those_that_they_waited_behind`. No fix has been tried. The writer would have to learn where the revoked flights end, and stop the log's clock there.
Below format 4 a topology does not say which keys are revoked, so nothing changes there. All are expected failures.

**Tests.** `sim/tests/mesh/revoking.rs`.
