# Losses and late namings under queues of seconds and on starved hosts

The shared queue's causes are fixed. **Those on starved hosts are open.**

**How it shows.** The second checker's runs F and G on overloaded hosts, and J on shared cores, lost batches and named a liar late: see [starved nodes](../starved-nodes.md). Those runs have not been repeated.
In the simulator a shared queue of seconds loses hundreds of owed batches, and receivers with 0.07% of a core name a liar after about 25 s. About 200 runs with starved nodes and at most 15% loss lost no owed batch. Relays at 2.5% of a core whose receivers' links lose 40% lose about 27,000 of 40,500. Whether F and G had the same cause is not known.

**The shared queue.** It adds 0.4 to 2 s each way to every link, which none declares.

| cause | state |
| --- | --- |
| No handshake could finish over a round trip of more than 3 s. | [Fixed](27-pause-in-handshake.md). That mends one such link, but took this scenario only from 793 owed batches to 769. |
| Windows of requests went by the declared 2 ms, so about 8 were in flight for a stream of 60 a second. Nonces timed the real round trip only in the last quarter of a batch's life, and never before the stream's first expiry. | Windows of messages follow it once the node lags by 3 s. So does what a receiver may lack and still keep its feed. |
| A nonce lives for 3 s, so a longer round trip was never timed. | One that lapses counts for as long as it waited. |
| A link took delay that others cause for a queue of its own. It halved its window in each round, from 1,562 packets to 52. | A queue that stays level while what is in flight falls by 30% is the path's, and the cuts are undone. |
| A full window passed for unused, as a round took longer than 2 s and two least round trips. It started afresh in each round. | That wait goes by the last round. |

| build | seeds that lose owed batches | lost in those |
| --- | --- | --- |
| before | 4 of 4 | 190 to 544 |
| only the level queue | 4 of 4 | 230 to 513 |
| the level queue, and windows that follow from a lag of 11 s | 4 of 8 | 35 to 262 |
| and lapsed nonces | 5 of 16 | 12 to 415 |
| that, but the feed goes by the declared round trip | 4 of 8 | 4 to 458 |
| that, with patience by the real round trip | 3 of 8 | 22 to 127 |
| and a longer window earned only by answers | 4 of 8 | 16 to 102 |
| all four fixes, as built | 0 of 16, of which 12 before the last two holes below were mended | |

Following from 11 s was too late: the first seconds of short delay went unused, and the oldest requests then spilled to keepers' links, whose windows
were still 40 packets. Moving them at each probe that won changed nothing. Patience by the real round trip would also let a relay that delays nonces teach a node to wait.

**Holes in the first forms.**

- Lapsed nonces brought the feed back to a link that had faded, where they lapse too. One fade's slowest batch went from 31 to 49 s. A way that has brought no batch for 3 s and its round trip no longer counts as merely long.
- A round's least sample can be of a far smaller flight than its most, so a link's own queue passed for level. The round's last sample must now agree.
- Where the link's own frames take 80% of a deep bottleneck, a cut hardly shows. Their wait went from 0.3 to 2.3 s. They now count as in flight.

**Cost.** On a way that is longer than declared, a node that lags asks for up to 12 s of the stream at once, within 48 MB. So it does while no nonce is answered for any other reason.
Messages yield less to a level queue that others cause. Nothing changes on the wire.

**Starved relays.** In `scenarios/starved-relays-and-lossy-links.toml` nonces lapse at the relays, so the way passes for long, and each receiver asks for up to 12 s of the stream. The relays spend their
time on fetching that, from each other too, and answers come far out of order. These were tried, on its first seed. None cures it, and none is built.

| build | delivered, of 40,500 | owed and lost |
| --- | --- | --- |
| as it is | 9,604 | 30,896 |
| among links with a queue, the one that has lately been quickest | 12,153 | 23,488 |
| the declared window, once a link's queue outlasts the real round trip by 3 s | 12,018 | 23,528 |
| both | 14,398 | 16,021 |
| windows follow the real round trip only near expiry, which undoes a fix for the shared queue | 14,670 | 2,140 |
| they never do | 17,746 | 5,532 |
| that, and repairs are frames | 17,562 | 14,994 |

So the longer windows make starved hosts worse, and are not the only cause.

**Heavy streams.** `scenarios/failing/shared-queue-under-a-heavy-stream.toml` declares 21.6 MB/s, and sends what the first scenario does. Two cures were tried, and neither is built: each
loses more on starved relays, where nothing was lost. That run was the starved scenario with no loss on links, and a declared rate of 450.

