# Heavy loss on a long trunk lost a few batches

**How it showed.** `scenarios/heavy-loss-on-a-long-trunk.toml` loses a quarter of all packets, in bursts, on a trunk with a round trip of 1.3 s, and then cuts it.
In a few seeds of a hundred, up to 13 batches that had room were not repaired before the cut, and expired.

**Cause.** Only what QUIC sent again was copied. Each first loss of a request or an answer still held its stream up for a round trip, and only a few were left.

**Fix.** A link with a round trip of 400 ms or more, which has lost a tenth of 120 packets, copies all that it sends for the next 16 round trips, while it is idle.

| build | seeds of 256 that lose batches |
| --- | --- |
| before, with the other fixes to links | 14 |
| copies, while the smoothed round trip shows no queue | 15 |
| copies, while a round's least sample shows none | 1 |

The first try did next to nothing: a copy that stands in for its packet comes late, which passed for a queue and stopped the copying.

**What is left.** Seed 178 still loses 6. Loss shows only a round trip after it begins, and what is sent meanwhile has no copies.

**Cost.** Such a link sends its messages two to five times over, in capacity that nothing else wants. Nothing changes on the wire.

**Test.** `a_long_link_that_loses_much_delivers_nearly_all_messages_at_the_first_try` in `crates/link`.
