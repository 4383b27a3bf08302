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
refusing a good one. And a writer's fresh heads say where the log stood when its epoch began or its latest halt ended, and when that was (`heads/resumption.rs`). A position
beyond that, and given before then, is refused. The time is never later than the writer's last confirmation, as another writer may have committed more since.

## Cost

While no source writes, a position that is wrong waits too. A good one that is doubted takes a fresh head and one more fetch, and 3 s at most. Its batches are fetched meanwhile, as they may be about to expire.
From topology format 3 a writer's fresh head is about 32 bytes longer. The two numbers go as stops that df1fb0e passes over, since it rejects a head with a new field.

## What is left

A wrong position with no history is still taken if the batch before it was handed over before the reader subscribed, or has no age, and the writer's latest halt does not cover it. That takes a receiver that is
cut off while the source pushes back, or through two halts, a halt in which the source's clock stood still, or a source below format 3.
The receiver then hears the same as for a good position, since nothing records when each batch was committed. Refusing both would end subscribers that did nothing wrong, which was the first bug here.
A time of commit for each flight would cure it. That is a new field in every stored header, which only format 4 could have, and there a saved position has its history already.

A tester showed it on real processes, 2 times of 2: behind a queue, with the receiver cut off for 4 s, a position 60 beyond the head was taken. Fresh heads could list a few earlier times
with the log's end at each, in place of one halt. That would narrow it to the time between two of them, in any format from 3, and has not been tried.

The expected failures for two halts and for a source below format 3 are `a_position_that_waiting_batches_pass_is_refused_though_another_halt_follows` and `so_it_is_below_format_three`.

## What was not enough

How far the keepers have stored would bound a good position, but only where a majority answers during the outage, and only with a new field.

## Tests

In `crates/order/tests/delivery/subscriptions.rs`: `keepers_that_lack_the_last_commits_leave_a_position_to_the_writer`, `a_position_that_only_later_batches_reach_is_refused` and the two after it.
`and_if_those_had_waited_for_a_source_that_pushed_back` is the expected failure.
