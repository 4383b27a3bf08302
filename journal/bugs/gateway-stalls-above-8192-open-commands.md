# The gateway stalls above 8,192 open commands

Found by a tester (a model) of the clients and connectors, on real processes of 0.5.0.

**How it showed.** With an RTU that sends no terminations, confirmations slowed from 0.2 to 3 s at half of the stated limit, and some commands were refused.

**Cause.** All waits shared one call, of which a source reads 8,192 at a time.

**Fix.** Waits for terminations have a call of their own.

**Cost.** One more connection. Above 8,192, a termination may wait 2 s.

**Test.** `test_commands_that_await_terminations_hold_up_no_new_one`.
