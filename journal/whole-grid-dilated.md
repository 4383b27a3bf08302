# The whole grid, dilated

**Question.** Does this release carry the whole scenario: 12,000 batches a second through 160 relays to 900 receivers, with 1% loss and a liar?

**Every promise held in all 14 runs that ended, and the targets for speed are missed.** **Both tries at the full load for the full 2 s ran out of memory,** and have no verdict.
**All times here are dilated, and none stands for real time.**

| target | dilated, at the calibrated charge | dilated, at an assumed charge of 0.35 |
| --- | --- | --- |
| the worst receiver's p99.9 within 50 ms | 3,604 ms | 50.2 and 1,114 ms, for 0.5 s of load |
| under 1% by repair | 58% | 0 and 0.02% |
| no batch over 75 ms through a relay's death | 672 ms, at a quarter of the load | 344 ms, and 250 in a void run |
| 1,600 cores | It did not keep up. | 1,686 and 1,716 |

## The machine and the charge

The host was a virtual machine with 32 AMD EPYC cores of family 25 (Zen 3) and 128 GB, and nothing else ran on it. We had planned for Zen 5, for which the scenarios declare their cores. Logs were in memory.
`scripts/release-build` made the program, from f143d95a for the first two runs at the full load, c75df448 for seed 100 at 0.35 and the quarter load, c1b92d5d for seed 103's 2 s, and bfea7a09 for the rest. Each of those four sets had a fresh machine.

`scripts/calibrate.py` gave **1.0** on the first machine and **0.9** on the second. These are the best of eight real runs and of two dilated ones.

| p50 / p99 ms | eight hops | one relay | three streams |
| --- | --- | --- | --- |
| the first machine, in real time | 28.1 / 34.8 | 14.1 / 18.8 | 25.1 / 37.8 |
| dilated, at 0.5 | 21.5 / 26.1 | 10.8 / 13.3 | 22.5 / 34.8 |
| at 0.9 | 27.6 / 32.8 | 13.8 / 18.9 | 27.6 / 43.0 |
| **at 1.0** | 28.2 / 35.8 | 14.6 / 20.0 | 25.6 / 44.0 |
| the second machine, in real time | 27.0 / 32.7 | 13.1 / 17.1 | 24.7 / 37.4 |
| **dilated, at 0.9** | 27.6 / 38.9 | 14.1 / 18.4 | 26.6 / 45.1 |

We had guessed that an idle host would give far less than the default of 0.95. It does not, so the default stays. We have no calibration on Zen 5.

