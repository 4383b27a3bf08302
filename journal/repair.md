# How repairs find their way

This is the design up to 0.3.0. [Catching up](catching-up.md) has what replaced it.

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
