# A good position was refused as beyond the head

## How it showed

Found by a tester, on real processes, 4 times of 4. A site with the source, one keeper and a receiver was cut off under load. Its subscriber
moved on to its fallback receiver, exited with "position 551 is beyond the head", and missed everything after the takeover. Another
tester saw it 6 times of 6 when keepers had lost their disks, the source was down, and the receiver restarted: it came in place of the `log restart` notice.

## Cause

The local keeper alone had the last commit marks, and served those batches. The other two signed a fresh head that ended two or three lower.
Such a head covers all that was acknowledged, so it is a lower bound. The receiver took it for an upper one.

## Fix

Only a writer's fresh head refuses a position. A writer signs none until it has committed all that earlier epochs left it. Beyond a keeper's,
the subscription waits, as `silent`, and draws no nonces of its own: the ties of each second bring the writer's head.

That left a hole, which a tester found 2 times of 2 with a receiver 100 ms away. With the head at 10 and the source down, position 20 waited. The source
came back and passed it before its first fresh head came, and the reader began at 20 with no word of 11 to 19. Waiting for that head is not enough,
as it has passed the position too. But no reader can have had a batch that the source took after the reader subscribed. So when the log reaches a position that
has waited, the receiver fetches the batch before it, and refuses the position if that is younger than the subscription. Ages are upper bounds, so this refuses no good one.

That left two more, both found by testers. An age runs from the handing over, so batches that had waited in a publisher through the outage looked old enough. And only a
position beyond a keeper's fresh head was doubted: at a receiver that was cut off, the head plus 100 was taken, and 99 batches were skipped.

Now every position is doubted that the log is not seen to reach within 0.1 s, unless it has a history, which shows the same. The 0.1 s also keeps a short stop of the receiver's clock from
refusing a good one. And a writer's fresh heads say where the log stood when its epoch began or its latest halt ended, and when that was (`heads/milestones.rs`). A position
beyond that, and given before then, is refused. The time is never later than the writer's last confirmation, as another writer may have committed more since.

That left one behind a queue, which a tester showed on real processes 2 times of 2: with the receiver cut off for 4 s, a position 60 beyond the head was taken. There was no halt, and the batches were old.
A writer now remembers when its log moved on, to 0.1 s, for the batches that it keeps. A receiver puts a doubted position into its nonce, and the fresh head says when the log was last short of that.

At first (c5049f6) each position needed its own nonce, and one that had had no turn in 3 s was taken. A tester showed both on real processes 150 ms away: behind 12 good positions a wrong one was taken, 3 times of 3,
and after a plain restart 10 readers began up to 2.7 s later than before. Now the highest is asked about first, which settles all that were given after the log had reached it, and none gives up while the writer answers.
With that (8c0a6c0), good positions from a cut of 2 s waited 13 to 17 s at a far receiver, for as long as newer ones kept coming. A tester found it on real processes. They now go in the order
in which the log was seen to reach them, the highest only among equals, and nonces that are open together ask about different ones. With 3 and 6 new ones a second, the longest wait was then 3.7 and 5.4 s, against 3.8 s before any question.

The halt's end also got a good position refused, which was found by reading. Keepers serve a batch once they have its commit mark, and the writer counts it only once it has their answers. If those were held up, the halt
seemed to end before a batch that readers already had. All these times now go by when the writer sent the mark.

The writer's own fresh head had that flaw too, as a tester showed on real processes, in 6 of 50 and 3 of 49 tries. One keeper had the last marks and served their batches, and was then paused.
On narrow links the other two answered the poll before those marks reached them. A writer's fresh head now reaches all that it had marked when its poll began, which a majority has stored.
Waiting for the marks' answers would have cost fresh heads on just those links.

## Cost

While no source writes, a position that is wrong waits too. A good one that is doubted takes a fresh head and one more fetch, and 3 s at most. Its batches are fetched meanwhile, as they may be about to expire.
From topology format 3 a writer's fresh head is about 32 bytes longer. The two numbers go as stops that df1fb0e passes over, since it rejects a head with a new field.
A head that answers a question has 32 more for it. Such a nonce has 72 random bits, and not 128. A position waits a round trip at most for each that is ahead of it at its receiver.
A writer holds 160 bytes for each second of `retention_s`.

## What is left

A wrong position with no history is still taken if the batch before it was handed over before the reader subscribed, or has no age, and the writer that committed it has ended before the receiver could ask.
So it is below format 3, or with a source of an earlier release. The receiver then hears the same as for a good position, and refusing both would end subscribers that did nothing wrong, which was the first bug here.
A time of commit for each flight would cure it. That is a new field in every stored header, which only format 4 could have, and there a saved position has its history already.

One that the log reaches within 0.2 s and a nonce's way to the source is taken too, as the clocks are tied no closer.

## What was not enough

How far the keepers have stored would bound a good position, but only where a majority answers during the outage, and only with a new field.

A few earlier times in every fresh head were weighed, and not built. Eight would add 250 bytes to each, and leave half of a long cut uncovered.

## Tests

In `crates/order/tests/delivery/subscriptions.rs`: `keepers_that_lack_the_last_commits_leave_a_position_to_the_writer` and the one after it, `a_position_that_only_later_batches_reach_is_refused` and the seven after it.
`or_if_the_writer_has_changed_since` is the expected failure. In `known_bugs.rs` beside it, `so_it_is_below_format_three` is another, and the test before it covers two halts. `cli/upgrade_bugs.rs` has the one for an older source, which today's source passes under format 3.
Also `crates/sim/tests/mesh/positions.rs`.

**Since 0.5.0.** The milestones are gone, and the age of the batch before is all that is judged. A position with no history now begins with a notice. See [histories are only hashes](../histories-are-hashes.md).
