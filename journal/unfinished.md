# Work that waits in the history

No change for speed goes in while a known loss is open. Three are: [long stalls](flow-stalls.md), [long bursts](bugs/flow-heavier-loss-on-a-long-trunk.md) and [a flapping shaper](bugs/flapping-shapers-go-unused.md).
The commits below are ancestors of main, but **none of their changes is in its files.** Take one up with `git cherry-pick`. Most were rebased after their last test, and have not been compiled since.

| commits | what they do | what was seen | what is left |
| --- | --- | --- | --- |
| f6d93e4e to 85573686 | **A mend for long stalls:** a floor under the window, and no bound on fetching ahead behind narrow uplinks. | Its scenario holds on 48 seeds, where main loses in 9 of 12. The link's and delivery's tests pass. | Real processes, the full sweeps and the mesh's tests. Two variants of the scenario still lost up to 21 batches. |
| 04ac660c to 4b98b5a0 | **A mend for the flapping shaper:** a probe that borrows, and pays back. | With its first commit, three real flapping lines lost nothing, but one seed of `fade-to-a-trickle` lost 6 batches. With the second, that seed holds. | All suites and real lines on the second commit. It mostly misses good seconds from a round trip of 100 ms. |
| ef806b60 to 9a53f098 | Plans stay within what nodes declare. Links go to sending threads as they become busy. A quarantined relay is a detour of last resort. | [Two dilated runs of the whole grid](where-the-time-goes.md), of 54 and 770 ms. The scenarios and the planner's tests passed. | Remove the `KEPT` experiment from `sizing.rs`. Give `Plan::fullest_node` to `leeway.rs`. Check it against metered links and signed copies. |
| d83367cf to 21d7b26a | An inquiry is answered with a few columns of the packets. | On the simulated grid, one run each, the first lie's evidence falls from 1,303 MB to 67, and honest relays in doubt from 97 to none. | The aim is 50 MB. It has not run on real processes. |
| e28006f4 | `scripts/release-build` trains a profile, in place of `code-order.ld`. | Never built as a whole. | Build and time it. First try without `rankcast.opt-level = "s"`, which may set the level of the whole program. |
| 48f6da55 | Heavy loss's late acknowledgements are no queue. | The slowest batch after a spell of loss falls from 8.6 to 7.4 s, simulated. | The sweeps of long trunks. |
| 608e410a | Receipts gather for longer. | Never compiled. | All of it. |
| 5c685291 | A floor under the window of a link that stalls. | It held in the simulator, and still lost batches on real processes. | It lost. |
| 712eed81 | A shaper's full rate is tried again now and then. | It missed the good seconds, and flooded a steady shaper. | It lost. |

The work on stalls also found, on the link's rig, that a link which declares far more than it has can keep a queue of up to 2.5 s. That is not mended. Its test is `stalls.rs` in f6d93e4e.

These are designed, and not built: [a relay's hop](a-relays-hop.md), [a receiver's cost](receiver-cost.md) and [one stream on several cores](one-stream-on-several-cores.md).
