# A pause reverses two masters' commands for different objects

Found by a tester (a model) of the clients, on real processes. 0.5.0 has it too.

**How it showed.** While their gateway stands still for 1 s, one master opens a breaker, and another then opens the disconnector. The RTU got the second first, 10 times of 10.

**Cause.** The gateway cannot tell which socket's bytes came first. It refuses a command that may have been overtaken only if both are for one object.

**What failed.** We made that rule cover the station. The tester's script passed, and 16 masters' bursts of 3,200 commands were all confirmed. But the disconnector still opened first, and the breaker's command was now refused, which is worse. We took it back.

**Fix.** A command is held until no socket can still have an earlier one, and then both are refused: `gateway/src/arrivals.rs`. [The options](../gateway-refuses-or-doubts.md).

**Cost.** After a pause of over 60 ms, two masters' commands for one station are all refused, where one for each object used to go.

**Test.** `test_two_masters_commands_for_one_station_are_both_refused_after_a_pause`, and the random runs in `arrivals.rs`.
