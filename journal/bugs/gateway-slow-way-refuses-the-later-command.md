# On a slow way to the RTU, the later of two masters' commands was refused

Found by a tester (a model) of [an earlier fix](gateway-blip-refuses-the-later-command.md), on real processes. 0.5.0 does not have it.

**How it showed.** With 300 ms of steady delay before the RTU's gateway, one master closed a breaker, and 200 ms later another opened it. "Open" was refused, five times in five.

**Cause.** Both commands were dated by the RTU's gateway's clock. There the latest that one was read is late by the way down, and the earliest that the other came is early by the way up.

**Fix.** The log's order needs no clock. If a command's first batch is committed within 60 ms of its coming, no command before it in that log came over 60 ms later. The master's gateway measures that, and says so in the second batch, `iec104_commit_in_log_order`.

**What I did not choose.** Comparing the two ages, whose errors mostly cancel. They do not when the receiver's bound tightens between the two, and that could reverse them.

**Cost.** A new message. It goes only to a gateway whose ticket shows that it knows it, so gateways of 0.5.0 work at either end. The ticket's name of its process has 32 bits, for 64.

**What stays.** Two streams share no order, and a command that is slow to reach the log has no place in it. Those are still refused within about a round trip of another master's command for their object, and told so.

**Test.** `test_a_later_command_follows_another_gateways_over_a_slow_way_to_the_rtu`, in `hosts/test_connectors.py`. It was seen to fail without the fix.
