# A relay's death in the loaded grid

**Target.** No batch of `scenarios/bench/whole-grid-death.toml` takes over 75 ms. **It is missed.** On a quarter of the grid, the best run's slowest batch took 287 ms, and 34 of 225 receivers had one over 75.
Every delivery was exact in every run. The whole grid [was run later](whole-grid-dilated.md).

**This entry's mends are not in the product,** which has only [another form](#in-the-simulator) of the one for standbys. They change timing, and were ready too late for the sweeps of seeds that such a change needs. The product is the first row of [the runs](#the-runs). The mends lie in the history, just before the commit "Take back the mends for a death in the grid until they are swept".

All times here are dilated, 320 to 380 times and at a charge of 0.5, unless they are the simulator's. The quarter has 40 relays and 225 receivers at the full 12,000 batches a second, on seed 1.

## What the traces showed

We expected the 214 ms for finding a link down to be the cause. It was not: detours begin about 25 ms after the death. Nearly every slow batch had been *lost*, and waited about 200 ms for its repair. So we traced the losses.

| how a flight was lost | the mend that we built |
| --- | --- |
| A link lost a receiver's copy of the new plan. Frames came meanwhile, and its 1.5 MB for those overflowed before the next copy. This is the stall of receivers with one uplink. | A heavy stream's flights keep to the old plan for up to 120 ms. |
| A child called for a detour's waiting flights one by one, each after its own wait, while newer ones came unasked. A busy child called 30 ms late, and a relay of 280 MB kept its offers for 35. | Once a detour has won, the child calls for all of them. Offers get 16% of a relay's memory, which is 56 ms, in place of 10%. |
| A busy relay shed frames in the detour's first burst. Its senders' mail counted each flight once for each link, so three flights would fill it. We inferred that from the sizes, as the counter does not say where frames were shed. | A flight counts once. |
| Receivers shed frames. Theirs is a card of 10 Gbit/s and two cores, both two thirds full, and both uplinks may send while feeds change hands. | None. |
| A quarantined liar stands by for its neighbours, and the lab's forging fills its threads. | None. |

## The runs

The host was shared, and the same work was charged more when it was busier. So the last column matters as much as the change, and **no row shows one change's gain.**

| build | the death, s | the slowest batch, ms | receivers over 75 ms | repaired | a relay's µs a batch |
| --- | --- | --- | --- | --- | --- |
| [plans within nodes, senders and last resorts](node-loads.md) | 0.1 | 311 | 57 | 3,023 | 293 |
| and the plan's lead, and mail counted once | 0.1 | 320 | 139 | 3,812 | 292 |
| the same | 0.27 | 868 | 102 | 10,529 | 322 |
| the same, with 2.5 times the memory | 0.27 | 459 | 225 | 5,941 | 365 |
| the usual memory, with calls at once and longer offers | 0.27 | 287 | 34 | 895 | 255 |

The second row's death fell into the lead of the plan that quarantined the liar, so later runs kill later. The two receivers with one honest uplink that had waited 278 ms at the change of plans were not among the slowest again. The lead costs something: the liar spoils flights for that much longer, so three times as many were corrected.
In the last row, all 11 receivers that waited over 100 ms have the liar as an uplink.

**The grid has little slack.** On another machine, where a relay's batch was charged 420 to 530 µs and a receiver's 138 to 149, the first row's code fell 1.5 to 2.6 s behind in six runs of 0.4 s. Receivers were at 1.85 of their 2 cores, and up to half of all deliveries came by repair.
Those runs were meant to compare two builds. Both used one build folder, so the second reused the first's binary.

## In the simulator

These repeat exactly, so each is one change's own gain.

**Standbys in a row.** `reroute-among-lingering-flights` took over 50 ms on 4 seeds of 64. A trace showed three waits of 10 ms for one flight. A parent tells a child to call at once if the flight's trail shows that it has come round their common ancestor. But the last standby of a chain decodes, and begins a new trail, so it never said so. The mend has it go by the trails that it took in.

| | the slowest of 64 seeds, ms | seeds over 50 | `starved-ways-take-turns`, bytes a byte |
| --- | --- | --- | --- |
| before | 62 | 4 | 1.72 |
| a standby always hurries its children | 46 | 0 | 1.91, where 1.9 is allowed |
| only once its usual feed has been silent for 10 ms | 53 | 1 | 1.77 |
| the same, with calls at once | 52 | 1 | 1.71 |

The product has a mend of the same cause that was made apart from these (c99fc81d), and was not in any run here.

**Calls at once** took `relay-dies-among-busy-hosts` from 5 seeds of 12 over 50 ms to 2, and its slowest from 64 to 60. It still fails. There a lone batch lingers for 23 ms, its detour waits 10, and a relay with a fifth of a core answers in 18 more.

## Other faults at the full load

These are the product's, in the simulator only, on a tenth of the grid (16 relays and 90 receivers) for 0.6 s and on one seed. Every promise held in each, and every liar was named in 4 ms. But the mesh fell far behind, and we did not trace why.

| fault | the slowest batch, ms | by repair |
| --- | --- | --- |
| sources of 200 to 4,000 a second, in clumps, and a liar | 1,760 | 36% |
| two colluders at rank 5, so that 47,100 receptions were refused | 526 | 0.6% |
| a writer's death with automatic failover, and a liar | 1,031 | 26% |

## What to try next

- A hole's repair takes about 200 ms under this load, which turns every lost flight into a miss. Receivers also ask for several times as many batches as they end up lacking, just when relays are fullest.
- While feeds change hands, a receiver may get both. A receiver whose card cannot take two should dismiss one first.
- The runs need an idle host, and a charge that is calibrated on it.
