# Plans and threads that follow nodes' loads

**Problem.** In [the whole grid](where-the-time-goes.md), the tail came from a few relays. Their streams' threads were 64 to 93% busy while their sending threads idled, and they shed frames.
Plans knew links' capacities and not nodes'. One relay sent 119 Gbit/s, and 181 after a death.

## One table of costs

The simulator had a table of what work costs, and the choice of threads had constants of its own. The table now lies in `plan/src/cost.rs`, with its figures unchanged, so no seed moved. `Work` turns it into the cores that a stream takes of a node, and `Machine` into shares of what the node declares.
At first it charged a feed's making for each child, though children share one emission, and gave a relay 375 µs a batch at six children where a dilated run took 243. Charged once, a relay of the grid needs 1.1 cores and 0.41 for each child. The dilated grid, at a charge of 0.5, measured about 1.2 and 0.39.
A receiver gets 1.2 cores from the table and measured 1.3 to 1.55. **A source gets about 0.5 and measured 0.8 to 1.1,** so the table is too low there. We did not compare it with the small mesh or twelve hops.
`rankcast plan` takes a node's load after a death from the dormant feeds that the death would wake. Planning anew for each relay's death would be exact for the time after the new plan, but costs relays times streams plans, and the moment before the new plan is the fuller one.

Sources plan apart, and none sees another's plan. So each counts on its share of a node: a relay has room for so many children, if every stream has that many there. That wastes room where streams cross a relay in different directions. But the fullest relays are full of receivers, which take all streams.

## Spreading children

The planner served receivers one by one, and each child made the next a quarter of a hop dearer. That is greedy: it cannot take a child back. We kept it, and added a pass that moves children along *augmenting paths*, as for a semi-matching. A full relay gives a child to a neighbour, which gives one to the next.

These are four generated grids at the full load. "Best" is a lower bound by a matching that ignores paths' lengths, and most relays' own feeds.

| seed | the fullest relay's children: before | now | best | after the death of the relay with most links: before | now | best |
|---|---|---|---|---|---|---|
| 1 | 16.5 | 14.2 | 14 | 24.3 | 23.0 | 23 |
| 2 | 12.0 | 9.0 | 8 | 15.3 | 13.5 | 12 |
| 3 | 15.2 | 12.0 | 12 | 15.7 | 14.8 | 14 |
| 4 | 12.3 | 9.7 | 9 | 14.8 | 10.2 | 10 |

Six of the eight are within a tenth of that bound, and seed 2 is an eighth above it. The deepest receiver is now exactly as deep as it must be. Before, 5 of those 24 plans were a hop deeper.
A plan takes about 5 ms in a test build, and took 3.

**What failed.** The first form made any move that kept the deepest receiver's depth. That took the mean depth from 7.1 to 8.5 hops, which is 3.5 ms for the typical receiver, to relieve relays that were not the fullest.
So now there are four passes, each for fewer nodes and at a higher price. The mean depth is 7.2 to 7.7.

1. Any node that is 45% full gives up children that get no longer a path.
2. The fullest nodes, and any over 90% of what they declare, also give up children that end no deeper than the deepest.
3. A relay that could not take a neighbour's orphans gives up other children.
4. A node that is still over what it declares gives up any child, also to an idle relay. Paths lengthen in steps. With no steps, and from 90%, one plan went from 13 to 21 hops to save one child.

The fourth pass failed on the whole grid. The lab declared 3,000 batches a second, at which two relays could not be kept within their cards, and one stream went from 13 hops to 19 in vain. Now, if some node must stay over what it declares, no path grows to spare one that is less full. The scenarios declare 2,200.

Only trees of whole feeds are spread. Where narrow links must add up, a full node only makes each further child dearer than any path. A mesh with no such node is planned as before.

**What no plan can do.** A card of 120 Gbit/s carries 16 children. The generator links each receiver to its two nearest relays, so two close relays can share over twenty. On seed 1, a death leaves 23 receivers or 28 with one relay, and on seed 3 it leaves 21.
Until the new plan, the heir also keeps its other children, which is 16 to 28 in all. Detours to relays avoid such a node, but a receiver has no third uplink. `rankcast plan` names such nodes.

## A receiver beside a liar

Receivers stalled for 135 ms "as plans changed", and that had not been traced. In a dilated quarter of the grid, 11 receivers waited up to 540 ms after the kill. Each had two uplinks: the dead relay, and the quarantined liar.
A quarantined relay had no dormant feeds, so they lived on its repairs until the new plan. That came after 268 ms, of which 214 were for finding the link down. The liar and the busiest relay are often neighbours, as both are chosen for their load.

| option | verdict |
|---|---|
| Find links down sooner | Not built. At best it leaves about 60 ms and a backlog, and busy hosts would lose links. |
| Give the liar dormant feeds like any relay's | It could then send whenever it liked, and have receivers refuse flights that have a clean way. |
| **The same, but receivers take them only while their usual feed is silent** | Chosen. The liar cannot fake that silence. |

The plan lists such *last resorts*. They feed no relay, and only receivers that have no other detour. Silence means nothing on a sparse stream, so it needs 200 batches a second. A slower stream still waits for the new plan.
In the simulator, the slowest batch after the kill fell from 271 ms to under 40. Our first rule called a feed silent after 10 ms, which let most of the liar's flights in, as a source may gather for longer. It now allows the last gap between flights, and 5 ms.

**That has not mended the dilated quarter.** Its slowest batch took 410 and 459 ms in two runs. The first showed two faults, which are mended: a parcel that came too soon was refused for good, and a plan dropped the last resort once its repairs had been false.
In the second, the detour began after about 25 ms. But the lab's liar forged each called parcel anew, fell behind, and let offers lapse, after which its receivers lived on repairs again. It now keeps its forgeries. [The later runs](death-in-the-grid.md) found other causes too.

## Threads

Links were dealt to sending threads at the start, in the topology's order, whether plans used them or not. A relay with 36 links gave senders to the first 13, of which about five were in use.

| option | verdict |
|---|---|
| Deal again from each plan | The driver would have to read plans, and a detour changes the load with no plan. |
| One queue that all senders take from | A link's frames would leave out of order, and each flight would be fetched by every core. |
| **Deal a link when it becomes busy** | Chosen. It follows plans, detours and repairs alike, in 50 lines. |

A stream's thread keeps its links to relays, as a hand-over would add to every hop. It keeps others until it is 40% busy by the table. The number of senders is what all links together could need, as one with no link only sleeps.
On the whole grid, dilated, the busiest honest relay's busiest thread went from 83% to 52%. That run also had the new flow control and the new plans, so it is not this change's gain alone, which we have not measured.
