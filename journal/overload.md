# Overload

How a mesh that is short of processor time goes on, after [catching up was rebuilt](catching-up.md).

## The signal

A node's backlog is first in, first out, so a starved relay queued ten seconds of frames, and then dropped its links' own packets with the rest. Receivers learned that they were behind only when it had all drained.
Credit on the live feed would mend that, at ten messages a second on every link, but a child could not then tell a parent's restraint from withholding. Heartbeats already wait in the same queues,
so their lateness is the signal (1a10fac). It must be growing, since after a stall they are late too, and cutting the feed then would only add repairs.

The aim at 1.5 times the limit was 90% of it on average, and 70% in the worst second. At e979ca3 the mean was 88 to 107%, and the worst second 43 to 61%, so **that one is missed**.
The dip comes as the mesh changes over. My guess is that live frames which have piled up are opened and then shed, while the relays' stores are still cold. It was not traced.
One run at 1.8 times the limit was worse than 0.3.0's beside it: a mean of 443 against 485, and a worst second of 161 against 331.

## The full load, side by side

Neither build held 12,000 a second on the busy hosts of that day: both were 17 to 26 s late. Below that, in alternating runs of 10 s on 32 cores, the p99.9 in ms was:

| batches a second | 0.3.0 | e979ca3 |
| --- | --- | --- |
| 6,000 | 33, 36, 39 | 41, 38, 42 |
| 7,800 | 56, 60, 41 | 184, 189, 40 |
| 8,400 | 108, 42 | 57, 66 |

Processor time was within 5%. In the two slow runs at 8,400 the first second was the worst, and later ones matched 0.3.0. The two at 7,800 were not recorded by second. So "no slower" is not shown.
