# A link's rate and its scheduler

This is the link's part of [one flow control](flow-control.md): rules F1 to F4.

## The problem

In 0.6.0 no measured rate governed a link. Traces of the failing scenarios showed why:

| scenario | what the link did after the fade |
| --- | --- |
| `fade-of-a-wide-trunk-at-150-ms` | QUIC's window stayed at 47 MB and the pacer at the declared gigabit. It sent 4.2 times the line's capacity in bursts, and used 31% of it. |
| `short-queue-after-a-long-spell-of-loss` | It sent 13.6 times the capacity, of which 79% were copies, and used 34%. |
| `long-bursts-on-a-long-trunk` | A loss of 48% read as 75% in samples of 200 frames. The feed was paused, and the window restarted at 40 packets. |

The feed was open-loop, the window was cut while it was unused, and copies bypassed it. Each earlier mend had added a rule to the window
([long links](long-links.md), [copies](bugs/copies-flood-a-narrowed-link.md)).

A prototype had tried the packet-pair method: the reader reported the closest spacing of its last 24 full datagrams, and the sender kept to 98% of that while it lost much.
On 32 seeds that took the slowest batch of the two fades from 35.8 and 58.6 s to 4.5 and 6.0 s. It also showed two limits. Without the parent ending a feed that does not fit, the rate
alone made the median worse (6.5 s against 4.7). And without any window that yields to delay, a live p99 beside a catch-up through an undeclared 85 Mbit/s went from 34 ms to 1,741.

## What was built

| part | what it does | what it replaces |
| --- | --- | --- |
| `flow/spacing.rs`, `flow/reports.rs` | The reader times arrivals and counts losses, and says both in its pulses. | |
| `flow/estimator.rs` | It finds one rate for all bytes, from spacing or else by a trial of loss. | `Drowning`, `Loss`, `Spacing`, `Widening`, `Target`, `Phase` |
| `flow/scheduler.rs` | It shares that rate among four priorities by start-time fair queueing. | `Pacer` with its floor, `Share` |
| `flow/gauge.rs` | It tells each lane how much more the link wants. | |
| `messages/{acks,sender,window}.rs` | QUIC's controller only watches. The link writes a message as it leaves, within a window that follows delay alone. | `Yielding`, `Probe`, `Standing`, `Jitter`, and nine of the gate's atomics |

## Choices

**QUIC has an infinite window.** Three workarounds of 0.6.0 existed because `quinn-proto` sends no acknowledgement or probe while its window is full. With the window outside, they go.
A message also stays in our queue until it leaves, so its priority holds to the last moment, and the room that lanes see is exact. The price is that resending bypasses the window. It keeps to the window's pace instead.

**Weights, and not a strict order.** The log's refills and gossip are messages of any size, and a strict order would let either stop a feed. Weights of 36, 18, 9 and 1 keep the backlog's tenth of 0.6.0.
Frames wait in a shared queue and messages on the link's thread. So that neither thread waits for the other, a message whose turn has come may overdraw the bucket by 20 ms.

**Two signals, and two controllers.** We weighed one controller for everything, driven by pulses. Pulses come every 50 ms, and a window that opens to 400 MB/s fills 150 ms of a 14 MB/s queue before the first.
One driven by QUIC's acknowledgements sees nothing of frames. So spacing and loss set the link's rate, and delay sets the window of messages.

**Loss is counted by gaps in numbers, and not by bytes between two pulses.** Several threads read one link, so a count of bytes at a pulse is off by whatever the slowest thread has yet to read.

## What failed on the way

Each was found by a test of two link ends, in virtual time.

