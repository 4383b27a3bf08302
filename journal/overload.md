# Overload

How a mesh that is short of processor time goes on, after [catching up was rebuilt](catching-up.md).

## The signal

A node's backlog is first in, first out, so a starved relay queued ten seconds of frames, and then dropped its links' own packets with the rest. Receivers learned that they were behind only when it had all drained.
Credit on the live feed would mend that, at ten messages a second on every link, but a child could not then tell a parent's restraint from withholding. Heartbeats already wait in the same queues,
so their lateness is the signal (1a10fac). It must be growing, since after a stall they are late too, and cutting the feed then would only add repairs.

## The dip

The aim at 1.5 times the limit is 90% of it on average, and 70% in the worst second. At e979ca3 the mean was 88 to 107%, and the worst second 43 to 61%.
One run at 1.8 times the limit was worse than 0.3.0's beside it: a mean of 443 against 485, and a worst second of 161 against 331.
I guessed that live frames which had piled up were opened and then shed, while the relays' stores were cold. That was wrong.

A build that printed each lane's counters and windows four times a second, with `perf record` beside it, showed this:

| cause | seen | now |
| --- | --- | --- |
| A receiver took itself for current as soon as its queue was empty, as it counted only gaps that had ripened | one went back to the live feed 1,100 batches behind, and then decoded batches that it could not deliver. Relays went on mixing for it | mended in e6b5bd1 |
| Ripening had learned how late the feed was, so a receiver that had left it waited up to 2 s before it asked | 1,100 announced batches stayed unasked for half a second | af26a32 |
| A window of frames doubled to 500 batches, or 24 MB, into a socket of 8 MB | 500 to 600 in flight at once, hundreds of reads dropped at each receiver, and 872 a second repaired but 379 delivered | af26a32: it starts at the least |
| The lab runs these receivers at a lower priority, so the log and the live relays take what they need first | they had about 60% of the cores, and the receivers 27% | stays. It sets the floor until the last child of a relay is behind |
| A socket overflows while its receiver is off the core, and the repair waits behind the queued live frames | delivery stood at one hole for 0.5 to 0.8 s, with later batches decoded | stays |

The host's speed moved twofold within minutes. So designs ran in pairs at the same moment, on four cores each, at 1.4 times the last pair's mean.
Figures are shares of the pair's mean from the third second on, which is more than the limit. One build's median worst second moved by up to 20 points between series, so only the first gain is clear. The second is kept because it removes a cause that was seen.

| design | pairs | mean of seconds 1, 2 and 3, without and with it | median worst second | kept |
| --- | --- | --- | --- | --- |
| merge only near the head, and forget the feed's lateness | 3 | | 276 and 509 batches, at a fixed 800 a second | yes |
| start a window of frames at the least | 8 | 69, 72, 97 and 78, 94, 116 | 70 and 80 | yes |
| drop queued live frames while overloaded, and fetch them | 8 | 86, 90, 104 and 59, 95, 97 | 81 and 61 | no |
| overload at 125 ms, not 250 | 8 | 83, 83, 97 and 71, 93, 99 | 74 and 69 | no: the dip only comes sooner |
| relays do not decode and keep the stream | 12 | 79, 90, 112 and 68, 86, 91 | 62 and 57 | no |
| no spilling to a second uplink unless the first is declared narrow | 12 | 62, 84, 98 and 61, 89, 110 | 57 and 61 | no: no clear gain, and undeclared bottlenecks need it |
| stay overloaded for 1 s after the queue has drained, as a relay came back after 0.4 s | 10 | 80, 92, 115 and 81, 82, 94 | 78 and 80 | no |
| windows from the declared rate, as the seen one lags a new load by a second or two | 8 | 71, 86, 91 and 76, 91, 117 | 70 and 76 | no: it overflows slow links |

