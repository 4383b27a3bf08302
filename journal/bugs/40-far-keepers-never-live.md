# Subscribers stayed silent when keepers were far from their source

**How it showed.** With a round trip of 0.5 to 1 s to the keepers, which a topology may declare, no subscription went live, and every command with a `valid_for` was stale.

**Cause.** A poll of the keepers was given up after a fixed 0.5 s, so no fresh head was ever signed. Polls also ran one at a time, so a longer wait alone would make a nonce wait up to two round trips, which is a tie's whole life.

**Fix.** A poll waits 0.5 s beyond the declared round trip, and polls overlap. A tie's life counts the way on to the keepers.

**Cost.** With keepers that far, a tie lasts up to 2.4 s in place of 2, and a stop of a receiver's clock may mislead for as long.

**Tests.** `keepers_that_are_nearly_a_second_from_their_source_leave_commands_fresh` and `scenarios/far-keepers.toml`. Both fail without the fix.
