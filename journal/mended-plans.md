# Mending a plan

**Problem.** A plan around one dead relay at 1,600 relays and 9,000 receivers [took 66 to 84 ms](plan-storms.md#the-planner), against 30. Two fifths was the search for detours, and a third was routing.

| the median for a relay beside the source, in ms, timed in turns with mimalloc | before | after |
| --- | --- | --- |
| Detours read compact arrays, and queue only a node's best way. The plans are the same by hash. | 61 | 51 |
| And the healthy mesh's tree is mended | 57 | 26 to 29; around a liar 26 to **34** |

Both sides include [standbys' detours](quicker-detours.md). When the host was at its busiest the old planner took 101 to 112 ms, so the new one will miss 30 there. Packing and signing add 3 ms.

Mending the *last* plan would make a plan depend on the order of faults, and need a second way to take a relay back. So the planner keeps each source's healthy tree, and hangs on again whatever lies below any present fault, by one search.
Assembly and detours are the old code, and still grow with the mesh. We left detours whole since a fault beside the source changes most of them. A mesh with caps has no such tree, and is planned as before. The first plan of a topology also pays for the tree.

Over all 480 single deaths on three grids, mended and fresh plans had the same mean depth (5.38), unserved receivers and sum of blamed links. The busiest relay had 15.35 children against 15.28. Healthy plans are the same by hash.
