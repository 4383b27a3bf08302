# A cancelled command swallows the next one's termination

Found by a tester (a model) of the connectors' fixes, on real processes. My own fix in a076702d had caused it.

**How it showed.** The termination of a command that followed an equal, cancelled one never came.

**Cause.** Terminations were held until each equal command had one, and a command need not get any.

**Fix.** A termination goes to the latest confirmed command whose contents it repeats.

**Cost.** Of two equal commands that run at once, each may get the other's termination.

**Test.** `a_command_that_is_never_terminated_keeps_no_termination_from_the_next`.
