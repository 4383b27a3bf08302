# An RTU's answer from before its gateway's restart passes for an equal command's

Found by a tester (a model) of the connectors' fixes, on real processes.

**How it showed.** The RTU's gateway is killed with "close" unanswered. The master repeats it. The RTU refuses the first and carries out the second, and the master is told of a refusal.

**Cause.** That gateway kept nothing, so its successor knew of no earlier command.

**First fix, in 0.6.0.** Half of a ticket named the process that gave it out, and the master's gateway withheld the answer to a command whose unanswered equal another process had carried. That failed if both gateways restarted, or the repeat came through another master's gateway.

**Fix.** The RTU's gateway keeps notes for its successor, and one without them doubts every answer for a minute. [The options and the price](../gateway-refuses-or-doubts.md). The first fix stays beside it, for [a gateway that cannot know of its loss](gateway-takes-itself-for-the-first.md).

**Test.** `test_an_answer_from_before_its_gateways_restart_passes_for_no_equal_commands`, in `hosts/test_connectors.py`, and `gateway/src/tickets/random.rs`.
