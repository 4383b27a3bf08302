# `subscribe` ignored signals on a full pipe, and `publish` stopped without an account

## How it showed

With a reader that did not read, only SIGKILL ended `subscribe`. `publish` said nothing of what it had committed after Ctrl-C or a
failure of its output.

## Cause

`subscribe` waited to write all that it held. `publish` had no signal handler, and returned at the first failed print.

## Fix

At a signal `subscribe` begins no further batch, and lengthens its pipe so that the one under way can end. A socket cannot be
lengthened, and was at first left with part of a batch, so there none is begun until the socket has room. `publish` stops
offering, waits for what is on its way, and says how many were committed. Either fails 5 s after a signal if it is still stuck,
and `publish` then says how many are in doubt.

## Cost

An interrupted `publish`, or one whose reader has gone, now exits with 1. `subscribe` writes to a pipe in runs of 4 KiB or one
batch, and gives a quick reader a pipe of 512 KiB instead of 1 MiB. A terminal, or a socket with a small buffer, that is not read may be left with part of
a batch: the command then says so, and fails.

Into `wc -c` from a stand-in receiver, on a busy machine, the median of three runs was up to 20% below df1fb0e's, for batches of 100 B,
4 KB and 48 KB, with and without `--position`.

## Tests

`a_signal_ends_it_on_a_full_pipe_with_no_batch_cut_short`, `nor_on_a_full_socket`,
`publish_says_what_it_committed_when_it_is_interrupted_or_cannot_print`
and `a_line_that_an_interrupt_cuts_short_is_not_published`.

## What was not enough

Catching the signal through the runtime alone opened a race: Ctrl-C also ends the pipe's writer, and its half-written line could
be sent before the signal was heard. A flag that the handler sets is now read before each offer.