| build | seeds of 4 that lose owed batches in the queue | expired below starved relays, of 40,500 |
| --- | --- | --- |
| as it is | 3, which lose 16 to 608 | 0 |
| windows of frames follow the real round trip from a lag of 3 s too | 0 | 7,034 |
| that, and messages take over on a way that is 0.5 s longer than declared | 0 | 9,741 |

**What is left.** Streams of 20 MB/s or more are repaired by frames, whose windows still follow only near expiry. A link that has just overflowed, or whose frames are most of its traffic, learns of others' delay
only at 8 packets. A link that never carried the feed starts at 40 packets, however long it is.

**Tests.** `scenarios/shared-queue-of-seconds.toml`, the two `a_queue_of_seconds_…` in `crates/link`, and `crates/order/tests/delivery/expiry_edge.rs`.
`scenarios/failing/starved-receivers-name-a-liar.toml` shows what is open. The starved relays [are mended](starved-relays-repair-too-little.md).

**Since 0.5.0.** At the default `keep_s` no seed loses a batch. See [complete or timely](../complete-or-timely.md).

Later fixes and attempts are in [repair leaves room unused](repair-leaves-room-unused.md).

## The shared queue again, under cursors

**How it showed.** `shared-queue-of-seconds` passed on its one seed, and lost owed batches on about one in ten. Its log keeps nothing beyond `retention_s`. Every seed was close: receivers moved by 10 to 20 batches a second of the stream's 60 until the queue ended at 59 s, and then raced the expiry.

I printed each round of each link's window, and each batch's asking, sending and arrival at each node. That showed five causes.

| cause | what the trace showed | fix |
| --- | --- | --- |
| A link took others' queue for proof of a narrow line. It compared the far end's spacing with what it had sent one *least* round trip before, which were other datagrams. | Uncapped links were held to 6 to 60 kB/s about 70 times in a run. | What was sent a round trip *and the queue* earlier must have overfilled the line, and the line must be busy. |
| Receivers declined their feeds, and left the whole stream to repair. | At a round trip of 3 s and 4% loss, an answer took 5 to 12 s over one hop, behind resent packets. The feed has spares, and takes 1.5 s. | A receiver keeps its feed while every uplink is wide, and its least round trip is 0.5 s over the declared. |
| When the queue drained at once, later packets overtook earlier ones, and both ends learnt a hold of 1.1 s. Each end's hold then lengthened the round trip by which the other limited its own. | With the path back at 2 ms, an answer took 7 s over one link. | A hold ends once 32 gaps in a row were waited for in vain. Its limit also goes by the last round trips, without this end's hold. |
| A session that began behind the queue cut its window as that grew, and then widened it by 4% in each round of 2 s. | It stayed at 400 to 500 packets for 12 s after the queue had halved. | A window doubles again once the path is 0.5 s shorter than it has ever been. |
| A node takes the undeclared delay for a queue, so its idle uplink always ranks best. That gets a stream's worth of holes on a window of 40 packets. | One hole was asked for at 23 s, and sent at 50. | **Not mended.** It now concerns only the first gap. |

| build | seeds that lose owed batches | most expired in a run, nearly all at the receiver that was cut off |
| --- | --- | --- |
| before | 5 of 48 | not noted |
| the first fix | 3 of 48; 3 of 32 beside other work on repair | 664 |
| and the hold limited by a mean round trip, and a long way's holes given only to the busiest uplink | 3 of 32 | 700 |
| and the feed kept, going by nonces | 0 of 32 | 567 |
| the first three fixes as built, without the rule on the busiest uplink | 0 of 48, and then 1 of 32 new seeds | 509 |
| and the window that doubles again | 0 of 96, and then 0 of 96 new seeds | 352 |

**Wrong guesses.** I took each of the first causes for the whole, since each was plain in the trace. None moved the rate of loss, because repair could not have carried the stream even without them. Limiting the hold by round trips did nothing by itself either, as the far end's hold is in them.

I called it done at 0 of 48, and the next 32 seeds had a loss. The receiver that is cut off still has little margin: its session begins at about 40 s, and its owed batches expire from 60.

The rule on the feed goes by the link's own least round trip, and not by nonces. Those also lapse on a link that has faded, where the feed would drown the repair.

**Tests.** The scenario now bounds `repaired`, which was about 9,800 and is 3,200 to 4,600. `the_hold_ends_on_a_path_that_only_loses…` is in `sorter.rs`. In `a_window_that_was_cut_for_others_queue…`, 11,100 kB arrive, against 460 without its fix. The false rates have no test of their own.
