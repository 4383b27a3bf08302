# Owed batches expire as a fade to a trickle ends

Found by the expected failure `fade-to-a-trickle`, in 24 of seeds 1 to 192. Traces of eight seeds showed five causes.

| cause | fix |
| --- | --- |
| A trial of loss began in the fade and ended after it. It found congestion, and cut the window by the 98% that the fade had lost: to 8 packets, where 178 had just passed. | A cut leaves what the trial itself got through. |
| The relay asked just in time, but the receiver gave up 70 ms before the answers came. Its patience ran from its own request, which had waited at the relay. | An answer is awaited for three round trips after its batch is known to be gone. |
| Loss stretched the nonces' round trip, so up to 104 requests went to a link that answered one in 6 s. Their stale answers kept the window shut after the fade. | Once a request has waited two real round trips and 3 s, the window goes by the declared one. |
| The fade's last reports paused the feed, and that reset a window which had just found the link wide again. | The current round's samples count too. |
| The 87 ms that a packet took to cross had become the new normal, so a slightly quicker one passed for the fade's end. | Crossing is measured from the least round trip ever, where it explains the difference. |

| build | seeds that lose owed batches |
| --- | --- |
| before | 24 of 192 |
| the first two | 2 of 96 |
| the first three, without those 3 s | 2 of 192 |
| all five | 0 of 128, from seed 32 |

