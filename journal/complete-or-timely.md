# Complete or timely

**The problem.** Ten known losses had one form: repair was slower than the links allowed, and a batch expired after 45 s. Each had had its own attempts at a cure, and most moved the harm to another reader.
[Keepers now hold batches](keeping.md) up to a bound on their disk. This entry is about what subscribers make of that.

## The sweep

Failing seeds in the simulator, by `rankcast lab sim FILE --seeds N`, with `--keep 600` for the last column. The first column is from the study that led to this design, on 0.4.0.
I ran only `kill-in-a-stall` again on that release, and 8 of its 96 failed.

| scenario | seeds | 0.4.0 | staying on repair alone | and batches kept |
| --- | --- | --- | --- | --- |
| `fade-to-a-trickle` | 96 | 10 | 10 | 0 |
| `heavier-loss-on-a-long-trunk`, `long-bursts-on-a-long-trunk` | 176, 32 | 3 | 2, 2 | 0 |
| `kill-in-a-stall-on-a-faded-link`, `kill-while-requests-wait-on-a-second-uplink` | 96, 64 | 12 | 0, 5 | 0 |
| `shared-queue-under-a-heavy-stream` | 8 | 6 | 6 | 0 |
| `slow-repair-on-a-long-uneven-chain` | 32 | 2 | 3 | 0 |
| `starved-relays-and-lossy-links` | 4 | 4 | 4 | 0 |
| all | 508 | 37 | 32 | 0 |

So keeping does nearly all of it, and **repair is no quicker than it was.** Staying on repair for 30 s after a relapse cures the one scenario in which a receiver kept rejoining a feed that stalled it.
The other differences of one or two are chance: any change to the bytes on a link moves which seeds fail. For that reason a test finds a seed that loses at the retention time, and runs that one again with keeping.
`shared-queue-of-seconds`, which counts as passing, fails 1 or 2 seeds of 6 at the retention time, on 0.4.0 as now.

Both checkers stretch a batch's life to the bound, so a notice before it is a breach. The second passed a run of 90 s with one stream at the default.

**Memory.** On real processes a receiver with `store_mb = 32` fetched 576 MB, all past the retention time, in 6 s. It peaked at 46 MB, and its relay at 80.

## What `timely` means

| option | why not |
| --- | --- |
| skip only what is not held or on its way, as at expiry | Keepers now answer old requests. After a long cut, the requests from before it would bring a window of batches that are minutes old. So would a complete reader beside it. |
| skip everything below the mark at once | On a link that is too narrow, each batch passes the mark while it is on its way, and the reader gets none. That was [a bug before](bugs/20-stuck-at-the-edge-of-expiry.md). |
| **ask for nothing below the mark, and take nothing more than 6 s below it** | Chosen. On a link with room for 20 of 50 batches a second, it gets over 17. |

These were reasoned, and only the last was built. Complete is the default, because a gap cannot be undone and a late batch carries its age.

## Three causes that keeping only put off

A lag that never shrinks reaches any bound. A short test at the default passed for each of these, and would have hidden that.

**Replays.** Clients that kept reading from `oldest` took half of the window, which left a live reader 0.85 of the stream on a link of 1.7. It was 21 s behind after a minute.
Three quarters for the foremost [had been tried](bugs/repair-reader-ahead-keeps-the-feed-on.md), and cost a second returning reader its batches. The difference between the two is now known from the start:
a returning reader has a history, and a replay has none. Replays share an eighth, and the live reader is current again within the minute.

**A receiver that keeps restarting** took the feed anew each time, and drowned its neighbour's trunk.

| attempt | result |
| --- | --- |
| an idle receiver begins with a rest of 12 s | It cured that. But a subscriber that came a moment after the start found no feed, and seven other tests failed. Not kept. |
| it says "away" for 12 s, as a relay with no children does | Cured. It is still fed unless a neighbour is behind, and it knows not to blame its uplink, which was the flaw of the earlier attempt at the relay. It judges no feed in that time. |

At first a subscription ended that only once it had begun. So every receiver said "away" for a moment, which was enough to move `shared-queue-of-seconds` onto a failing draw.

**A reader that returns after five minutes, beside a current one,** gets the fifth of the link that the feed leaves. At the default bound it still lost batches, in 136 gaps. That looked like a real trade-off:

| on a link of 12 Mbit/s, for a stream of 5.8 | the returning reader | the current reader's slowest batch |
| --- | --- | --- |
| the feed stays on | loses batches, after 300 s away | 5 ms |
| the receiver leaves the feed once the reader is halfway to expiry and not gaining | loses none, after 200, 300 or 500 s away | 2.5 to 2.9 s, until the other has caught up |

The second would make a fresh command with a `valid_for` of 1 s stale, to save one that has been stale for minutes. So it applies only where no batch has a `valid_for` and no subscription is timely.
Elsewhere the loss stays, with an expected failure. It also ends if the reader reaches the edge of expiry anyway, since a link that cannot carry both would keep the feed off for good.

**The feed now stays only for a reader that it keeps fresh.** Any `valid_for` had kept it on, even beside a reader that had stalled, and nobody within `retention_s` was rescued.

