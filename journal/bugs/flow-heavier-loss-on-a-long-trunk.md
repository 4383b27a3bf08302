# Batches from before a cut were lost on a long trunk that lost 42%

It is mended. It was a regression: 0.6.0 held this scenario on all its 512 seeds.

**How it showed.** A trunk of 662 ms loses 42% of its datagrams in runs of 9, for 17 s, and is then cut for 45 s. The log keeps batches for only 35 s.
With [one flow control](../flow-control.md), repair did not bring all that was owed before the cut. Seeds 56, 91, 163, 172, 186 and 199 lost 7 to 58 batches.
The same scenario with 48% lost in runs of 30 failed on about one seed in 25, on 0.6.0 too.

**Cause.** The link took loss that was the path's own for a full path, and put it on trial by sending less. It cut the trunk from 740 to 136 kB/s for 2.5 s, and the
short last hop to 1.3 kB/s for 3 s, which held up heartbeats too. Besides, late copies of packets passed for a queue and for reordering. The cursors, which were the second suspect, were not at fault.

**Fix.** Only loss with steady delivery is put on trial, and copies are marked and take turns. [Loss that is the path's own](../flow-own-loss.md) has the traces and each change's gain.

**Tests.** `scenarios/heavier-loss-on-a-long-trunk.toml` and `scenarios/failing/long-bursts-on-a-long-trunk.toml`, with the limits and seeds that they had,
and `runs_of_loss_never_lower_the_rate` in `crates/link`.

**`long-bursts` is open again.** It held on 320 seeds at c43c3db4. At a232aefb, after the mends for stalls and shared queues, seed 22 loses 27 batches. Nobody has traced which change did that, or counted how many seeds fail. It is an expected failure again, with the same limits. `heavier-loss` still holds its sweep.
