# A Node.js parent's fresh command is stale

Found by a tester (a model) of [the fixes to ages](mesh-stale-command-looks-fresh.md), on real processes. It was a regression: 0.5.0 took what lay in a socket for fresh.

**How it showed.** A long-running parent starts `publish --valid-for`, and writes to its input at once. The command is committed as stale, and `publish` says nothing.

**Cause.** Node.js gives a child sockets, which have no times. What lay in one counted from its peer's start.

**Fix.** If the peer has given its child a socket each way, and no longer holds the child's end of the input, the bytes count from that child's start. In any other case `publish` warns when a wait before its start makes a batch stale.

**What failed.** Linux gives a socket's inode no times, and numbers inodes in batches for each processor, so neither dates it.

**Cost.** This is evidence, and no proof: a parent that makes both sockets, writes, waits and only then starts the child leaves the same state, and its command looks fresh, as in 0.5.0.
A parent that gives only the input a socket still makes a fresh command stale, as do the earlier lines in an old named pipe. `bytes_that_were_just_put_in_a_new_socket_are_fresh` stays an expected failure.

**Test.** `a_command_in_a_socket_is_fresh_only_if_that_was_made_for_this_child`, in `cli/pipes.rs`.
