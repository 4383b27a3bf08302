# After a blackout, no node could show that a log had gone back in time

**Found by** the developers (models) of 0.5.0, who listed it as a limit.

**How it showed.** The disks of a source and its keepers were restored, and every other node had restarted or was out of reach. A number got a second content.

**Cause.** Witnesses remembered only in memory, and the source waited 3 s for them even with no link to any.

**Fix.** Relays and receivers save the furthest heartbeat that a source signed. From format 6 they pass it toward the sources as `Recalled`, which is never taken for news. A source that starts on restarted keepers claims nothing until it or one of them reaches a relay, if they have several.

A number can still get two contents if every witness that knows is out of reach while another relay is in reach, if the only relay is dead, if an operator runs `takeover` without a relay, or if every keeper's disk is empty and no relay is in reach. Those runs look like sound ones with one dead node, or like a new deployment ([the argument](../what-no-log-can-know.md)).

**Tests.** In `sim/tests/mesh/put_back.rs`: `after_a_blackout_the_disk_of_one_relay_or_receiver_…` and `keepers_that_have_all_restarted_wait_for_one_of_several_relays_or_an_order`.

**Wrong guesses.** Replaying the saved heartbeat as an ordinary one would have ended the wait for better witnesses, though the relay's disk may have been restored with the log's.

**Cost.** After a power cut, publishing waits for a relay or an order. For each busy stream, a relay replaces a small file every 5 s, and a receiver every minute.
