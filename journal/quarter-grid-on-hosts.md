# A quarter of the grid on 15 hosts

**The question.** On loopback, one region of 3 relays and 17 receivers [takes 10.4 Zen 3 cores](fixed-costs.md) at 2,000 batches a second, so 32 cores hold three regions at most.
One machine also cannot show what a network between hosts adds: its delay along a path of many hosts, its cores, and whether it breaks up runs of datagrams.
So: with a region on each host of 8 cores, which rate stays within 50 ms, and is it the nodes' processor time, the network's, or its delay that binds?

The smallest test that answers it is a quarter of the grid, `scripts/regions.py --size 5 3`, whose longest path crosses seven hosts.

## What it showed

dd7322a4 without link-time optimisation, on 15 virtual machines of 8 AMD EPYC threads with GFNI, joined by tunnels with an MTU of 1,500 and a round trip of 2 ms. 325 processes: six uneven streams, each with a standby and three keepers on disk,
44 relays and 250 receivers, at 1% loss with a lasting liar. Each row is one run of 15 s, and the cluster took 15 core-hours. **Every promise held in all seven runs, and no rate stayed within 50 ms.** The clocks' error was at most 3.3 ms.

| batches a second | worst receiver: p50; p99.9, ms | acknowledged, p50 | bare UDP along the longest path: p50; p99.9 | hosts' processors | a relay; a receiver, µs a batch | batches in a flight | calls to dormant feeds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | 38; 96 | 14 | 7; 17 | 24 to 38% | 2,860; 700 | 1.00 | 138 |
| 200 | 37; 107 | 13 | 8; 36 | 41 to 67% | 1,979; 544 | 1.01 | 2,879 |
| 250 | 53; 426 | 19 | 11; 36 | 46 to 78% | 1,768; 510 | 1.03 | 11,381 |
| 500 | 1,904; 6,417 | 31 | 15; 104 | 71 to 88% | 1,442; 389 | 1.16 | 38,433 |

**The nodes' processor time binds, because flights hold one batch.** The way is so long that a source finds no slack in its 50 ms, and so does not linger at all. It then misses the 50 ms anyway, and pays the dearest price for each batch.
On loopback a region carried 2,000 a second in flights of 5.9. So the rule is wrong where the bound cannot be met: such a stream should fill its flights as its load needs.
Next come the commit's two rounds, which are over a third of the median here, and then the test bed's own tail, which alone is 17 to 36 ms.

Faults, at 140 a second. The lab made them, so processes were killed and no disk lost power.

| fault | the slowest batch in the other regions |
| --- | --- |
| all nodes of a region in the middle are killed | 51 to 83 ms, which is as without it |
| all nodes on a writer's host are killed for 10 s | 233 to 327 ms. Its acknowledgements waited 215 |
| a region is cut off for 20 s | It held a source, whose stream waited everywhere. The other five streams had no batch over 1 s old. We did not read their times more finely |

**Mistakes.** The summary added up all of a host's interfaces, so tunnels counted up to three times, and these runs say nothing sure of bandwidth. It now takes the busiest one. Our one profile began before the load did, and showed an idle host.

## With full flights

**The question.** `within_ms` now lets flights fill on long ways. Does a region on a host then keep up with 2,000 batches a second, and if not, do the tunnels or the nodes bind? The same 15 hosts can say.

It did not. With only [that change](within.md), on Zen 5 hosts, one run of 12 s each:

| batches a second; `within_ms` | worst receiver's median, s | batches in a flight | a relay; a receiver, µs | by repair | audits; inquiries | calls to dormant feeds |
| --- | --- | --- | --- | --- | --- | --- |
| 500; 100 | 2.3 | 3.1 | 1,368; 382 | 32% | 38,596; 12,162 | 11,518 |
| 1,000; 200 | 6.1 | 5.4 | 1,130; 239 | 75% | 38,192; 6,293 | 11,605 |

The second was stopped 6 s after its load, while receivers were still 7 s behind, so its verdict has 14,413 deliveries missing. No delivery was wrong.

**Wrong guess:** that flights of one were the whole cause. Flights of three cost the same, since the mesh was again making work for itself: every receiver audited the liar, 150 times on average, and dormant feeds sent 4 GB.
On one busy host the tunnels' process took 8% of the cores, audits 5, and the clearing of new pages 7, as each receiver grew to 80 MB. So the nodes bind, and not the tunnels.

**A mistake** cost 6 of these 12 core-hours. A mesh that is behind writes larger records, the first three runs' were too large to fetch, and we gave the cluster back without looking.

## After the other changes

**The question.** Idle traffic, receivers' memory, standbys and cut-through have each been timed on a few cores. Together, do they move the rate that those hosts carry?

They about double the rate that keeps up. This is 659fcb4e with link-time optimisation, on other Zen 5 hosts with a round trip of 3 ms, for 6 core-hours. Each row is one run of 12 s.

| batches a second; `within_ms` | worst receiver: p50; p99.9, ms | batches in a flight | a relay; a receiver, µs | hosts' processors | by repair | audits |
| --- | --- | --- | --- | --- | --- | --- |
| 250; 50 | 41; 475 | 1.04 | 1,743; 494 | 37 to 68% | 0% | 32,130 |
| 500; 100 | 82; 672 | 3.1 | 956; 261 | 41 to 71% | 0.02% | 36,165 |
| 1,000; 250 | 6,527; 12,487 | 5.3 | 1,093; 235 | 70 to 98% | 61% | 27,545 |

At 500 the last two seconds were the slowest, so a longer run must show that it does keep up. The third was again stopped while behind, with 21,271 deliveries missing and none wrong.

Flights were just as small as before, whatever `within_ms` said. A flight's batches share one age, so they had to come within 25 ms. That span is now half of `within_ms`. **It has not been timed,** and is the first thing to run on hosts.
Next are the audits of a liar that is already named, and then the time that `plan/src/leeway.rs` allows for each batch, which takes no account of cut-through.

## With a wider span

**The question.** By itself, does that span fill the flights, and what does a host then spend its time on? The same 15 hosts can say.

It fills them, and gains nothing. This is 404997f3, one run of 12 s each, for 6 core-hours. Every promise held.

| batches a second; `within_ms` | worst receiver: p50; p99.9, ms | batches in a flight | a relay; a receiver, µs | by repair |
| --- | --- | --- | --- | --- |
| 100; 50 | 37; 61 | 1.0 | 2,747; 625 | 0% |
| 500; 100 | 92; 377 | 3.5 | 952; 240 | 0% |
| 1,000; 250 | 5,253; 10,430 | 13.9 | 1,126; 231 | 64% |

The last ran first, on new machines, and fell behind within its first second. A full host then spent 41% in the kernel, and 8% on new pages. [The whole grid](whole-grid-on-hosts.md) has the leads.
