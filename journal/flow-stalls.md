# Catching up while hosts and lines stand still

This follows [one flow control](flow-control.md). Figures are of `rankcast lab sim` unless they say *real*.

## The problem

[A check from outside](outside-checks.md#toward-070) lost batches on a chain of three links at three times the streams' bytes, two of which lose 8%. A receiver was away for 19 s, back for 25 s,
and cut off for 21 s more, and batches were kept for 35 s. That happened only on a starved host, and never in the simulator.

The simulator had no way to starve a host so. Its `cpu_share` slows work evenly, and its jitter reorders datagrams. A full machine does neither: a process *stands still*, and then does all that has piled up.
So real processes were stopped and continued by signals, each on its own: stopped for up to 60 ms, and then running for up to 20 ms. That lost batches in every run, with a processor to spare:

| real, stalls of up to 60 ms | lost |
| --- | --- |
| 0.6.0, nodes and lines | 779 |
| 6fe581c7, nodes and lines | 258, 176 |
| 6fe581c7, nodes alone | 124 |

Links and nodes in the lab then gained `stall_ms`, and the simulator lost batches too.

## Four causes

The lines carry 1,400 kB/s, and the streams bring about 450.

1. **Spares took 43% of the line.** A node whose timers are late sends repairs as frames, which take less of its time than messages. Their spares were made for one failure in 100,000, so 650 kB/s of batches took 1,150.
   But the line held the backlog up, and not the processor. A link that cannot carry four times the node's streams now gets messages, unless the parent is really overloaded. Where frames are used, a backlog's have spares for the mean loss and two standard deviations.
2. **The window of messages took a stall for a queue.** It fell to 12 kB on a line of 60 ms, and stayed there. That is why 0.6.0, which sent messages, lost the most. The window now allows for what stalls have lately added to a round trip.
3. **Trials of loss lowered the rate** to 272 kB/s, on a line that lost only what it declared. [The link's rate](flow-link-rate.md) has that mend.
4. **A sender that woke late could make up for only 25 ms,** though a link holds 50 ms of repair. It can now make up for all of that.

## Each change by itself

The chain is `scenarios/stalled-chain-of-narrow-lossy-links.toml`, with nodes' stalls of up to 60 or 120 ms. Cells have the slowest batch in seconds for seeds 1 to 4, and then what all four lost. With no stalls the slowest takes 22.6 s.
Trials of loss are off in the first four rows, as they hid the rest.

| build | 60 ms | 120 ms |
| --- | --- | --- |
| before | 35, 32, 35, 31 | 38, 38, 40, 39; lost 257 |
| lean spares alone | 29, 26, 29, 24 | 36, 35, 36, 37 |
| messages on narrow links alone | 24, 25, 24, 25 | 39, 38, 39, 40; **lost 428** |
| both, and the first rule for stalls | 25, 24, 25, 24 | 34, 32, 36, 35 |
| the same with the old trials | 37, 30, 39, 24; lost 206 | 39, 40, 40, 38; lost 1,077 |
| the last rule for stalls, and the new trials | | 33, 35, 35, 38; lost 12 |
| and 50 ms made up | | 34, 34, 33, 30 |

The window alone is in `catch-up-over-a-link-that-stalls`. Before, the receiver was 4.5 to 10 s behind at the end in six seeds, and it is now at most 0.15 s behind.

Real, with stalls of 60 ms in nodes and lines, one run each: all but the window lost 869, and all but the messages lost 29. With everything, two runs lost 0 and 4.
With stalls of 100 ms one run lost 206, **and the line had room for them.** A sender that runs for a quarter of the time and makes up 50 ms can use 81% of its line. Less loss and headers, that is 990 kB/s, or twice the need.
[Longer stalls](#longer-stalls) has what was first tried on real processes, [the next section](#the-loss-in-the-simulator) what mended the simulated loss, and [the last](#the-loss-on-real-processes) what mended the real one.

## Telling a stall from a queue

Acknowledgements keep coming through a queue, and cease in a stall. Three rules were built on that.

| rule | result |
| --- | --- |
| Allow for the longest recent silence in which an acknowledgement was overdue | It held the real chain, and broke six tests of the link. With little in flight, a longer path and a standing queue are silent too, and so is a burst of frames at a bottleneck |
| The same, if a prompter acknowledgement follows within 250 ms | The tests passed, and the real chain lost 488. A round trip meets up to four stalls, which add up, and on a long path the next acknowledgement comes later than that |
| **Allow for the whole swing** from the late acknowledgement that ended a silence of 16 ms to a prompter one | Both hold. A standing queue has no swing |

Not built: a floor from the best recent rate of delivery, as in BBR. That window covers only the least round trip, which was 43% of the usual one here, so the best rate would fall each time that it was measured.

## Wrong guesses

- That the starved emulator had taken the room. Stalls of the nodes alone lose batches.
- That messages alone would do, as they are smaller. They met the window and the trials, and lost more than frames had.
- That `starved-receivers-of-full-flights-leave-the-feed` had got worse when its seed began to fail. Its slowest batch varies from 1.7 to 5 s by chance: over 24 seeds the mean is 3.07 s before and 2.96 s after, and 4 and 2 seeds fail.
  Two mends were tried for it. Lean spares for a current reader that lacks much gave 3.25 s and 2 failures. No race between uplinks while the node itself is overloaded gave 3.07 s and 1 failure, and was kept, as such a race can only add work.
  **Neither moves the mean,** so that its own seed passes again is luck. The spread comes from one of six streams falling further behind than the others, which [the end of this page](#a-starved-nodes-queue-passes-for-a-longer-path) explains.

## The return to a feed

A receiver off the feed keeps a cursor ahead of the head. It used to keep that until the resumed feed brought a batch *first*. But repair goes ahead of the feed on their link, so on a nearly full link the feed lost every race for 0.8 s,
queued, and was shed. Now the first flight that the usual feeds offer in full ends the cursor, needed or not. That is the agreed number, and it takes no new word.
The slowest batch of `reader-returns-beside-a-current-one` fell from 406 to 773 ms in four seeds to 187 to 242 in twelve.

Two nearly full trunks still make commands stale as their feeds return, so that expected failure stays.

## Measured, and not mended

**How long a hole takes.** A chain of four relays with links of 1 ms carries 2,000 batches a second, and the slowest takes 26 to 28 ms. Each row has four seeds.

| fault | the slowest batch, ms |
| --- | --- |
| the last link drops everything for 10 ms | 51, 47, 76, 48 |
| it loses 40% for 10 ms | 51, 47, 53, 48 |
| a link three hops up drops everything for 10 ms | 54, 53, 55, 57 |
| the last link drops everything for 40 ms | 100, 98, 97, 81 |
| it loses 40% for 100 ms | 283, 168, 145, 128 |

So one hole costs about 23 ms, where the [dilated grid](where-the-time-goes.md) took 280 with requests by key and full queues. The loss detector's least wait is 20 ms, which would be most of that.
Deriving it from the uplink's round trip is untried.

**The dip as starved relays leave the feed.** `delivery-dips` fails on 4 seeds of 12. In seed 10, the worst, a detour's own relay is overloaded in its turn, and leaves a hole of 400 batches. Its first batch reaches the receivers 0.8 s after a later one has.
The guess was that the loss detector had learnt to wait from the dying feed. Forgetting that at each word of a parent changed the worst seconds of the four failing seeds from 295, 349, 176 and 101 to 202, 306, 313 and 204, and most others fell. It was not kept.
The overloaded relay's own queue is in that time, and so is a read from a keeper, since the source holds only its newest batches.

**After a surge** to 2.5 times its load, a simulated mesh is back under 50 ms within 2 to 3 s in four seeds, with single seconds of up to 154 ms later. One real run of 6fe581c7, at a fixed knee of 300 on a busy host, was back after 9 s of the 17 allowed.
So the failure was not reproduced. `starved-mesh-at-twice-its-knee` had means of 360, 314, 339 and 406 in four seeds, with lean spares and the first rule for stalls.

## Longer stalls

**None of the changes below is in the product.** Each figure is the batches that the far receiver lost of about 1,300 in one real run of the chain. Up to eight runs shared four cores of a busy host, and runs of one build differ by several hundred.

| real, side by side | stalls of 60 ms | of 100 ms |
| --- | --- | --- |
| 0.6.0 | 950 | 768, and 450 at the near receiver |
| 6fe581c7 | 107 | not run |
| with the four mends above | 0, 0, 10 | 240, 247, 376 |
| the same, with stalls of the nodes alone | not run | 78, 101, 0 |

**The line has room.** A count of bytes at each emulated line showed that it nets 1,290 kB/s, and that its queue dropped a few percent at most. But the margin is thin. To outlast the second outage, the receiver must get about 775 kB/s
for the 22 s in which it can fetch, and a stalled sender reaches 990. A few seconds at a low rate therefore lose batches, and traces showed three kinds of such seconds.

1. **The window is cut.** It fell to 12 to 50 kB, and took seconds to grow back. In one run without a trace, the last line carried under 200 kB/s for 14 s. Stalls are learned only under a backlog, so the first cuts come before any is known.
2. **A stalled relay still sends frames,** apparently because it counts as overloaded. A third of its answers then went as frames over the link that loses in bursts, where 1,000 kB/s brought about 25 batches a second.
3. **A second reader at the same receiver goes first.** It had returned from its fallback at a later position, and took half of the line.

| change, with stalls of 100 ms | real | simulated, seeds that lose |
| --- | --- | --- |
| none | 107, 286, 315, 372, 431, 594 | 4 of 24 |
| Learn stalls always, and cut only once a queue has lasted two stalled round trips | 82 to 390 in seven runs | 0 of 16 |
| The same, and forget the cuts when a stall is confirmed | 44 to 417 in six | |
| The first change, and the oldest backlog gets eight times the share of later ones | 59 to 350 in four | |
| A floor of the link's rate for a round trip and a stall, with later cuts and no frames on tight links | 0 to 297 in six, half of them with the larger share too | 0 of 24 |
| The floor alone, with no second reader | 205 to 328 in four, against 357 and 404 without it | 0 of 24 |
| The floor while the usual round trip is within two stalls, and no frames on tight links | 182, 232, 390; and 0, 58, 129 with stalls of 60 ms | 0 of 16 |
| Never cut the window, as a bound | 0, 0, 214 | |

The plain floor breaks `a_queue_of_seconds_that_repairs_cause_is_not_taken_for_a_longer_path`, as bursts at a deep queue pass for stalls. The narrower floor passes it.

**Wrong guesses.** That the second reader was the main cause: without it, nine runs of nine lost over 200. That the simulator with the same stalls would show the real loss: it is much kinder.

**What to try next.** Only the bound came near to holding, so the window is still the first suspect. The floor covered the least round trip and one stall, about 250 kB on the middle link, and the window sat there while the line was half idle.
A round trip meets up to four stalls. A floor from the smoothed round trip would cover those, but needs another way to tell them from a queue.

## The loss in the simulator

In `scenarios/chain-of-narrow-lossy-links-with-long-stalls.toml`, nodes stand still for up to 200 ms and lines for up to 100. It lost 6 to 272 batches in nine seeds of twelve. With the two mends below it holds on seeds 1 to 48.
Commit f6d93e4e has every try behind a switch, with the traces.

**The line has room.** A stall begins every 200 ms, and lasts for an even draw of that. The sender makes up 50 ms of it, which is what the line's queue holds. So it loses 150² / (2 × 200) = 56 ms in 200, and can use 72% of 1,400 kB/s.
Less 8% of loss and about 5.5% of headers, that is 875 kB/s, or 45 batches a second. A line's own stalls delay datagrams and cost no room. The receiver needs about 704 batches in 24 s, which is 29 a second.

**The main cause was not the window.** With a window of 4 MB the receiver still got only 32 batches a second, and its parent's link was often empty. A relay that wakes from a stall finds its frames late, and says *no time*.
The receiver then fetched only 71 batches beyond its position. That bound goes by declared round trips. With stalls, and packets resent on two lossy hops, a batch took about 2 s. Each cause had hidden the gain from mending the other.

Cells give the seeds that lose, and what they lose. The scenario cuts the chain at 46 s, and the harsher copies cut it at 41 and 38 s. A stall is the window's estimate of one.

| reach | window | 46 s | 41 s | 38 s |
| --- | --- | --- | --- | --- |
| as before | as before | 9 of 12: 6 to 272 | | |
| as before | never cut | 2 of 12: 24, 67 | 6 of 6: 4 to 34 | |
| as before | 4 MB, with or without frames on tight links | 3 of 12: 3 to 67 | | |
| unbounded | as before | 1 of 12: 35 | 4 of 12: 5 to 196 | |
| unbounded | as before, and the bucket keeps its credit for 4 ms after the queue empties | | 2 of 12: 14, 39 | |
| unbounded | never cut, with or without more credit in either bucket | 0 of 12 | 0 of 12 | |
| a late worker with time to spare does not count as late | never cut | | 1 of 6: 23 | |
| reckoned for 100 batches a second at least | never cut | | 0 of 6 | |
| unbounded behind narrow uplinks | as before | | | 7 of 12: 4 to 275 |
| the same | never cut | | 0 of 6 | 0 of 12 |
| the same | A: at the declared rate, a floor of twice what is delivered | | | 0 of 12 |
| the same | B: a floor of the rate for a round trip and a stall, while the usual round trip is within two stalls | | | 1 of 12: 7 |
| the same | C: that floor, within one stall | | | 1 of 12: 39 |
| the same | D: as C, for no more than twice what is delivered | | | 2 of 12: 6, 21 |
| the same | E: half of the largest window, while the usual round trip is short | | | 1 of 12: 7 |
| **the same** | **D, on lines under 60 Mbit/s** | **0 of 48** | | |

**Why that rule for the reach.** With five times the stream and the lines, the cut at 41 s and floor C, five seeds of six lost 467 to 1,389 batches. Reckoning with 100 batches a second changed nothing there, and the rule for narrow uplinks lost none.
The rule sees only the receiver's own uplinks. With a wide last hop behind the narrow ones, one seed of six lost one batch at 41 s, and none with the reckoning. A stalled relay still says *no time*, as one that is stopped within a round cannot tell that from work.

**Why the window stays.** The hope was that a link with a rate needs none. But a declared rate may be wrong. Here a backlog runs for 12 s over a line with 30 ms of delay and a queue of 10 s. Cells have the frames' mean wait at the end in ms, over three or six seeds.

| declared and real Mbit/s | as before | never cut at the declared rate | A | B | C | D |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 and 80 | 9 | **793** | **98** | 9 | | |
| the same, and the far end stalls | 185 to 325 | 811 to 824 | 680 to 762 | 597 to 680 | 538 to 620 | 404 to 677 |
| 12 and 3, and the far end stalls | 436 to 1,605 | 1,034 to 1,724 | 314 to 579 | 686 to 1,818 | 651 to 1,543 | 651 to 1,543 |

Every floor harms the fast line, so the floor is only for lines that are slow enough to time. Never cutting a link that has any rate breaks four tests of the link, and so does E.
C without the bound of D flooded a shaper that had faded from 50 to 0.4 Mbit/s, and its session ended. So no mechanism was deleted: one bound was narrowed, and one floor was added.

**Found, and not mended.** The first column shows that a narrow undeclared bottleneck is already flooded if the far end stalls. The rig dates arrivals by when a stalled end reads them, so that is like a line that stalls.
And with 150 ms of delay, a line of 80 Mbit/s that is declared as 1,000 kept a queue of 2.5 s, with no stalls at all. Neither was traced.

With the load kept up for all 75 s, some seeds used to catch up later than the lab allows when batches are kept for long. The lab's room takes no account of stalls, so part of that may be the judge's. That was not run again.

**Checks of the last build.** The link's 131 tests and the 242 of delivery pass. In a release build, all 199 scenarios hold on their own seeds, and 36 of stalls, shared queues, long trunks, fades, jitter and loss hold on six or seven more each.

## The loss on real processes

The mends above were not enough for the real chain. With stalls of 100 ms it still lost 0, 71, 111, 216, 277 and 294 batches in six runs, and with 60 ms it lost 0, 0 and 2.
Six to nine runs shared six cores of a busy host. A trace of each link, once a second, showed three causes. The commit "Try mends for the stalled chain on real processes" has the switches and the traces.

1. **The floor was too low, and often off.** The middle link's least round trip was 87 ms, its usual one 220, and the estimate of a stall 80 to 250. The estimate is of how far round trips *swing*. But a real process runs for only a quarter of the time,
   so even the prompt round trips have waited. The floor applied only while one swing explained the usual round trip, and the window fell to 49 kB. It now allows for three swings.
2. **The sender lost its credit.** It may make up for 50 ms after a stall, but only while more waits in its queue. A relay's own input comes in rushes, so the queue ran empty between them, and the credit fell to 4 ms.
   With no window at all, the link sent 850 to 900 kB/s. With the credit kept it sent 1,050, and the arithmetic allows 1,137. A bucket now keeps its credit for as long as the host's timers are usually late.
3. **A later reader took half of the line,** although its batches had 20 s longer to live. A backlog that has used half of its batches' life, and has less than the retention time left, now gets eight times its share.

| real, stalls of 100 ms | batches lost in each run | the slowest batch, s |
| --- | --- | --- |
| before | 111, 277, 294 | 41 to 53 |
| no window, and no frames on tight links, as a bound | 0, 0, 0 | 30 to 39 |
| the same, and all credit is always kept | 0, 0, 117 | 28 to 38 |
| two swings and the credit, with equal shares | 0, 0, 150 | 30 to 48 |
| one swing, the credit and the shares | 0, 0, 1 | 31 to 40 |
| three swings and the shares, without the credit | 0, 0, 11 | 30 to 45 |
| two swings, the credit and the shares | 0, 0, 0 | 29 to 34 |
| **three swings, the credit and the shares** | **0 in ten runs** | 28 to 36 |
| the same, with stalls of 60 ms | 0 in four | 26 to 29 |
| the same, with the credit as it is in the product | 0 in six | 27 to 36 |

So no two of the three are enough. In the simulator, the cut at 38 s lost in 2 seeds of 12, and now holds on 16 of 16. It is `chain-with-long-stalls-is-cut-again-soon`.
In about half of the runs, before and after, the far subscriber had every batch at the end, and was still told that it was behind. The stalls had not ended then. That was not traced.

**What failed.**

- The bucket first found stalls by itself, when it was spent 16 ms later than it could have been. A window that closes looks the same, and the extra credit flooded a faded shaper until its session ended. The worker already measures how late it wakes, so the bucket takes that.
- The first rule for shares favoured the hindmost reader. A timely reader further ahead has a shorter life, and then lost batches. So the rule goes by each reader's own time left.
- A receiver could search the topology for a narrow link anywhere on its way, and lift its bound on reach. That was built, and not kept: with a wide last hop, 36 seeds held without it at a cut of 41 s, 12 at 38 s, and 4 with five times the stream.
  `chain-with-long-stalls-ends-in-a-wide-link` guards that.

**What is left is arithmetic.** The receiver needs about 775 kB/s to outlast the second outage. A host that stands still for up to *s* ms, and then runs for up to a third of that, loses (*s* − 50)² / 2*s* in each 2*s*/3.
That leaves it 990 kB/s at 100 ms, and 775 at about 140 ms. Beyond that the chain has no room, unless a sender makes up for more than a line's queue is sure to hold.

## Flights that passed for a stall

`catch-up-through-a-fast-undeclared-bottleneck` missed its limit on about three seeds in ten, with a p99 of 220 to 720 ms where the others had 30 to 50. Its line is too fast to time, and the feed takes three quarters of it.
Two flights in a row cross it in 15 to 20 ms, and no acknowledgement comes meanwhile. In the traced seed that was taken for a stall of 19 ms. The window then allowed for that much more queue, and grew tenfold in 0.2 s, which overflowed the line.

| when stalls are forgotten | seeds of 18 over 100 ms |
| --- | --- |
| never, as before | 4 |
| always, as an experiment | 0 |
| while a heavy feed is most of what the line delivers | 0 |
| the same, and only while it delivers steadily, which we kept | 0 |

The last has the least reach: narrow lines, lines whose backlog is most of their traffic, and lines that really stand still keep their allowance. The scenario now runs on 8 seeds.
Of 24 further seeds, seed 41 still takes 390 ms, with or without stalls. There a window of 336 kB in slow start meets the queue, which we did not trace.

## A starved node's queue passes for a longer path

**This is found, and not mended.** In `starved-receivers-of-full-flights-leave-the-feed`, one stream sometimes gets nothing for 1 to 3 s. A trace of answers showed the parent sending 1.4 MB of frames at once, where its window should be about 0.3.
The receiver's socket overflowed, and the parent sent them again only after its timeout. The window of frames follows the link's least round trip, and the link takes a queue that outlasts its cuts for part of the path. Here that queue is the receiver's own.

| the least round trip may rise | the slowest batch over seeds 1 to 12, s | `starved-relays-and-lossy-links` |
| --- | --- | --- |
| as it is | 2.1 to 4.8, and 3.0 on average | holds, with a slowest batch of 43 s |
| only while neither end is starved | 2.0 to 3.4, and 2.7 | **loses 8,436 batches** |
| only while the far end is not | 2.0 to 3.3, and 2.5 | holds, with 42 s |
| as it is, but repair is told the session's least while the far end is starved | 1.9 to 4.0, and 2.8 | holds, with 41 s |

The last column is one seed, and the second row also had the log's beats unacknowledged, though it lost 9,761 without that. Starved relays behind lossy links may need the wider window, or that scenario may be close to its edge anyway.
A gain in delay is not worth a risk of loss, so none was kept. The third row is the one to sweep first.
