# An RTU's answer from before its gateway's restart passes for an equal command's

Found by a tester (a model) of the connectors' fixes, on real processes.

**How it showed.** The RTU's gateway is killed with "close" unanswered. The master repeats it. The RTU refuses the first and carries out the second, and the master is told of a refusal.

**Cause.** That gateway has no disk, so its successor knew of no earlier command.

**Fix.** Half of a ticket now names the process that gave it out. The master's gateway remembers unanswered commands, and withholds the answer to an equal one that another process has carried: `gateway/src/orphans.rs`. No message changes.

**Cost.** For 60 s after a restart has left a command in doubt, an equal one operates and gets no answer, as after a lost connection. A ticket has 64 random bits of its own, for 128.

**What stays.** If both gateways restart, or the repeat comes through another master's gateway, no gateway knows of the first command. The log does, so [a fix is left to try](connectors-what-stays-open.md).

**Test.** `test_an_answer_from_before_its_gateways_restart_passes_for_no_equal_commands`, in `hosts/test_connectors.py`. With both restarts it is an expected failure.
