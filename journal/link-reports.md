# Link reports, and when to plan again

**The problem.** A source must learn quickly of dead, lossy and silently dropping parts, from nodes that may lie or
restart with no disk, without plans that flap.

**Numbering with no disk or clock.** A neighbour hands a node its own last report, and the node numbers on from
there. Wall-clock numbers were rejected, since one step back would leave an old fault in force.

**Flooding, but not of progress.** Faults are rare, so they flood. Progress from 1,100 nodes every 2 s would be 88,000
signature checks a second among 160 relays (an estimate; it was not built), so it is routed to each monitor instead.

**Withholding: two wrong guesses.** A node compares what a feed brought with what heartbeats say was committed.

1. The first rule charged a link after one short sample. In the simulator, a relay that died was charged before its
   link was found down, and stayed on probation for 30 s after it was back. An outage now ends a probation.
2. Plans then flapped with no fault at all. Heartbeats credit a whole interval to the newest plan, so the sample that
   spans a change of plan is always short; that caused another plan, and so on. Two samples running were still too few
   once a restarted receiver was seen to blame its uplink. A feed must now stay short for 0.7 s after the first sample.

Repair covers the wait, so a slow verdict costs latency and no batch.

**No second sending after a new plan.** The starting design sends the latest flights again. By the time a plan
changes, about a quarter of a second after a failure, receivers have already asked for those batches, and each relay
fetches them once for all below it. Sending them again would put 500 coded batches on every link of the mesh at once,
for the sake of one branch. It was left out on that reasoning, and the stall after a relay's death is measured
without it in [Planning](../docs/planning.md).

## The design in 0.5.0: reports, and when a source plans again

For today's rules, see [bad links](../docs/monitoring.md#bad-links) and [planning](../docs/planning.md#what-a-plan-does).

Each node signs numbered reports on its own inbound links, so a liar can take out only those. A report accuses
neither end. Reports flood among relays, sources and monitors, at most 40 a second for each node. Each
node has its links' share of 100 a second, and after eight in a row others pass on no more than twice that, or one a second. Only a
change in `down` or `false_packets`, a relay's excuse or the end of a charge may go ahead of the share. A link's first false packets are reported even when that is spent. Every 10 s, neighbours compare digests of their reports and send
those that differ. That makes good a lost report, and tells a restarted node which number its next must pass.

| kind | reported when | what plans do | cleared |
| --- | --- | --- | --- |
| `down` | the link is silent, or has not come up 3 s after a start (10 ms for each node of the mesh, if that is more), nor 2 s after another did or the node itself stood still | avoid it | after 0.5 s up, doubling with each failure within a minute, to 64 s. A monitor's link, which no plan uses, at once |
| `lossy` | it loses 1.5 times the declared share and 0.2 points more, or in runs of twice the declared `burst`. Damaged datagrams count as lost | add spares or top-ups | a minute after the last sign, or 3 s if repairs queue and enough datagrams have shown it gone |
| `corrupting` | 5 datagrams fail their seal or UDP checksum, other than as a session begins or ends | add spares for the loss | a minute after the last sign |
| `withholding` | under half of a planned feed comes, or in time, for over a second, and the sender has no excuse | avoid it for 30 s, doubling each time, to about an hour | when the feed comes or leaves the plan, after 10 s with no traffic, or after 3 s if the node has fallen behind and left the feed |
| `false_packets` | packets or repairs pass the seal and fail their signature | avoid it, if quarantine is on. Monitors show it as [`suspected`](../docs/naming.md) | when either end has a new key |

Each fault of each link is logged as a `bad_link` up to eight times in a row, and then once a minute. One that has to wait is logged late if it still stands.

A source plans again within 100 ms of hearing that something broke, and within 2 s of any other change. Plans around
dead links come twelve in a row and then three a second, whatever the mesh's size. On a large mesh, other plans come four in a row and then one in 2 s, or in 8 s
while complaints keep coming. Beyond eight faults in 3 s that share no node, each spaces plans out by 0.2 s more, up to 3 s. A conviction never waits, and a plan that equals the last is not sent. One node's
word hurries eight plans in a row, and then one every 20 s; beyond that it counts as any other change. A link or
relay is avoided only where another path exists.

## The design in 0.5.0: withholding

For today's rules, see [bad links](../docs/monitoring.md#bad-links).

A relay that is charged with withholding is excused if it signs that it was starved, and reports the input that failed it: as `withholding`,
`down` or `false_packets`. So the blame moves up to the link where the shortage began. A source counts only inputs that its plans have used in the last 15 s, and
a monitor any link from a relay or a source. A relay that blames a sound input has that link avoided, and then the next, until plans go round it.
Inputs that are `down` or bring `false_packets` excuse a relay for 15 s in all, as far as plans go. Its link is then avoided too, though it is not reported.

A feed is late if it comes 250 ms after the heartbeat that spoke of it, beyond the declared delays and the waits of its way. Only a receiver
begins a charge for that. A relay may hear heartbeats only by the way that is late. So a receiver shows its newest to an uplink that is 100 ms behind with them,
and takes that relay's excuse to its other uplinks.
An overfilled link can be reported too, as can the links out of a relay that is paused or short of processor time.
