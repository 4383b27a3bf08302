# What the fixes since 0.5.0 cost

a01b03c1 against cb72d3a3, in turns, three runs each, on a 32-core AMD EPYC virtual machine that ran nothing else, with logs in memory. The first three commands are those of [the manual](../docs/performance.md#a-whole-mesh), and the others are in `scenarios/bench/`.
Every run kept every promise. This machine is slower than the manual's, so both builds were past their limits in the first two rows.

| load | p99.9 in ms, 0.5.0 | with the fixes | a receiver's µs a batch, 0.5.0 | with the fixes |
| --- | --- | --- | --- | --- |
| the small mesh at 12,000 a second | 4,318, 7,166, 5,985 | 8,359, 7,196, 11,024 | 222, 241, 222 | 272, 264, 247 |
| twelve hops at 6,000 | 3,570, 2,629, 1,963 | 5,690, 2,895, 1,979 | 265, 203, 248 | 275, 263, 270 |
| a tenth of the grid at 198 | 126, 510, 205 | 353, 5,647, 1,472 | 536, 561, 592 | 668, 685, 667 |
| `small-commands` | 32, 31, 35 | 36, 42, 33 | 2.8, 2.7, 2.7 | 3.4, 3.9, 3.1 |
| `failover-killed` | 235, 227, 233 | 257, 228, 235 | 187, 189, 203 | 240, 216, 196 |

By the medians, a receiver costs 9 to 26% more. That was enough to overload the tenth of the grid in two runs. We have not traced which fixes cost it. Receivers now save delivery times and replies.

The same runs with 00818ac2 are in [a later entry](rates-of-0.7.md#figures-that-the-manual-had-before). There the tenth of the grid was overloaded in all three. One run of 0.5.0 missed the failover's own limit, at 307 ms.
