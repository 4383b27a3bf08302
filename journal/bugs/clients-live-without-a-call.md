# A subscriber stayed `live` with no call, and so with no lease

## How it showed

Found by a tester, on real processes. A Python program timed `next` out with SIGALRM, and its receiver was paused. The stream was
still `live` after 5.6 to 6.0 s, where 3.5 s is promised.

## Cause

The leases belong to a call. A subscriber that lost its call dropped that first, which waits for a thread, and marked its streams
silent afterwards. A signal's exception in between left them `live` until the next call had failed too.

Reading showed two twins. The call was given up within an `except`, where a second signal could cut that short, with an event
taken and lost. And in Rust as in Python, a refusal dropped the call and left the states, for a caller that read on.
A cancelled `next` in Rust is no twin: nothing is awaited between losing a call and the notices.

The waits for threads hid another bug. With an alarm every 5 ms and a busy thread beside it, a subscriber had not connected after 6 s:
each try was interrupted while it waited for its threads to start, and was given up.

## Fix

Streams are marked silent before their call is dropped, also after a refusal. An exception only sets a flag, which the next poll
acts on, and which stays set until the call is gone. A poll waits for no thread: the call's own thread connects, and starts the one that closes.

## Cost

After a refusal, a caller that reads on gets `silent` before the refusal comes again. Python has one more idle thread for each call.

## Tests

`test_a_subscriber_that_is_losing_its_call_is_not_left_live` in `clients/python/tests/test_interrupts.py` raises at each call in turn,
and `test_a_subscriber_connects_though_every_wait_is_interrupted` at each wait.
`a_subscriber_that_reads_on_after_a_refusal_is_not_left_live` is in `crates/rankcast/tests/cli/outages.rs`.
