# One relay's nonces silenced other receivers

**How it showed.** A relay on nobody's path asked for fresh heads within its quota, with low nonces. Receivers elsewhere went `silent`, 1,851 of 2,200 batches were stale, and `now` never began.

**Cause.** An honest relay passed on all that its neighbours asked, which could be more than the next one takes of a single link. That one cannot tell the askers apart. It served the lowest nonces
first and refused the overflow, so honest ones never got through. Order of arrival alone only makes the loss random.

**Fix.** A node has a window for its neighbours' nonces: 64, and one for each receiver in each second that a nonce may take. That is less than the next node holds for it. A link with less
than an equal share never waits for the others, and each link's nonces go in order of arrival. So a flood waits, and overflows, at the link where it enters.

**Two faults of the first version.** The window allowed a nonce a second by the declared delays. With 600 receivers behind a trunk that added 650 ms, honest nonces filled it, and receivers went silent.
It now allows twice the measured round trip, up to a request's life. And a window of 964 took 0.2 s to pass at 5,000 a second, so behind six floods 23 of 60 batches were stale. The quota now grows with the
mesh, so a window passes in about 50 ms, and those ages are at most 0.35 s.

**Not taken.** A window of three for each receiver at all times triples the wait behind a flood. Letting a link pass at an honest rate without a window lets enough such links overflow the next node.

**Cost.** A flood costs the nodes on its way more work on a mesh of over 250 nodes. Where several floods meet, honest nonces on the same links wait a round trip for each: about 0.3 s behind four on a trunk of 40 ms. Ages there are that much too high.
A relay of an earlier release still passes a flood on.

**Found beside it.** `a_relay_that_withholds_nonces_makes_nothing_stale_behind_it` failed after this change, and a change of seed made it fail before it too: 4 of 24 seeds, both ways.
When a withholder's suspension ended, a nonce could wait out a full timeout at three nodes in a row, and the tie lapsed. A link that has lately failed now gets a tenth of the leeway
(a1bf2e9), which left 0 of 100. The first guess, that the new window was full, was wrong.

**Tests.** `order/tests/delivery/nonce_flood.rs`, with low, short-lived and cancelled nonces. Each test fails without its part of the fix.
