# The whole grid on 54 hosts

**The question.** [A quarter of the grid](quarter-grid-on-hosts.md) keeps up with 500 batches a second. The whole has paths of up to 14 hosts, and 900 receivers that audit one liar and repair from the same keepers.
Does it carry as much, how late is its worst receiver, and does every promise hold there when a host fails? One machine carries under 60 a second of it, so only 54 hosts can say.

## What it showed

404997f3 with link-time optimisation, on 54 virtual machines of 8 Zen 5 threads, with an MTU of 1,500 and a round trip of 2 ms. It had 1,091 nodes, logs on disk, 1% loss and a lasting liar.
Runs took 12 s unless said, the clocks' error was at most 2.8 ms, and the cluster took 76 core-hours. No delivery was wrong or out of order, and only the liar was named, within 26 ms of its first lie.
**Both targets are missed:** no rate stays within 50 ms, and 1,000 a second does not keep up. [The manual](../docs/performance.md#on-many-machines) has the latencies.

| batches a second; `within_ms` | batches in a flight | a relay; a receiver, µs a batch | acknowledged, p50; bare UDP, p50, ms | audits | calls to dormant feeds | by repair |
| --- | --- | --- | --- | --- | --- | --- |
| 30; 50 | 1.0 | 4,754; 844 | 16; 14 | 24,000 | 3,000 | 0% |
| 100; 50 | 1.0 | 2,522 to 2,644; 581 to 594 | 15 to 16; 14 to 16 | 52,000 to 55,000 | 800 to 2,700 | 0% |
| 350; 150 | 3.9 | 1,085; 246 | 63; 21 | 86,000 | 9,500 | 0% |
| 500; 150 | 4.8 | 932 to 986; 218 to 227 | 61 to 65; 26 to 28 | 96,000 to 119,000 | 16,000 to 22,000 | up to 0.2% |
| 1,000; 250 | 11.7 | 1,214; 253 | 144; 82 | 205,000 | 47,000 | 72% |

The run at 30 was the first on new machines, and its first three seconds were the slow ones. The run at 1,000 was stopped 6 s after its load while still behind, so its verdict fails, with 277,061 deliveries missing. So 1,500 and 2,000 were not run.
Two of the three runs at 500 were slowest in their last seconds, so 12 s does not prove that 500 lasts. No rate between 100 and 350, or 500 and 1,000, was tried.

## What stops each target

**50 ms.** At 100 a second, the commit takes 15 ms and bare UDP along the longest path 15, by their medians. The links' declared delays and the nodes take the other 25. Bare UDP's own p99.9 is 38 to 51 ms there, and about 100 at 500 a second, when it competes with the nodes for cores.
At 1,000 a second a mean stream needs 42 ms to gather a flight of eight. So on these machines, cheap flights and 50 ms exclude each other.

**2,000 kept up.** At 500 a second a region's nodes take 3 × 950 + 17 × 222 = 6,600 µs for a batch. Five or six cores then carry 750 to 900 a second, and 2,000 needs 2,500 to 3,000 µs.
Fuller flights should lower that cost, but the mesh goes over to repair first, and stays there.

## Faults

One run each, at 350 a second. The lab killed the processes, so no disk lost power. Every promise held, and nothing was missing or expired. Without a fault the slowest batch took 258 ms.

| fault | the slowest batch, by region |
| --- | --- |
| every node of a region in the middle is killed | 250 ms anywhere |
| every node on a host with two writers and three keepers is killed for 10 s, in 20 s | Both standbys took over within 0.16 s. For the busiest stream, 311 ms in the median region and 401 at most, but for r46, which had batches a second late for a reason that we did not find. One stream was over 1 s late in every region, and up to 12.5 s: its writer and its standby both link only to the two relays on that host |
| a region is cut off for 20 s, in 45 s | It caught up 14 s after the cut. Elsewhere five streams had a median region's worst of 172 to 188 ms, and 557 at most. The busiest had 573, and over 1 s in one neighbour |

So others wait longer than the 300 ms of a failover and the 50 of a relay's failure.

## Leads, none of them proven

- **The collapse needs no cluster.** `scripts/regions.py --size 2 1` on 8 cores, at 600 a second, brings 43 to 45% by repair and sheds over 500,000 frames. Flights of 11 cost as much there as flights of 5.6.
- Nodes leave the feed at 250 ms of growing lateness whatever `within_ms` says, and a relay stays off it for up to 10 s while a child is behind. The wait before a call and the breaker ignore `within_ms` too. Light streams get no credit.
- Nine in ten corrected batches are audited at low rates, and the draw that should limit inquiries is repeated at each audit. A change that made a lost draw use up the turn was left out untimed, since it lowers the odds of catching a second liar. [Timed later](sharing-inquiries.md#what-a-lasting-liar-costs) on two regions, it gained nothing.
- **Wrong guess:** that 6.7 GB of `evidence_bytes_sent` were answers to inquiries. That counter is the headers and trails of ordinary frames.
- **Wrong guess:** that dormant feeds cause the collapse. On one machine they sent 3 to 4% of the bytes.
- Saving a held-off proof at once was left out too: its scenario passed without it, so nothing showed that it mends the lost proof. [A later test did](bugs/naming-held-proof-dies-in-a-restart.md).

## Again, without the collapse

**The question.** Nodes now [tell overload from their own queues](own-queue.md) and [hand over between feeds](handover.md), which two regions on one machine showed. Does the whole grid then keep up with 1,000 or 2,000 a second?
What does it carry with quarantine on, as deployments have it, and does a real loss of power at a writer's host lose anything? Only the same 54 hosts can say.

**It does not keep up, and quarantine changes nothing.** This is 1688cc2b on 54 other Zen 5 machines, for 139 core-hours. They were slower: at 100 a second bare UDP took 20 to 31 ms, against 15. So 572f9adc ran in turns with it, both without link-time optimisation.

| batches a second; `within_ms` | 572f9adc: the worst median; p99.9, ms | 1688cc2b | calls to dormant feeds, before and after |
| --- | --- | --- | --- |
| 100; 50 | 74; 524 | 70; 221 | 21,000; 14,000 |
| 350; 150 | 135; 557 | 127; 410 | 21,000; 11,000 |
| | 143; 688 | 139; 360 | 24,000; 8,000 |
| | 168; 1,140 | **4,871; 13,975,** and 23,505 deliveries short when stopped | 31,000; 17,000 |
| 500; 150 | 2,444; 11,885, and 7,739 short | 2,969; 6,248 | 35,000; 24,000 |

In the bad run at 350, by a sample of one receiver in each region, only the monitor's region was over 1.3 s late. We did not find out why. Dormant feeds now send two to four times the bytes, as they replace the usual feeds, and the bytes into receivers are the same.

With link-time optimisation, one run each: 1,000 a second had a median of 3.3 s, or 3.8 with quarantine, and 1,500 with quarantine 6.4. Unlike before, every delivery came within the drain, which was 6 s, and 12 for the last.
But 80 to 92% came by repair, on hosts up to 95% full. A region took 3 × 960 + 17 × 178 = 5,900 µs for a batch at 1,000, and 5,400 at 1,500. So 2,000 needs 11 cores a host beside the network's, and was not run.

### A loss of power

At 200 a second, the host of one writer, three relays and 16 receivers lost power and its unsynced writes, and came back 7 s later. The standby took over by itself. All 5,048 batches were acknowledged and delivered, and none was wrong.
That stream and one other were 2 to 3 s late in nearly every region, which misses the 300 ms and was not traced. The host's own receivers were up to 14 s late.

**The run's verdict failed, by a bug in the lab.** Each of that host's 96 subscriptions began again at batch 1, which counts as out of order. The lab had asked for that: in rebuilding its positions, it passed over the deliveries that it had folded into streaks.
That is mended, with a test. The run was not repeated.
