# Full flights wait for memory

**Problem.** The small mesh held 12,000 batches a second against an aim of 24,000, and twelve hops 6,000 against 12,000. **Both aims are still missed.**
Batches became up to 8% cheaper, and 16 to 36% where 15,000 a second were offered. No higher rate was shown, as no idle, fast machine was to be had.

Figures are µs of processor time for a batch of 48,000 B, with 1% loss and a liar, on 16 threads of a Zen 5 virtual machine whose host was busy. The same work cost 1.6 to 2 times what
[the manual](../docs/performance.md#a-whole-mesh) gives. Two streams of 1,400 a second crossed four relays to four receivers. A third, idle one declared 10,000, which gives the others the full load's gap, and flights of about 11.
Builds ran in turns, three times each. Only 0.4.0 had link-time optimisation.

| | source | keeper | relay | receiver | p99.9, ms |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 | 643, 676, 696 | 231, 246, 255 | 372, 399, 401 | 227, 240, 244 | 45, 62, 51 |
| before | 475, 540, 525 | 206, 240, 230 | 260, 289, 284 | 157, 183, 178 | 33, 33, 38 |
| 50efab09 | 484, 478, 498 | 220, 225, 225 | 264, 264, 269 | 166, 169, 170 | 33, 31, 31 |
| the same on the AVX2 engine | 513, 528, 542 | 224, 236, 235 | 306, 315, 311 | 225, 235, 235 | 34, 36, 34 |
| times less than 0.4.0; the aim | 1.4; 2 | 1.1; 1.5 | 1.5; 2.2 | 1.4; 3 | |

## The floor

In the small mesh a batch passes one source, three keepers, 3.3 relays and four receivers. Under 0.4.0 it was 2.7 relays, before there were dormant feeds.
The floors of [a source and a keeper](lingering.md) and of [a relay and a receiver](driver.md) are 105, 31, 80 and 46, which makes 650. 24,000 a second on 32 threads that are three quarters busy allow 1,000.
On an idle machine the nodes took 1,600, and the lab's clients add a tenth. So the aim needs every role within 1.4 times a probe that has no log, trails or stores.

No part is large. Of 3,000 in the nodes before these changes, copies, clearing and sealing were 370, reading and opening 180, BLAKE3's wide passes 190, and the wake-ups that a profile shows 210.
The largest single entry was the copy into the send buffer. A flight's packets take 1.2 MB, a core's cache holds 1, and no frame leaves until all are signed for.

## What each change gained by itself

Totals moved by a tenth between like runs, so gains are read from the profile's symbols, with one switch on at a time. Each figure is for all nodes of a role together.

| change | symbols | off | on | kept |
| --- | --- | --- | --- | --- |
| Fetch the third frame ahead while one is sealed (0cf0dd24) | the source's copies and seals | 129, 134, 128 | 94, 105, 94 | yes |
| | the relays' | 167, 179, 171 | 123, 134, 125 | |
| Work on each 200 KB as soon as it is read (786f6693) | the receivers' reads and opens | 76, 81, 84 | 65, 75, 62 | yes |
| | the relays' | 63, 63, 61 | 55, 65, 48 | |
| Links send in turns of 256 KB, to share the cache (d04658de) | the source's copies and seals | 129, 134, 128 | 122, 125, 122 | no |
| | its wake-ups | 32, 33, 35 | 46, 42, 46 | |
| A keeper joins each block as soon as it is whole (ac730dc2) | the keepers' copies | 31, 30, 31 | 27, 30, 29 | no: under 1 µs each |
| Fetch ahead in the encoder; while opening (6b013312) | the source's copies and seals | 90, 97, 88 | 96, 91, 85 | no |
| | the receivers' reads and opens | 73, 75, 70 | 78, 80, 77 | |
| The lab's publisher wakes once a millisecond at most, at 1,000 a second on 4 threads | the lab's wake-ups | 66, 45, 62 | 54, 51, 60 | no. It was a setting |

## Threads that only send

The lab declares 1.5 times its rate. So a little above 12,000 a second, relays began to give each link a thread, by a limit from the days of AES-GCM. Every such core then fetches every frame anew, and
all of them count references in the same cache lines. eabb3604 moves the limit from 1.1 to 2 GB/s, and deals streams to those threads before links. The dealing was not timed by itself.

With two streams, going without those threads saved a source 5%, and a relay nothing. Six streams were timed only on 32 threads of another slow host, with all kept changes together, and far past its limit:

| offered 15,000 a second | source | keeper | relay | receiver | p99.9, s |
| --- | --- | --- | --- | --- | --- |
| 5490819c | 698, 664, 663 | 264, 255, 251 | 398, 383, 379 | 268, 260, 259 | 6.6, 6.1, 5.9 |
| 50efab09 | 444, 427, 423 | 214, 235, 203 | 312, 322, 318 | 205, 203, 212 | 3.7, 4.5, 3.7 |

That host did not carry 9,000 a second over twelve hops with either build. A relay there cost 262, 267 and 240 before, and 246, 246 and 239 after.

A third host was full at 9,000 a second in the small mesh, where no relay has such threads, and at 6,000 over twelve hops. In the small mesh the medians went from 469, 187, 356 and 231 to 449, 177, 349 and 235,
and the p99.9 from 2.0, 1.4 and 1.3 s to 1.0, 1.2 and 2.1. So the other changes gain 5% at most on a full machine, and we put the rest down to the threads.

## Twelve hops

**Wrong guess:** that flights of 16 made the path slow, since each hop signs for a whole flight. 1fdc64eb closed them at 8 on long ways, and changed nothing: `Plan::largest_flight` already does. It is reverted.

One stream of 2,000 a second had a median of 34 to 36 ms and a p99.9 of 45, 49 and 48, with under a third of the 16 threads busy and relays at 220 to 237. The links are 12 ms of that, and we take most of the rest for the hops' work on a flight, one after another.
Six such streams would need about 50 of these threads. Smaller flights would cost more, and larger ones miss the 50 ms.

## Not built

These are estimates from the profile.

| | |
| --- | --- |
| A standby that mixes only when it is called | 4% of the small mesh, and a slower detour |
| Leaves of several generations in one pass: 6 for a batch, where it takes 7 | 2% of a relay |
| Stirring into memory that has not been cleared | up to 3% of a relay |
| Sending packets before their statement | It would save the parent's cold read, but each child would hold them until they were cold |

## A bug on the way

`malformed` rose with calls to dormant feeds, on a mesh that should have none. A dismissal is a frame with no body, which `Head::parse` refuses, so **no parent has ever taken one.** The gains in [amplifiers.md](amplifiers.md#calls) were measured so.
7b673245 gives it a body. It is taken back, since `starved-mesh-sends-no-second-copies` then fails. That scenario allows 1.9 bytes a byte:

| seed | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| before all these changes | 1.73 | **2.14** | 1.63 | 1.68 | **2.09** | 1.66 |
| with links in turns alone | **2.17** | **2.14** | 1.62 | 1.72 | **1.99** | 1.64 |
| with all of them, and a body | **2.18** | **2.14** | 1.62 | 1.66 | **1.91** | 1.67 |

Seed 1 also has 2.18 with the body and neither change to the driver. Where it fails, about two whole feeds come from dormant parents, for few calls. We suspect that only the liar is late there, so that its children are right to take them. That was not traced. The bug has since been [mended](faults-at-peak.md).
