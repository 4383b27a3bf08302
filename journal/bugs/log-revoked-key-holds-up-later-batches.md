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

## Sound batches expired with those that they waited behind

Found by a tester, on real processes.

**How it showed.** Where sound batches lie before the revoked ones, as after a takeover, later batches wait until those expire. Those that were acknowledged within about 2 s of the earlier ones expired with them,
and a subscription that is not its receiver's foremost had fetched few of them: 166 and 245 on real processes, and 178 of 296 in `nor_do_they_expire_with_those_that_they_waited_behind`.

**Fix.** A keeper now reads one flight of every unexpired epoch. Its reports say where the first run of withheld flights ends, if a sound one follows. The writer's mark stops at that number, and stays for 30 s and a sixteenth of `retention_s`.
That is the hold that a retry gets, so the next writer inherits it, and restarts do not renew it. To keep batches longer is safe whatever the reason that a flight fails to verify. So it also works below format 4.

**A hole,** found by another tester. Below format 4, keepers read only once they had withheld a flight from a repair. A relay that still held the flight answered for them, and 5 to 20 of 20 sound batches expired in 6 runs of 6.
The tests had restarted the relay. Below format 4, keepers now read under every version but the first.

| option | why not |
| --- | --- |
| fetch far ahead for a subscription that waits | The backlog may not fit in the store, and requests for a long revoked run fill the window. |
| pause at the end of each withheld epoch | A source that restarted often would add 30 s for each run. |
| report a run that no sound flight follows | A keeper that lacks the newest key would report a new end at every commit, and nothing would expire. |

**Cost.** Each such run keeps the log about 33 s longer, once, and a subscriber waits that much longer behind a second run. Three runs halted publishing for 29 s, on disks of just the size that the manual asks for: `the_pauses_after_many_such_runs_fit_in_the_room_that_the_manual_asks_for` is the expected failure.
A report ends with a number meanwhile, which earlier releases ignore. Below format 4, a keeper reads one flight for each epoch and version.

**What is left.** Later batches still wait, until `retention_s` after the takeover, or below format 4 after the last revoked batch. A notice for a range in the middle would need a new kind of void, in the ledger and in heads. Both are expected failures.
By reading, there is no pause if the mark passes the run while full keepers run the clock, or within a few beats of a restart of the writer and all keepers together.

**Tests.** `sim/tests/mesh/revoking.rs`.

**Two things that 01b3b26 broke,** found by a tester on real processes. The second is open, as undoing it would bring back a loss that takes only a revocation below format 4.

- Keepers looked for revoked flights below format 4, or if the topology listed a key. So they stopped if the format was raised without listing it, against the upgrade's steps. After a restart of the log's nodes, 5 of 20 sound batches then expired.
  They now look again once they have withheld a flight, as before 01b3b26, which leaves the case that a relay answers for it. The test is `nor_when_the_format_is_raised_and_does_not_list_that_key`.
- One keeper's word pauses expiry, and across a fork it may only lack a new key. Four takeovers then halted publishing for 28.5 s, on disks of about the advised size.
  The expected failure is `a_keeper_that_lacks_a_key_across_a_fork_pauses_nothing`. Waiting for a majority's word was not tried.

**Mended in 0.5.0.** Nothing is withheld any more, so expiry no longer pauses. See [revocation](../revocation.md).
