# Catching up, rebuilt

This is the design up to 0.6.0. [Cursors](flow-cursors.md) replaced its requests and windows.

**The problem.** In 0.3.0 one cut of 8 s on a long, honest path lost 8,772 of 12,000 batches, and 48 of 120 seeds of [the long campaign](simulator.md) failed. Repair's window
shrank with delay, turning the live feed off was a trap, a relay's cache held a moment, and nothing was cancelled or bounded. [The old design](repair.md) and
[its frames](recovery.md) have their own files.

## Two designs

Both stand on one new fetcher: a window from the rate and the round trip, leases that can be cancelled, and a store that evicts what will be needed last.

- **A** (9e39a03): the receiver keeps its live feed and stores it, and fetches only the gap. The feed goes off when the store is full, or its own links cannot hold both.
- **B** (02b96bf): whoever is behind turns its feed off, and reads from its parent. A relay decodes and keeps the stream for a child that goes without.

Batches expired in the simulator, measured before those commits were rebased onto top-ups and the real link layer:

| case | 0.3.0 | A | B |
| --- | --- | --- | --- |
| a long path, cut for 8 s | 8,772 | 0 | 0 |
| five staggered outages behind one trunk | 1,245 | 0 | 0 |
| 25 s away, below a trunk with room for half the stream | 997 | 130 | 0 |
| a region cut off for 29 s, on links 88% full | 0 | 987 | 0 |

B keeps batches and not emissions. Emissions would let a relay that holds half of each batch replay too, but they are 1.4 times as large, lapse with their plan, and
go with a restart, so fetching from the keepers is needed anyway. That form was not built. Nor was a ring file: at the rates where 500 MB is too little, so is a disk's speed,
and a relay that writes no traffic has no failing disk to mind.

B alone has the old trap wherever the parent cannot keep the stream. So the two were joined, twice.

## Who decides that the feed goes off

| rule | result |
| --- | --- |
| The child, from the plan: off if every parent holds whole batches, or has room to fetch (69ba49f) | It passed the table above. A review then broke it five ways. It could not see that all of a relay's children were behind (564 and 1,757 lost, where 0.3.0 lost none), that the parent's store was short (951 lost of a gap of 600), or that the parent had restarted (526) |
| **The parent, from its own queue: off unless the child's requests wait on a full link further up** (b0f5f7d) | 0, 0, 0 and 119, and less code |

At first any queue further up kept the feed on. On four overloaded cores every queue is long, so live traffic came back and took the time. Now only a link whose declared capacity explains the queue does.

## One transport was not enough

The first build sent every repair over QUIC, and deleted the frames. On 8 virtual Zen 5 cores, a receiver of 4,000 a second that had frozen for 2 s was then normal after 8 s,
against 4 s with 0.3.0, and four overloaded cores delivered about half of their limit. A relay spent about 160 µs on each batch for each child. Frames came back (14474cc) with one rule in place of five,
and without timing their spread: 4 s again. Frames alone would need a congestion controller of their own on undeclared bottlenecks, and were not tried.

[Overload](overload.md) has its own file.

## Wrong guesses in the fetcher

