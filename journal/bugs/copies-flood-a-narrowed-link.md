# Copies flood a long link that has narrowed

Found by a tester (a model) of the links, on real processes. f18bcc71 had made it much worse than in 0.5.0.

**How it showed.** A trunk of 300 ms, declared at 1,000 Mbit/s, lost 40% for 8 s. It then carried 1.3 Mbit/s behind a queue of 20 ms, for a stream of 0.8.
The relay offered it 38 to 49 times its capacity, and 84 to 117 of 427 batches expired at `keep_s = 35`. At 150 ms, where nothing is copied, 2 meshes of 8 lost batches too.

**Cause.** A queue of two packets shows as loss, and never as delay. So only a trial of loss could find the bottleneck, and three things defeated it.

| what a trace showed | fix |
| --- | --- |
| Copies went on during the trial, since the window had room. They lost nine packets in ten, which kept copying on. | No copies during a trial of over 30% loss, or after a round that lost 70% of 64 packets or more. |
| The trial's packets went in bursts of ten, and were lost as before. That passed for the path's own loss. | Such a trial spaces its packets. |
| A finding cut a window of 5,699 packets, of which 150 were used. | After over 30% loss, the cut starts from what was in flight. |

A trial does those three only on a path with a round trip of 100 ms or more.

| build | seeds that lose owed batches, with a queue of 20 ms | of 8 ms |
| --- | --- | --- |
| before | 4 of 8 | 5 of 8 |
| without spacing | 3 of 16 | 6 of 16 |
| all three, in a first form | 0 of 32 | 1 of 32 |
| as built | 0 of 32 | not run |

With the first form the tester's script lost nothing in 4 of 4 meshes, and offered 1.7 to 2 times the capacity. 

**What is left.** With a queue of 20 ms, the simulated trunk of 150 ms went from 8 seeds of 24 to 1 of 32, and one with a spell of 30 s from 9 of 16 to 1 of 32. Those two were not traced.
`short-queue-after-a-long-spell-of-loss` was the expected failure, in 3 of 64 seeds. On real processes, the last build lost nothing in 4 meshes at 300 ms and 4 at 150 ms, though one lagged 28 s.

**What failed.** The first form applied the first and third rule at any loss. A trial sometimes blames the window for 5% of random loss, and `undeclared_random_loss_does_not_slow_a_log` then failed.
Calling copies futile at 60% of 32 packets took `long-bursts-on-a-long-trunk` from 4 seeds of 192 to 8. At 70% of 64 it was 5.
On short lossy links the rules changed every run, and `heavier-loss-on-a-long-trunk` lost two batches at one seed of 512. Applying them only to 70% loss left floods in 2 seeds of 24 at 150 ms.

**Cost.** A link that really loses that much goes without copies for a round trip or two at a time. Nothing changes on the wire.

**Tests.** `copies_do_not_flood_a_long_link_that_narrows_behind_a_short_queue`, and `scenarios/fade-of-a-wide-trunk-after-heavy-loss.toml`. Without the fix, 3 and 5 of their 24 seeds miss their limits.

**At 150 ms.** A later tester (a model) lost batches in 3 of 30 real meshes, and in none of 19 on 0.5.0. `fade-of-a-wide-trunk-at-150-ms` shows it. We tried restarting the window at every pause, as 0.5.0 does. That took this scenario from 1 failure in 64 seeds to none, but `long-bursts-on-a-long-trunk` from 3 in 96 to 13. So the rule stays.

**Since then,** a [measured rate](../flow-link-rate.md) has replaced these rules, and both scenarios hold.
