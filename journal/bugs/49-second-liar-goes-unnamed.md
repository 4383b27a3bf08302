# A second liar goes unnamed while plans cannot avoid the first

**Open.**

**How it shows.** Two liars' ranks sum to t, and only the first is named: at 2,000 batches a second over two hops of 70 ms, on long links, when the second lies briefly, when it drops auditors' requests, or when the shortest way round it is down.

**Cause, by reading.** Convicting it takes the packets that its parents really sent. They hold those for 1 s or 48 MB, routes to them ignore dead links, and suspects take turns.

**Tried.** A hold of 4 s named it on long links, and broke two audit tests.

**Weighed, and not built.** Holding the full rate for a long round trip takes about 190 MB a stream, which breaks the bound on memory. Holding only some flights for longer works only if auditors know which, and then so does the liar.

**Tests.** `scenarios/failing/second-liar-at-the-full-rate.toml`, `second-liar-on-long-links.toml` and `second-liar-between-turns.toml`, and two in the simulator's `known_bugs.rs`.