| first guess | what happened | now |
| --- | --- | --- |
| windows follow the declared rate | a stream that declared 2,000 and sent 30 overflowed a slow link's queue, and lost 1,663 | the rate that heartbeats show |
| a first window of twice the stream's round trip outruns it | on a lossy trunk of 1.75 s nearly every window waited for a retransmission, so repair only kept pace. Long seeds 932, 1332 and 1661 lost 39, 6 and 13. A higher ceiling changed nothing | four times. An undeclared fade to a quarter of the stream then loses 72 that the rule owes as it ends, up from 6 |
| a reader's credit shows what it will read | in run I, subscribers that came for 50 old batches every 3 s each had 82 or more queued ahead of the one that was catching up | what it has read |
| what is missing below the seam of a merge is the seam | a passing reader from `now` made the receiver current, and the older gap of 3,000 then never counted again. The feed stayed on, and repair got a quarter of the link (run I) | the seam is a range |
| a reader past expiry reads on from the oldest batch | a slow reader fetched at the stream's whole rate as that edge moved, and evicted it all. A prompt one beside it got 650 a second, not 1,240 (run C) | from what it holds unread |
| remind a late link of every suspect request, every 30 ms | overloaded, a round trip took 0.5 s, and each reminder brought its own word of loss and another copy. One receiver asked 21,649 times for 6,724 batches | reminders back off, and echoes are ignored: 1.05 requests a batch |
| give up an expired request after 6 s | on a faded link every answer came just after that: the old blackout | it is awaited while the link answers in order |
| a link's patience follows its own pace | a liar that dripped taught a node to wait for it | a probe goes when the *other* link can be expected to take half as long |
| a probe that wins moves every request | slow links carried half of all batches twice | only those that were passed over |
| a refused request waits for a probe | 30 requests for numbers beyond the head filled every window to the log, and stopped all repair | what the log is not known to hold is tried twice at most |
| a refusal is forgotten after its pause | a liar that denied everything was never blamed, as the long way round took longer than the pause | the first to refuse is remembered |
| each receiver fills its uplinks as they come free | two receivers split the stream differently, so both narrow trunks carried all of it | stripes by number |
| any neighbour may have a way to the log | on a tree, 1,028 requests went down to children and came back | dead ends are known from the topology |

## What is left

- `order/src/fetch` is about as long as before. The windows and the feed switch are much shorter, but finding a way round liars and rings is most of it, and stayed.
- A receiver whose store is shorter than its lag, behind relays that hold half of each batch on full trunks, is still not current again if its own links are narrow too. `rankcast plan` warns of it. See [what relays keep](what-relays-keep.md).
- A repair for a current receiver can wait behind a neighbour's backlog on a shared, full link, for up to 3 s.

## The design in 0.5.0: leaving and rejoining the feed

[The new feeds](flow-feeds.md) replaced much of this in 0.7.0. For today's rules, see [catching up](../docs/delivery.md#catching-up).

A receiver that has lacked a quarter of a second of the stream for as long again, beyond a round trip's worth, tells its uplinks that it is behind. So does a relay whose children all have.
It is current again when it lacks only what is in flight. On links with room for both repair and the feed, that and the round trip's worth are up to four times as much, since each hop waits for what it lost.

A receiver also leaves the feed for a subscription that is halfway to expiry, and gains nothing in the room that the feed leaves. [The current ones go first](complete-or-timely.md#serving-both).

A receiver that falls behind within 15 s of rejoining the feed stays on repair for 30 s, since its way may carry the stream and not its coded packets.

| the parent of a node that is behind | does | so |
| --- | --- | --- |
| can answer its requests promptly | leaves its live feed out | the link carries each batch once, uncoded and oldest first |
| has waited on a full link further up in the last 3 s | keeps the feed on, and the receiver stores it. One whose store has overflowed goes without, until its lag fits in it | only the gap needs spare capacity, and no more than the gap can be lost |
| answers nothing for 3 s, while another uplink does | owes the feed again | if it withholds that too, it is reported, and the plan goes round it |

Nodes with no use for the feed leave the links to others:

| who | does |
| --- | --- |
| a receiver with no subscription to a stream, once it has missed 3 s of it | says that it is behind for one to two minutes, and fetches nothing. Meanwhile it audits nothing of that stream, and does not judge its feed. A subscription is served by repair, and ends that once it has stayed for 3 s |
| a relay whose children are all away, or a receiver in its first 12 s that has had no subscription | tells its parents, which go on feeding it, but give up their own feed if another child is behind |

A receiver whose repair has brought nothing for 9 s and a round trip, while heartbeats come, takes the feed again and stores it. That lasts until repair brings
a batch, or the feed has brought none for 3 s and a round trip.

A relay keeps the stream while a child is behind, and for the retention time once a child's link or any receiver's is down, until its store is full.
It always holds its last 4 s of packets, in up to a sixteenth of that, so it has what it sent before it found out, and mends a child's losses itself.
So a substation's outage hardly reaches the trunk. `rankcast plan` [lists the receivers](../docs/planning.md) that could not make up 30 s,
and [Promises](../docs/promises.md) says what is owed when links or processors are short.
