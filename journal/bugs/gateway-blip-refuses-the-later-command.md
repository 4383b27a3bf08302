# After a blip in the mesh, the later of two masters' commands was refused

Found by a tester (a model) of [an earlier fix](gateway-pause-reverses-commands.md), on real processes. 0.5.0 does not have it.

**How it showed.** While a receiver stood still for 1 s, one master closed a breaker, and 600 ms later another opened it. "Open" was refused.

**Cause.** The latest that a command can have been read was reckoned from its first batch's arrival, so all of the blip counted against the order.

**Fix.** The two batches swap jobs. The first one's age shows the earliest that the command came. The second's `valid_for` shows how long ago it was read, and that batch is sent only once the first has got through. The earlier of the two bounds counts. No message changes.

**Cost.** None measured. If both of a command's batches are slow, as from a far gateway or in two blips, another master's that follows within that delay is still refused, and told so, unless [the log orders them](gateway-slow-way-refuses-the-later-command.md). Nothing at the RTU bounds a delay from below, and passing it could reverse the two.

**Test.** `test_a_later_command_follows_another_gateways_that_the_mesh_held_up_beside_it`, in `hosts/test_connectors.py`. It was seen to fail without the fix.
