# A consumer that had missed nothing resumed as `unvouched`

**Found by** [an outside check](../outside-checks.md), once, at an `addressed_only` receiver. Ordinary receivers had it too.

**Cause.** A position that passes others' expired batches needs the log's history at its new place, and nobody keeps the hashes of expired batches. So it went on with none. A consumer acknowledges a pass by itself, which saved that position. Reading the code gave four ways:

| the pass | where it ended |
| --- | --- |
| by a denial | at the expiry mark, or at an own batch that had expired |
| by an `addressed_only` receiver's accounts | the same, even where the accounts knew the hash |
| by those accounts | at a void, or at a batch that the keepers had lost |
| by batches that the receiver had seen, at format 6 too | at the expiry mark, in the middle of their run |

It was worse than a false alarm. A position with no history is compared with nothing, so its next pass went unchecked, and its receiver did not count the batches that had expired while it was away.

| option | why or why not |
| --- | --- |
| Tell a client of a pass only once it ends at a known hash. | One line, but a pass must be told before the gap that follows it. A program that stops at a gap would resume just there. It is kept for format 6, which has no denials. |
| Pass on to the end of a run that the receiver has seen, where it has the hash. | If the log was put back meanwhile, that jumps over an own batch which it could have fetched. |
| A mark for "vouched for, hash unknown". | It would hide a fork. |
| **Give the position its [branch](../denials.md#two-histories) alone.** | Chosen. An expired position was already judged by nothing more. |

Such a history has the branch in its top 24 bits, then 18 ones and 22 zeros. Release 0.6.0 reads it as no history, and no flight's ends in those zeros. It conflicts only with other branches. The next batch or head replaces it with the hash. Receipts take it for no history, as before.

A denial names one branch, so now every denial ends where its branch does, and not only an `addressed_only` receiver's. A gap stops at the end of a denial that was cut short, and the receiver asks again. Otherwise the gap would run on over the next writer's batches for others.

**Cost.** One more question for each change of writer in an expired stretch.

**What is left.** A position that is saved straight after a gap, or at `oldest`, still has no history, as [the manual says](../../docs/delivery.md#positions). There the notice is true. So it is at format 6 for a pass that ends where a restart of the log cut a run short, just before that restart's notice.

**Tests.** In `sim/tests/mesh/addresses.rs`, `a_position_among_others_expired_batches_is_vouched_for_at_an_addressed_only_receiver` and the two after it failed without the fix. The next checks that a branch alone is not trusted on another. No test has the third way.
