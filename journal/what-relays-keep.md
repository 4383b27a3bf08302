# What relays keep, and when a receiver leaves its feed

After [catching up was rebuilt](catching-up.md), three seeds and three scenarios still lost batches or lagged. Each was traced request by request in the simulator.
All figures are of `rankcast lab sim`, one run each, since it is deterministic. "Before" is 652bfe9.

## A slow stream left its feed too late

Long seed 1871 lost 4 batches. A link faded until the live feed no longer fitted, and repairs yield to that feed. The receiver took 4.0 s and then 3.1 s to say that it was behind, and was then cut off.
Both the trigger and the seam of a merge allowed one flight of 16, and at 16 batches a second that came to over 40 batches.

I ran that fade at 2, 5, 16 and 50 batches a second, with the cut at eight times.

| rule | runs of 32 that lose what they are owed |
| --- | --- |
| before | 8 |
| a quarter of a second's worth, lacked for a quarter of a second. The seam ends at the first live batch | 3. The first flights after a merge were often lost whole |
| the same, with a seam of one heartbeat | 1 |
| and a receiver that is behind does not wait for a feed that already stands still (e6b5bd1) | 0 |

The same trace showed a merge with 700 batches announced and not yet ripe, which all became the seam. A merge now waits until few are.

## A quick uplink stood idle

Seeds 4845 and 6842 of `lossy-liars` lagged by 0.1 s. While the quick uplink lost packets, over 400 requests had gone to one with a round trip of 0.7 s or more. They stayed there for seconds after the quick one had fallen idle.

| rule | slowest batch in 4845 | in 6842 |
| --- | --- | --- |
| before | 6.5 s | 7.6 s |
| an idle link that wins a probe takes over (5196b39) | 2.6 s | 6.4 s, and 7.8 s after later changes to the windows |
| it also probes the far end of the queue | 2.1 s | 2.7 s |

A probe of the oldest request races the very answer that the slow link sends next, and mostly loses.

## The first seconds of an outage

A relay finds a receiver's link down after nearly 3 s. Eight outages of 6 s below a full trunk left batches 48 s late, and 4 expired. The witness holds emissions for only 1 s.
Now the relay holds the last 4 s as they were sent, and decodes them only if a child turns out to be away or behind. The slowest batch takes 6.1 s.
At 1,500 a second with real processes, a relay grew from 32 to 70 MB. Four relays took 6.8, 8.7 and 8.3 s of processor time, against 8.4, 8.6 and 8.5 s, on a busy host.
Starting at the link's first silence was not built: a busy node is silent for 65 ms often, and would be given decoding to do.

## An uplink that withholds

A receiver that was behind excused every uplink, so it reported none. It lost 472 of a gap of 750, and the report came only once it was current. Two things changed.

A relay now keeps the stream for any receiver whose link goes down, planned child or not. That alone brings the loss to 0. And an uplink that does not answer owes its feed again:

| which uplink owes it | result |
| --- | --- |
| one that the fetcher has suspended | Reported in 3.4 s. But an honest one on a half trunk seems to have got its feed back, and then brought almost no repairs |
| suspended, and silent for 3 s | Never reported in one run: the other uplink was so slow that no probe went |
| **asked, and silent for 3 s, while another answers** | Reported. With a small store at the other uplink, 876 are repaired, against 1,424 |

## Relays that hold halves

A receiver with a store of 11 s, behind two full trunks that each carry half of every batch, lost 853 for a gap of 750, and was never current again. Nothing at the receiver can mend that.
It may not skip a batch before its expiry, so it must hold 45 s or fetch them again, and the trunks have room for a third of the stream. But the relays had carried every packet.
So they now keep those, and answer with them. The receiver pools them.

Batches lost of that gap of 750, with "before" at e6b5bd1 in the last three columns. Narrow links to the receiver are 11 to 14 Mbit/s, and the trunks 11.

| design | small store | small store, narrow links | narrow links | narrow links, one relay's store small too |
| --- | --- | --- | --- | --- |
| before | 853 | 563 | 274 | 270 |
| parts only for requests that have not gone up | 0, current after 37 s | 7 | 288 | not run |
| for all that wait, and the whole follows | 0 | 670 | 581 | 509 |
| the whole does not follow, and the feed goes off | 0 | 0 | 0 | 429, of which 66 were owed |
| the same, and the feed stays on | 0 | 138 | 575 | 417 |
| **the same, only on links with twice the trunk's capacity** | 0 | 561 | 271 | 272 |

With the feed off, parts are best wherever every uplink has them. Where one has not, the other's half of the feed goes off and leaves the first's useless, and no relay can see that. I chose what is nowhere worse by the rule.
That leaves the second column, where 287 were owed. A receiver that told its uplinks whether their parts add up could have both. Parts cut down to k packets in all would help too, and were not tried.

Wrong guesses:

- A part counted as an answer, and so widened the window. With one relay restarted, 250 requests then queued behind a trunk until they expired: 379 lost, against 241.
- A link was taken to have no parts if its latest answer was whole. So the other was asked for wholes too, which kept both so. With real processes and a liar, that was still 33 s behind after 13 s. Now any part in the last 3 s counts.
- A relay's queue empties for moments, and each time its half of the feed went off. A child now counts as starved for 3 s.

Where plans take turns, each relay holds whole flights and no parts, and the receiver does not know which to ask. At 300 a second it lost 265 of a gap of 7,500, against 1,350.

When a relay restarts during the outage, both receivers fall behind, which frees both trunks, and nothing is lost. With parts, the one that missed a second is in some runs current at once.
Its feed then fills the trunks, and the other loses 241 to 304, as the rule allows.

## The design in 0.5.0: parts

For today's rules, see [`order/src/repair/part.rs`](../crates/order/src/repair/part.rs).

A relay decodes what it keeps. One that gets only part of each batch keeps its packets as they are. When its way up is full, it answers with those,
and the child decodes them together with its other uplinks' parts, correcting errors within t. If they are not enough, the child asks again and gets the whole.
Parts take about 1.4 times the bytes, so beside a live feed they go only on a link with twice the capacity of the relay's ways up. A part may hold errors from further up, so its sender is blamed
only if it decodes alone, or its trail does not sign for it. A part has a trail, which [names whoever made them](../docs/naming.md). Parts of full rank that do not decode are `refused`.
