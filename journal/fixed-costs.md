# What a flight and a node cost, whatever they carry

**Problem.** Both grids run at a few hundred batches a second, in flights of one or two. A tenth of the grid only kept up with 600 a second on 32 Zen 5 cores. The aims were 1,500 within 50 ms,
relays and receivers 2 and 2.5 times cheaper than 0.4.0's at 200, and the whole grid at 60. **All three are missed.**

Costs are µs of processor time for a batch of 48,000 B at 1% loss, from the kernel's account of each thread over 3 or 4 s in mid-run. They include the lab's shaper. Unless it says otherwise, each is one run
without LTO on 32 cores of a **Zen 3** virtual machine, and like runs differed by 2% at receivers and 8% at relays. A mesh is named by its relays and receivers, and has six streams.

## Result

Release builds in turns, whole runs of 10 s with a liar that taints 40%, on the tenth (16 and 90) at 200 a second:

| | relay | receiver | p99 of each second after the second, ms | p99.9, which falls in the first two |
| --- | --- | --- | --- | --- |
| 0.4.0 | 1,979, 1,814, 1,741 | 667, 653, 625 | 32 to 44 | 441, 265, 307 |
| c090d82a | 1,436, 1,475, 1,362 | 554, 574, 534 | 30 to 43 | 207, 287, 173 |

That is 1.26 and 1.18 times. On this slower machine the tenth holds 300 a second within 50 ms after its first two seconds. At 400 with no liar its median went from 2.9 s to 25 ms, with a p99.9 of 643. At 600 it falls behind.
The whole grid falls behind at 18, with a median of 17 s, in one run that was that machine's first. None of this has been run on 32 Zen 5 cores.

## The account

Lone flights at 200 a second, from call graphs of a mesh of 3 and 7 on busy Zen 5 cores, before any change here:

| | signatures | decoding or mixing, and the rest of the lane | reading and opening | sealing and sending | to the client | links and messages | sleeping | not placed | all | [the probe](lane-cost.md), on an idle host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| receiver | 32 | 105 | 36 | | 41 | 39 | 15 | 27 | 295 | 62 |
| relay | 77 | 165 | 46 | 141 | | 143 | 21 | 68 | 661 | 185 |

A receiver checks one signature for a flight. A relay checks two and makes one. The allocator is 7 and 6% of the two, and we did not count its calls.
Below those columns nothing stands out: each of a hundred functions waits for cold memory. So only two things help much: sending less beside the flights, and fuller flights.

To see what else was sent, the driver printed each round's inputs and outputs in the simulator. In a mesh of 8 and 24, each second:

| | flights | notices | pulses in, out | questions of the history | heads | progress |
| --- | --- | --- | --- | --- | --- | --- |
| into a receiver | 60 | 43 | 11, **45** | **21** | 16 | |
| into a relay | 60 | 53 | **232**, 163 | **236**, with the answers | 51 | 12 |

An idle receiver wakes 27 times a second and takes 0.5% of a core. An idle relay of the whole grid wakes 310 times and takes 4.5%. So that grid idles at 13 of these 32 cores.

## What each change gained

| change, by itself | mesh, batches a second | a relay; its wake-ups a second | a receiver; its wake-ups | kept |
| --- | --- | --- | --- | --- |
| none, twice | 16 and 90, 200 | 1,408 and 1,304; 766 | 484 and 476; 237 | |
| frames stand in for pulses again (5313e706) | | 1,260; 636 | 470; 222 | yes |
| then the history asks in rounds (7989ab4a) | | 1,151; 386 | 461; 207 | yes |
| then links without delay, to show the lab's share | | 1,088; 254 | 447; 178 | |
| none | 8 and 30, 600 | 965; 1,651 | 408; 548 | |
| those two, and flights of 1.9 for 1.0 (ce5664e1) | | 667; 859 | 305; 354 | yes |
| then a commit time that is slow to rise (aec213fb) | | 659; 864 | 302; 361 | no |
| then all streams close on one beat of 20 ms (c89701d4) | | 669; 715 | 310; 274 | no |
| or on that beat, each in its own phase | | 664; 1,016 | 301; 466 | no |
| or a receiver rests for 4 ms after a flight (79e2fe43) | | 621; 988 | 272; 237 | no |

The last three were measured as switches in one build. The two commits hold the same logic without the switch, and were not built as they stand.

- **Pulses.** Traffic was meant to stand in for them. But opening frames in the socket's buffer took the old way, which marks a link busy, and the links' tests opened copies. They now open as the node does.
- **The history** asked each receiver about each stream by itself, up to 500 times a second, and each question and answer was acknowledged at every hop. Now two rounds a second take as many, a receiver's together.
  On a small mesh a receiver's times therefore wait in its memory for 0.5 s, where it was 0.3.
- **Lingering** was counted from the flight before, so with even arrivals it wasted one spacing. It now counts from the flight's first batch, ends with the last batch that can join, and uses all its slack from 400 flights a second,
  where it was 1,000. The p99.9 went from 22 to 34 ms. At 1,500 a second flights grew only from 3.4 to 3.7.
- **Empty topics** are no longer offered to QUIC (5322334c). That loop was 8 µs of the relay's 661. It is in the second half of the table, and was not timed alone.

## Why flights are no fuller

On the tenth, a stream's longest detour takes 23 to 31 ms, of which the child's wait and its call are 13. Of 46 ms, that leaves 15 to 23. A commit takes about 6, and two batches take 3 on their way.
So a flight can stay open for 6 to 14 ms, and at 400 and 600 a second the tenth's flights still held 1.0 and 1.1 batches. **It is a relay's failure within 50 ms that keeps them small,** and not the usual way, which leaves about 27 ms.
Only a shorter wait before a call, or a commit in one round, would give more. The first wakes dormant feeds on busy hosts, which is [how overload feeds itself](past-the-limit.md).

## One wake-up or one signature for all streams

**Wrong guess:** that the wake-up is the cost. One beat for all streams took two fifths off a receiver's wake-ups against staggered ones, and nothing off its time, presumably since each lane's state is its own and still cold.
Resting did gain a tenth, but its 4 ms also delay a flight that has gone round a failure, so they would have to come out of the lingering.

One signed slice was **not built.** A receiver's one check is of the source's header, and six sources cannot share a signature. A relay could share its parent's statement and its own, which are 40 µs of 661, so 5% at best,
and only among streams that have the same parent and meet in time.

## A lone command

In the simulator, 100 B at 5 a second take 3,786 B into a receiver over 120 s, 4,226 over 20 s and 5,686 over 4 s. The difference is the start of both uplinks' sessions, much of it padded pulses.
cc6d9343 ends those once one has arrived, which brought 20 s under 4,000 B. It is reverted, since `a_long_link_is_soon_up_to_speed_after_a_fade` then met other losses, and carried 19,640 kB where it asks for 20,000.
That weakness is older, and **not mended:** of 24 other seeds for that fade, four fall short, down to 10,960 kB, with the same figures with and without the change.

## Tried, with no gain that we could see

| | |
| --- | --- |
| Never purging the heap | a receiver 507 against 514 and 518 |
| Huge pages for a lightly loaded node; no notices at all; a last-in, first-out cache before the allocator | Other tenants took the host's cores in those runs, so they show nothing either way. None was below its baseline |
| One thread at 1,500 and 2,000 a second | A receiver cost 243 for 259, and a relay 466 for 519, but the busiest relay's thread was full and the mesh fell behind |

Three relays and 17 receivers at 2,000 a second, in flights of 5.9, took 10.4 of these cores with a p99.9 of 42 ms. A host of the whole grid has about five.