**0.35 is no calibration, and may flatter.** We chose it after the grid had fallen behind at 0.5, to see it with quicker cores. At 0.35 a batch is charged 316 to 368 µs at a source, 66 to 91 at a keeper and 112 at a receiver. [A small mesh on Zen 5](rates-of-0.7.md#figures-that-the-manual-had-before) took 323, 105 and 120 in real time, with release 0.5.0.
That suggests that 1,085 processes on 32 cores inflate processor time far more than three small meshes do, so that the calibrated charge is too harsh on the grid. We have not shown it. A calibration with caches as cold as the grid's would.

## The runs

```sh
rankcast lab run scenarios/bench/whole-grid.toml --dilate auto --charge 0.35 --duration 0.5 --seed 103 --work-dir /dev/shm --json
```

Latencies are the worst receiver's. GB is the most that the host's free memory fell. We shortened the load to fit the memory and the time, and moved the faults to about its middle.

**At the full load:**

| scenario, seed | charge | factor | load, s | p50 / p99.9, ms | by repair, % | corrected, % | cores | GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `whole-grid`, 100 | **1.0** | 144 | 0.3 | 1,409 / 3,604 | 58 | 1.6 | 1,376 | 106 |
| the same | 0.5 | 256 | 0.3 | 426 / 1,245 | 8.6 | 5.3 | 2,113 | 113 |
| the same | 0.35 | 245 | 0.5 | 38 / 1,114 | 0.02 | 8.6 | 1,716 | 77 |
| `whole-grid`, 103 | 0.35 | 239 | 0.5 | 36 / 50.2 | 0 | 10.1 | 1,686 | 76 |
| `whole-grid`, 102 | 0.35 | | 2 | **We ended it after 218 real seconds.** | | | | 123 |
| `whole-grid`, 103 | 0.35 | | 2 | **We ended it after 180 real seconds.** | | | | 123 |
| `whole-grid-death`, 106 | 0.35 | 218 | 0.6 | 39 / 344 | 0.01 | 0.5 | 1,641 | 80 |
| `whole-grid-death`, 101, **void** | 0.35 | 225 | 0.6 | 37 / 250 | 0.02 | 0.9 | 1,632 | 79 |
| `whole-grid-failover`, 105 | 0.35 | 224 | 0.6 | 100 / 852 | 1.7 | 0.9 | 1,660 | 89 |
| `whole-grid-uneven`, 104 | 0.35 | 234 | 0.3 | 295 / 1,409 | 12.8 | 5.6 | 1,580 | 95 |
| two colluders, 101, **void** | 0.35 | 281 | 0.3 | 209 / 1,704 | 2.3 | 0 | 1,847 | 90 |

The void runs had 1.1% and 1.02% of late timers, so their times do not count. Seed 106 had 0.997%.

**At a quarter of the load** (`--scale 0.25`), for the whole 2 s and at the calibrated charge of **0.9:**

| scenario, seed | factor | p50 / p99.9, ms | by repair, % | corrected, % | cores | GB |
| --- | --- | --- | --- | --- | --- | --- |
| `whole-grid`, 101 | 96 | 1,278 / 3,015 | 1.6 | 0.5 | 1,877 | 67 |
| `whole-grid-death`, 101 | 89 | 369 / 672 | 0.08 | 0.5 | 1,800 | 58 |
| `whole-grid-failover`, 105 | 92 | 129 / 1,442 | 0.2 | 0.4 | 1,821 | 64 |
| `whole-grid-uneven`, 104 | 74 | 2,490 / 8,651 | 44 | 1.2 | 1,304 | 84 |
| two colluders, 101 | 91 | 672 / 1,769 | 1.9 | 0 | 1,805 | 66 |

The colluders' scenario is `whole-grid.toml` with quarantine, in which the neighbours relay46 and relay103 each have `rank = 5`, `share = 0.4` and the other among their `colluders`. Decoding refused 254,304 receptions at the full load, and 135,729 at a quarter.

**What held.** No delivery was wrong, nothing owed was missing or expired, and no honest relay was named. Every liar was named within 12 ms of its first lie. After a writer's death all batches were acknowledged, the slowest in 210 and 234 ms.
Some receivers were owed less. On seed 101, five have no uplink but the dead relay, and 19 none but the colluders. On that seed the busiest relay is also the liar, so its death is a milder test than was meant.

## What binds

**At the calibrated charge and the full load, the sources bind first.** Their busiest threads were 92 to 97% busy, and a typical batch was committed after 169 ms. The mesh then took another 909 ms to reach half of the receivers.

**A quarter of the load is not much easier.** A flight had 1.8 batches, against 14, so there were twice as many flights a second. A batch cost a relay 1,305 µs and a receiver 458. We had expected that load to be easy.
The median relay used 3.9 of its 12 cores, but its busiest thread was 73% busy. The slowest deliveries came through the liar and its neighbour, whose busiest threads were at 97 and 98%. A typical batch reached half of the receivers in 44 ms, and the last in 1,292.
So single threads bind there, with cores to spare. Flights that grow when a relay's thread is full would help, and so would more threads.

**At 0.35 the typical batch is within the target, and single receivers miss it.** This is seed 100, from a sample of 348 batches.

| ms until (typical batch / slowest 1%) | half of the receivers | 90% | the last |
| --- | --- | --- | --- |
| its flight was closed | 4.9 / 8.6 | 4.9 / 8.6 | 4.9 / 8.6 |
| it was committed | 12.2 / 17.8 | 12.2 / 17.8 | 12.2 / 17.8 |
| the application had it | 32.0 / 39.9 | 37.9 / 46.6 | 47.7 / 260 |
| the limit | 9.5 | 12.6 | 16.8 |

The p99 of all deliveries was 42 to 48 ms throughout. The slowest was at most 61 ms for the first 0.25 s, and 220 to 1,104 after that.
The receivers with most slow deliveries used 1.5 of their 2 cores, with one thread at 75 to 78%, while their parents' threads were at most half busy. The run shed 118,665 frames, where seed 103 shed 47 and had no tail.
So we take it that a receiver which is three quarters full sheds a burst, and then waits 200 ms or more for the repair, [as in the quarter of the grid](death-in-the-grid.md).
Even with no loss there is no slack: the commit takes 12 ms, and the deepest paths most of the rest.

**Detours feed an overload.** Dormant feeds carried under 0.3% of the bytes in those two runs. With uneven sources they carried 28%, and at a charge of 0.5, 26%. Calls for them add load just when nodes are late. We did not run without them, so they may be only a symptom.

**A death.** In the one traced run, which is void, the p99 of all deliveries stayed at 42 to 43 ms through the death. Its slowest batches began before it: those due in the first 60 ms already took up to 133 ms. We did not trace seed 106, the writer's death, the colluders or the uneven sources.

**Cores.** The 900 receivers take about 1,200 of the 1,700, so only a cheaper receiver can reach 1,600.

**Memory.** A grid that keeps up took 76 to 80 GB after 0.5 to 0.6 s, and one that falls behind took up to 113 GB after 0.3 s of load. Seed 102 passed 120 GB at about a third of its load, going by the others' factors. It left no summary, so we do not know whether it had fallen behind.
We then tried 2 s of seed 103, because it had done best. It took 51, 68, 91 and 116 GB at steps of 40 real seconds, with no sign of levelling off. That machine's host kept about an eighth of its processor time from it. **So the 50.2 ms has not been shown to last,** and our estimate of 80 to 90 GB for 2 s has not held.
The largest relay took 362 to 719 MB at 0.35, where it declares 280. That may be the liar, which also keeps its lies.

**Evidence.** One liar cost 33 to 53 MB of inquiries where the grid kept up, against a target of 50, and over 1,000 MB in three runs that fell far behind.

## The planner's table

| cores of the median node | source | keeper | relay | receiver |
| --- | --- | --- | --- | --- |
| `rankcast plan`, for seed 1 of the grid | about 0.5 | 0.18 | 4.0 | 1.18 |
| with c913075e | 0.61 | 0.18 | 4.0 | 1.18 |
| the grid, dilated at 0.35, seed 100 | 0.76 | 0.17 | 3.12 | 1.36 |
| the small mesh at 12,000, in real time on Zen 5, release 0.5.0 | 0.65 | 0.21 | fewer children | 1.44 |

All but the source are within 30% of the grid's figures, though those rest on an assumed charge. Over twelve hops at 6,000 a second, release 0.5.0 took 445, 144, 207 and 163 µs a batch. The table's costs at the full rate are over 30% below each of those.

The table's prices are not what is wrong at a source: the simulator charges one 286 µs a batch from the same table. The planner's sum leaves out the wake-up for each batch, and the framing of each keeper's copy.
Commit c913075e adds both to a node's needs, and leaves the choice of threads alone. The planner's tests of machines pass with it. **It is not in the product:** it also changes what a source admits where nodes declare cores, and it was too late for the sweeps.
