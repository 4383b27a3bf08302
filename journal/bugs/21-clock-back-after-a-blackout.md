# Heartbeats were dropped after a blackout with a clock set back

**How it showed.** Source, keepers and relay restarted, the source with its wall clock an hour back. A receiver that had kept running dropped every heartbeat for that hour,
so it never learned of the last batches before a silence, and had no notice of them.

**Cause.** A heartbeat's serial starts from the wall clock. If that has gone back, neighbours hand the signer its last heartbeat, and it goes on from there. Receivers handed nothing back,
so that failed when only they remembered.

**Fix.** Receivers greet a link that comes up with the heartbeats that they hold, as all other nodes do. Relays of every release flood those to the signer. It mends keepers' serials too.

That missed an old heartbeat that reaches a receiver after its greeting, from a relay that was cut off or that replays it. So any node whose heartbeat of a signer is 2 s old answers
a lower one with it. At first it answered an equal serial too, and two relays with different heartbeats of one serial sent them back and forth without end.

**Not taken.** Ordering a source's heartbeats by epoch does nothing for keepers, which have none, and would drop a writer's whose log has gone back in time.

**Cost.** A receiver sends up to one message for each source and keeper when a link comes up, and a node one for each heartbeat that it has to drop like that.

**Tests.** `scenarios/clock-back-after-a-blackout.toml` and `scenarios/keepers-clocks-back-after-a-blackout.toml`. Both fail without the fix, and `order/tests/delivery/serials.rs` without its second part.

`a_stale_keeper_alone_starts_and_fails_nothing` now ends its second receiver too. That one had kept a true heartbeat, which rightly let a position begin, and the test is of a keeper that is alone.
