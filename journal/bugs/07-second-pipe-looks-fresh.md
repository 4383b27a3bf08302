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
