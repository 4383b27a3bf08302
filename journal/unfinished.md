# Work that waits in the history

Two losses are open: [starved relays under long runs of losses](bugs/starved-relays-repair-too-little.md), and [laggards that stand still at the full load](full-load-on-hosts.md#does-the-full-load-last).
The commits below are ancestors of main, but **none of their changes is in its files.** Take one up with `git cherry-pick`.

| commits | what they do | what was seen | what is left |
| --- | --- | --- | --- |
| 09f00f9a, d00768a8, 3f774ba3 | A new plan leads its flights. Mail to senders counts a flight once. Detours are called at once. | [On busy hosts](death-in-the-grid.md), 2 of 12 seeds pass 50 ms, where 5 did. | The sweeps, and each gain by itself. |
| c913075e | A source's needs count its wake-ups and its keepers' copies. | [`rankcast plan` gives it 0.61 cores](whole-grid-dilated.md#the-planners-table), and about 0.5 without. | Clippy, the other crates' tests and the sweeps. |
| 2aa7d721 | The log's beats go unacknowledged. | A keeper's lone flight costs 0.84 to 0.90. | Two tests failed with it. |
| 48f6da55 | Heavy loss's late acknowledgements are no queue. | The slowest batch after a spell of loss falls from 8.6 to 7.4 s, simulated. | The sweeps of long trunks. |
| 5c685291 | A floor under the window of a link that stalls. | It held in the simulator, and still lost batches on real processes. | It lost. |
| 712eed81 | A shaper's full rate is tried again now and then. | It missed the good seconds, and flooded a steady shaper. | It lost. |

A link that declares far more than it has can keep a queue of up to 2.5 s. That is not mended. Its test is in `crates/link/tests/link/known.rs`.

Straight lanes for [relays](a-relays-hop.md) and [receivers](receiver-cost.md) are designed, and not built.
