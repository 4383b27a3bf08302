# A Node.js parent's fresh command is stale

Found by a tester (a model) of [the fixes to ages](mesh-stale-command-looks-fresh.md), on real processes. It was a regression: 0.5.0 took what lay in a socket for fresh.

**How it shows.** A long-running parent starts `publish --valid-for`, and writes to its input at once. The command is committed as stale.

**Cause.** Node.js gives a child sockets, which have no times. What lies in one counts from its peer's start.

**What failed.** Linux gives a socket's inode no times, and numbers inodes in batches for each processor, so neither dates it.
3660500f counted from the child's start if the parent had given it a socket each way, and had closed its own copy. That cured Node.js. But a tester (a model) of that fix had a parent retry with a producer's socket, and a command of 5 s came as fresh.
Both parents leave the same state, and a stale command that runs is the worse fault, so I undid it.

**What stands.** Only the caller knows which of the two it is. So `publish --fresh-input` lets it say so, and the warning names that flag when a wait before the start makes a batch stale. The default stays on the safe side, as [a condition of the promise](../../docs/promises.md#fresh).

**Tests.** `bytes_that_were_just_put_in_a_new_socket_are_fresh_only_on_the_callers_word`, and `a_command_that_lay_in_a_socket_is_fresh_only_if_its_caller_says_so` on real processes.
