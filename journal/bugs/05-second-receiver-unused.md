# A subscriber never left a receiver that was cut off

## How it showed

A gateway was shut out of the mesh but still answered. Its subscribers stayed there, silent, and commands that their second
receiver had expired.

## Cause

Clients moved on only when a call failed.

## Fix

A stream that is silent moves to the next receiver once this one has said for 5 s that it has nothing of it. If all of a call's
streams are silent, the call moves. Otherwise that stream gets a call of its own, and the node is told to drop it from the old
one. A receiver that refuses such a visit is passed over.

## Cost

A subscriber with several receivers reconnects every 5 s or so for each stream whose source is dead. A stream that has gone its
own way keeps its own connection and window. Leaving a cut-off receiver takes about 9 s, and 5 s more for each other that is cut
off. `SubscribeRequest` has a new field, which older nodes ignore: they go on sending a stream that was left, and the client drops
it.

## Tests

`a_subscriber_leaves_a_receiver_that_is_cut_off` in Rust and Python,
`one_stream_moves_to_another_receiver_and_the_other_is_not_disturbed`, Python's `test_a_dead_source_does_not_disturb_another_stream` and
`a_fallback_that_refuses_does_not_end_a_subscriber_whose_source_is_away`.

## What was not enough

These were weighed and not built. Moving the whole call makes healthy streams flap for as long as one source is dead. A call for
each stream from the start multiplies connections and windows for everybody. Five seconds on the client's own clock would abandon
a slow line before its first batch has crossed, so the time is that of the node's replies.
