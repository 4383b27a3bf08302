# The long campaign fails on new seeds

Two seeds failed, for different reasons.

## Repair stays slow after heavy loss

**How it showed.** A long trunk lost 28% for 9.5 s. For some 15 s more, repair got a tenth of it, and 93 batches expired.

**Cause.** A link's loss was remembered for a minute. Plans kept sending spares for it, and repair yields to the live feed.

**Fix.** A sample now also ends when the remembered loss would have filled it. If it then shows under a quarter of that loss, and
the last sign is 3 s old, and the node's repairs queue, the loss is forgotten. A plain memory of 3 s also cured the case. But a quiet link takes longer than
that to fill a sample, so a lasting loss there would have come and gone in plans and in reports.

**A hole in the first fix.** It forgot the loss whether or not repairs queued, so plans flapped under a loss that came and went.
With a fifth lost for 4 s in every 9, over 100 s:

| build | receptions that fell short | p99, ms |
| --- | --- | --- |
| a memory of a minute | 8 | 1,447 |
| forgotten after 3 s | 88 | 3,039 |
| after 3 s, doubling each time that it comes back | 18 | 1,551 |
| after 3 s, while repairs queue | 9 | 1,525 |

Doubling would also have brought the first bug back after a few spells of loss.

**What is left.** In `scenarios/slow-to-catch-up-after-spells-of-loss.toml` a receiver goes without its feed and catches up a
few seconds late, in 6 seeds of 6. Nothing is lost. With a memory of a minute it failed 7 of 7, some with losses. With the first fix
it failed none, as the receiver happened to keep its feed. Why repair alone is that slow there was not traced.

**Cost.** While repairs queue, a loss that comes back after more than 3 s meets a plan without spares again, until it has been
measured.

**Tests.** `scenarios/failing/repair-stays-slow-after-heavy-loss.toml`, which ended late in about one seed of a hundred, held in all 512 at 4469caa with no fix aimed at it, and is 0.2 s late in seed 188 since c34fded moved its start, `scenarios/loss-that-comes-and-goes.toml`, and
`a_loss_is_forgotten_soon_after_it_ends_and_not_between_the_samples_of_a_quiet_link`.

## A fade of short links before a kill

`scenarios/fade-of-short-links-before-a-kill.toml` lost up to 60 batches in 9 seeds of 10.

All of one relay's links fade to 2.3 Mbit/s, undeclared, which is more than the streams need as repairs and less than their live
feed. In the 11 s until it is killed, the receiver gets 25 of about 70 batches, and only two in one stretch of 6 s. It stays dead
for the retention time, so the rest expire. The faded links are reported `lossy` meanwhile.

**Cause.** The relay fetched each batch in about 0.3 s. Its faded links down then delivered next to nothing for 4.5 s, and held up
heartbeats too. That is the cause of [the deep fades](38-deep-fades.md), whose fix cured it: 9 seeds of 9 held, where 6 of 6 had failed.

**What is left.** On c816336, seed 5195 lost 6. The direct link had a queue, so eight requests took the receiver's other uplink, where they waited behind other receivers' for over 2 s. Later
batches came first by the direct link, and the receiver was killed before it could deliver them. That seed holds on later builds by chance. With the load cut to 16 s, 0 of 236 new seeds failed.
Choosing among queued links by how long each has lately taken did not help: 146 expired in the mean of 36 seeds, against 145, and two of them lost owed batches.
The expected failure is `scenarios/kill-while-requests-wait-on-a-second-uplink.toml`, which loses 3 to 15 owed batches in 12 seeds of 64. With no second uplink none does, and with no other receiver 1.

**With one uplink,** and the kill at 18 s, 2 seeds of 64 still lost 1 and 17. That was found by varying the scenario, and is another bug, as it needs no second way and no shared link. The faded link has room for repair, but hardly for the live feed.
The receiver falls behind four or five times in 16 s, and delivers nothing for up to 4 s at a time. A kill in such a stall, for longer than `retention_s`, loses batches that had room.
We take it that the feed overruns the link each time it comes back, but did not trace that, and tried no fix. Four receivers on links of their own lost owed batches in these many seeds of 20:

| fade to, in Mbit/s | 2.6 | 2.8 | 3 | 3.2 | 3.5 | 4 | 2.6 or 3, declared |
| --- | --- | --- | --- | --- | --- | --- | --- |
| seeds | 0 | 4 | 5 | 2 | 0 | 0 | 0 |

The expected failure was `scenarios/kill-in-a-stall-on-a-faded-link.toml`, at 3 Mbit/s, which fails in 6 seeds of 40.

Later fixes and attempts are in [repair leaves room unused](repair-leaves-room-unused.md).

**Since [cursors](../flow-cursors.md).** A child's holes no longer wait behind another's on a second uplink, and `scenarios/kill-while-requests-wait-on-a-second-uplink.toml` holds.
