# Why a substation is late

## The problem

Seven faults were put on a running grid of 40 substations, and 0.6.0 named one, a line that lost 15%. Lines that took 400 ms or had narrowed to 96 kbit/s showed as a delay with no cause. A slow trunk showed nothing, as the feed went round it. A receiver that was short of processor time showed as `live, lag 0`. Two more things misled operators:

- The gauge of a link's round trip stayed at 2 ms after the line had gone to 200 ms. It was QUIC's, and a clean link sends its heartbeats and reports outside QUIC, so nothing renewed it.
- "Late" meant over 50 ms everywhere, so a cellular substation paged for ever.

[The manual](../docs/monitoring.md#why-a-substation-is-late) has today's rules. This entry says how we came to them. The options that lost were judged on paper, and were not built.

## How the figures reach a monitor

| option | cost while all is well | verdict |
|---|---|---|
| Add `slow` and `narrow` to the link reports that plans use | none, but each report floods the mesh and may start a round of plans | no: those reports judge slowly for that reason |
| Put every link's figures in each node's word, every 2 s | about 15 B for each end of a link. The brief's grid has some 4,300 ends, so a monitor's relays would carry about 30 kB/s more, and twice that with detours. It grows with the mesh | no |
| Push faults, and pull figures | none | chosen |

A node's word has readings only for a link, a consumer or a processor that is at fault. That is enough for `status`, for alerts and for the names in the verdict. When an operator asks, the monitor floods a signed question among the relays. The receiver answers with its routes, the monitor asks again with those routes' links, and their ends answer. A flood outlasts a liar that drops it, and costs each trunk one short message every 2 s while a page is open.

We thought of adding the question to the monitor's *call*, which floods anyway. But nodes count calls to judge their ways to the monitor, and a monitor remembers only its last 16, so extra calls would have upset both.

## What is measured

**The round trip.** A QUIC ping each second would wake both ends twice more, and would count the neighbour's wait for a processor as the line's. Instead, pulses and soft datagrams carry a stamp of 9 B, at most four times a second. It holds the sender's clock and the transit of the last stamp that it got, by the kernel's time of arrival. Two transits add up to a round trip. A receiver that was stopped for 190 ms of every 200 showed links of under 0.1 ms, so it is named and its lines are not.

**The rate.** We expected the link's own estimator to be enough. It finds a limit only when the line is full, and the second of a substation's two lines is usually dormant. Each link already sends a small pulse and a full-size twin together, to check its MTU, and the gap between their arrivals is the time that the line takes for 1,500 B. One long gap asks for more twins, and four that agree within 25% give the rate. On a line of 96 kbit/s that gave 94 to 98.

The first version paired a twin with whichever small pulse had come last. Under 25 ms of jitter the two change places, so each twin was paired with the pulse of 5 s before, and those gaps agreed very well: a sound cellular line was "narrow, 2.4 kbit/s". Pairs now go by the datagrams' numbers.

The first version also forgot a link's gauges when its session ended. A line that has faded that far may lose its session every few seconds, so the verdict was `down` where the cause was its rate. Gauges now outlast a session by 10 s.

**Loss.** Plans' reports wait for 150 losses, which takes a dormant line minutes. The gauge uses a CUSUM test on runs of losses, which asks for odds of a million to one between the declared loss and 10%. A fixed count will not do: four losses in a window of 40 datagrams would accuse a line that declares 1% about once in 1,300 windows, and the brief's grid has thousands of lines.

**Processor time.** The detector of overload counts only frames that have waited 60 ms for half a second, which a receiver of five commands a second never shows. The new counter adds up the time for which a frame or a timer has waited, counting waits of over 20 ms. The verdict takes the median of five seconds, so one pause is no shortage.

**A consumer.** Its oldest batch may be old because the mesh brought it late. So a consumer is named only if it has sat on one batch for 2 s, or is 2 s behind batches that the receiver holds.

## The verdict

- A node is named only on its own word or for its silence, and a link only on the word of one of its ends. A liar can therefore draw attention only to itself and its links.
- A stalled end makes a sound link lossy, overloaded or down, so the node is named in place of those. Only `slow` stands beside it, as the round trip leaves its waiting out.
- A trunk that the plan avoids is no longer on the route. It is named if a way through it is declared to be no longer than the present route. That leaves out the faults of other regions without replanning at the monitor.
- A batch is late past twice the receiver's planned delay, and never before the stream's `within_ms`. The planned delay adds the commit, each hop's delay and time on the line, and one top-up.

A new fault first hurried the node's word. That added signatures just when a mesh was short of time, so it now waits for the next word, 2 s at most. A question still hurries one. Twins were first asked for on a path that reorders too, where they can time nothing.

## Figures

Sixteen real processes of a debug build ran on three cores of a busy host, with five commands a second and all faults at once (`test_why.py`, polled three times a second). This is one run, from when a fault still hurried the word.

| fault | named after |
|---|---|
| a line loses 15% | 1.9 s |
| both lines narrow to 96 kbit/s | 2.9 s, and one was called `lossy` a moment earlier |
| the receiver is stopped for 190 ms of every 200 | 3.0 s |
| the application hangs, or takes 5 s a command | 3.1 s |
| a trunk takes 150 ms more | 3.1 s |
| both lines take 400 ms | 3.6 s |

No sound node or link was named in the 20 s that followed. On the grid of 40, the four faults of links were named when we looked 8 s later, and nothing else was.

The stamps change a few datagrams' lengths, which deals every simulated run anew. `catch-up-through-a-fast-undeclared-bottleneck` then failed on 14 of its first 42 seeds, and on 12 of them without this change. The cause was in the window of messages, and 00689e38 mended it.

## What it does not see

- The route is the plan's. Where a dormant feed has changed places with a usual one, only the two links' use shows that.
- An idle line behind a token bucket passes both twins at once, so it is found narrow only when it is full.
- A slow disk at the keepers, and a wrong wall clock, end in "cannot tell".
- The gauges steer nothing. Two lines that fade from 2 Mbit/s to 96 kbit/s under one command a second are then sent 30 to 60 kB/s in the simulator, mostly not the feed, and the estimator finds no limit. The twins' rate could be given to it.
