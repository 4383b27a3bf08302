# A receiver with no subscriber keeps the live feed on a narrow trunk

Found by a tester, on real processes.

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

**Fix.** A receiver with no subscription that has missed 3 s of the stream says that it is behind, fetches nothing, and tries the feed again after one to two minutes. The wall clock sets the
moment, so that receivers behind one trunk try together. A relay whose children are all away had the same effect. It now says so, and its parent still feeds it, but no longer counts it as wanting the feed.
A child that has not appeared since the relay started counts as away too.

In the simulator, with three receivers beyond the trunk, a queue of 2 s, and 150 s after the cut:

| the other two receivers | expired before, in each seed | after |
| --- | --- | --- |
| have no subscriber | 2,970 to 3,452 | 0 |
| have none, and nobody reads a second stream | 3,611 to 4,181 | 0 |
| are dead, one of them behind a further relay | 2,761 to 3,231. With only the rest, 2,523 to 3,878 | 0 |
| have subscribers that read, that stall, or that begin at `now` after the cut | 0 | not run |

**A hole in the fix.** Any subscription ended the rest. So a health check that read one batch every 2 or 3 s put the feed back each time, and the neighbour lost 224 to 996. Repair now serves a subscription for its first 3 s.

**What is left.** A neighbour that restarts every 9 s has no rest to remember. Beside one, two seeds of three lost 55 and 237. `so_does_one_that_keeps_restarting` shows that, as an expected failure. Readers that keep coming for just over 3 s should do the same, which was not run.

**Tried for that, and not kept.** A relay counted a receiver that it had lost twice within 60 s as away, until that said anything about its feed or 60 s had passed. It is a dozen lines in `carry/src/switch.rs`.
In three runs of that test, with restarts every 6, 6 and 9 s, the neighbour lost none, where it had lost 1,638, 1,500 and 193. But the restarted receiver does not know that it goes unfed. Its honest uplink was reported
as withholding 9 or 10 times in each run, against once at most, though the trunk's reports fell from 17 in all to 11. That would reach any receiver whose link flaps beside one that is behind, and the seeded scenarios were not run with it.
The relay would have to tell such a receiver, which takes a new message.

**Not built.** An idle receiver could fetch as if it had a subscriber, but a stream that nobody reads would then take half of the trunk. It could always go without the feed, but would then never audit.

**Cost.** After it has missed 3 s, as in any outage that long, an idle receiver audits nothing of that stream for one to two minutes, and its relay decodes and keeps the stream. A subscription that begins then gets its first
3 s by repair. A relay whose children are all away sends two small messages a second, and does not judge its own feed. Earlier releases take that word for "current", so both relays need the new build, as the idle receiver does.

**Tests.** `crates/sim/tests/mesh/trunks.rs`, `a_receiver_with_no_subscriber_rests_from_a_feed_that_it_missed_and_takes_it_again`, and on real processes `crates/rankcast/tests/hosts/test_trunks.py`, which lost 46 to 213 batches in 4 runs of 4.

**Since 0.5.0.** A neighbour that keeps restarting keeps no feed on either. See [complete or timely](../complete-or-timely.md).
