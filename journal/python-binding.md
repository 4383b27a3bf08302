# The Python client is a binding

## The problem

The Rust and Python clients each held about 2,000 lines of the same logic: retries, probes, leases, clocks. Every fix was made twice, and
they had drifted. Python's could not open a call over a round trip of 1.5 s: it set gRPC's time to connect to 3 s, and that covers TLS and
HTTP/2's settings together. It moved 7,000 to 10,000 full batches a second, and six streams need 12,000.

What made Python's client hard was not the logic, but signals, forks and exit (`bugs/58-python-hangs.md`). A binding can make those worse.

## Who waits

| option | verdict |
| --- | --- |
| `block_on` with the GIL released, and `check_signals` every 50 ms | The usual way. Not built. Before 3.14, Python ends a daemon thread that takes the GIL at exit with `pthread_exit`, which would unwind through Rust's frames. Handlers would run inside Rust, with its locks held |
| A task for each object, with channels to Python | Not built. An event would age in the channel, and a state go stale there, so the subscriber's rules would be written again. Cancelling a `send` would race with it |
| Python polls the future, and sleeps on a pipe | Chosen |

A native call returns an iterator. Each step polls the future once, on the caller's thread, with the GIL held. It gives the result, or a pipe
that the waker writes to. `_waiting.wait` sleeps in `select.poll`. One tokio thread serves the sockets, and touches no Python object.
So Rust never blocks, never releases the GIL and never runs Python code, and each hard case becomes the ordinary one:

- **Ctrl-C** interrupts `poll`. The exception pops the iterator off Python's stack, which drops the future. Rust's `next` and `send` were already
  cancel safe. The iterator must not be a local variable, or a traceback would keep it, and the subscriber's lock with it.
- **No event is lost to a handler.** Python runs one only at a call or a jump back. Events are made in Rust, by `object.__new__` and
  `object.__setattr__`, and from `for` to `return` there is neither. The old client kept each event, aged it, and dropped its call after any interruption.
- **Exit.** A daemon thread stops in Python's own code. The exception is a finalizer that the collector runs during one of the binding's allocations.
- **Fork.** A child starts a runtime of its own, found through a chain of `OnceLock`s, so it takes no lock of the parent's. What it inherits is
  leaked: the epoll set is shared, so a drop would unregister the parent's sockets.

`send` holds nothing while the window is full, and tries again after each outcome. Waiting in the semaphore's queue would deadlock a handler that
sends, with a window of 1. That needed the Rust client to free a slot before it gives the outcome.

A receipt is still a `concurrent.futures.Future`, so one Python thread settles receipts, and another runs callbacks.

## Where the two differed

| | Rust had | Python had | now |
| --- | --- | --- | --- |
| `DEADLINE_EXCEEDED` | final | retried | retried. Only a proxy sends it, and a retry is safe |
| `UNIMPLEMENTED` | explained for one call | explained for all | all |
| PEM files | read once | read at each connection | `Tls::from_files` reads them each time, and waits out a half-done renewal. The command still reads once, as its key may come through a pipe |
| a quiet line | counted bytes | waited for a ping's answer | bytes |
| a subscriber's window | 2 MiB | 4 MiB | 2 MiB |
| a stream's name with `/` in a position | parsed | refused | parsed |

## `Now`

Both connected at the first read, so a program that subscribed, published and then read missed its own batch. `Subscriber::begin` reads only
beginnings, moves the cursors past them, and keeps them as notices. Python's constructor calls it. Two simpler ways are wrong. Keeping whatever
`next_notice` gives would replay an old `live`. Only opening the call loses the start if that call breaks before the first read.
It waits 3 s at most, so that a substation can start during an outage. That is less than a call takes to open over two satellite hops: there the stream
is reported silent first, and `Now` is fixed at the first read.

## Speed

Batches a second, by `benches/interfaces/client.py` against the stand-in, with both on 4 cores of a host with a load of about 70 on 32.
Each is the range of three runs, alternating.

| | 100 B | 4 KB | 48 KB |
| --- | --- | --- | --- |
| subscribe, before | 40,500 to 47,300 | 30,400 to 36,400 | 7,300 to 10,300 |
| subscribe, binding | 130,000 to 189,000 | 100,000 to 127,000 | 21,500 to 31,600 |
| publish, before | 18,500 to 22,900 | 13,500 to 17,600 | 5,000 to 5,500 |
| publish, binding | 66,700 to 103,000 | 55,900 to 62,700 | 18,400 to 40,400 |
| publish, binding, in runs of 100,000 | 73,700 to 87,200 | 61,900 to 77,200 | 22,100 to 25,800 |
| the same, with a cheaper receipt | 94,400 to 122,000 | 80,700 to 86,800 | 19,000 to 31,800 |

The widest gap to Rust was in publishing small batches, where Rust passes 900,000. `Future.__init__` made a `threading.Condition` that was at once replaced.
Setting its fields directly took a receipt from 1.3 to 2.2 µs down to 0.3 to 0.7. That relies on their private names, which a test compares with `Future`'s.
The rest of that gap is left: a real source takes 25,000 a second.

## Building

`PYO3_NO_PYTHON` and the stable ABI mean that no build needs an interpreter. The crate is in the workspace, so a new kind of event fails `cargo check` until it is bound.
`build-in-place` copies the library from the tests' own build. Maturin resolves features for one crate, so it would build the dependencies again.
The Debian package holds the built library and a small `pyproject.toml`, so `pip install /usr/share/rankcast/python` works as before, with no compiler.

## Wrong guesses

- Warnings wait in a queue for Python to log. At first a call would not poll while any waited. A reader that was always interrupted before it logged them never connected,
  which a ported test found. Now each warning costs one step.
- The first satellite test added TCP's handshake to TLS's, as a proxy that answers the handshake itself would. At 1.5 s a trip, that is 3 s without a byte, and the Rust client
  gave up too. Behind such a proxy the limit is a round trip of 1.5 s, and otherwise, by the timers, about 2 s. The test's line does not delay TCP's handshake.
- Receipts first kept the old client's lock, whose `with` runs no Python code. On Python 3.14 the test that interrupts `result` at each point hung. Most likely the lock was left held, as 3.14 makes `__enter__` an ordinary call.
  `result`, `exception`, `done` and `add_done_callback` now take no lock, which also lets a handler call `close`. `concurrent.futures.wait` still takes it.
- rustix reads clocks straight from the vDSO, where no test can fake them. The client now reads them through libc, and `tests/skew.c` stops or slews them.

## Tests that changed

| test | was | is |
| --- | --- | --- |
| `test_clocks.py` | patched `time.clock_gettime_ns` | the same assertions, under `skew.c` |
| reconnecting behind its own offers; a forgotten id; a receiver that tells nothing | patched private classes | the same, through a line that cuts or doctors replies. The last waits for two real rounds of refusal |
| losing its call while interrupted | injected three exceptions | a cut and a bad reply. An interruption no longer ends the call, so a new test has a lease end though every read is interrupted |
| no call is left behind | counted threads | counts sockets and pipes too. The count of a private list of receivers is gone |
| a handler closes within `send` | had to raise `Refused` | must work at every point, and so must a `send` |
