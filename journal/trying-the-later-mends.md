# One try at each of the later mends

A tester (a model) who wrote none of the changes after 6fe581c7 tried each once, on real processes. It found one loss and one wrong answer.
Unless a section says otherwise, the build is de92253b. Up to 14 meshes shared four cores of a busy machine, and each figure is from one run, so small differences in time mean nothing.

## Real shaped lines

One trunk, which declares 50 Mbit/s, crosses a router in network namespaces of its own. From the fifth second of 55, a `tbf` narrows it. A policer is a `tbf` with a queue of one datagram. The kernel had no `netem`, so round trips are under a millisecond.
A cell has the slowest batch in seconds, and then the Mbit/s that the link offered the router in the last 30 s.

| the line | the stream, Mbit/s | 0.6.0 | 6fe581c7 | de92253b |
| --- | --- | --- | --- | --- |
| 2.3 Mbit/s, with a queue of 50 ms | 1.6 | 1.4, 2.0 | 3.7, 2.3 | 4.0, 2.3 |
| a policer of 2.3, with a bucket of 64 kB | 1.6 | 1.2, 17.7 | 4.3, 2.2 | 3.1, 2.5 |
| a policer of 0.16, with 8 kB | 0.08 | 2.1, 4.2 | 10.4, 0.17 | 6.0, 0.17 |
| a policer of 5, with 8 kB, under batches of 48 kB | 1.15 | 1.2, 10.9 | 6.1, 3.1 | 2.6, **10.0** |
| a cut of 15 s, after which it has 2.3 | 0.8 | 15.2, 1.4 | 15.4, 2.1 | 18.0, 1.7 |
| the same, as a policer | 0.8 | 15.1, 10.2 | 16.5, 2.2 | 16.1, 2.6 |

None of these lost a batch or changed a byte. [The new rule for loss](flow-own-loss.md) has the price that its author named: bursts that overflow a policer, while their mean fits it, are no longer paced. The link then offers what 0.6.0 did, and 75% is dropped.

**A line that flaps loses batches.** It had 0.4 Mbit/s for 2 s in every 3, under a stream of 0.8. [The bug](bugs/flapping-shapers-go-unused.md) came with the measured rate, and not with these mends.

| build | the slowest batch of each run, s | batches that expired |
| --- | --- | --- |
| 0.6.0 | 4.4, 5.0, 4.9 | none |
| 6fe581c7 | 11.8, 6.5, **46** | 82 in the last |
| de92253b | **54**, 6.1, 6.1, 16, **47** | 43 in the last |

Each build's first run kept batches for 600 s, and the others for 45. In de92253b's first, 41 had still not come 50 s after the load ended. One run of each build would have blamed the wrong change.

## Borrowed room

This ran on a working build that had [the lending](lending.md), beside 6fe581c7. Two streams of 20 batches of 10,000 B a second shared a real trunk of 8 Mbit/s for 40 s. One sent what it declared, and the other all that it could.

| the greedy stream sends | capacity | the other's slowest batch, s: before, and with lending | the greedy one's rate over its declared: before, and with lending |
| --- | --- | --- | --- |
| full batches without end | declared | 0.09, 0.09 | 1.24, 1.28 |
| 20 full batches every 7 s | declared | 0.09, 0.10 | 0.74, 0.72 |
| tiny batches without end | declared | 0.19, 0.32 | 1.24, 1.25 |
| full batches without end | undeclared | 1.6, 0.6 | 1.25, 1.25 |
| 20 full batches every 7 s | undeclared | 1.7, 0.7 to 1.0 | 0.76, 0.77 |

No batch was lost. A debug build of 6231a412 repeated all but the fourth row, with 0.15, 0.19, 0.15 and 0.7 s. The greedy stream's keeper held at most 9.6 MB, against 9.2 before. No disk was run to its limit. Beside a job of large batches, none of 500 commands was stale, and the oldest took 0.2 s.

## Denials

A receiver was off while 30 to 200 batches expired. They went to it by name, to everyone, to a group of 2 and one of 42, and to others. Every batch of its own came as a gap, and every other as `passed`.
That also held after a failover, after all the log's nodes were killed at once, after each keeper lost its disk in turn, after the receiver lost its own, and when it changed groups twice while it was off. All seven cases gave the same on 6231a412. No liar took part.

## The first gateway

A command was open when the gateway and its notes were lost. The successor rightly doubted after 1,500 more batches, after 300 for another receiver, after a second restart, and when it began with no keeper in reach and a new disk at its receiver.
**It took itself for the first when its receiver had been moved to another stream,** and gave the old answer for a new command. 6fe581c7 doubted there. [The bug's entry](bugs/gateway-takes-itself-for-the-first.md) has the mend, which the tester read and did not run.

## A dead consumer, and tables

The monitor showed the documented state in each of eleven steps. They included a dead consumer with only another's batch waiting, its receiver's restart, a stopped consumer with a fallback, and a deletion at only one of the two receivers.

Of 31 tables, none was read against the manual's rules, and accents matched whether they were composed or not. One rule can still surprise. With semicolons and a loss of `0,5 %`, a capacity of `2.048` is read as 2,048 Mbit/s, though whoever typed it probably meant an E1 line. `init` accepts that.
