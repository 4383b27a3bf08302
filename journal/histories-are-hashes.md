# Histories are only hashes

**The problem.** In 0.4.0 a history was 22 bits of hash, 8 of a count of "branches" and 34 of wall-clock time. The last two were there for places with no hash to compare:
after a gap, and where a restarted log ended before the subscriber. From them a receiver guessed whether the log had gone back. It guessed wrong both ways, each with an expected failure:

- It missed a fork when the wall clock had gone back with the disks, and the lost batches had begun as many branches as the new ones.
- It failed sound subscriptions when an older backup was restored, and then a newer one.

A position with no history was judged by time too: was it given before the log got there? That took a table of milestones in the writer, a question hidden in each nonce, and answers hidden in
false stops. [Five rounds of fixes](bugs/clients-good-position-refused.md) left it open whenever the writer had changed meanwhile.

**The cause is the same.** No receiver can know these things. A subscriber that gives 551 at a receiver which is cut off sends the same bytes whether it has had batch 550 or not.
Every rule that answers must be wrong for one of the two.

## Options

None differs in cost enough to measure. They differ in what they can get wrong.

| option | why not |
| --- | --- |
| more bits for time and branches | Both failures stay. They come from what the fields mean, and not from their size. |
| a time of commit in each header | It judges a bare number by clocks, to 0.2 s at best, and needs a new field in every stored header. |
| refuse a position with no history | Positions that 0.3.0 stored, and those saved just after a gap, would no longer resume. |
| the history at each expiry mark in heads | It would anchor positions after a gap. But a subscriber that is behind a gap cannot be compared either way, and a new writer would have to learn each mark's history. |
| hold a gap back until the next batch anchors it | On a slow link the mark moves on first, and the notice never comes. |
| **compare for equality, and tell the subscriber where nothing can be compared** | Chosen. |

So a batch follows the last by hash, or a gap comes between. A gap is `diverged` if the position lies inside a void, and not at its start. At its start, the history carries over, and the next batch must match it.
A start with no history begins with an empty `unvouched` gap.

I first deleted all judging by time. A review showed that this took wrong numbers which 0.4.0 had refused, and that clients which know no empty gap were then told nothing. So one proof is back, in 50 lines:
a bare number is refused if the batch before it is younger than the subscription. It can only refuse wrong positions.

**What it costs.** A wrong bare number that is passed by batches which had waited since before it was given is now taken. Only the milestones refused those, and only while one writer lasted.
Today's clients get the notice, and **0.4.0's get nothing.** A subscriber that reconnects between an expiry gap and
its next batch gets a notice that it did not need. `diverged` is also said when a second restart forgets a first that had no batches, though nothing was lost.
A good bare number waits for one fetch and a tie, and no longer up to 5.4 s for its turn to be asked about.

## Earlier releases

- **0.4.0's receivers** read a history's top 42 bits as a time and a count, and find a fork where either rises. A 64-bit hash would fail about half of their subscriptions after any gap. At format 4 those bits
  are now 0, which can never rise. I first meant to go on writing the time there. That keeps their false fork too, and a clock in the hash. The price is that until format 5, a fork goes unseen once in four million, and a 0.4.0 receiver sees none
  behind a gap. A test holds a copy of their rule.
- **Their saved positions** hold a time with no hash after a gap. Its low 22 bits are 0, so it is read as no history. No new history has those bits 0.
- **Their clients** end on a gap whose cause they do not know. So on the wire the two new causes are an empty `EXPIRED` gap, and a flag beside `LOG_RESTARTED`.
  A review found that this hid a fork from them, where 0.4.0 had given an error. They also printed the empty gap as "numbers 2 to 1 will never come". A client now says that it knows both. Any other gets no empty gap, and an error in place of a diverged one. So one of 0.4.0 also ends
  where the log only went back. It goes on where the restarted log had nothing left, since no other batch can then hold a number that it took.

## Voids

Heads listed the last 16, and a reader waited at an earlier one until it expired. They now list all that have not expired, and the last 16 that have. The log remembers 2,048, which take at most 37 KB of a head's 64.
Merging adjacent voids would list fewer, but a subscriber between two would then seem to have diverged.

Every receiver logs each void, and monitors hear of it. None is counted as missed, since nobody knows whether its numbers were used, and most restarts lose nothing.

## What did not go

The plan was to delete a keeper's `fed` flag with the branches. It has a second reader: a heartbeat under a revoked key may halt only a log whose keepers have restarted. Without the flag a thief could halt any idle log.

## Whose loss an expired batch is

Any expiry notice counted as the receiver's loss, so one `subscribe --from` an old number showed a healthy substation as having missed batches for an hour.
Counting only what expires while a subscription waits would hide the worst case: a receiver that was down for longer than the log keeps. So a batch counts if it was not known to have expired when the subscription was made,
or if the position has a history and this run of the receiver never had the batch. That still counts a replay from an old saved position at a receiver that has restarted since. Nothing there tells it from a subscriber that was away.

## The design in 0.5.0: positions without a history

For today's rules, see [positions](../docs/delivery.md#positions).

A position has no history if it is a bare number, or was saved after a gap or at `oldest` before any batch. Heads list the last 2,048 restarts that have not expired, and a subscriber waits at an earlier one until it has.

A position beyond the head is refused only on a fresh head of the writer, since a keeper that is cut off may know of more commits than the rest. Until then it waits.
If the log reaches it first, its history is checked. A bare number is then refused if the batch before it is younger than the subscription, which takes up to 3 s to find out.
Otherwise only the `unvouched` gap tells the subscriber.
