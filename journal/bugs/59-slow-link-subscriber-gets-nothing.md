# The Rust subscriber got nothing over a slow line

## How it showed

At 256 kbit/s it reconnected for ever, and its batches expired.

## Cause

HTTP/2's ping timed out after 2 s. Only whole frames count as signs of life, a frame took 6 s, and the ping's answer waited behind
it.

## Fix

The client watches the socket itself, and gives up after 3 s without a byte. Pings only keep a sound connection from being quiet.

## Cost

An idle connection is pinged once a second too.

## Tests

`batches_cross_a_line_that_takes_seconds_for_each`.

## What was not enough

By arithmetic, frames of 16 KiB would only move the limit to about 130 kbit/s.

## What had crossed the line was held back, and then lost

**How it showed.** Found by a tester, on real processes, in both clients. 40 batches of 48,000 B took 63 s at 256 kbit/s, and none was handed out until all had crossed. When the receiver restarted at 55 s,
the client dropped what it held, which had expired by then: 0 of 40.

**Cause.** Once its states are old, a client asks for newer ones and hands out nothing until the answer comes. That answer is behind the whole window.

**Fix.** A line counts as slow once an earlier reply comes a second after the asking, and until a reply takes less than that. A reader that has been told `silent` on every stream then gets its batches without the answer.
The tester's case now gives 31 to 35 of 40, and a gap for those that had not crossed.

**Cost.** Word that a clock has stood still is behind the window too. A batch that is on such a line while the client's machine stops looks younger by that stop. By reading, so can one that its receiver sent just after a stop of its own.
The Rust client hands out about one batch a millisecond in this way. What comes before the line counts as slow and the reader is told `silent`, 4 s or two replies, is still asked for again if the call is lost.

**What was not enough.** At first, in e47c9cd, such batches lost their ages. A tester showed that this turned late into lost, with no fault at all: of 20 batches at 512 kbit/s, `subscribe --max-age 10m` left out 16, and Python's `is_fresh(600)` refused all.
Judging the line by its last reply alone: an answer that was itself too old ended the slowness, and the client held batches back again.
A window that follows the line's speed would keep the answer near, and needs a change of the API.

**Tests.** `a_batch_that_has_crossed_a_slow_line_does_not_wait_for_those_behind_it`, for each client. Python's `test_so_it_is_for_what_was_on_a_slow_line` is the expected failure for a stop of the client's clock. A stop of 1.5 s makes an age 0.8 to 1.0 s too low, as it did before this fix.
