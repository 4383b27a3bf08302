# Two scenarios pass their limits on latency

Both held on 0.6.0 and fail with [one flow control](../flow-control.md). Neither loses a batch, and no command is stale.
The second is [traced and mended](../flow-stalls.md#the-return-to-a-feed), and is back in `scenarios/`.
The first holds again on its three seeds, and is back in `scenarios/`. No change was aimed at it, so that may be luck: the table is from before.

| scenario | limit | slowest batch, by seed from 1 on | what is known |
| --- | --- | --- | --- |
| `reroute-a-rolling-restart` | 50 ms | 54, 35, 37, 35 | Nothing is repaired in seed 1, so it is the live path. Of 8 seeds, 2 fail. On the build that the round began with, 1 does, at 63 ms. One earlier build of this round took 369 ms in seed 1, and repaired 30 batches. |
| `reader-returns-beside-a-current-one` | 500 ms | 564, 429, 406, 773 | Seed 1 took 412 ms before e3ed2a55, which changed how a link's rate is measured. The rule against spares on a tight link came at the same time, and makes no difference. |
