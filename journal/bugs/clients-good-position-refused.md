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

## Cost

While no source writes, a position that is wrong waits too. A good one that has waited takes one more fetch, and at most the life of a request.

A wrong one is still taken, as it would be by subscribing a moment later, if the batch before it was handed to its publisher before the reader subscribed,
or has no age in that time. From topology format 4 its history is still checked.

## Tests

`keepers_that_lack_the_last_commits_leave_a_position_to_the_writer` and `a_position_that_only_later_batches_reach_is_refused`, in `crates/order/tests/delivery/subscriptions.rs`.
