# A proof reaches a far monitor after more than 5 s

Found by a tester, on real processes. **It is open, and no fix was tried.**

**How it shows.** The monitor named a liar 5.6 s after its 20th lie over eight links of 150 ms, and 5.2 s after it over four of 300 ms. The receiver named it in 0.03 s.

**Cause.** A proof takes about five one-way delays for each link: an announcement, a request, the proof, and seemingly a second congestion window for its 70 KB. The lab's rule counts the first naming anywhere, so no scenario showed it.

**Test.** `a_liar_at_the_end_of_many_long_links_is_named_in_time`, in `sim/tests/mesh/convictions.rs`, is an expected failure.
