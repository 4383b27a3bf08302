# How long a flight may wait

**Problem.** On [a quarter of the grid](quarter-grid-on-hosts.md), flights held 1.16 batches at 500 a second, while the hosts were full. There were two causes.

## Batches that come at random

A source [backs off](lingering.md) when a flight lingers in vain, since its publisher may be waiting for the outcome. We had tested that only with even arrivals. Random ones leave many flights alone, so the source was mostly backed off.
Now a flight that found company excuses four that do not, up to twelve. A publisher that awaits each outcome never earns that, and is held up as seldom as before.

| batches in a flight, in the unit test with 20 ms of slack | 50 a second | 100 | 250 |
| --- | --- | --- | --- |
| before | 1.11 | 1.78 | 5.05 |
| with credit | 1.92 | 2.79 | 5.29 |
| if every flight waited all its slack | 2 | 3 | 6 |

The price is that up to twelve lone commands after a busy spell wait for nothing, within the stream's time. One after a silence of eight slacks does not.

## A way that leaves no slack

Such a mesh must choose between 50 ms at a low rate, and a higher rate later. Nothing in a topology says how much processor time its hosts have.

| option | why, or why not |
| --- | --- |
| Always wait for a share of the way's time | It gives up 50 ms on the grid even where the hosts are ample. |
| Nodes report that they are late, and the source fills its flights | If one node's word is enough, a hostile relay can put every substation past 50 ms. If it takes many, the source settles where nearly that many are overloaded. It also acts only once a queue has built. Not built. |
| **The stream declares its time, as `within_ms`** | It works from the first batch, and no relay has a say. Fleets that want their commands within 100 ms need it in any case. The default stays 50. |

## Room for a detour

Once flights did linger under random arrivals, `reroute-while-flights-linger` took 50.2 ms on seed 3, with the fixed wait before a call. The forecast of a detour may now use 44 of 50 ms, where it had 46.
