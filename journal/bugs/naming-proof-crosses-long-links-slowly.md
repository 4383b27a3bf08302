# A proof reaches a far monitor after more than 5 s

Found by a tester, on real processes.

**How it shows.** The monitor named a liar 5.6 s after its 20th lie over eight links of 150 ms, and 5.2 s after it over four of 300 ms. The receiver named it in 0.03 s.

**Cause.** A proof takes about five one-way delays for each link: an announcement, a request, the proof, and seemingly a second congestion window for its 70 KB. The lab's rule counts the first naming anywhere, so no scenario showed it.

**Test.** `a_liar_at_the_end_of_many_long_links_is_named_in_time`, in `sim/tests/mesh/convictions.rs`, was an expected failure.

**Mended.** A node that gets a new proof sends it unasked on its way to each monitor, which saves the announcement and the request. In the simulator the naming is now in time over 16 links of 150 ms,
the most tried, where 12 were too many. Others still ask, so a liar on that way only costs the old delay. Flooding it unasked would put 70 KB on every link. A monitor far enough away is still late, as it must be.
