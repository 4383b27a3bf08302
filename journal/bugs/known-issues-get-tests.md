# Seven known issues got their expected failures

Each was in the README with no test. None is mended. All figures are simulated.

| issue | its test | what it shows |
| --- | --- | --- |
| A neighbour lies about its backlog | `scenarios/failing/false-backlog-delays-others.toml` | Others' slowest batch takes 133 ms, and 47 with no lie. |
| A mesh stays late after a surge | `scenarios/failing/late-after-a-surge.toml` | See below. |
| The first plan delays a narrow line | `sim/tests/mesh/plans.rs` | Beside 1,500 other receivers, a command on 256 kbit/s takes 772 ms. Alone it takes under 400. The others are only named in the plan, so the test is quick. |
| A lost plan | the same file | At 2,000 batches a second, a line of 10 ms loses all for 4 ms. If that takes the plan, 56 batches need repair and the slowest takes 111 ms. If not, 16 and 71. |
| A link goes down as it fades | `link/tests/link/rate.rs` | It does at 40 kbit/s, with 1 ms each way. |
| It goes down at a starved relay | `sim/tests/mesh/starved.rs` | A relay with 0.1% of a core loses 11 sessions in 10 s. At 0.2% it lost none in that rig, and some in the lab's. |
| A relay exceeds `memory_mb` | `node/src/sizing.rs` | The frames that may wait for the threads of a relay of the grid add up to more than its 280 MB. |

**The surge** had [not been reproduced](../flow-stalls.md) in the simulator. It needs a load near what the mesh can carry. After 2 s at 250 a second, a mesh that can carry about 160 was back within 50 ms in 5 s at loads of 80 and 100.
At 120, after only 1 s at 250, seed 1 still had a p99 of 308 ms 14 s later, and seed 3 never came under 50. With no surge those two stayed within 46 ms after their first second. Seed 2 came back in 6 s, and is at times late with no surge at all. The cause is not traced.

**The lost plan** costs 0.3 s only in the dilated grid, where a repair takes 200 ms. The test shows the same cause at a size that is cheap. With a line of 1 ms and a loss of 2 ms, the plan cost 17 ms more at 2,000 batches a second, and 1 ms at 6,000, in a run that took minutes.
[The mend](../unfinished.md) gives a plan a lead over its flights, which changes timing for every heavy stream.

**The memory** test checks a bound, and not a process's size, as the simulator does not know that. It is one of [two suspected causes](../dilated-time.md#memory), and we still have not measured which grew in the grid.
Dividing the share among the threads is one line, but they count a flight once for each link, so they would shed frames far sooner.

**Found on the way.** `lab sim` panicked on a node with 0.1% of a core. Work that is booked ahead is taken off a node's processor time, which could so fall below what it was at the start. That difference now ends at zero.
