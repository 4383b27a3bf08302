# A consumer ran saved commands again because a receiver answered slowly

**Found** by a tester (a model) of the clients, on real processes. With the fallback paused for 1.5 s, or 0.4 s away, all 20 commands ran again with no notice.

**Cause.** A start waited only 1 s after the first answer, and counted missing answers only if it found no position at all.

**Fix.** A start waits for each receiver until it answers or counts as lost. Past a lost one, the beginning is marked `may_repeat`, with a warning. At first that was a new kind of event. That crashed a checker's consumer, which acknowledges every event that it does not know.

**The same mistake elsewhere.** A run's first acknowledgement stood even if it was lower. So a run that had started past a dead receiver set that one back when it returned, and the next start repeated batches in silence. A library's acknowledgements now only raise a position.

**Test.** In `cli/holders.rs`: `a_starting_consumer_waits…` and `a_consumer_that_starts_past_a_dead_receiver…`. In Python: `test_a_consumer_saves_and_finds_its_position_across_two_satellite_hops`.

**Cost.** A start takes as long as its slowest receiver, and 3 s beside one that is paused or cut off.
