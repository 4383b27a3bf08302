# Where the targets for a relay's fault stand

Measured on [the handover](handover.md) (adc70642, before its last rebase), with seeds that had not been used, one run each. A figure with a commit is from the entry that it added, and was not measured again.

Each fault is a run of `scripts/relay_faults.py`, with three uneven sources and a lasting liar. Pairs are for a relay near the sources and the last one. *Peak* is `--hops 4 --rate 1540`, which was 70% of what a like mesh held on eight cores.
*Sparse* is twelve hops at 5 a second. Real processes had six cores of a host whose load was 40 to 140, and their peak was 1,100.

| target | measured | what stops it |
| --- | --- | --- |
| **Plans do not run out** | Eight deaths in turn on the grid: 37 ms, and no repair. A test plans the hundredth as quickly as the first | |
| **No batch over 50 ms** | *simulated peak; simulated sparse; real sparse; real peak* | |
| with no fault | 27; 19; 23; **164** | [Busy hosts](#where-real-processes-lose-the-time), as in every real peak below |
| a relay is killed | 35, 39; 32, 33; 39, 36; **66** | |
| is frozen | 35, 39; 31, 32; 39; **97** | |
| is cut off | 35, 39; 31, 32; 35; **102** | |
| has a tenth of a core | 35, 39; 20, 22; 27; **163** | That share does not slow a sparse stream, so those runs show nothing |
| drops 30% | 40, 40; 31, 32; 36; **176** | |
| delays by 100 ms | 35, 39; 31, 32; 43; **157** | |
| all restart, 1 s apart | **53;** 45; 50; **1,071** | The 53 was the same before the handover, and was not traced. The real peak fell behind |
| a key is rotated | 39, 27; 32, 19; 31; **342, 274** | |
| a topology is applied | 27; 19; 26; **262** | |
| a liar is planned around | 27; 20; 26; **277** | |
| the same on capped uplinks | 20; **253; 230; 986** | At 20 Mbit/s one batch takes 30 ms to send, and acknowledgements alone took up to 191 ms. A liar [adds nothing to that](dormant-feeds.md#the-design-in-050-with-each-faults-slowest-batch). The real peak fell behind |
| **1.7 bytes a byte** on receivers' links | Simulated peak: 1.58 to 1.66, but **2.09** where the last relay drops. Real peak: 1.54 to **2.07** | A feed that drops is never muted, so both run. Busy hosts call more |
| the same, sparse | **7.9** with no fault, and **2.5** where the liar is planned around | Mostly the lasting liar, probably by audits of twelve hops. Not traced |
| all links, KB of frames a batch | Simulated peak: 623 with no fault, and 589 to 716 with one. Sparse: 1,894, and 1,862 to 2,122 | No target. Standbys double a ladder's |
| twelve hops at 2,000 a second, the sixth relay dies | Simulated: 34 ms, at 1.68 | |
| **The grid:** 75 ms when the busiest relay dies | Simulated: 38, at 50 batches of 2,000 B a second | It was not simulated at peak |
| 50 ms under `n-1` | Simulated: 29, at 2,000 a second and 1.67 | |
| `n-1`'s old code is deleted | **No.** From format 5, it selects dormant feeds | Format 4 has none |
| **Ten times the grid:** a p99.9 of 100 ms, and 150 when a relay dies | The slowest took 61 ms, with a liar and the busiest relay's death | |
| the liar is named in 5 s | 3 ms | |
| a second runs in two minutes and 32 GB | **200 s,** and 8 GB | Its 547 s of processor time need five free cores. It had under three |
| an idle receiver takes under 0.5% of a core | 0.23% with one thread, and 0.35 to **0.72** with six, against 0.46 in a small mesh (868c5913) | Each message wakes two threads |
| no report is throttled | None was, with one source | |
| a plan in 30 ms | 26 to 29, and up to **34** around a liar, with 3 more to sign (5475cc88) | Assembly and detours still grow with the mesh |
| `topology sign` in 3 s | 1.1 to 1.7 (868c5913) | |
| a topology moves only what changed | It [travels as a delta](changes-travel.md). Its bytes on the grid were not counted | |

So the simulator meets most targets, and real processes meet 50 ms at 5 a second on uncapped links. **At peak, real processes have not been shown to.**

## Where real processes lose the time

**Mostly before the fault.** In 9 of the 13 real runs at peak, the first second had the worst p99, and the fault came after two. The load begins then, and the liar is named.
The run with a death had a p99 of 59, 35, 35 and 34 ms by second, and the one with no fault 136, 32, 31 and 33. Earlier entries gave a whole run's slowest batch, and so may have charged this to the fault.

**The rest adds up.** Flights linger until a detour just fits on idle hosts: acknowledgements take up to 22 ms in the simulator, and took 28 to 118 here. At 5 a second nothing lingers or queues, and real processes are 3 to 12 ms behind the simulator.
The simulator misses too once its hosts are busy. `relay-dies-among-busy-hosts` takes 33 to 39 ms without the death on seeds 1 to 4, and 52, 46, 56 and 47 with it. That is now the expected failure.

The two simple cures have both lost: [less lingering](faults-at-peak.md#what-still-misses) overloads such hosts, and [a shorter wait](quicker-detours.md#the-childs-wait) broke another bound.

## On idle machines, at 4bcfa0b1

Twelve hops at 840 a second on 32 idle Zen 3 cores, with three new seeds. That mesh keeps up with 1,800 there, and holds 50 ms at none of 600, 1,200 and 1,800. Every promise held.

| | the slowest batch, ms | the first second's p99 | the worst later second's |
| --- | --- | --- | --- |
| no fault | **58 to 66** | 55 to 61 | 33 to 35 |
| a relay is killed, frozen, cut off or slowed, or drops or delays: 21 runs | **54 to 74** | 50 to 65 | 36 to 47 |
| a new key or topology: 6 runs | **57 to 72** | 54 to 68 | 34 to 37 |
| a liar is planned around | 48, **65, 67** | 43 to 48 | 43 to 52 |
| all restart in turn | **137, 475, 749** | 50 to 71 | not traced |

So one fault costs about 10 ms, and the start of the load is what misses. No relay [prepares its heap](prepared-heap.md) at this rate, which we suspect and did not test. Receivers' links carried 1.68 to 1.84 bytes a byte.
At 3,600 a second on Zen 5 cores, while the host took up to 59% of them away, the slowest batch took 135 ms with no fault, and 0.2 to 5.8 s with one.
