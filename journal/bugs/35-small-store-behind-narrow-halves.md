# A small store behind narrow half links

**How it showed.** After an outage of 25 s, a receiver with a store of 16 MB lost 561 batches. Each of its two relays got half of
every batch over a full trunk, and held its half of all that was missing.

**Cause.** The receiver's requests waited on the full trunks, so its relays kept the live feed on for it to store. The store was
full, and evicted all of it. And the relays sent no parts, since its links had no room for them beside that feed.

**Fix.** A receiver whose store has overflowed refuses the feed, as an overloaded one does, until its lag fits in the store.
A relay sends parts to any child that refuses the feed.

| the receiver's links, Mbit/s (trunks of 11) | lost before | parts only on a link as wide as the trunk | parts on any link |
| --- | --- | --- | --- |
| 14 | 562 | 0 | 0 |
| 10 | 751 | 581 | 0 |

Parts are sent only while the way up is full, so the child's own link is then not what limits it.

**Cost.** None was seen. The messages are the same as before, and an older relay stops the feed but sends no parts.

**Test.** `scenarios/small-store-behind-narrow-halves.toml`, which was an expected failure.
