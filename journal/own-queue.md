# A node tells overload from its own queue

**Problem.** [The whole grid](whole-grid-on-hosts.md) fell seconds behind at 1,000 batches a second, and so do two of its regions on 8 cores at 550.
We had blamed repair, and a node that left its feed too soon. **It was the opposite.** Repair is cheaper than the feed, and nodes left too late or never.

The only sign of overload was [heartbeats that came ever later](overload.md). Those come after 16 flights or a second, so with full flights there are one or two a second, and a starved node reads them in clumps.
A receiver's trace showed them 0, 1,232, 833, 0, 2,343 and 0 ms late, which never counted as growing.

Now each worker times the wait of every frame, from the kernel's stamp. Heartbeats still show a queue on a link.

*The regions* are `scripts/regions.py --size 2 1` with `--within-ms 250`. *The small mesh* has 2 sources, 4 relays and 4 receivers. Both ran on 8 Zen 5 threads, with logs in memory and no link-time optimisation.
Rates are the mean receiver's batches a second under the load. The host's speed moved by half within a minute, so close choices rest on the simulator.

## What repair costs

| µs a batch, one run each | relay, live | by repair alone | receiver, live | by repair alone |
| --- | --- | --- | --- | --- |
| the regions at 330 | 849 | 861 | 302 | 191 |
| the small mesh, at 3,000 and 4,500 | 242 | 224 | 162 | 145 |

The small mesh's keepers went from 137 to 229. By repair alone the regions kept up with 550, a second late.

## Each change

| by itself | measured | kept |
| --- | --- | --- |
| as it was | the regions at 550: 320, and 204 with a trace on | |
| never leave the feed for lateness | 281, with twice the frames shed | no |
| ignore heartbeats without news | 334 | no |
| the worker's own queue **in place of** heartbeats (1ebfc233) | 431 if overload lasts 1 s after the last late frame, and 462 if 3 s | in part. It cut 131 lines from `order/heads`, but a subscriber behind a trunk's queue lagged by 16 s, so 677562ee put them back |
| the same, at 125 ms | 477 | no: within the noise, and nearer to a hiccup |
| then credit for light streams | 489, against 393 on a slower host. The slowest batch in seven simulated cases: three better, four worse | no |
| then relays do not wait for their children | 470 | no: within the noise |

The rest are 5dff2250, each on top of those above it. Figures are the slowest batch in the two scenarios `starved-receivers-of-…`.

| change | why | s |
| --- | --- | --- |
| An overloaded node asks for frames | Under 20 MB/s repairs were messages, which halved its rate | the light load: 10.5 at first, 7.7 with the new sign, and 2.6 |
| A source also beats after each MiB | Six streams' news of a whole second overflowed the socket | 2.6 to 1.8. With 0.5 MB it is 1.9, and with 2 MiB 2.6. Below the limit it costs simulated relays and receivers under 1% |
| An overloaded node's window does not grow | It only filled its own queue | full flights, eight seeds: 2.7 to 4.0 before, and 2.5 to 3.4 |
| Or it allows for its own queue | It took that for a slow link, and got 3% of batches twice | 2.3 to 2.9. With both, 1.9 to 2.8 |
| *lost:* it also excuses all lost frames | | no change |

Longer queues and a warm heap were not tried. New pages took 4% of the overloaded cores.

## Before and after

572f9adc and 5dff2250 in turns, for 8 s each. The limits were about 380 and 3,000, but at the host's best moments the regions carried nearly 570 live.

| offered | before | after | p99.9 before, s | after |
| --- | --- | --- | --- | --- |
| the regions, 380 | 383, 383, 381 | 383, 383, 383 | 0.2, 0.6, 0.6 | 0.2, 0.7, 0.4 |
| 456 | 457, 372, 361 | 456, 451, 450 | 0.3, 7.5, 7.8 | 0.2, 1.1, 1.8 |
| 570 | 565, 421, 564 | 563, 497, 559 | 2.2, 6.6, 1.7 | 1.9, 4.1, 1.1 |
| the small mesh, 3,000 | 2,998, 2,932, 2,977 | 2,998, 2,990, 2,983 | 0.03, 0.6, 0.2 | 0.04, 0.3, 0.2 |
| 3,600 | 3,354, 3,002, 3,399 | 3,419, 2,967, 3,355 | 2.4, 2.1, 1.1 | 1.5, 3.1, 2.1 |
| 4,500 | 3,182, 2,684, 3,990 | **2,312,** 3,195, 2,872 | 5.1, 4.7, 4.1 | 5.2, 4.0, 4.7 |

The last row looked like a loss, so both builds then ran at one moment, with one source at 2,200 on four cores each. Before: 1,503, 1,602, 1,654 and 1,295. After: 1,718, 1,829, 1,676 and 1,459.
So the small mesh, which beat ten times a second already, shows no clear change, and **one run missed 90%.** Its sources and keepers take their share of the same cores at the offered rate.

After 5 s at 600 and then 300, the regions' p99 was under 0.5 s again 3 s later before, and **7 s** later now, in one run each. It peaked at 4.4 and 3.6 s.

## What is left

Where relays are what is short, delivery still dips as they leave the feed (`delivery-dips-as-starved-relays-leave-the-feed`). We did not trace it. One guess is that their children learn of it only from heartbeats.
