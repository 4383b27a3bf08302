# `subscribe` repeated or dropped commands when it stopped

## How it showed

Ctrl-C on a pipeline repeated 75 of 355 commands. At a batch that was not text, those before it were repeated at every start into
a pipe, and never written into a file. Respelling a stream's name lost its position.

## Cause

Three failures returned without saving, because the only position at hand was past batches that had not been written. The file was
keyed by spelling.

## Fix

Each event's position is noted with the output's length at its end, and is saved once the output has taken that much. Every exit
saves. What still lies in a pipe counts only at exit, and only if its reader is still there, so a reader that dies of the same
signal skips nothing that it had not read. A file that fills up is cut back to its last whole batch. Names match in any letter
case. Of two old lines for one stream, the further holds. A tester then found that only ASCII letters were folded, while the topology folds all: after
`Österreich` became `österreich`, `--from now` skipped commands. Positions, nodes, `log restart` and `apply`'s review now fold as the topology does.

At first, all that was written to a socket counted as read, and some programs give their children sockets for pipes. A Unix socket
is now paced and counted like a pipe. It shows its writer only the memory that unread bytes take, and drops them when its reader
goes, so the count is a lower bound, and is exact only when the socket is dry.

A TCP socket allows no such bound. Its far end acknowledges bytes before they are read, and need send nothing when they are. So a
reader that dies after one of ten short batches, and one that dies after nine, send the same packets, and no position is right for
both. Ten batches that nobody read were saved as read. That stays open, and two designs were built:

- 6b18111 refused `--position` before anything was written, if batches would go to any socket but a Unix stream. It skipped nothing. But
  df1fb0e's manual says that what was taken counts as written, so a program that followed it stopped working, and a substation whose command
  no longer starts after an upgrade gets no commands at all. That is worse than the bug, so it was undone.
- What the socket has taken counts as read, as in df1fb0e. Only a reader that dies with batches unread loses them. This one is kept.

A tester's non-blocking pipe ended the command within a batch when it filled, so a cut command came before its repeat. Such a write now waits for room.
Its twins wait too: the outputs of `publish` and `events`, and the input of `proof progress`. The input of `publish` was suspected, but is polled before each read.

## Cost

A stop may wait 2 s for a pipe's reader. A crash may also repeat what lay in the pipe. What a reader has taken into its own buffer
and not acted on is still beyond `subscribe`'s sight. A Unix socket's reader that leaves bytes unread gets about 0.1 s of its work again.
The `uapi` crate asks for that memory, which `rustix` cannot without `unsafe`.

## Tests

`crates/rankcast/tests/cli/stops.rs`: the tests of a batch that is not text, a reader that goes from a pipe or a socket, a file that cannot grow, spelling,
and pipes that do not block. For TCP, `the_reader_of_a_tcp_socket_resumes_after_what_it_was_sent` passes, and `and_is_given_what_it_had_not_read` is an expected failure.

## What was not enough

Saving after what the pipe has accepted repeats nothing, but skips what lay in it when its reader died.

For TCP, leaving out what is unacknowledged still skips what lay at the far end, which may be megabytes. Saving only after a clean close
skips nothing, but any reset or crash would repeat every command since the start.

## A full disk under standard error

Found by a tester, on real processes. `eprintln!` panicked at the next change of state, so no position was saved, and the next run repeated 11 commands. It is now an error like any other, since a gap or a silence
must not pass untold. A closed pipe there is still ignored. The test is `a_notice_that_cannot_be_written_is_an_error_that_leaves_the_position_true`.

**Closed.** `--position` is refused on a TCP socket, and what lies unread in a pipe no longer counts: see [consumers](../consumers.md).
