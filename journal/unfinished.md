# Work that waits in the history

No change for speed goes in while a known loss is open. Three are: [long stalls](flow-stalls.md), [long bursts](bugs/flow-heavier-loss-on-a-long-trunk.md) and [a flapping shaper](bugs/flapping-shapers-go-unused.md).
The commits below are ancestors of main, but **none of their changes is in its files.** Take one up with `git cherry-pick`. Most were rebased after their last test, and have not been compiled since.

| commits | what they do | what was seen | what is left |
| --- | --- | --- | --- |
| ef806b60 to 9a53f098 | Plans stay within what nodes declare. Links go to sending threads as they become busy. A quarantined relay is a detour of last resort. | [Two dilated runs of the whole grid](where-the-time-goes.md), of 54 and 770 ms. The scenarios and the planner's tests passed. | Remove the `KEPT` experiment from `sizing.rs`. Give `Plan::fullest_node` to `leeway.rs`. Check it against metered links and signed copies. |
| d83367cf to 21d7b26a | An inquiry is answered with a few columns of the packets. | On the simulated grid, one run each, the first lie's evidence falls from 1,303 MB to 67, and honest relays in doubt from 97 to none. | The aim is 50 MB. It has not run on real processes. |
| e28006f4 | `scripts/release-build` trains a profile, in place of `code-order.ld`. | Never built as a whole. | Build and time it. First try without `rankcast.opt-level = "s"`, which may set the level of the whole program. |
| 48f6da55 | Heavy loss's late acknowledgements are no queue. | The slowest batch after a spell of loss falls from 8.6 to 7.4 s, simulated. | The sweeps of long trunks. |
| 608e410a | Receipts gather for longer. | Never compiled. | All of it. |
| 5c685291 | A floor under the window of a link that stalls. | It held in the simulator, and still lost batches on real processes. | It lost. |
| 712eed81 | A shaper's full rate is tried again now and then. | It missed the good seconds, and flooded a steady shaper. | It lost. |

These are designed, and not built: [a relay's hop](a-relays-hop.md), [a receiver's cost](receiver-cost.md), [one stream on several cores](one-stream-on-several-cores.md) and [receivers that take only their own](addressed-only.md).
