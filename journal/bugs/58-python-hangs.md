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

That left holes where a signal's handler raises, as Ctrl-C does. An exception after a cursor had moved lost that event, so a
subscriber that was read again skipped a batch in silence. One inside `threading`'s Event or Condition left a lock held, and the
subscriber hung. One inside `send` left a batch queued and never offered, so `close` waited for ever. Now an event is kept, and goes
on ageing, until it is handed out. The subscriber waits on bare locks, and an interrupted `send` makes the publisher reconnect.

One while connecting could drop a receiver from the list, leave a call that `close` did not end, or leave gRPC's call half made, so that
the program hung at exit. A subscriber's calls are now made on their own thread. Python's own `Thread.start` may still turn the
exception into a `RuntimeError`, and a `Client`'s calls and a publisher's first are made on the caller's thread.

`queue.SimpleQueue` was tried for the waits. On Python 3.11.7, with a signal every 3 ms, a `get` with a timeout never returned.

## Cost

A batch whose `send` was interrupted may still be sent: `last_request` tells.
One more thread for each publisher. A callback may run a moment after `result` has returned.

## Tests

`clients/python/tests/test_hangs.py`, and `test_interrupts.py`, which raises at each call in turn.
