# Python hung at exit, in a callback and in a forked child, and ended an iteration in silence

## How it showed

A program that raised with a subscriber open never exited. A receipt's callback that waited for another receipt hung the
publisher. A forked child's `send` was never answered. After any exception had passed through a subscriber, `for` over it ended at
once.

## Cause

The subscriber was a generator, which an exception finishes, and whose cleanup waited for threads that Python had stopped.
Callbacks ran on the thread that reads outcomes. A child inherits none of the threads.

## Fix

The subscriber keeps its state in objects, and leaves its connection alone at exit. Callbacks run on a thread of their own, and
`close` waits for them. A publisher, receipt, subscriber or client raises when used in a process that did not make it.

## Cost

One more thread for each publisher. A callback may run a moment after `result` has returned.

## Tests

`clients/python/tests/test_hangs.py`.
