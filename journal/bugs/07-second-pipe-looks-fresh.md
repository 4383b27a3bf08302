# A command that waited in a second input pipe looked fresh

## How it showed

`publish <(slow) <(echo open)` sent the second command 6 s after it was written, with an age of milliseconds.

## Cause

A pipe was opened in its turn, and all that it held counted as written then.

## Fix

Every input that is not a regular file is opened at the start, without waiting for a writer, and watched from then on. What it
already holds counts from the start of the command.

## Cost

A descriptor and a thread for each pipe. The writer of a named pipe no longer waits in `open` for its turn.

## Tests

`a_command_ages_in_a_pipe_that_waits_for_its_turn`.

## What was not enough

Counting every later pipe from the start of the command would make fresh commands stale.

## A pipe that outlives the command

Found by a tester, on real processes. `publish` gave up in an outage, and a loop started it again on the same pipe. A command that had lain there for 17 s arrived with an age of 14 ms.

What an unnamed pipe holds at the start now counts from the earlier of its two times. On the kernel tested they never change, so that is when it was made. Older kernels give its last read, which is too late only for
bytes that an earlier reader left behind when it was pushed back. The cost is that a fresh command which is written just as `publish` restarts looks as old as the pipe.
Those times are on the wall clock, as another tester showed. One that lies ahead now counts as the machine's start, but a smaller step back still takes that much off.
The tests are `so_do_those_that_lay_there_at_the_start` and its neighbours, in `input.rs`. That step, and a socket, are expected failures there.

A named pipe's times were measured too, and not used:

| time | why not |
| --- | --- |
| its last write | It hides all but the last command. And on an overlay file system it never changes, so that every command in a container would be stale. |
| its last read | In `while :; do rankcast publish < fifo; done` the bytes come just before the start, and the last read may be days old. |

That loop and a pipe that a supervisor holds open look the same from inside. The expected failure is `and_those_that_lay_in_a_named_pipe`.

A tester found the same for a line that waits in a terminal: 6 s old, and shown as 1 s. No fix was tried, as its times are those of its latest use. The expected failure is `and_those_that_lay_in_a_terminal`.

## Closed

What a terminal holds now counts from its opening, and what a named pipe holds from its last write, where the file system notes one. The rest [cannot be known](../stream-clock.md#what-stays).
