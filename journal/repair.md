# How repairs find their way

This is the design up to 0.3.0. [Catching up](catching-up.md) has what replaced it, and [cursors](flow-cursors.md) replaced that in turn.

## The problem

A request must reach the log past dead relays and liars, on rings, without loops, and 900 receivers that lack
the same flight must cost each link one copy. Repair must also work when the source is dead, so it cannot lean
on the plan.

## Options

| option | why not |
| --- | --- |
| shortest paths in the topology | they lead into dead ends behind a dead relay, until link reports arrive |
| only the link that brought the heartbeat first | a liar can be first, and then withhold |
| a list of visited nodes in each request | requests that are merged have no one list, and merged ones can wait on each other |
| **one entry for each wanted batch, and link after link** | chosen |

These were weighed on paper; only the last was built. A request that comes round a ring joins its own entry.
Earlier requests stay open while later links are tried, so at worst the search is a flood with one message on each
link. Each hop takes 25 ms off a request's life, so two relays cannot keep one alive between them. Heartbeats carry
a distance, which only orders the links.

A link is blamed in hindsight, when another has answered what it did not. Blaming on a timeout would punish every
honest hop below a liar, and every link when nobody has the batch.

## What failed

Measured with `crates/order/tests/delivery/catch_up.rs` (links that carry 1.875 times the uncoded rate) and
`scenarios/region-cut-off.toml`.

| first guess | what happened | now |
| --- | --- | --- |
| give each request to the least loaded link, as each slot frees | flights were cut into single batches, each with the whole header: 2,930 batches of 1,000 B a second | fill one link at a time, when a quarter of its window is free: 3,480 |
| four batches to a message | a relay passes on only whole messages, so slow links idled: 14 of a possible 18.7 batches a second | a message lasts about 5 ms of its link: 18.4 |
| only receivers turn their feeds off | the link into the region stayed full of packets that nobody took, and 4,926 batches expired | relays with no live child do too: none expired |
| turn the feed on as soon as the lag is small | the first receiver's feed filled the shared link, and its neighbour never caught up | on when the lag is small and has stopped shrinking |
| turn the feed off only while repairs arrive | on a full link at the expiry edge every answer came too late, so the feed never went off | off first, and on again after 4 s without a repair |
| give up a batch as soon as it has expired | a receiver at the edge lost some batches to every heartbeat, in dozens of gaps | keepers serve 3 s longer, and a subscription that is moving goes on: one gap |
| a slow link competes with detours | a loaded link looked slow, and requests waited on each other in a dead-end ring for up to 3 s | slow only at the least window; a detour that may have come back is doubted at once |
| one heartbeat a second, and repair whatever trails it by 100 ms | when the busiest relay died under a lean plan, receivers stalled for 460 to 644 ms, until the new plan's first batch showed the hole (simulated, 20 relays, 200 batches a second). More heartbeats alone would have repaired every batch that overload delays | a busy source beats ten times a second, and a feed that still moves is left alone: 278 to 310 ms |
| ask again when a request lapses, and on another link whenever one is late | on links far slower than declared, answers that were only queued were sent again. The full grid on 100 hosts served 2.4 million repairs for 1.05 million used. Simulated, with every relay's links cut to 5 Mbit/s for 20 s: 46,013 served over all hops, for 16,056 used | requests are renewed by reminders, late ones still count against the window, the window can fall to one, and detours have a budget: 27,666 for 16,114 |
| a link that has been slow is waited for longer, up to 3 s | a liar that dripped its answers taught every node below it to wait: 3 of 1,200 fault seeds had not converged after 10 s | no link gets more than four times the patience of the quickest: none of about 2,500 |
| take any refusal that follows a reminder for lost frames | round a relay that denied everything, honest relays' late refusals were taken so too. On a ring of 15 ms links at 1,000 batches a second, with 30% missing live, a receiver was 3,500 batches behind after 15 s | a lost answer has a message of its own: the slowest batch takes 0.8 s |

## A slow reader that starved a quick one

The outside checker put a reader of 10 events a second beside a normal one. Once the slow one had fallen to the edge of expiry, the other got
nothing for up to 32 s, and then expiry notices. The slow one still wanted hundreds of batches that had expired. At the receiver the two
take turns, but to the relay they are one link, served oldest first, and a search for what nobody has is slow. Now a receiver gives up what
expired 1.5 to 3 s ago, and a relay refuses it at once. The seed that had broken the third promise then kept it.

## What is left

Receivers behind one relay are also one link to the next, so the one that is furthest behind is served first there.

On a ring of 15 ms links, a liar that drops repairs and calls them lost delays some batches by up to 5 s, and by no more
over 120 s. Striking it in hindsight, asking it only twice, and parking detours that find its window full did not help.

A region whose every path shares a full link with other receivers' live feed gets only that link's spare
capacity. No policy here can fix that without slowing those receivers.

## The design in 0.5.0: heartbeats

For today's rules, see [repair](../docs/delivery.md#repair).

The source floods a signed heartbeat every second, up to ten a second when it is busy, and 20 ms or more after
the last flight before a silence.
It says what is committed, expired and void, so a lost last batch is noticed. When the source has been silent
for 1.5 s, a keeper announces instead. Heartbeats also show each node which links lead to the log, which may be through a keeper or a standby.
A relay sends its receivers all streams' heartbeats together where it can: one that brings no news waits up to 500 ms,
and news waits up to 50 ms in a stream that declares under 20 batches a second.

## The design in 0.5.0: requests

[Cursors](flow-cursors.md) replaced much of this in 0.7.0. For today's rules, see [repair](../docs/delivery.md#repair).

