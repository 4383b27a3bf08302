# One driver, and a stream on one thread

**Problem.** Worker 0 read every datagram and mailed it to its stream's worker, which cost a wake-up and a cold cache for each run. The simulator had a second copy of the loop,
which had drifted: it knew nothing of dismissals, cached deadlines that the node recomputed, and could not run two workers. And since 0.3.0 the first second of a heavy load had become by far its slowest.

**The floor** is a probe that only opens, checks, mixes, signs and seals: 80 µs a batch for a relay with one child in flights of 8, and 46 for a receiver, on a quieter host.
**We are at about twice that,** at 157 and 126. [The profile](#what-is-left) says where.

Figures are µs of processor time for a batch of 48,000 B, on a Zen 5 virtual machine whose other 20 cores were compiling. Like runs differed by a tenth, so close designs ran
*in pairs*, at the same moment on six cores each, swapping cores. Builds had no LTO, which 0.4.0's had. The *chain* is one or two sources, four relays in a row and a receiver, with 1% loss and a liar
that taints 40%. A relay's figure includes the liar, which adds about 15.

## How frames reach their thread

| option | why not, or why |
| --- | --- |
| A port for each stream | Every topology, firewall and NAT would change. |
| Any thread reads one socket, and runs whichever lane it finds | Lanes would need locks and would wander between caches, and two threads would wait for one flight. |
| A socket for each link | A chain has one link, and six streams on it. |
| **`SO_REUSEPORT` with a classic BPF program** | Built, in 2378f46f. It needs no privilege. |

I had expected to need a new wire format. But a frame has always begun with its stream's id, so nothing changes on the wire, and 0.4.0 is served alike.

Steering is only a hint. A network card's receive offload may join two streams' datagrams, the first frames of a session can overtake the mail that announces it, and a sandbox may refuse the program.
All three take one path: a worker gives worker 0 whatever it cannot claim, and worker 0 sorts that as it did before.

One queue had given three things for free, and each had to be rebuilt:

- **Heartbeats waited behind frames,** which is [how a lane knows that it is overloaded](overload.md). Messages now join their worker's backlog.
- **Old frames came before the news of a new session.** Now they may lie in the socket, and the new keys would take them for damage. A session carries the kernel's time of the datagram that began it, and earlier frames are dropped.
- **Worker 0 buffered for a worker that was off its core.** I first judged the socket enough. At 4,000 a second it holds 25 ms, and two runs overflowed 13 and 141 times, where 0.4.0 never did.
  So worker 0 looks in three times in that span, and reads for a worker that has not. On a quiet host, where neither overflows, that costs a relay 2 µs of 105.

**By itself, steering gained about 5%:** a relay cost 245 and 259 against 265, on saturated cores, in runs too noisy to say more. The probe had promised 84 µs of 403.
But that had four children and threads that only sent, and 0.4.0 already ran a lone stream on one thread.

## Threads

| chain | threads | cost | kept |
| --- | --- | --- | --- |
| a relay with six streams of 200 a second | 7, 2, 1 | 475 and 482; 393 and 395; 319 to 369 | as few as the load allows. Before, it was one, or one for each stream |
| a source at 2,000 a second, in pairs | 3, 1 | 429 and 433; 352 and 336. Its relays got 10% cheaper too, so about half of that is its own | 1 |

Each thread wakes for every heartbeat and audit, and wakes cold. With one thread, though, those relays fell behind in five runs of six, since the cores were full and the scheduler shares them by thread.

## Memory

Relays had grown because they hold [their last 4 s](what-relays-keep.md), beside 48 MB of evidence for each stream. A heavy load takes all of that in its first half second,
and this virtual machine gets each new page from its host. Chain, two streams of 2,000 a second, two runs each:

| heap | a relay | p99 of the first second, ms | p99.9 | kept |
| --- | --- | --- | --- | --- |
| as it was | 208, 222 | 103, 61 | 105, 63 | |
| touched at the start, and never purged | 199, 196 | 32, 28 | 37, 30 | yes |
| the same, all in huge pages | 194, 181 | 43, 44 | 52, 64 | no |
| huge pages, not touched (at 800 a second) | fell behind in three runs of three | 680 to 1,006 | | no |

The host takes back exactly the free blocks that a huge page needs, so each new one stalls its thread. That is why [two](full-rate.md) [earlier](full-load.md) trials of them failed.
Huge pages for the touched part alone have no such stall. In five pairs a relay cost 178, 172, 177, 169 and 169 against 191, 179, 184, 179 and 186, and the other roles gained as much.
The price is idle memory, up to 512 MiB, so only nodes that are declared 120 MB/s pay it. Below that, the first second is still the slowest.

## Capped links

A relay at 180 batches a second on lines of 170 Mbit/s cost four times what it does without caps. The shaper let three datagrams go at a time, and woke both ends 18 times for a batch.

| change, by itself | a relay | a receiver | kept |
| --- | --- | --- | --- |
| none | 2,077, 2,061 | 961, 962 | |
| the node reads a trickle every 0.5 ms | 1,824, 1,914 | 870, 940 | no |
| every 1 ms | 1,567, 1,783 | 662, 818 | yes, where a link is capped. On uncapped links it gained nothing |
| the shaper passes 2 ms of a batch at once | 843, 1,031 | 455, 606 | no |
| 4 ms | 824, 884 | 492, 541 | yes |

The median delay did not move. Together, and with the pacer's timer at 2.5 ms in place of 0.5, a relay costs 852 and 771 against 0.4.0's 2,039 and 2,088. The pacer's part was not measured alone.
**Most of this gain is the lab's own.** A real line does spread datagrams out, and there only the reading helps.

## Tried, with no gain

These were settings, so there is no code to keep.

| | |
| --- | --- |
| `SCHED_BATCH`, so that a child does not preempt its parent in mid-flight | 193 against 205, then 217 against 210 |
| No link delay, to see what the shaper's timer and its colder frames cost | 203 and 202 against 216 and 214, while the other roles moved by 2%. That did not pay for holding frames at the receiving end |

## What is left

A relay in the chain, in flights of 8, costs 157:

| hashing | mixing | seals | signatures | copies | allocator | lanes' other work | kernel: UDP, its pages and copies | wake-ups | driver, QUIC, clocks, lab |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 27 | 13 | 12 | 8 | 16 | 11 | 25 | 26 | 11 | 8 |

Copies and pages include 8 for touching the heap, which a run of 5 s does not amortise. The stream's thread sleeps 2.1 times a flight: once for the frames, and once for the lab's delay.
A receiver's sleeps 1.4 times. So neither has wake-ups left to save at that rate.

A keeper sleeps 6.8 times a flight, which is a quarter of its cost. Two commit rounds each wake its worker, its disk thread, and its worker again. The disk thread could run the lane itself
and save two of those. That was not built: a slow lane would then hold up the disk. [A later design](source-and-keepers.md) saves four.

At 100 batches a second a keeper spends about 150 µs on each wake-up, whatever it is for, as its caches are cold, and over a third of them are for no flight. Pulses could go to a socket that wakes nobody, if an ask could be told from a beat without its key.

The simulator's table of costs was left alone. In flights of 8 it gives a source, keeper, relay and receiver 289, 112, 129 and 133, against a measured 336, 129, 187 and 142.
In flights of 2 at 100 a second it gives about a third of what this machine took, since it knows no cold caches.
