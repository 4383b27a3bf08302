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
case. Of two old lines for one stream, the further holds.

## Cost

A stop may wait 2 s for a pipe's reader. A crash may also repeat what lay in the pipe. What a reader has taken into its own buffer
and not acted on is still beyond `subscribe`'s sight.

## Tests

`crates/rankcast/tests/cli/stops.rs`: the tests of a batch that is not text, a reader that goes, a file that cannot grow, and
spelling.

## What was not enough

Saving after what the pipe has accepted repeats nothing, but skips what lay in it when its reader died.
