# A receipt is a statement by the party that knows

## The problem

A receiver worked out what a consumer had taken from what it had sent, and from the acknowledged position. A position is good at every receiver, so it says nothing of where it was reached. Under load, a tester's runs showed a false "confirmed" 15 times in 34.

## Options

These were compared on paper.

| option | why or why not |
| --- | --- |
| Forget what was sent when its call ends | A receiver that wakes from a freeze may see the acknowledgement before the call's end. It loses the batch in hand at each reconnection, and knows nothing of staleness. |
| Count what the window's `read` covers | It is true, but is lost with the call or the receiver. A batch may also turn stale in the client. |
| **The client lists what each receiver gave, and what of that was left out** | It holds across restarts and fallbacks. Statements may be repeated and reordered. |

The first two together are what a receiver can still do for a client that makes no statements (`consumers/handed.rs`). It also counts a young batch without addressees, which no fallback could have passed or skipped.
One step there rests on time: an open call that has been heard from steadily is taken not to have been left. A connection that breaks at the client's end alone could defeat that, for 1.5 s.

A reading includes what was passed over *at that same receiver*. No wait can name the receiver for such a batch, and without them a substation that is one addressee of 900 would need a range for each command.

## What counts as left out

A stale batch does, unless the application says otherwise. The manual's own example acts only `if batch.is_fresh(10)`, and then acknowledges. So `is_fresh` records its answer, though a question with an effect is unusual. With a separate call alone, every program that was written from that example would have gone on confirming what it dropped.

"Left out" travels as a receipt under a name that no consumer can have. A writer of 0.5.0 passes it over, so it needs no new topology format. A source reports it at the end of a slice, and does not end the wait early, or a client of 0.5.0 would ask again without a pause.

## Under faults

The testers' load script ran with a judge that knows of left-out batches, on a host with up to ten runnable threads for each core. In a dozen runs no receipt was false. None was clean, as final waits timed out: the consumer had yet to read the batch, its receiver's disk had been wiped, or it was stale and an earlier run may have had it. A few more waits in those runs were not traced. They fit the [scattered waits](bugs/receipts-first-fixes-broke.md) that were mended afterwards.

A tester had seen replies of 23 to 38 s old time out with no restart. That showed again on the same seed. In the case that I traced, the consumer first read the batch 9 s after the wait had ended.
