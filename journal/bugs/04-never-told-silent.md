# A subscription that started during an outage was never told `silent`

## How it showed

A substation rebooted while its relays were down. Its subscriber got no event at all, so it never failed safe.

## Cause

A subscription begins only once its receiver has heard of the stream's head, and states were reported only from then on.

## Fix

The feed, which also serves the API, takes a stream for silent if its lane has said nothing for 3 s. Both clients do the same
after 3.25 s, for older nodes and for replies that do not come.

## Cost

`silent` may now come before `begin`, as it already did when the receiver could not be reached.

## Tests

`a_subscription_that_starts_during_an_outage_is_silent`, in Rust with an embedded feed and in Python, and
`a_stream_that_cannot_begin_is_silent`.

## What was not enough

Saying `silent` at once would make every healthy start look like an outage.
