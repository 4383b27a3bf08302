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

## Cost

While no source writes, a position that is wrong waits too. If the next writer passes it before its first fresh head comes, it is taken, as
it would be by subscribing a moment later. From topology format 4 its history is still checked.

## Test

`keepers_that_lack_the_last_commits_leave_a_position_to_the_writer`, in `crates/order/tests/delivery/subscriptions.rs`.
