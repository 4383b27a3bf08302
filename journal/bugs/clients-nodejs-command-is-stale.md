# A Node.js parent's fresh command is stale

Found by a tester (a model) of [the fixes to ages](mesh-stale-command-looks-fresh.md), on real processes. It is open, and a regression: 0.5.0 took what lay in a socket for fresh.

**How it shows.** A long-running parent starts `publish --valid-for`, and writes to its input at once. The command is committed as stale.

**Cause.** Node.js gives a child sockets, which have no times. What lies in one counts from its peer's start.

**What failed.** Linux gives a socket's inode no times, and numbers inodes in batches for each processor, so neither dates it.
3660500f counted from the child's start if the parent had given it a socket each way, and had closed its own copy. That cured Node.js. But a tester (a model) of that fix had a parent retry with a producer's socket, and a command of 5 s came as fresh.
Both parents leave the same state, and a stale command that runs is the worse fault, so I undid it.

`publish` now warns when a wait before its start makes a batch stale. `cat | rankcast publish` avoids it.

**Test.** `bytes_that_were_just_put_in_a_new_socket_are_fresh` is an expected failure.
