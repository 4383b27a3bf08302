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
the program hung at exit. A subscriber's calls are now made on their own thread.

Python's own `Thread.start` could still turn the exception into a `RuntimeError`, and a `Client`'s calls and a publisher's first were made
on the caller's thread. Now the main thread enters neither gRPC nor `Thread.start`: it hands them to another, which one built-in call starts.
Raising inside `threading` and `concurrent.futures` showed two twins. An interrupted `result` or `done` left the receipt's lock held, so
the publisher could never settle it. An interrupted wait in `send` or `close` raised `RuntimeError`. Both now use a condition whose lock is taken
in C. A handler that called `close` within `send` waited for its own thread, and now gets an error.

A tester's generator with a `with Subscriber`, still open at exit, hung for ever on Python 3.11. Python closes it after it has stopped all
other threads, and `close` waited for a new one to start. A publisher's `close` waited for stopped ones. By then `close` now touches no thread or lock,
and whatever needs a thread raises: a publisher with unsettled batches raises `Unknown`. Python 3.12 starts no thread even for `atexit`, so there
a `Client`'s calls and `close` are made on the main thread.

`queue.SimpleQueue` was tried for the waits. On Python 3.11.7, with a signal every 3 ms, a `get` with a timeout never returned.

## Cost

A batch whose `send` was interrupted may still be sent: `last_request` tells.
A `Client`'s call that was interrupted goes on until its timeout, or `close`. Each from the main thread starts two short-lived threads:
`describe` went from 0.2 to 0.5 ms to 8 ms, on a host with six times as many runnable threads as cores. `send` starts none.
The condition relies on private names of `RLock` and `Future`. `concurrent.futures.wait` still takes receipts' locks in Python.
One more thread for each publisher. A callback may run a moment after `result` has returned.

## Tests

`clients/python/tests/test_hangs.py`, and `test_interrupts.py`, which raises at each call in turn, in the libraries too.
In a trial, 8,933 real signals at random times left no thread behind and no batch unsettled.

The client is now a binding, whose waits are in Python, and most of this is gone: see `../python-binding.md`.
