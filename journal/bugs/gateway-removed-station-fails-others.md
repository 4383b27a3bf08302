# A removed station costs other stations their commands

Found by a tester (a model) of the clients and connectors, on real processes of 0.5.0.

**How it showed.** Each command for a station whose receiver had left the topology made others be refused, or left in doubt.

**Cause.** The source refuses such a batch, which ends the publisher that all stations share. Names were checked only at the start.

**Fix.** They are checked at each new topology, and a command for one that is gone is refused without a batch.

**Cost.** A call for each receiver at each version. In the second that the gateway takes to hear of one, a command for that station still fails those just behind it, with true answers or none.

**Test.** `test_a_removed_stations_commands_cost_no_other_station_its_own` in `hosts/test_connectors.py`.
