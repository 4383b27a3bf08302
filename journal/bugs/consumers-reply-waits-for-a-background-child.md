# With `--reply`, a command's background child held up all later commands

**Found** by a tester (a model) of the clients, on real processes.

**Cause.** `subscribe` read the output to its end before it looked at the exit, and the child had the pipe.

**Fix.** The reply ends 0.2 s after the command at the latest. What the child prints later is read and dropped, so it gets no SIGPIPE.

**Test.** `cli/consumers.rs`: `a_command_that_leaves_a_child_running…`.
