# A gateway that has lost everything takes itself for the first

Found by a tester (a model) of [the gateway's notes](../gateway-refuses-or-doubts.md), on real processes. The manual named the case, but not that 0.6.0 had answered it rightly.

**How it shows.** An RTU's gateway and its receiver are replaced together, as in a fresh container with no disk, while a command is unanswered. The master repeats the command. The RTU refuses the first and carries out the second, and the master is told of a refusal.

**Cause.** With no notes, and a receiver that does not know its name, the gateway looks like a new installation's. It then doubts nothing, unless its machine has just booted. In 0.6.0 the master's gateway remembered the unanswered command, and that had been removed in favour of the notes.

**Mended in part.** The master's gateway remembers again (`orphans.rs`, as in 0.6.0). The two mechanisms are both needed, as each fails where the other's machine is left. This also lets gateways be upgraded in either order.

**Still open.** The answer is wrong if the master's gateway has restarted too, or the repeat comes through another. It was in 0.6.0 as well. That is no limit of what can be known, since these rules would each close it:

| rule | why it was not built |
| --- | --- |
| Doubt for a minute at every start without notes. | Every new installation would confirm nothing for its first minute, and the manual's example would no longer work. |
| Doubt at such a start only while the receiver is under a minute old, and the stream has had a batch in the last minute. | It spares an idle demonstration, but not one whose master connects first and interrogates. |
| Read the log's last minute, and doubt if it holds a command for this receiver, or has expired. | It is exact, and the one to try next. It must run beside fresh commands, and fetches a busy stream's whole minute over what may be a narrow line. |

**Test.** `test_an_answer_from_before_its_gateways_restart_passes_for_no_equal_commands`, in `hosts/test_connectors.py`. The case that loses the disk and the notes failed without the fix. The case that also restarts the master's gateway is an expected failure.