The third was tried before, and [changed nothing then](38-deep-fades.md), as the first two hid it. The last two each rest on one seed.
Without the 3 s it also acted under plain loss, and seed 2 of `slow-to-catch-up-after-spells-of-loss` then met [an older bug](repair-leaves-room-unused.md#open).

**Cost.** If a neighbour neither answers nor refuses, a gap's notice can come three declared round trips later. Nothing changes on the wire.

**Test.** `scenarios/fade-to-a-trickle.toml`, with the same load, limits and seeds as when it failed.

## With one flow control

The same scenario came to fail on about 1.5% of seeds. There were two causes, and a sweep of 128 seeds had met neither.

**A plain line passed for a shaper.** The first reading of a flooded trickle is about half its rate. The true reading then looked like a widening, and any later low reading like its end. That is how a token bucket shows, so the link stopped trusting pairs, and took 5 s to find the line wide. Now a line counts as a shaper only if it comes back to within a tenth above its old rate.

| rule | plain line, seeds that lose | cost |
| --- | --- | --- |
| Back within 1.6 times the old rate | 8 of 384 | |
| Small steps are no widening, and a higher narrowing ends the doubt | 0 of 512 | Real shapers climb by small steps too, so two of the link's tests saw floods of 3 and 7 times the rate. |
| **Back within 1.1 times** | 1 of 384, which the next section mends | None seen. |

**A true shaper was slow to be found wide.** With `bucket_kb = 8` on the same fade, over half the seeds lost batches. The pause between loans grew with the round trip, to 2.7 s here.

| loans on a long link | seeds that lose |
| --- | --- |
| One large loan, and a pause of 3.3 round trips | 31 of 56 |
| A small loan first, and a pause of 0.5 s | 47 of 56, and the line was often never found wide. Probably the pause that repays one loan falls within the span that judges the next. |
| A small loan first, and no pause | 12 of 56 |
| One large loan, and no pause | 10 of 56 |
| **One large loan, and a pause of 0.3 to 0.8 s** | 5 to 9 of 112 |

That costs a long shaper with a backlog about 1.7 times its rate in offered bytes, and up to a fifth of them are dropped.

## Batches that expired on their way

Behind a shaper, 2 seeds of 96 still lost three batches. The trace showed that the parent had sent them 0.3 to 0.9 s before they expired, and that they arrived. The child had withdrawn them meanwhile, and dropped them.
It went on waiting for an expired batch only if that lay in its window. But a sole parent is told of all holes, and when a trickle widens it sends megabytes beyond a window that was measured on the trickle.

Now a receiver also waits for what a parent has been told of and has not refused, unless its subscriber wants only timely batches. Those numbers become asks when they leave the log, so the same patience bounds them.
The price is that a silent parent can hold back a notice of expiry for about 6 s.

| build | seeds that lose batches |
| --- | --- |
| before | 2 of 96 |
| waiting only for what no keeper serves any longer | 15 of 192. The refusal of older numbers made the receiver skip those that had lately expired |
| waiting for those too | 0 of 256 |

One seed of the plain line then showed another cause. Its rate climbed by 1.3 to 1.6 times a report, and took 4 s to reach 350 kB/s. A pair shows at most twice the rate at which it left, and each reading was compared with a rate that had risen since.
It is now compared with the rate that the link kept while the pair left. Both scenarios then held on 256 seeds.

## Two tries that fell short

Behind a shaper, about one seed in a hundred still lost three batches, so `shaper-fades-to-a-trickle` became an expected failure. The 256 seeds above held by luck: nine more bytes in each pulse dealt the runs anew, and 4 of 304 failed.
A loan takes 1.2 s to judge and one starts every 2 s, so a wide line is found 1.2 to 3.2 s after the fade. The checker allows three round trips, which is 2.4 s. In two of three traces the window also cut the deciding loan short.

| further rule | seeds that lose |
| --- | --- |
| none | 4 of 304 |
| no pause after a loan of which 30% passed | 2 of 304 |
| that, and the window lets a whole loan out | 2 of 400 |

Neither closes it, so neither was kept. We thought that a mend must keep two loans on their way at once, or keep the bucket empty so that pairs can be trusted again.

## The loss was wider than its test

Before building either, we varied the scenario. **A shorter trunk was far worse.** Its allowance shrinks with the round trip, and the search for a wider line does not: the pause after a failed loan was ten times what the loan took to send, or 2 to 6 s at 120 kbit/s.
With 20 or 100 ms of delay, 5 of 16 seeds lost up to 29 batches. Without a bucket, none of 24 lost any.

No rule for loans can meet that allowance. A bucket that is known to be empty still hides up to a datagram, so a widening shows only in about two datagrams beyond the rate. A link may send a fifth more than its line takes, which is two datagrams a second at 120 kbit/s.
Three round trips of 40 ms are over after little more than one datagram. The promise had held at all only because keepers serve a batch for a second or two after it expires.

So the mend has two parts: the search is bounded, and batches outlast that bound.

### A parent threw away what its child was waiting for

The relay above the trunk held every lost batch, and the child had asked for each long before. But the relay dropped a batch as soon as keepers ceased to serve it, while [the child goes on waiting](#batches-that-expired-on-their-way) for 6 s.
Now a parent holds what a child still asks for through those 6 s. That is two statements in `repair/depot.rs`, and the store's bound on memory applies as before.

The cost is that a receiver which falls behind for good is up to 6 s further behind, and hears of each expiry that much later.

### The search

`rate::a_shaper_that_let_only_a_trickle_through_is_found_wide_within_five_seconds` came from this experiment on two link ends in virtual time. The bucket has 8 kB and the path loses 1%.
A cell has the seconds until the line was found wide, as the median and the worst of about 60 seeds, and then what was sent in the fade over the line's rate. Each row adds to the one above.

| rule | 120 kbit/s, 40 ms | 120 kbit/s, 200 ms | the same, with a queue of 1 s | 64 kbit/s, 200 ms |
| --- | --- | --- | --- | --- |
| before | 3.0, 6.7; 1.11 | 2.6, 8.0; 1.10 | 2.8, 7.8; 1.00 | 7.4, 18.1; 1.09 |
| A pause of at most 2 s | 2.0, 4.7; 1.16 | 2.5, 6.0; 1.11 | 2.8, 7.8; 1.00 | 3.2, 7.0; **1.23** |
| No loan is paid back, and a measured queue is drained | 2.0, 4.1; 1.07 | 2.7, 5.7; 1.07 | 2.8, 6.3; 1.00 | 3.8, 6.4; 1.12 |
| A pause of at most 1.5 s | 1.8, 4.5; 1.09 | 2.4, 3.6; 1.08 | 2.5, 6.3; 1.00 | 3.0, 6.2; 1.14 |
| A loan passes with 40%, where it took 60% | 1.7, 4.8; 1.09 | 2.3, 3.2; 1.08 | 2.4, 5.8; 1.00 | 3.0, 5.9; 1.14 |
| **A later loan has at least four datagrams** | 1.7, 2.9; 1.09 | 2.3, 3.3; 1.08 | 2.4, 3.4; 1.00 | 3.0, 4.3; 1.14 |
| Loans grow fourfold | 1.5, 2.6; 1.09 | 2.2, 3.3; 1.08 | 2.2, 3.4; 1.00 | 2.4, 3.6; 1.14 |

Paying back had defeated itself. The pause refilled the bucket, so the next small loan passed, and the large one after it failed and earned a long pause. The link already drained a queue that it had measured, so that now does both jobs.
The last two kept rules mend the tail: one lost datagram had failed a loan of two, and the run began again.

The fourth row and the last each failed one case of `a_good_second_after_a_long_fade_is_used_whatever_the_bucket`, the first with a flood. So that test's margin is thin.
With no special rule for long links, 800 ms took 3.4 s in the median and 6.7 at worst, against 2.2 and 3.0, so that rule stays.

### Each part by itself

Cells have the simulated seeds that lose owed batches. All are the scenario with one change.

| fade | before | the parent holds on | and the search is bounded |
| --- | --- | --- | --- |
| as it is | about 1% | seed 46 holds | 0 of 1,008 |
| 20 ms of delay | 2 of 8 | 0 of 24 | 0 of 24 |
| 100 ms | 3 of 8 | 0 of 24 | not run |
| 100 ms, on the last hop | 3 of 12 | 0 of 12 | 0 of 24 |
| 100 ms and 64 kbit/s, which is `near-shaper-fades-to-a-trickle` | 7 of 12 | 3 of 12 | 0 of 24, and 0 of 48 on 3b5c9e99 |

The 1,008 are seeds 1 to 192 and 1,025 to 1,840, on 3b5c9e99. We had meant to run 2,048, and lacked the processor time. The scenario's own sweep has 48 seeds again, as before it failed.
We did not sweep the search without the parent's part. By the table above, it would still miss the allowance on short links.

**Real lines.** These are from `scripts/shaped-lines.sh` on a busy host, with one run for each backlog: frames, and then messages.

| `tbf` | dropped before, % | now | the feed's p99 before, ms | now |
| --- | --- | --- | --- | --- |
| 2 Mbit/s, a queue of 50 ms | 0, 0 | 0, 0 | 53, 49 | 48, 48 |
| 10 Mbit/s, a queue of 50 ms | 31, 0 | 0, 0 | 45, 41 | 40, 46 |
| a policer of 10 Mbit/s | 9, 39 | 6, 7 | 27, 26 | 18, 20 |
| a policer of 2.3 Mbit/s | 10, 6 | 4, 5 | 31, 21 | 17, 17 |
| 10 Mbit/s, a queue of 2 s | 47, 0 | 0, 0 | 335, 42 | 465, 40 |
| the same, three more runs of frames | 52 to 65 | 52 to 85 | 612 to 687 | 529 to 898 |

Both builds flood that deep queue with frames, probably while they learn that it is a shaper's.

**Weighed, and not built.**

| way | why not |
| --- | --- |
| Two loans on their way at once | It helps only long links, and the short ones were worse. Loans back to back [had lost before](flapping-shapers-go-unused.md#long-links). |
| Trust one small loan while the bucket is known to be empty | It needs the shaper's rate to within a tenth, which [real policers refuted](flapping-shapers-go-unused.md#long-links). By arithmetic it still takes over a second. |
| A steady overshoot | It gathers evidence no faster for the same waste, and fills a deep queue. |
| Keepers serve expired batches for longer | Every keeper would pay in disk and memory, for batches that the parent has anyway. |

## What stays open

- The search has no hard bound, as any loan can be lost. On a path that loses 10%, it took 4.0 s at the 90th percentile and 7.2 s at worst, against 8.8 and 15.1 s before. The 6 s, three round trips and the keepers' second just cover that.
- In the experiment, a link with a round trip of 800 ms and an endless backlog sent the shaper 3.5 times its rate before, and 3.7 times now. We did not trace it. One guess is that lost loans pass for the path's own loss, and the allowance for that then passes the next loan.
