# Credit for frames

**Problem.** Twelve hops near their limit went to a third by repair, and delivered nothing for a second at a time.

A build that printed a receiver's position ten times a second showed holes of about 50 batches, each of which took 0.4 to 0.5 s to mend, since a repair crosses every queue twice.
We had blamed shedding, but a backlog eight times as large left the holes. They came from sockets, which overflow while their reader is off its core.

## The design

A reader says how far it has read, and the sender keeps back what its socket would not hold (4ab440d0). A backlog now holds a second of the declared load.

| option | why, or why not |
| --- | --- |
| A source that is paced by its relays | A hostile relay could slow a stream unseen. Not built. |
| Credit for what has been worked on | The queue would lie at the parent, where heartbeats do not see it. Not built. |
| **Credit for what has been read** | It covers repairs too. Heartbeats wait behind what is kept back, so [overload](overload.md) still shows. |

## What it gains

One source and twelve hops on 6 cores of a busy host. One build ran in turns with credit and the larger backlog off and on.

| | off | on |
| --- | --- | --- |
| a relay stands still for 150 ms at 1,500 a second: p99.9, ms | 383, 373, 354 | 234, **1,095,** 236 |
| the share repaired | 1.8, 1.8, 1.7% | 0, **61,** 0% |
| the same in the simulator (`relay-stalls-under-a-heavy-stream`), three seeds | 6.3% | 0 to 0.5% |
| 3,000 a second, past the limit: overflows | 124, 210 | 0, 52 |
| p99.9, s | 2.5, 2.5 | 2.7, 3.5 |
| the worst second's batches | 465, 864 | 1,146, **1** |
| four relays and six receivers at 3,200: overflows; frames shed | 269, 451; 2,424, 8,182 | 21, 4; 0, 0 |
| p99.9, s | 3.5, 3.4 | 3.3, 4.2 |

The bad run in the first row was already 0.5 s late in its first second, before the stall, and left the feed. We do not know whether the host or the credit did that.

So a stall no longer loses frames. **Lasting overload is no better, and the aim of 90% is missed.** Once 250 ms late, receivers still leave the feed, and delivery dips until repair has begun.
A repaired batch costs a relay 128 to 134 µs in runs that are nine tenths repair. Live ones cost 94 to 158 at other moments, so it is under twice that, and leaving the feed frees little.
What grants cost a mesh below its limit was not resolved: relays took 147 to 151 µs against 149 to 158.

Heartbeats pass frames that another worker keeps back, at nodes that have threads for sending.

**A wrong turn.** Grants first had the slot that begins a caller's label, and were all counted as stray. One good run passed for a gain, and three changes were made before a print showed that nothing was ever kept back.

## Second copies

`starved-mesh-sends-no-second-copies` failed on 5 of 18 seeds. There the copies help, since each cure made the slowest batch slower.

| | seeds over 1.9 bytes a byte | the slowest batch of seeds 5 and 10, ms |
| --- | --- | --- |
| **as it is** | 5 of 18 | 71, 95 |
| the breaker opens at 20 ms | 1 of 18 | 104, 152 |
| and a usual feed's second copy opens it too | 0 of 18 | 104, 1,008 |
| a longer wait after many duplicates (fc6c6163, reverted) | 3 of 24, six of them picked as bad | 104, 230 |

The waste seems to be a usual feed that recovers while it is muted, is called back at once, and falls behind again. That is what to try next.
