# Over a long line a consumer never saved its position

**Found** by a tester (a model) of the clients, on real processes. At a round trip of 1.4 s, each start ran the same command.

**Cause.** The connection for acknowledgements was opened at the first event, and its three round trips counted against the 4 s of a flush.

**Fix.** It is opened at the start, and a flush does not count the time to connect.

**Test.** `test_a_consumer_saves_and_finds_its_position_across_two_satellite_hops`.