| first form | what happened | now |
| --- | --- | --- |
| The closest gap after any datagram | With 2 ms of jitter, a pulse overtook the full datagram before it, and a line of 1 Mbit/s read as unlimited. | Short datagrams only add their bytes. The upper quartile counts, unless the closest gap beats it by 30%. |
| One send in ten as a true pair | Not built, as a queue shorter than one datagram drops the second, and a rate that was read too low would then stay so. | One datagram in eight goes half a gap early. |
| Any reported spacing was believed | A link on trial read its own pace as the line's, and kept 106 kB/s for good on a path that lost 10%. | A reading counts only if the link sent faster than that at the time. |
| A trial's rate from the bytes sent in the epoch | An epoch that began while the link was idle gave 122 kB/s on a path of 35 MB/s. | The far end reports what was delivered, and a trial follows that report upward. |
| A trial that ended the loss convicted at once | A spell of loss that ended during a trial held 20 Mbit/s to 1.4, and steps of 3% took seconds to undo that. | The loss must return, and end again. |
| Sending freely between the two trials | Frames lost 9.4% on a queue of 3 ms, against a limit of 3%. | The link first sends twice the trial's rate. |
| A trial that only eased the loss set a rate | By chance 23% became 15%, and a path of 28 MB/s stayed at 2 for two seconds. | Only a trial that ends the loss sets one. |
| Twelve runs of loss were enough | In runs of 30, a loss of 45% read as 72%. | Long runs need up to 48, and a trial needs six times the mean gap between runs. |
| Arrivals counted at once, and losses 200 ms later | Clumps of frames that lost half read as 96%. | The reader reports only arrivals whose gaps it has judged. The gate had never added that count up, so monitors lacked it too. |
| The window ignored loss | Behind a policer it doubled while 99% was lost, and the link went down. | A round that delivers under a quarter cuts it to four times what arrived. |
| The window grew with each acknowledgement | Under 2 s of jitter a new session delivered 18 MB in 20 s, against 80. Most single samples are late there. | It grows once a round. |
| Cuts by the round's least sample | That sample is the round's oldest. Three cuts in a row took 154 packets to 12, and frames waited 26 ms. | One cut, to what the path has just delivered. |

Two more came from real lines (below). A queue of 2 s that had filled before the line was timed drained at only 2%, so the link now pauses once for as long as its first ping waited.
And frames bring no acknowledgements, so heavy loss on a timed line was never tried. The link now pings while it loses much.

A session whose request for prompt acknowledgements [was lost](lost-ack-frequency.md) had two stable states, and one seed of twenty now fell into the slow one. An end that has never been asked now acknowledges at once anyway.

## QUIC's clock

`quinn-proto` asks for times that never go back. 0.6.0 gave it each packet's time of arrival after a later timeout, and the sorter released packets with the times that they had come at.
The link now keeps one clock that only rises, and the sorter holds raw datagrams. Round trips for the window still end when the acknowledgement reached the machine. We saw no failure from the old order.

## After the first landing

| what was found | cause | mend |
| --- | --- | --- |
| [A line that fades again and again](bugs/flapping-lines-go-unused.md) lost batches. | It passed for a token bucket. | A line that delivers over three times as much has widened. |
| [So did a shaper](bugs/flapping-shapers-go-unused.md). | Its rate was raised only in slow steps. | A shaper stays a timed line, and is probed with loans. |
| `long-bursts-on-a-long-trunk` failed on 8 seeds of 32. | Copies teach the neighbour to hold packets for a quarter of a round trip. That passed for reordering, which ends the copying. | Only a hold of half a round trip counts. It then failed on 1 of 32. |
| At 48 kbit/s the line was never timed. | A dozen gaps went back to before the fade. | Gaps count for 1.2 s. |

## Real lines

`scripts/shaped-lines.sh` runs one real link across a router in network namespaces. The feed takes about a third of the line, in flights every 50 ms, and a backlog takes all the room that it is given.
Figures are means over 20 s, of one run each, with a debug build on a machine whose load was over 100. The kernel had `tbf`, and neither `netem` nor `police`. So the round trips are under a millisecond,
and the policer is a `tbf` with a queue of one datagram. Offload is `veth`'s own, with a flush timeout of 200 µs.

