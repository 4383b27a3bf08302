# The way back

## The problem

Delivery held through every drill, and nobody could say whether substation 17 had command 4711. Monitors heard each receiver's newest number every 2 s, which says nothing of gaps and nothing to a publisher.
The aims: all 900 confirmed within 100 ms at the p99, for under 5% of the main load's cost, with relays that can neither forge nor hide a receipt.

**The floor.** On the grid with 2 ms links, the last receiver has a batch 32 to 36 ms after it was due. The way back is as long, without the commit. So no design gets the median much below 57 ms.

## Always, or when asked

A prototype had receivers send on every change, for ever, along the repair routes, with each nonce request carrying a copy round liars. It reached a p99 of 95 ms *from the commit*, without tags or budgets. I left it for five reasons, found on paper:

- It costs 42,000 receipts a second at a source that nobody asks.
- A receiver would have to guess the writer, and so the key.
- It cannot know which consumers matter, or that a number which it never had is awaited. A receiver with no subscriber repairs little by itself.
- Replies need to know that they were lost.
- **Its budgets could be used to hide.** Relays were to keep the latest receipt for each receiver and inbound link. But an honest relay merges a liar's link with an honest one, and at the next hop the forgery displaces the true receipt. Equal shares fail too: the true one's share shrinks with each hop.

So the writer floods a signed query while anybody waits. That one message names the key, the consumers and who is overdue, and the links that bring it are the routes. The crate needs nothing of heads or plans.

**Tags, then signatures.** A signature check costs hundreds of tags. But relays cannot check a tag, so nothing tagged can be flooded fairly. Only a receiver that is reminded twice of what it has sent signs, once for each query, and every relay checks and floods that within the receiver's own share.
Behind two dropping relays, with a third way of four hops, a receipt comes within a second.

## What a receipt means

| meaning | why or why not |
| --- | --- |
| a hidden subscription at each receiver has read it | The first query comes after the batch has been dropped, so all 900 would fetch it again. |
| verified, and nothing earlier that the foremost subscriber needs is missing (808ebeb4) | **Early.** After a new epoch a batch waits a round trip for a tie to the stream clock, and its receipt came up to 4.5 ms before it. The lab's rule caught that only once other work had moved the timing. |
| **handed to the foremost subscriber** (2c283b6f) | Chosen. One that has stalled for a second no longer counts, or a hung client would look like a dead substation. |

Each run of numbers carries its history, and the writer counts it only if that is the history of its own log. A new writer knows that only from its opening on, so queries tell receivers how far to fetch.

**Taken.** A consumer's position will not do. It passes gaps, it starts anywhere, and it is copied to fallbacks that never sent the batch. So a receiver notes what it handed over, and counts what of that is acknowledged.

## Waiting

One unary call for each batch was my first plan, but a connection allows 64 calls, and a full stream has 200 waits open. So `Wait` is a stream of questions with one answer each. The client asks in slices of 0.25 to 2 s, each time for those who still lack.
That needs no cancelling and no lasting state at the source, and what a dead writer had heard is not lost. A replaced writer may not know it, and would say "lacking" for ever, so the other sources are asked once in each slice.

## Speed

`rankcast lab sim scenarios/bench/receipts-on-the-grid.toml`: 160 relays, 900 receivers, 2 ms links, 1% loss, 151 batches. One run each, so a p99 is the second worst batch. CPU is the simulator's model, for a batch of 200 B at 50 a second.

| relays | confirmed p50 | p99 | the worst receiver's delivery, p99 | µs at a relay | at the source |
| --- | --- | --- | --- | --- | --- |
| nobody waits | | | 73 | 392 | 754 |
| gather for 2 ms, two ways (808ebeb4), two builds | 75, 73 | 96, 95 | 36 | 914 | 1,725 |
| the same, one way | 78 | 100 | 67 | 697 | 1,248 |
| two ways, and receivers pause 9 ms for 25 | 70 | 122 | 89 | 941 | 1,764 |
| 0.5 ms, two ways | 62 | 83 | 67 | 1,097 | 2,414 |
| 0.25 ms, at most 500 sends a second, two ways | 65 | 111 | 91 | 1,016 | 1,895 |
| the same, one way | 66 | 90 | 36 | 731 | 1,385 |

Gathering is paid at each of a dozen hops, and was the one setting that mattered. It is now 0.4 ms, with at most 1,000 sends a second.
A second way at relays gains only 1 to 5 ms, for a third more work. It stays because without it one dead or lying relay near the writer would send hundreds of receivers to appeal.

**The tail is delivery's.** In most of those runs some receiver got two batches 35 to 55 ms late, with or without receipts. Confirmation waits for the last of 900, so that decides whether a short run holds 100 ms. I did not find its cause.

**The way back has a tail too.** At 0.4 ms, seeds 1 to 3 gave a median of 61, 67 and 62 ms, and a p99 of 82, 88 and **149**, with no delivery later than 41. My guess is repeated loss on a link that a receiver cannot avoid, which I have not checked. I did not run 9,000 receivers.

## Cost

`rankcast lab run` on six cores of their own: two streams of 2,000 batches of 48 KB a second, four relays, four receivers, 1% loss and a liar, for 4 s, with and without `confirm = true` in turn. Means in µs for a batch.
The sum counts a source, three keepers, 3.5 relays and four receivers.

| | runs | source | keeper | relay | receiver | sum | confirmed p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| nobody waits | 4 | 211 | 80 | 126 | 67 | 1,162 | |
| a letter each 25 ms | 4 | 231 | 83 | 138 | 70 | +7.0% | 58 to 64 |
| nobody waits | 3 | 210 | 80 | 127 | 67 | 1,162 | |
| **near receivers pause for up to 50 ms** | 3 | 227 | 83 | 134 | 68 | +4.8% | 72 to 82 |

Only the furthest receivers decide when all have confirmed, so nearer ones can afford the longer pause. That was not run on the whole grid.
The source still pays 8%, which I take to be mostly a gRPC message each way for each batch. A wait for a range of batches would save it. Three earlier pairs, beside simulations of the grid, showed 6 to 20% by role.

Those runs also left each stream's last 20 ms of batches unconfirmed. That was the lab: its publisher's thread ended with the load, and took the open waits with it.

## The design in 0.5.0: queries, letters and appeals

For today's rules, see [receipts](../docs/receipts.md#how-receipts-travel), and [`receipts/src/lib.rs`](../crates/receipts/src/lib.rs).

Nothing travels until a publisher waits.

1. The writer floods a signed *query*, and renews it until 2 s after the last wait. The two links that bring it first are each node's ways back.
2. A receiver then sends a *letter* whenever it has more to confirm, or 20 to 40 a second on a busy stream. It holds replies, and runs of numbers, each with its [history](../docs/delivery.md),
   so other batches of the same numbers count for nothing. Its tag is under a key that the receiver and the writer derive from their node keys, so no relay can forge one.
3. Relays pass letters on unread. Each receiver has an equal share of 16 MB/s, or of a quarter of the narrowest link between relays, and at least 32 KB/s. Its uplinks drop the rest.
4. After 200 ms, queries remind the receivers that are overdue. One that lacks the batch fetches it. One whose letters have twice been lost signs an *appeal*, which every relay checks and floods.
   So relays that drop letters only delay a receipt, by about a second, while any honest way exists.

A new writer asks afresh, so waits go on through a takeover, a new key or a `log restart`. The clients remember who had confirmed before.
