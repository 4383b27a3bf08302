# A pause reverses two masters' commands for different objects

**Open.** Found by a tester (a model) of the clients, on real processes. 0.5.0 has it too.

**How it showed.** While their gateway stands still for 1 s, one master opens a breaker, and another then opens the disconnector. The RTU got the second first, 10 times of 10.

**Cause.** The gateway cannot tell which socket's bytes came first. It refuses a command that may have been overtaken only if both are for one object.

**What failed.** We made that rule cover the station. The tester's script passed, and 16 masters' bursts of 3,200 commands were all confirmed. But the disconnector still opened first, and the breaker's command was now refused, which is worse. We took it back.

**Left to try.** Refuse both, or order them by the kernel's times of arrival.

**Test.** `test_two_masters_commands_for_one_station_keep_their_order_through_a_pause`, an expected failure.
