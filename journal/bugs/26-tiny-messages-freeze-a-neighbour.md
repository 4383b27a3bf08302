# Tiny messages froze a neighbour

**How it showed.** A neighbour with a valid key sent zeros on a stream, each four an empty message, and held the first packet back.
When that came, a relay stood still for 8 s, took 1.6 GB and lost its other links.

**Cause.** What waited behind a gap was bounded in bytes, but all of it was parsed and handled at once when the gap filled: 18 million messages of 88 B each.
With no gap, one round's read of 4 MiB could still hold a million.

**Fix.** A link gives at most 256 messages or 8 MiB in a round. The rest stays unparsed where early pieces already waited, and its streams take turns.
The bound is in the link, so the runtime, the simulator and `doctor` all have it.

Acknowledgements then no longer wait for the handling, so an honest neighbour could fill the 80 MiB at which a session ends. Past 64 MiB its packets are therefore dropped,
and it slows down. QUIC's own flow control could not do that, as the streams must be emptied before quinn holds a thousand pieces.
Dropping whole messages would have been simpler, but an honest gap can free many thousands.

**Cost.** No format changes. More than 256 messages at once take more rounds. Those that still wait when a session ends are lost with it, like those in flight.
A neighbour that floods can still keep worker 0 busy, but only in turn with the others.

**Tests.** In `crates/link`: `a_flood_of_tiny_messages_is_handed_over_a_little_at_a_time_and_none_is_lost` got 50,000 in one round before the fix.
`a_gap_that_fills_frees_one_round_of_work` has the first case. `an_end_that_takes_messages_more_slowly_than_they_come…` guards the session of an honest neighbour.