| line | backlog as | Mbit/s on the line | dropped | the feed's p99, ms | with the first build, where that was worse |
| --- | --- | --- | --- | --- | --- |
| 2 Mbit/s | frames | 1.97 | 0% | 20 | |
| | messages | 1.92 | 2.7% | 58 | |
| 10 Mbit/s, a bucket of 32 kB | frames | 9.56 | 39% | 48 | |
| | messages | 10.01 | 0% | 55 | |
| a policer of 10 Mbit/s | frames | 9.49 | 0.4% | 18 | |
| | messages | 9.45 | 1.4% | 19 | |
| 10 Mbit/s, of which others send 4 | frames | 9.97 | 10% | 66 | |
| | messages | 10.00 | 2.9% | 59 | |
| 10 Mbit/s, a queue of 2 s | frames | 9.84 | 0% | 20 | a p99 of 1,708 ms |
| | messages | 10.00 | 0% | 55 | |
| 20 Mbit/s, receive offload | frames | 19.12 | 1.4% | 40 | 52% dropped, as the line read as 30 |
| | messages | 20.00 | 0% | 43 | |
| 100 Mbit/s, receive offload | frames | 94.07 | 0.5% | 37 | |
| | messages | 100.04 | 0% | 28 | |

The 39% was probably one flood of this load's 60 MB/s, after the link had forgotten that the line was a shaper. It now remembers that while it is policed.

## A slow line that was not there

A test of real nodes stalled for 30 s after a takeover, on loopback, in four runs of four. A burst of the log was followed by single datagrams. The reader's last twelve gaps were then
all wide, while the sender's last second was still mostly the burst. So links to keepers read as 6 to 80 kB/s, with no loss at all. They then stayed so, since a probe needed a second datagram to be waiting at once.
Now a line counts only if the link has also lost much or found a queue of 60 ms, and on the log's links only by loss. Probes always go. That false reading was real, but it was not the stall, which had [another cause](bugs/flow-new-writer-passes-over-its-holes-for-each-wait.md).

## Results

These are from the simulator, with cursors and the parent's ending of feeds, on seeds that nothing was tuned on. The parts landed together, so only the first row shows the link's own gain.

| build | `fade-of-a-wide-trunk-at-150-ms`: the slowest batch, median and worst | `short-queue-after-a-long-spell-of-loss` |
| --- | --- | --- |
| 0.6.0, 32 seeds | 4.7 and 35.8 s | 7.9 and 58.6 s |
| an early build of the link alone, 16 seeds | 6.0 and 10.9 s | 10.2 and 10.9 s |
| all three, 64 seeds, before the last two mends | 4.5 and 5.8 s | 6.0 and 10.4 s, and the next was 8.2 |

With the link alone, `kill-while-requests-wait-on-a-second-uplink` failed on 11 seeds of 16, as a feed that did not fit went on. With all three it failed on none of 32.
No trunk went down at any of 57 capacities from 48 to 104 kbit/s. Meshes of ten real nodes at format 6, every other one of 0.6.0, delivered 300 batches whole, also to a receiver that had been stopped.

## What is left

- **The code did not shrink.** The three groups had 2,240 lines and 92 constants, and the target was half. With every new file they have about 2,630 lines and 64 constants, and some of those are pairs, beside a dozen bare numbers.
  The window went from about 1,060 lines to 380. But the estimator, the gauge and the priorities are new, and credit was not touched.
- **The estimator is too intricate.** Spacing and trials can each hide the other's evidence, and most of its rules settle that. A reader that reported which datagrams it had timed would let the sender compare their departures and arrivals, and those rules could go.
- `long-bursts-on-a-long-trunk` still lost batches on about 1 seed in 32. [Trials of loss and copies](flow-own-loss.md) were the cause.
- Behind a real `tbf` of 2.3 Mbit/s, a stream of 1.6 ended 3 s behind after a fade, and 5.8 s behind a policer. On 0.6.0 a tester saw 0.75 s. Trials cost about a tenth of the line, and the first flood's loss kept spares high. Both were changed afterwards. A tester then saw a final lag of at most 50 ms, but the fade's slowest batch still took 3.2 to 3.4 s, against 1.5 to 1.7.
- Only a shaper's rate that has been timed is held steadily. Other policed rates follow a sawtooth between 75 and 125%.
- If the first datagram after a fade takes longer than a busy link may be silent, the link goes down once. That is at under about 60 kbit/s, on a round trip of a few milliseconds.
