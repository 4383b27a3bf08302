# The full load on 54 hosts

**Both answers are no.** In dilated time the full load did not last through three faults: most receivers fell behind for good, and batches expired in twelve regions. **That is an open loss.** In real time these hosts kept up with 350 batches a second, and not with 500. [The runs](#the-runs) have the figures.

## The questions

**1. Does the full load last?** One machine runs the whole grid at 12,000 batches a second only in [dilated time](dilated-time.md), for two seconds, with small buffers and logs in memory. No log fills in that time, no buffer reaches its usual limit, and no fault has time to heal.
Forty-five seconds with the usual buffers need over 100 GB of memory and 65 GB of logs, and would take that machine two and a half hours. It also cannot lose a disk's unsynced writes.
So: over 45 dilated seconds, with logs on disk that recycle, is anything acknowledged lost when a relay's host goes for good, a writer's host loses power, and a region is cut off for 10 s? Does that region catch up? Is the others' slowest batch within 75 ms of the first fault, and 300 ms of the second?

**2. What does the whole grid carry in real time?** It [kept up with 500 a second](whole-grid-on-hosts.md), and nodes have become cheaper since. One machine carries under 60 a second of it, so it cannot say.
Does it keep up with 1,500, and is its p99.9 within 250 ms at 1,000? Those hosts' network ends at 2,000. Each rate gets three runs.

The smallest cluster for either is a host of 8 cores for each of the 54 regions. A quarter of the grid comes first, to find the factor of dilation and our own mistakes at a third of the price.

## What the lab lacked

Before any rehearsal we walked through the first run on paper, at its real size. It would have failed in six ways, each after the cluster had been paid for.

| what would have happened | what we did | not chosen, and why |
| --- | --- | --- |
| `lab check` refuses a run that lacks a host's records, and a lost host takes them along. It also knew nothing of a partition from outside, so the cut-off region counted among the steady receivers. | The first host already gets 20 pings a second from each other. It logs two real seconds without one as an outage, and the checker cuts that host's links for so long. Records may be missing only for a host that fell silent for good. | The scenario could declare the faults, or the operator could give their times to `lab check`. But then a fault that never took place, or came late, would still excuse the mesh. Copying a host's records just before it is destroyed would miss the last of them. |
| A publisher ran on its writer's host, and so lost power with it. Every batch that was due during the outage would be seconds late, however quick the takeover. That may be why [an earlier power cut](whole-grid-on-hosts.md#a-loss-of-power) made a stream 2 to 3 s late. | `publisher_at` puts it beside the standby. | For every stream, it would add TLS at 96 MB/s to six sources of two cores, and not to one. |
| A writer and its standby linked only to the relays of one region, so the loss of that region's host stopped the stream. | In `regions.py` the standby and one keeper are in the next region. | |
| Only deliveries within 1 s were folded into streaks. A region that is 10 s behind and catches up in 10 more has 4 million others, which is about 500 MB of records, and we can fetch 64 MB at a time. | A late delivery folds too, if the age that it claims is no less than its real one. | Compression alone leaves at least each line's 8 bytes of hash. |
| Placement kept only one stream's keepers apart. Two logs of 3.6 GB could then share a disk of 8. | It spreads the keepers of all streams, and then the sources. On 54 hosts no two of the 30 share one. | |
| The summary had each second's p99 over all receivers, which a cut-off region hides, and the steady ones' worst over the whole run, which mixes the three faults. | `steady_max_by_second_ms`. | |

**The price of measuring outages** is that a host which merely stalls for two seconds is excused as if it were cut off. So the summary lists them, and `regions.py` has each scenario expect exactly as many as it should have.
A late streak dates each of its batches by the latest, up to 2 s and 3% too late.

Two smaller mends also came from reading. A host that came back from a power cut asked for room for its keepers' whole logs again, beside what they had written. And with `--start`, clocks slowed down only 2 ms before the load, while hosts' wall clocks differ by tens of milliseconds. Their offsets would then have jumped under load. They now get 100 ms to settle. Namespaces share a wall clock, so that mend is untested.

## The rehearsals

`scripts/outages.py --rehearse` ran on three cores of a machine whose load was over 100. Logs were on one shared disk, unless said. Each row is one run, and every promise held in each.
These runs show that the tools work. They say nothing about the full load.

| regions; hosts; processes | batches a second, for how long | dilated; timers late | the others' slowest batch in the second of: the lost host; the power cut; the cut, ms |
| --- | --- | --- | --- |
| 12; 12; 71 | 100, 45 s | 6 times; 3.5%, so void | |
| the same | the same | 12 times; 0.36% | 35; 188; 39 |
| the same, with logs in memory | the same | 12 times; 0.39% | 30; 201; 25 |
| 15; 18; 90 | 300, 9 s | 20 times; 0.09% | 65; 238; 42 |
| 6; 6; 41 | 30, 12 s | real time, no faults | p99.9 of 60 |
| 6; 6; 67 | 100, 12 s | real time, no faults | 10 s behind, as the three cores were full |

The lab dated each outage to within 0.13 s of when the script made it. Logs levelled off within 7% of their `keep_mb` from 38 s, and the cut-off region was level again within two seconds of its return.
The run that fell 10 s behind had all its deliveries folded, where before most would have had a line each.

**A wrong guess.** In the first run, batches took up to 670 ms from 41 to 43 s, and we suspected the recycling of logs. But the second run had such delays at 5, 17, 33 and 34 s instead, of up to 434 ms, and in both streams' acknowledgements at once. With logs in memory no second without a fault passed 26 ms.
So it was the disk, which all keepers shared with builds. A keeper pays for a wait on the real disk one for one, so slow clocks do not shrink a hiccup. On the cluster each keeper has its own disk, and a commit needs only two of three.

**The checker at full size.** We made up records for 900 receivers and 540,000 batches, with one region 10 s behind. Their 486 million deliveries took it 187 s and 5.1 GB. For the first minute, four fifths of that went to asking whether each batch was for the receiver. It now asks only of a batch that was late, and we did not time it again.

## The runs

All are of f143d95a, built by `scripts/release-build`, with 1% loss, a lasting liar, logs on disk and an MTU of 1,500. They took 412 core-hours. We could not choose the machines, and had three sets of 8 virtual cores each.

| set | hosts | processor | what ran |
| --- | --- | --- | --- |
| 1 | 18 | Zen 4 | a quarter of the grid, and the calibration |
| 2 | 54 | Zen 3, with no GFNI or AVX-512 | four runs. We gave it back, since the long run would have needed a factor near 70 |
| 3 | 54 | Zen 4 | the rest |

The targets supposed Zen 5. In each large set a few hosts were much slower than the others, and those set the worst figures. So the tables also give the median region, by its worst receiver.

### The charge

`scripts/calibrate.py` ran on four cores of each host of set 1. Each cell is the best of 36 runs in real time, or of three dilated ones.

| p50 / p99, ms | eight hops | one relay at the full rate | three streams |
| --- | --- | --- | --- |
| real time | 22.4 / 26.5 | 11.5 / 14.2 | 22.2 / 33.4 |
| dilated, at 0.5 | 20.5 / 25.6 | 10.0 / 12.5 | 21.0 / 31.2 |
| at 0.6 | 23.0 / 28.7 | 11.8 / 14.1 | 23.0 / 34.8 |
| **at 0.7** | 24.6 / 31.7 | 11.8 / 14.3 | 24.6 / 36.9 |

So the rule gives **0.7** for those hosts. Any lower charge stands for quicker cores than we had.

### Does the full load last?

Every row is one dilated run at 12,000 batches a second. Relays declare 12 cores and the others 2, unless said. A void run had a host with over 1% of its timers late, so some of its delay is the host's. The two runs at 0.7 stopped a second after their load, with up to 1% of the deliveries still to come.

| mesh; set | load, s | factor; charge | timers late at the worst host | the worst receiver's median; p99.9, ms | the busiest relay thread | all cores |
| --- | --- | --- | --- | --- | --- | --- |
| a quarter; 1 | 2 | 30; 0.5 | 0.4% | 44; 106 | 89% | 540 |
| a quarter; 1 | 2 | 38; 0.6 | 0.2% | 54; 172, and rising | | 602 |
| a quarter with the three faults; 1 | 6 | 30; 0.5 | 4.6%, void | 2,228; 3,801 | | 538 |
| whole, with 24 and 4 cores; 2 | 1 | 36; 0.7 | 14%, void | 434; 1,671 | | 2,641 |
| whole, with 24 and 4 cores; 3 | 1 | 36; 0.7 | 3.8%, void | 1,147; 1,671 | 98% | 2,436 |
| whole; 3 | 1 | 40; 0.35 | 6.0%, void | 197; 344. The median region: 35; 71 | 75% | 1,494 |

**What binds is a stream's own thread at a relay.** At the calibrated charge it is full while the relay uses 7 to 9 of its 24 cores, and its sending threads are a quarter busy. At most a third of that thread's time goes to sending. So more cores do not help: each stream's reading, opening and mixing would have to be shared out, or cost less.
Between hosts, datagrams pass through a tunnel, which we suppose takes away the kernel's coalescing. We did not profile how much of the thread's time that explains.
Lateness then feeds itself. A late relay's children call their dormant feeds, and those were a quarter of all bytes in the run at 0.7, against 3% in the run at 0.35.

**A wrong guess.** In the quarter we took the six full threads for the senders, and doubled the declared cores to get more of them. They were the streams' threads, which are dealt from the highest number down. That cost two runs of the whole grid.

**The long run** therefore had half of the calibrated charge, 0.35, which flatters these hosts by a factor of two. It ran for 45 s, dilated 40 times, and was void: eleven hosts had 1 to 7% of their timers late. A relay's host was destroyed at 4 s. A writer's host lost power at 8 s and came back at 11. A central region was cut off from 15 to 25 s.

| second of arrival | what had happened | the slowest delivery, in the best region; the median one; the worst, ms | regions over 1 s, of 53 |
| --- | --- | --- | --- |
| 0 | the start, and the first lie | 393; 655; 868 | 0 |
| 3 | | 79; 120; 3,014 | 9 |
| 4 | a relay's host is lost | 96; 147; 3,145 | 8 |
| 9 | a writer's host has lost power | 120; 425; 5,767 | 12 |
| 14 | | 401; 688; 9,961 | 23 |
| 18 | a region is cut off | 606; 3,276; 13,369 | 50 |
| 30 | it is back | 3,211; 9,437; 24,641 | 51 |
| 44 | | 819; 20,447; 39,845 | 47 of the 48 with a record for that second |

**The run failed its verdict.** All 540,000 batches were acknowledged, the slowest in 347 ms, through the writer's loss of power. No delivery was wrong or out of order, and only the liar was named. But of 477 million deliveries, 196 million had not come when the lab stopped, 5 s after the load.

- **The slowest hosts never kept up,** even before the first fault. One was 3 s behind after 3 s.
- **The relay's and the writer's faults were absorbed** by the median region, at 147 and 425 ms. The targets were 75 and 300, for every region.
- **The cut tipped the whole mesh over,** and it did not come back. The two hosts that were gone for longest lay side by side in the middle, and we suppose that the detours filled their neighbours. Over the run, the median relay's fullest thread was 69% busy, and that of eight relays over 90%.
- **The region that was cut off never caught up.** It came back 12 s behind, and was over 30 s behind at the end.
- **From 43 s, batches expired** at receivers that were more than the logs' 37 s behind: 573,961 deliveries in twelve regions, each with a notice. A deployment keeps 600 s by default, so it would have had ten minutes.

**Many receivers did not merely lag: they stood still.** From 30 to 45 s, three in ten subscriptions got no batch at all, and the median one got 826 of 30,000. The best tenth stayed current. Hosts were 46% busy at the median, so processor time alone does not explain that.
Each stream's laggards stood at 31 to 51 different places, counted in half seconds. A relay's store holds under a second of the full load, so each of those places needs its own reading of the log, all the way from a keeper. Keepers served 1.8 million batches, which is only 3.4 readings of the log. Relays cancelled 30 million of their 54 million requests.
**Our guess** is that the keepers' readings are spread over too many places to fill any, and that cursors which wait too long are cancelled and start again. That is not traced, and no small test shows it yet. We would first try to serve the oldest place first, so that laggards merge as they meet.

So the [flow control](flow-control.md) keeps a small overloaded mesh's goodput, but it does not keep one slow region from dragging down a grid that has no headroom. We did not separate the hosts' share of that from the design's. A repeat needs hosts of one speed, and a charge at which the relays' threads start half idle.

**A bug in the lab.** In the quarter, a source did not start after its power cut, since the lab had not synced the certificates that it wrote. That is mended, and only a real power cut tests it. The long run had the old build, and we synced by hand. The checker needed about 25 minutes of a core for that run, against three for made-up records with nothing missing.

### What does it carry in real time?

Each row is one run of 12 s. We had planned three at 1,000 and at 1,500, and dropped the repeats, since both were over 20 s late. The last column counts deliveries that had not come when the lab stopped, 10 to 28 s after the load. None had expired, and none was wrong.

| set | build | batches a second; `within_ms` | the median region's median; p99.9, ms | the worst receiver's | by repair | the median host's cores in use | still to come |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | this | 100; 50 | 50; 606 | 152; 1,671 | 4% | 31% | 0 |
| 3 | this | 350; 150 | 116; 278 | 2,884; 6,029 | 5% | 50% | 0 |
| 3 | 0.6.0 | 350; 150 | | 3,636; 6,870 | 5% | 57% | 0 |
| 3 | this | 500; 150 | | 7,864; 12,059 | 55% | 67% | 0 |
| 3 | 0.6.0 | 500; 150 | | 12,996; 18,168 | 52% | 70% | 417 |
| 3 | this | 1,000; 250 | 3,604; 8,650 | 17,826; 25,690 | 90% | 88% | 813 |
| 3 | this | 1,500; 250 | 7,733; 14,942 | 19,923; 33,554 | 96% | 89% | 76,699 |
| 2 | this | 100; 50 | | 82; 1,507 | 1% | 32% | 0 |
| 2 | this | 500; 150 | | 8,258; 15,466 | 77% | 71% | 11,573 |
| 2 | this | 1,000; 250 | | 14,942; 22,544 | 93% | 87% | 2,444 |
| 1 | this, a quarter of the grid | 1,000; 250 | | 3,408; 6,554 | 73% | 89% | 0 |

At 350 a second one slow host's region was seconds behind, with either build, and the next worst had a p99.9 of 1.3 s. The other 53 regions kept up. No rate held 50 ms.

**Processor time binds.** At 1,000 a second a region's three relays and 17 receivers take 3 × 1,671 + 17 × 220 = 8,750 µs for a batch. That is 8.75 cores where a host has 8, and its tunnel wants two of them. The target of 1,500 needs under 4,000 µs.
Against 0.6.0, which ran with no profile, nodes cost 7 to 20% less at 350 a second. At 500, where both were overloaded, a relay cost a third more.
