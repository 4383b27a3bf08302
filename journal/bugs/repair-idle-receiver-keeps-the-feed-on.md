# A receiver with no subscriber keeps the live feed on a narrow trunk

Found by a tester, on real processes. **Open:** no fix has been tried.

**How it shows.** A trunk has 5 Mbit/s, which is not declared, and a queue of 2 s. The stream is 47 batches of 8,000 B a second: 3 Mbit/s of payload, and about 10 as a live feed. Two receivers are beyond it, and one has a subscriber.
After a cut of 10 s that one gets almost nothing, and 229 to 680 of 2,850 batches expire, with notices. It shows with the kernel's `tbf` too, so the tester's shaper is not the cause.

**Cause.** A receiver judges that it is behind by what its foremost subscription lacks (`Merge::update` in `crates/order/src/receiver/feed.rs`). One with no subscription lacks nothing, and
a relay gives up its feed only when all its children have. So the feed stays on. Frames of up to 19 Mbit/s fill the queue, and messages yield to it: for seconds at a time, they get under 30 KB/s of the trunk's 625.

The sender does pause a feed that drowns its link. With a queue of 0.2 s that happened every few seconds, and repairs then filled the trunk. With one of 2 s they seldom did. Why was not traced.

| the same, but | expired, in one run each |
| --- | --- |
| both receivers have a subscriber | none |
| the idle receiver is left out | none |
| `capacity_mbit = 5` is declared | none |
| the queue is 0.2 s | none |
| the trunk has 0.1 ms of delay, and not 20 | 584 |

**Test.** `crates/rankcast/tests/hosts/test_trunks.py`, since the simulator's queues hold only 50 ms. It lost 46 to 213 batches in 4 runs of 4, and passed when the idle receiver had a subscriber.
With only 60 s of load it passed in 2 runs of 4.