The losers were changes of a few lines, and were not committed. [The manual](delivery-figures.md#past-the-limit) has the result: a worst second of 90 to 119% of the limit.
Twelve earlier runs at af26a32 gave 99 to 133%, against 21 to 106% for 0.3.0.

**What the limit means matters.** It is taken as the most that arrives promptly, and a noisy host makes that read low. An overloaded mesh delivers 1.3 to 1.9 times as much, so against
that the worst second is only 54 to 90% at twice the limit. The limit also read lower than 0.3.0's in the last series, at a mean of 296 against 329, with the same range.

I first tried to find the limit from the cores' busy share at a low rate. That gave half the true value, as flights shrink and the cores stay nearly as busy.

## Past the limit, beside 0.3.0

As recorded in 56ce464, by [the manual's method](delivery-figures.md#past-the-limit). The builds took turns.

| offered | what | each run | 0.3.0 |
| --- | --- | --- | --- |
| 1.5 times the limit | the mean after the first second, % | 129, 133, 150, 126, 130, 145 | 68, 58, 120, 120, 140, 89 |
| | the worst of those seconds | 99, 90, 119, 99, 93, 99 | 37, 18, 76, 74, 120, 31 |
| | the first second | 96, 95, 113, 101, 96, 73 | 93, 50, 105, 86, 125, 69 |
| twice the limit | the mean after the first second | 164, 194, 188, 161, 157, 172 | 91, 89, 89, 90, 141, 91 |
| | the worst of those seconds | 88, 175, 118, 107, 100, 104 | 15, 15, 62, 34, 58, 20 |
| `scenarios/bench/surge-on-four-cores.toml`, scaled | seconds from the surge's end until the p99 is under 0.5 s. Spare capacity allows 26 | 2, 8, 5, 8, 4, 3 | over 35, 10, over 35, 24, 4, 9 |
| | the worst p99 after that, s | 0.2, **1.7**, 0.1, 0.3, 0.1, 0.2 | |

When the relay in use died, the slowest batch took 186, 169 and 201 ms, against 224, 191 and 212 for 0.3.0. When a keeper died it took 22, 28 and 34, against 25, 21 and 27.

## The full load, side by side

Neither build held 12,000 a second on the busy hosts of that day: both were 17 to 26 s late. Below that, in alternating runs of 10 s on 32 cores, the p99.9 in ms was:

| batches a second | 0.3.0 | e979ca3 |
| --- | --- | --- |
| 6,000 | 33, 36, 39 | 41, 38, 42 |
| 7,800 | 56, 60, 41 | 184, 189, 40 |
| 8,400 | 108, 42 | 57, 66 |

Processor time was within 5%. In the two slow runs at 8,400 the first second was the worst, and later ones matched 0.3.0. The two at 7,800 were not recorded by second. So "no slower" is not shown.

The first second was a real regression. Three sources on 8 cores showed it too, with a p99 of 128, 162 and 213 ms against 56, 43 and 47, and `perf` put the extra time in the disk's thread.
A source noted its high-water mark after each of a load's first 64 commits, by replacing and syncing a file. It now waits for a pause in the commits, or for a second (c8b90e0).
I had suspected that receivers left the live feed too soon, but none had.

On 32 cores again, in alternating runs of 6 s, the p99.9 in ms was:

| batches a second | build | 0.3.0 | that build |
| --- | --- | --- | --- |
| 4,800 | af26a32, before the fix | 46, 46, 52 | 91, 138, 85 |
| 6,600 | the same | 3,405, 456, 2,093 | 1,373, 1,341, 1,158 |
| 4,800 | c8b90e0. The host starved the machine in the first two | 5,872, 4,980, 165, 58 | 2,897, 3,916, 109, 134 |
| 5,700 | the same | 5,797, 6,073, 910, 1,063 | 4,942, 1,459, 105, 2,565 |
| 12,000 | the same | 16,073, 17,873, 6,672, 8,108 | 13,651, 9,452, 6,313, 5,294 |
| 4,200 | e79978a | 53, 52, 47 | 40, 60, 47 |
| 5,100 | the same | 74, 146, 118 | 136, 1,406, 64 |

At 652bfe9, 12,000 a second for 8 s had been 9.6 to 12.0 s late, against 8.5 to 9.9 s. No host of that day held the full load with either build.

## What is left

- One receiver can stand still for most of a second while the others go on. A repair, and the reminder that shows it was lost, each wait behind its whole queue.
- A single receiver that stays current keeps its chain of relays mixing the whole stream, beside serving the rest. On shared cores that takes their time.
- Word that a child is behind waits behind frames at its parent. On starved nodes, over half of what an edge relay mixed came after it had asked to go without.

## The design in 0.5.0: leaving the feed under overload

[The new feeds](flow-feeds.md) replaced much of this in 0.7.0. For today's rules, see [catching up](../docs/delivery.md#catching-up).

Heartbeats wait behind frames, so at a node that cannot keep up each comes later than the last. Once they are 250 ms late and still slowing, that node
goes without the live feed, whatever waits further up. So do those below it, which see the same lateness or soon fall behind. They fetch the stream in order, as fast as they can take it,
and go back to the live feed once they have caught up. A relay waits for its children to do so, for up to 10 s. What is already queued is still decoded, and only what overflowed a socket or a queue is fetched again.
