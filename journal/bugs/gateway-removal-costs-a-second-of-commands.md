# Deleting a receiver costs other stations a second of commands

Found by a tester (a model) of the clients, on real processes. On 0.5.0 it lasted for good.

**How it showed.** A master commanded two stations while one's receiver was deleted. About 24 commands for the other were refused, and one or two left in doubt. No answer was untrue.

**Cause.** A batch for a deleted receiver ends the gateway's one publisher, with its queue. The gateway hears of the deletion up to a second later.

**Fix.** The gateway keeps its requests until they have numbers. When a publisher ends, it asks whether the first failed batch's receiver is gone, and offers the rest again through a new one. See [the outbox](../gateway-outbox.md).

**Test.** `test_a_stations_removal_costs_no_other_station_the_commands_of_that_moment`.
