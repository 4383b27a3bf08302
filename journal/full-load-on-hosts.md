# The full load on 54 hosts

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
