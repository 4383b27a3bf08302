# Losses and late namings under queues of seconds and on starved hosts

**Open.** The shared queue has three causes, of which one is fixed. Those on starved hosts are not traced.

**How it shows.** The second checker's runs F and G on overloaded hosts, and J on shared cores, lost batches and named a liar late: see [starved nodes](../starved-nodes.md). Those runs have not been repeated.
In the simulator a shared queue of seconds loses hundreds of owed batches, and receivers with 0.07% of a core name a liar after about 25 s. About 100 runs with starved nodes lost no owed batch, so F's and G's losses have no test.

**The shared queue.** It adds 0.4 to 2 s each way to every link, which none declares.

| cause | state |
| --- | --- |
| No handshake could finish over a round trip of more than 3 s. | [Fixed](27-pause-in-handshake.md). That mends one such link, but took this scenario only from 793 owed batches to 769. |
| Windows of requests go by the declared 2 ms, so about 8 are in flight for a stream of 60 a second. Nonces would time the real round trip, but only in the last quarter of a batch's life, and only up to 3 s. | Open. With 400 ms declared, 88 are lost where 622 were. |
| A link takes delay that others cause for a queue of its own. It halved its window in each round, from 1,562 packets to 52. | Open. Messages must yield to a queue, and it learns that one is not its own only at 8 packets. |

The live feed would cross any such delay, but goes off as soon as the first jump has taken the links down. The [fixes for deep fades](38-deep-fades.md) changed nothing that stands out of the
noise: builds with and without them lost 601 to 864. Not tried: keeping the feed on while repair is slower than the stream and no link loses frames.

**Tests.** `scenarios/failing/shared-queue-of-seconds.toml` and `starved-receivers-name-a-liar.toml`.