| change | batches that the returning reader loses |
| --- | --- |
| a `valid_for` of 9 s or more keeps no feed on | none at 10 s, where a feed that stays on costs 4,079 |
| readers within `retention_s` are rescued too | alone, as before: 27, 82 and 207, beside three slow readers at a bound of 45 s |
| and a reader that lags by 9 s keeps no feed on | none, in all three |

Beside a current reader of commands that are valid for 1 s, it still loses 4,079 at the default bound. The feed leaves 2.4 Mbit/s, so 300 s of a stream of 5.8 take 725 s, and the last 89 s of them expire first.
I thought that to serve both, a relay would have to push batches uncoded. [It need not](#serving-both).

**A job of full batches among tiny ones** was traced, and not mended. Tiny batches need a window of over 100 to outrun the stream on a round trip of 0.6 s. So 137 requests were out when the job was seen, which is 53 s of a link of 1 Mbit/s.
The link was never idle, but its last 13 s went to expired batches, and 864 later ones expired. No window in batches can be right for both sizes: the sender must hold back what a cancel could still save. At the default bound nothing is lost.

## Serving both

The trade-off rested on the current reader's 2.5 to 2.9 s off the feed. The windows explain that figure. The backlog has 0.5 s of the link outstanding, which takes five times as long in the fifth that the feed leaves.
The first live requests waited behind it, and the component tests fix a message's time when it is queued. Whole nodes take 835 ms, since their queue speeds up as the feed goes.

So a rescue now has three more parts, and no `valid_for` or timely subscription keeps the feed on (a1534d66). No message changed. These are single runs of `crates/sim/tests/mesh/returning.rs`:
a stream of 5.8 Mbit/s, 11 as a feed, on a link of 14 and 5 ms. A reader returns after 45 s of the 60 that are kept. Each part was taken out alone.

| | the current reader's slowest batch, ms | its mean over the run, ms |
| --- | --- | --- |
| all three | 278 | 88 |
| without polling for a fresh head every 100 ms | 495 | 133 |
| without holding the backlog to what the link answers in a round trip and 50 ms | 726 | 205 |
| without letting the long queue drain before the feed goes | 391 | 104 |
| none | 835 | 229 |
| the feed stays on, and 634 batches expire | 80 | 33 |

The decision changed too. It had taken up to 12 s, counted the lag in batches, passed over replays, and given up near the edge of expiry. Each of those loses batches that would fit.
Now it begins when a lag past halfway has grown by 1 s, and lasts while the backlog does. If the reader still loses ground the queue lengthens, since losses or a slow disk could leave the link idle.

| case, with commands valid for 1 s | expired, before | now | stale, before | now | slowest now, s |
| --- | --- | --- | --- | --- | --- |
| a link of 5, 25 or 75 ms | 632 to 635 | 0 | 0 | 0 | 0.28, 0.34, 0.54 |
| 150 ms | 633 | 0 | 0 | 9 | 0.91 |
| 300 ms | 1,197 | 0 | 0 | **1,972** | 2.3 |
| 55 s away | 1,130 | 0 | 0 | 0 | 0.29 |
| a link of 12 Mbit/s | 368 | 0 | 1,503 | 0 | 0.70 |
| the narrow link is a trunk of 50 ms | 600 | 0 | 0 | 0 | 0.46 |
| 1% loss | 211 | 0 | 0 | 0 | 0.45 |
| 15% loss, 50 ms | 0 | 0 | 51 | 145 | 1.3 |
| undeclared capacity, 50 ms | 1,638 | 0 | 3,086 | 151 | 3.2 |
| five full batches a second on 4 Mbit/s | 88 | 0 | 0 | 18 | 1.0 |
| 7.7 Mbit/s on 13, which cannot carry both | 792 | 357 | 0 | 12 | 1.0 |
| the same on two trunks of 6.5* | 577 | 152 | 0 | **1,237** | 3.9 |
| another receiver's feed fills the trunk* | 579 | **649** | 0 | 0 | 0.08 |

\* "Before" is the new build with the rescue switched off.

So it has costs. A fetched batch crosses the way three times, and on a round trip of 0.6 s that outlasts a second. I chose that over the loss, since a stale batch is still delivered and marked.
Where another receiver's feed is the limit, a rescue frees nothing, and 4% fewer are fetched. I did not trace that, nor the delay behind two trunks.

Two guesses at the latter failed. Refusing the feed outright left 1,194 stale, and using the second uplink before the first has a queue left 1,201.
Asking the link with the shortest queue (e1e6c671) halved the slowest to 2.0 s, and left 1,092 stale. With a second receiver behind two trunks, it raised the stale from 220 to 342, so it was taken back.
Pushing batches uncoded would save a round trip and the poll's wait. It needs a new message, or requests that stand beyond the head, which every rule for a late link would have to except. It was not built.

In the lab's `reader-returns-beside-a-current-one`, 1,094 batches had expired. Now none does, and the other reader's slowest takes 291 ms.
The seven failing scenarios that lose batches at the retention time were run again with `--keep 600`, and no promise broke in 200 seeds.

## What is left

Catching up still ends seconds late after heavy loss, and below a liar on nearly full links. Those need repair that the sender paces.