| a missing batch is asked for | when |
| --- | --- |
| its reception failed | at once |
| a later batch has come | after 20 ms |
| only a heartbeat speaks of it | once the live feed has stood still for 100 ms plus a round trip, or after 2 s. A receiver that is current counts from the heartbeat |

Those waits grow, up to 450 ms and 2 s, where batches have lately come that late.

Requests go hop by hop toward the source or a keeper, oldest first. A relay answers from its store, or fetches once for all who ask and keeps the answer
until it expires. It takes a neighbour's oldest batches first, but for 6 s after a cancel, what is asked goes behind all that already waits. A keeper fetches from its source or peers what its disk lacks, or has not read in a second.
A request names one batch and brings its whole generation, so where generations hold 16 or more a receiver asks for about one batch in each, and then for what is still missing.
Every hop checks the source's signature. A request is renewed each second, and cancelled once nobody waits for it.

The foremost subscription is fetched for as far ahead as the store goes. Any other gets only a little more than its client has read, so a slow or passing reader
leaves the links to the quick ones. Subscriptions share the store equally, except that a slow one gives up what it could not read in two round trips, if others need it.
A reader that takes batches as they come needs no store for them, so it may have two round trips of the stream on their way, whatever its share. A batch that is on its way is waited for even after it has expired, but for only about 6 s if another link is twice as quick. Any other that has expired gets a notice at once.

## The design in 0.5.0: windows

[Cursors](flow-cursors.md) replaced much of this in 0.7.0. For today's rules, see [repair](../docs/delivery.md#repair).

Whoever asks sets the pace, with a window for each link and stream. Those who wait at a node share it equally, but the foremost subscription gets at least half. If four positions or more fetch, the hindmost gets half of the rest.
Subscriptions that began at `oldest` or a bare number, and have yet to be live, share an eighth while anyone else waits. A neighbour admits requests in the order that they came. No delay shrinks it.
A cancelled request keeps its place until its answer has come, or the neighbour has shown that none is queued, and a new subscription takes over
such places from one that has left.

| | batches in flight |
| --- | --- |
| always | 8, plus twice what the stream really sends in two declared round trips, since one lost packet holds up all answers behind it. As messages, 48 MB at most |
| beyond that | one for each answer in the last 3 s and a round trip. So a link that is slower than declared queues about 3 s |
| at most | what the link's capacity, or four times the declared rate, brings in a round trip and 0.5 s. Batches count as declared, or as lately fetched if that is smaller, but never so many that full ones would queue for over a quarter of the retention time, unless the stream needs them to keep up. Beyond the round trip's worth, all streams together ask for 24 MB |

Round trips are the declared ones. Once a receiver or a relay lags by 3 s, it uses what fresh heads really take until it has caught up, and 3 s if they take longer.
Windows of frames do so only once a wanted batch is in the last quarter of its life. So a way that is longer than declared keeps nobody at the edge of expiry.

When the best link is a bottleneck, requests also take the node's other links toward the log, and receivers with the same uplinks divide the batches between them alike.
If its declared capacity explains that, they go the long way round a ring too. A link that falls idle takes over what still waits on one that is half as quick.

| a neighbour that | costs |
| --- | --- |
| withholds, delays or denies a repair | one timeout, of 30 ms and one and a half round trips. Then two requests a second are tried on other links. Once another has answered, it is asked last for 0.5 s, doubling to 32 s |
| lets go of requests, with a useless part or by asking for them back | that delay, for one window's worth. The rest go straight to the link that has answered in its place |
| asks and cancels | nothing beyond its share of each window |
| sends false bytes | one round trip. It is asked last, is reported, and is asked for coded repairs until 64 in a row are true. So a sole uplink that lies within t cannot block any, and one above t raises `refused` |
| floods requests or forgeries | nothing beyond its quota. Neighbours take turns at a keeper's disk, and numbers that the log is not known to hold are not searched for |

A coded repair is the batch and 2t payloads of parity: 408 B more for a batch of up to 1,836 B with the default code, and 22% more
for a large one, besides padding.

## The design in 0.5.0: frames or messages

[Cursors](flow-cursors.md) replaced much of this in 0.7.0. For today's rules, see [repair](../docs/delivery.md#repair).

Repairs are [messages](../docs/links.md), which yield to the live feed on any bottleneck. A node whose streams declare 20 MB/s or more asks for frames with about
13% of spares instead. Those take much less processor time, and run on the stream's own thread. So does one whose way is so long that its first window is over 48 MB.

Frames yield only on a link whose capacity is declared, so declare it. Their window halves at each loss, down to the first one or 16 batches.
A link that loses a fifth of them even then gets messages for 20 s, unless the node has itself dropped frames.

## The design in 0.5.0: quotas

[Cursors](flow-cursors.md) replaced much of this in 0.7.0. For today's rules, see [repair](../docs/delivery.md#repair).

| what | limit |
| --- | --- |
| batches that a node holds | its [store](../docs/nodes.md). A receiver holds none that every subscription has had, and a source keeps its newest in a sixteenth |
| subscriptions to one stream at one receiver | 256 |
| repairs for one link | 4 times the declared rate for a receiver, and 16 times for others, taking a rate of at least 100. After each start of a node and each new version, the highest rate that the stream ever declared counts, until the batches from before have expired |
| neighbours' nonces that a node has on their way | 64, and one for each receiver, or up to three while nonces are slow. Links share that equally, so a flood waits where it enters |
| nonces a second for one link | 50 for a receiver. For others 5,000, or 20 for each node of the mesh if that is more |
| requests that one neighbour has standing | 4.5 s of a receiver's rate, and at most 32,768. Each may be renewed twice a second |

The journal has [figures under overload and faults](delivery-figures.md).
