# Catching up over long, uncapped links was slower than in 0.6.0

A tester (a model) found it in [the cursors](../flow-cursors.md), before their release. It is mended on the seed that showed it.

**How it showed.** Links take 600 ms, lose 1% and have no limit. Two receivers are cut off for 29 s of a retention of 35, and again for 1 s as they begin to catch up.

| in the simulator | 0.6.0 | the first cursors | after their first mends | 90d19715 |
|---|---|---|---|---|
| the scenario's seed: owed batches lost | 0 | 102 | 0 | 0 |
| the same: median delay, and lag when the load ends | 3.0 s, 1.2 s | 21 s, 1.9 s | 16.7 s, 14.4 s | 3.7 s, 1.2 s |
| seeds 1 and 2: median delay | 1.6 s, 1.6 s | | 5.4 s, 3.9 s | not run |
| seeds 3 to 8: median delay | | | 2.4 to 10.1 s, with no loss | not run |

**Cause.** The cursors' author found a link's rate measured far too low. The last column's build has 77f6c761, which believes a slow line only where the link has lost or queued something. That change was not tried by itself.

**Test.** `scenarios/far-receivers-return-near-expiry.toml`. It would catch the loss, but allows a lag of 15 s, so it would miss the slowness of the third column.
