# A publisher that returned ended its replacement

## How it showed

A failed center's program woke after a takeover, and reconnected at the standby. That ended the program that had replaced it. It
then found the numbering moved, and ended too.

## Cause

A source could not tell a reconnection from a program's first call, and each ended the call before it.

## Fix

A reconnecting client sets `returns_after`: the highest request that it has seen committed. It yields to another program's first
call, and to a reconnected one that has seen as much. A call that is let in still ends the old one before its numbering is read.

## Cost

`Open` has a new optional field. The fix needs both a new source and a new returning client. If the replacement has sent nothing
yet and both must reconnect, the first to do so keeps the id, and the other gets an error.

## Tests

`a_publisher_that_returns_leaves_its_replacement_alone`, in Rust and Python.

## What was not enough

Checking the numbering first would not do: the replacement may have sent nothing yet, or no more than the old program had offered.
