# A paused gateway reverses two masters' commands

Found by a tester (a model) of the clients and connectors, on real processes. 0.5.0 has it too.

**How it showed.** While their gateway stood still for 1 s, one master closed a breaker, and another then opened it. It often ended closed, with both confirmed. Two paused gateways did the same.

**Cause.** Sockets were read in any order. Between gateways, [my rule](gateway-second-gateway-reverses-commands.md) compared only the earliest that each command could have come.

**Fix.** One rule at both gateways, in `precedence.rs`: a command follows another master's only if it came after that was read. A batch's `valid_for` now shows how long ago that was, so no message changes.

**What failed.** I first took that from the batch's age. A tester (a model) of the fix showed that a far gateway's ages are too high for that.

**What I did not choose.** The kernel's receive times: TCP merges segments, and gives a read only the last one's.

**Cost.** Of two such commands one is refused, and it may be the later. A tester (a model) of the second fix saw that after a receiver's pause too, which is [mended](gateway-blip-refuses-the-later-command.md). Commands within 60 ms of each other, or for different objects of a station, may still change places in a pause.

**Test.** `test_commands_that_came_while_their_gateways_were_paused_are_not_reversed` and `test_an_earlier_command_does_not_follow_a_far_gateways_later_one`, in `hosts/test_connectors.py`.
