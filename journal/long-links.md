# Messages on long links

**Problem.** Once the simulator ran the real link layer, 62 of the first 300 seeds of `lossy-liars` caught up too slowly. An undeclared
3 Mbit/s bottleneck with a round trip of 400 ms stood partly idle. We printed the window at the end of each round trip.

## Causes

The window's constants were counts of packets or spans of time that had been tried on round trips of a few milliseconds.

| cause | change |
| --- | --- |
| A trial of loss lasted 200 packets, which is 25 round trips at the smallest window. | It lasts 0.5 s or one round trip at most, and finds nothing if it saw too few packets. |
| One fade, or the burst with which sending starts, began a trial. | Loss must be heavy in two samples running. |
| Growth was gentle for 0.5 s after a cut, which is one round here. A step is judged two rounds later, so the window went to three times what the path held. | The step depends on the distance from the window that the last cut left, as in CUBIC. |
| At 3 Mbit/s a packet takes 4 ms to send. That passed for a queue, and took the window down to 8. | Two of the window's own packets are no queue, as in Vegas. |
| Late acknowledgements cut a window that had one packet in flight. | So little in flight causes no cut. |

In `tests/link/congestion.rs`, in virtual time, with a round trip of 700 ms:

| | before | after |
| --- | --- | --- |
| MB in the 8 s after 1.5 s of 20% loss | 0.36 | 56 |
| MB in 15 s of 10% loss | 2.6 | 23 |
| MB a minute through a bottleneck that holds about 20, with a 50 ms queue | 8.5 | 19.3 |
| the same through one that holds about 85, with a 7 ms queue | 13 | 59 |

## Wrong guesses

- **Doubling until the first cut** took the 99th percentile wait of frames behind a deep queue to 28 ms, against a bound of 20. The step now shrinks as the newest sample's queue grows.
- **Short trials alone** began again without end on the slow bottleneck. The window that came back after each made a burst, and that burst's loss began the next.
- **Remembering only cuts for delay** sent 2.3 times what the 7 ms queue passed. **Remembering every cut** made a fade that ends during a trial cost ten rounds: 2 MB in 8 s, not 35. The first cut is now not remembered.

## Undeclared bursts

Asks went in more copies only where `burst` was declared. Measuring it was not built: the quiet direction carries too few datagrams to
show a burst before one takes the link down. Copies now double with each round of a silence, and an ask says which round it is of, so the answer's do too.
A link that is heard pays nothing. A dead neighbour is sent 191 small datagrams, where it was sent 30.
