# One rule for what is recoverable

## The problem

The two checkers disagreed, and both were wrong. The lab's owed a batch to a receiver that was connected for 15 of its 45 s. So one that
lagged for 10 s and was then cut off was excused. The second owed every batch after 5 s of connection, whatever the link held. Neither knew
of capacity or processors, so run G could not be judged, and `expiry-blackout` counted as missing batches that its trunk had no room for.

## What we considered

None of the rejected rules was built. Each fails on a case that can be worked out by hand.

| rule | why not |
| --- | --- |
| Replay an ideal receiver, and demand the batches that it got | When not all fit, several choices are equally good, and it would fail all but its own |
| Demand as many batches as the ideal receiver got | A batch lost on idle links could be paid for with one that was never promised |
| One max-flow, with every batch fetched | In `expiry-blackout` it has room for 11.7 of 30 a second, and so excuses most of the stream, which the trunk carries live anyway |
| One max-flow, with the feed always on | In `region-cut-off` it excuses most of the gap, which fits once the whole region turns its feed off |
| Read the plan, to know which links carry the feed | A bad plan would excuse itself, and the checkers would share logic with the protocol |
| **No lost batch could have been added to those delivered, with the feed on or off** | Kept. It is the test of whether deadlines can be met, applied to what was really delivered |

What other receivers need comes from the records of what they got, so the rule assumes no store in any relay.

## Where the figures come from

- A live batch took 75.4 KB for 48,000 B, and 78.3 at 1% loss. One of 100 or 1,000 B took 12.0 and 14.2 KB
  (0.3.0, `lab sim --relays 4 --receivers 3 --rate 30 --size N`). Hence 1.4 times the bytes and 12,000 B.
- 3 s to react is under the second checker's former 5 s, and the longest that a link takes to be found down.
- We first took a flat 2% of a core for keeping links up. The long campaign starves nodes to 0.6 and 1.4%, so that left them no room at all.

## What it says of 0.3.0's catching up

| case | expired | not excused |
| --- | --- | --- |
| `slow-path` | 8,772 | 8,772 |
| `not-shared` | 1,245 | 1,245 |
| `dropped-from-plan` | 707 | 707 |
| `expiry-blackout` | 997 | 840 |
| `never-catches-up` | 0 | `lagging`: there was room to be current by 73 s |

We changed 22 constants and terms of the second checker's rule, one at a time, and the shared cases caught each.

It still excuses somewhat more than the best design needs. Others' traffic is charged to every link that could carry it, and a
receiver's streams share one room even where their paths differ.

## Run J, seed 208

A core relay woke from a pause of 7 s and lied in 21 old generations, and was not named. The design calls a generation spoiled when the error
reaches a receiver. We rebuilt the case with five nodes: the relay lied in 21 generations, and the receiver met no error. Its neighbour had
ended their session, so nothing could open those datagrams, and would have dropped flights that old anyway. So the rule was wrong.

Our first guess was that only the second cause mattered. But lies sent straight to a receiver went unnamed too after a pause of 0.25 s, which
ends the session, and were named after one of 0.15 s. Both checkers now leave out lies on an ended session. A lie that a receiver can open
counts however late it is.
