# Fresh heads and ages

## The problem

`now`, `oldest` and "beyond the head" need to know where the log ends *now*. Ages need the source's clock tied to
the receiver's. Relays may delay or replay anything, a keeper may be stale, and a source may be fenced without
knowing. The options below were weighed on paper, and only the chosen ones built.

## Who may sign

One keeper may vouch that a number *is* committed, since that stays true. It cannot vouch that one is not. Nor can
a source, unless a quorum has confirmed it since the nonce arrived. So both do the same: after the nonces have
arrived they poll a majority of the keepers, and sign the furthest extent. Keepers only crash, so their answers
need no signatures, and the receiver checks one.

## How nonces travel

Relays could hash their children's nonces into one. But each hop would hold nonces back to gather them, which
loosens every age by that much, and a digest that is sent again on another link becomes a new request that no
relay can recognise, so rings multiply it. Instead a nonce is fetched exactly as a batch is, and shares the same
defences. The signer gathers up to 64 into one head.

That is affordable because a tie lasts. With a drift of 0.1% allowed for, heartbeats alone prove that the source is
live, and a receiver needs a nonce only every 16 to 32 s: about 40 a second for each stream on the full grid.
That proved unsafe: see [ages](ages.md).

While the log has no quorum, every nonce would search the whole mesh. So a link that refuses one is taken to refuse
all for 200 ms.

## Heartbeats across restarts

A relay passes on only a heartbeat with a higher serial than it holds from that signer, which makes replays free.
Signers keep no serial on disk. They start from the wall clock, and if that has stepped back, their neighbours hand
them their own last heartbeat and they go on from there. The crate's tests run with wall clocks that stand still.

## The design in 0.5.0: fresh heads

For today's rules, see [subscriptions](../docs/delivery.md#subscriptions), and [`order/src/heads`](../crates/order/src/heads).

A **fresh head** is signed for a nonce of the receiver's, after a [quorum](../docs/log.md) of the keepers have said how far
their logs reach. So a relay cannot replay one, and a stale keeper or a fenced source cannot give a wrong one.
Relays hash the nonces that reach them together into one, and the head comes back with the branch of that hash tree.
Without a majority, `now` waits, and `oldest` may begin too low, with a notice that batches have expired.
