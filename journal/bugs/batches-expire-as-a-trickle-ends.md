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

## What stays open

**Behind a shaper, about one seed in a hundred still loses three batches,** so `shaper-fades-to-a-trickle` is an expected failure. The 256 seeds above held by luck: nine more bytes in each pulse dealt the runs anew, and 4 of 304 failed.
A loan takes 1.2 s to judge and one starts every 2 s, so a wide line is found 1.2 to 3.2 s after the fade. The checker allows three round trips, which is 2.4 s. In two of three traces the window also cut the deciding loan short.

| further rule | seeds that lose |
| --- | --- |
| none | 4 of 304 |
| no pause after a loan of which 30% passed | 2 of 304 |
| that, and the window lets a whole loan out | 2 of 400 |

Neither closes it, so neither was kept. A mend must keep two loans on their way at once, or keep the bucket empty so that pairs can be trusted again.
