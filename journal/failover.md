# Failover with no operator

## The problem

In 0.4.0 a stream halted until an operator ran `takeover`. Even with that command given at once, 2,000 small batches a second stalled for 0.1 s if the source was killed, for 1.3 s if a keeper died with it,
and for 2.8 s if it froze. The second was the writer's lease, and the third the publisher's timeout. The aim was that no batch takes over 300 ms, or 500 ms with keepers 20 ms away and back.

## What was built

A claim is as safe whoever prompts it ([charters](charters.md)), so every choice here is one of timing. The rules are in [the manual](../docs/log.md#failover).
The first four parts landed together in 8045b818, so what each gains alone is argued, and was not measured.

| part | what it is for |
| --- | --- |
| keepers watch the writer, and a standby claims once a quorum invites it | two quorums meet, so a standby that is merely cut off from the writer deposes nobody |
| a keeper invites only a standby that it hears | one that hears keepers and cannot reach them would keep others from winning |
| the second half of the timeout is counted in three rounds | a keeper's own stall, with the writer's word still unread, counts as one round |
| publishers keep a call waiting at each source | a frozen writer says nothing, and took 2.8 s to be missed |
| the lease binds only sources that a keeper has not known for as long (db0721af) | a keeper that dies with the writer no longer adds 1.2 s |
| a keeper's window counts its measured syncs (6dfd2d9f) | with syncs of 150 ms, 0.4.0 carried 68 of 100 batches a second |

The timeout is three keep-alives of 50 ms, and a round trip. An aim of 200 ms would have needed a shorter one, which risks taking stalls for deaths. That was not tried.

## What failed

- **A back-off that began at 150 ms.** A source that is deposed again should let the other stall for two timeouts, but the silence begins at the last keep-alive, up to 50 ms before the stall. It now begins at 200 ms (4783e403).
- **A standby whose first claim was granted, and whose promises were lost,** never won. Keepers that have granted a claim invite nobody. A grant of any of its attempts now counts as an invitation (7a26e3de).
- **A fixed patience on narrow links.** Marks waited behind flights, so a healthy writer went unconfirmed. Marks now pass that queue, and patience follows the measured echoes (7a26e3de).
  An opening also gave up before the queue behind its promises had drained (e479762e).

## Measured

`rankcast lab run scenarios/bench/failover-*.toml`: real processes of a release build, at exactly the declared 2,000 batches of 48,000 B a second. They had 8 of 32 virtual AMD EPYC cores.
The other 24 were busy with other work, which shared the keepers' disk. The figures are the slowest batch of each of three runs, in ms.

| the writer is | delivered | acknowledged | delivered, with far keepers | acknowledged |
| --- | --- | --- | --- | --- |
| killed | 287, 270, 275 | 191, 191, 196 | 394, 376, 388 | 386, 366, 372 |
| killed with a keeper | 266, 261, 252 | 190, 187, 186 | 399, 366, 401 | 367, 359, 372 |
| cut off | 290, 277, 265 | 203, 203, 190 | 416, 384, 397 | 400, 373, 382 |
| frozen | **306, 315,** 248 | 203, 260, 192 | 400, 493, 399 | 381, 453, 384 |

**Two of the 24 runs missed their aim.** Each run had one takeover, and delivered all 10,000 batches, right and in order.

Admission still allows 1.2 times the declared rate, and a burst of 100 ms. The backlog is short only because the stall is: 200 ms should take 0.5 s to work off, and 380 ms 1.4 s.
For the second that begins 2 s after the fault, the p99 was at most 38 ms with near keepers. With far ones it was 54 to 63 ms, as before the fault, but 107 and 115 ms in two runs.
After a manual takeover that comes seconds late, the backlog still lasts five times the stall.

| other aim | result |
| --- | --- |
| a spare is seated within 30 s, and no batch waits over 50 ms (`spare.toml`) | in one run, a second keeper could die 30 s after the first. The slowest acknowledgement took 36 ms |
| with one keeper dead for 15 s, another may restart or freeze | a restart holds on real processes, and both do in `log/tests/sim/seating.rs`. `vouching.rs` has the short freeze just after a death |
| syncs of 150 ms cost no rate | at 100 full batches a second for 20 s on real processes, the slowest took 664 ms. In 0.4.0 it passed 6 s |
| no pattern of cuts makes two sources duel | holds in simulation for every set of one-way cuts between two sources and three keepers |
| no failover in 20 minutes of full load on busy cores | [below](#twenty-minutes-on-busy-cores) |

## The wait after the acknowledgement

With near keepers, the slowest delivery came 55 to 103 ms after the slowest acknowledgement. Batches that the former writer committed and never sent come by repair, and the relay still took that writer for a way to the log.
It now forgets a source on a heartbeat from its successor. The table above is from before that change, which was measured only with `lab sim`, on one seed:

| the writer is | slowest batch before, ms | after |
| --- | --- | --- |
| killed | 217 | 186 |
| cut off | 219 | 196 |
| frozen | 217 | 191 |

## A change of seats that nobody heard of

Two new seeds of the nemesis, 702281 and 702424, halted a log that had a quorum. Neither lost a batch or gave a wrong answer. The writer was cut off just as it appended a joint charter, so only its own memory held that.
Over a second later, it sent it to the first keepers that came back. They were a quorum of the old seats and not of the new, so nothing could be committed until another returned.

Having the next seats answer first did not cover this: their answers were fresh when the charter was appended, and stale when it arrived. An entry cannot be taken back within its epoch, as a keeper may hold it.
So a writer that loses its quorum with its own joint charter uncommitted now ends the epoch, and claims whatever the keepers hold. That costs publishers one more offer.
If a keeper of that quorum did get the charter, the log still waits for a quorum of both lists.
`a_change_of_seats_that_no_keeper_heard_of_does_not_halt_a_quorum_of_the_old_seats` fails without the change.

With the change, the nemesis held on 7,499 seeds from 700000 on, and on 2,559 of the 2,560 from 720000 on. Half had automatic failover.

Seed 720145 reported a lost batch, and the judge was wrong. The operator had dropped the only running keeper that held the log, and ordered a restart on two empty ones, which gives the log up.
One of them had heard where the others' logs began, so its extent ended there. The judge took that for holding the earlier batches, which had also expired. It now leaves out keepers with no entry, and the seed holds.

## The aims, measured again

These runs had 4 cores, not 8, and a release build without LTO. The other 28 cores were full of other work, which also shared the disk. That moved a quiet second's p99 between 10 and over 100 ms, so only alternating runs compare.

| aim | result |
| --- | --- |
| no batch over 300 ms | 206 to 240 in 4 runs on a calmer machine. Then 226 to 282 in 11, and **322** in one, frozen |
| 500 ms with far keepers | 394 to 492 in 31 runs, and **505, 520 and 605**. Each of the four misses had a p99 over 100 ms in its first second, before the fault |
| the backlog is gone in 2 s | **not in every run**: see below |
| no failover in 20 minutes | **one** in the first run. None in the second |
| a spare is seated in 30 s | **0 of 4** runs before the fix below, and **1 of 3** after |
| no batch waits over 50 ms for that | **missed in all nine**: 52 to 2,494 ms, often before the keeper died |

The other aims stand as above. The nemesis was not run again.

### The backlog

With far keepers, latency fell by just 0.17 s a second, which is admission at 1.2 times the rate. For 2 s after a failover it is now 1.5 times, where links have room. In one trace the backlog was then gone in 1.0 s, against 1.2 and 1.8 s before.
In four alternating pairs, the p99 from 1 to 2 s after a freeze was 310, 160, 156 and 163 ms without it, and 265, 158, 114 and 79 with it. The gain is small, as four cores can do little more than 1.2 times.
One run in 28 with it still had a p99 of 274 ms in the third second.

A guess that the simulator did not bear out: that the relay loses time asking a keeper that died with the writer. With and without that death, the slowest batch took 388 to 416 ms.

### Twenty minutes on busy cores

The load of `failover-killed.toml` with no fault and logs in memory shared 4 cores with two busy loops and builds. That is overload. The first run had a failover after 70 s, and was stopped after 16 minutes, with 68 reports of a link going down.

Sampling showed a worker that ran for 120 ms of processor time, half a second in all, and sent nothing. We guessed at a burst of repairs. `perf` showed the kernel unmapping pages:
the allocator gave a whole store back at once, on the thread that had freed it. A thread of its own now does that every 2 s. Never to give memory back would also do, but would hold every node at its peak.
The failover itself came before sampling began, so this is its likely cause and not a proven one. The second run had no failover, and 6 such reports. None was of the writer's links.

**That run lost batches.** With no archive, as is the lab's default, the receiver fell more than `retention_s` behind. Of 2,007,462 acknowledged batches it never got 190,985, and was told that 137,421 had expired.
It had heard nothing of the rest when the run ended. None was wrong. That was not traced.

### The spare

The spare counted `malformed` frames, about 9,500 at a time, which is one answer. An answer's frames began with its random label, and a repair's begin with 0xC0. So one answer in 256 was taken for a repair and dropped,
and copying went on by messages for 30 s. A refill takes over 500 answers. Every 256th epoch's entries would have met the same. The log's pieces now have a first byte of their own, and the three runs since counted none.

We first blamed full sockets, and tried a rest that begins at 0.1 s (f1c3ff6e, reverted). It seated the spare in 2 of 2 runs on a calmer machine, with slowest batches of 52 and 71 ms. It hid the cause, and was not tried together with the fix.

Copying 36 s of log in 27 s beside the stream takes 224 MB/s, and by estimate 3.6 of these 4 cores. A spare that began 20 s into the log would need 160 MB/s, as the rest expires before it is seated. That was not built.

## On an idle machine, at 1ad3b49b

These ran on 32 idle Zen 3 cores, with new seeds, and with all keepers on one virtual disk. Each figure is a run's slowest delivery, in ms. **All 24 met their aim,** and nothing was missing.

| the writer is | keepers near (300) | keepers far (500) |
| --- | --- | --- |
| killed | 257, 256, 235 | 439, 432, 427 |
| killed with a keeper | 287, 249, 256 | 427, 447, 420 |
| cut off | 231, 247, 239 | 471, 429, 474 |
| frozen | 235, 241, 242 | 454, 426, 445 |

In the second that begins 2 s after the fault, the p99 was 13 to 20 ms, and 60 to 79 with far keepers. So the backlog was gone.

The spare had its seat within 30 s in all nine runs. Its other aim, that no acknowledgement takes over 50 ms, is stopped by the disk that four keepers shared, as two controls show:

| `spare.toml` | each run's slowest acknowledgement, ms |
| --- | --- |
| on that disk | **62, 153, 201, 207, 210, 1,354** |
| on that disk, with no fault | 39, **122, 680** |
| with logs in memory | 26, 27, 31 |

In the worst run a delivery took 5.3 s, which we did not trace. We had no machine with a disk for each keeper.

## The design in 0.5.0: invitations and waits

For today's rules, see [failover](../docs/log.md#failover).

With `failover = "auto"`, the writer sends each keeper a keep-alive every 50 ms. A keeper that has heard nothing from it for 150 ms and a round trip *invites* the standbys that it hears, and until then refuses their own claims.
A standby claims once a quorum invites it, so no pattern of cuts makes two sources duel. Nobody fails back. Each takeover is an event, and `status` and the console show who writes.

| case | what happens |
| --- | --- |
| the writer has had no relay, or no answer from a quorum, for 1 s | it asks to be replaced |
| a standby has had a relay and a quorum for less than 1 s | it waits for that |
| several standbys | each waits 50 ms and a round trip longer than the one listed before it |
| a new era, or keepers that have heard no writer since they started | the source that is meant to write has 5 s to itself |
| a source is deposed again within 30 s | it waits 200 ms before it takes over, then 600 ms, and so on up to 3 s |
| a link between sources and keepers is lossy or narrow | the timeout grows by a keep-alive for each 5% of declared loss. Below 1 Mbit/s, keep-alives are spaced out |
| the writer has found the log lost | no standby takes over while it runs |
