# A relay with about 1% of a core loses sessions

**Open.** It came with [one flow control](../flow-control.md). Both tests below passed on 0.6.0.

**How it shows.** A relay with 12 receivers, and under half of the processor time that it needs, loses 5 to 11 of their sessions within 14 s. They come back by themselves.
If it has no way to a monitor, some of its links are also called `withholding`, and not `overloaded`.

**Cause.** Not found. One pass over 12 cursors can send 64 answers to each, which would take most of a second at that share, and a neighbour gives up after about as long.

**Tried.** Eight answers for each child in a pass, with a round's work ended after 50 ms. The first test then held at four shares and failed at the fifth. The second saw no link down, but still `withholding`.
`starved-receivers-of-full-flights-leave-the-feed` took 4.5 s in that build, where 3.9 are allowed, so it was not kept.

With [false lines](flow-a-starved-end-passes-for-a-slow-line.md) mended, the first test's shares happened to hold, but 5 of 20 others did not. It now begins with two of those.

**Tests.** `a_relay_that_is_seconds_behind_keeps_its_sessions_and_starts_new_ones` and `an_overloaded_relay_with_no_way_to_a_monitor_is_not_called_withholding`, as expected failures.
