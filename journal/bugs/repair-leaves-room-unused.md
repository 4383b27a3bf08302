# Repair leaves room unused

Found by the expected failures in `scenarios/failing/`, and traced in the simulator. **Some are fixed, and the last section lists those that are open.** Nothing changes on the wire.

## Fixed

| test | cause | fix | cost |
| --- | --- | --- | --- |
| `a_job_of_full_batches_costs_no_later_ones_on_a_very_narrow_and_long_link` | A window for small batches drew minutes of full ones, which could not be called back. | A link of declared capacity is given 1 s of answers. The rest wait in `repair/queue.rs`, where cancels drop them. Expired ones go once later batches are at stake. | Up to 48 MiB for each such link. Some expired batches no longer come late. |
| `shared-queue-under-a-heavy-stream` | Windows of frames stayed near 10 until batches were about to expire. | They follow the real round trip once the node lags, unless it is overloaded itself. | A [like change](39-queues-of-seconds-and-starved-hosts.md) without that exception lost batches below starved relays. That run was not repeated. |
| `slow-to-catch-up-after-spells-of-loss`, `copies_of_one_lost_packet_teach_no_hold` | Copies passed for reordering, so the neighbour waited nearly 700 ms at every later loss. | A late packet counts once, and overdue copies are dropped. | See long bursts, below. |

I saw both scenarios fail without their fixes. The second held on seeds 1 to 6 in a trial build, but as built seed 5 still ends late, until the changes under "Built later".

## A fade to a trickle

The link's window reached 195 packets on a path that held 9, since a trial that itself lost over half could never show congestion. After the fade, stale answers kept the window of requests shut.

| build | seeds that lose owed batches |
| --- | --- |
| before | 14 of 48 |
| a trial shows congestion if twice the share gets through (built, and undone) | 18 of 48 |
| the window is held to twice what is delivered | 16 of 48 |
| few requests behind a standing queue | 10 of 48 |
| a rush of stale answers opens the window (built) | 3 of 24 |
| both of those, with the pings and rounds below | 1 of 24 |

I first guessed that the link's window was the main cause. Mending it alone changed nothing. With it, one receiver of `starved-relays-and-lossy-links` ended 5,991 batches short at the default `keep_s`, so it was undone.
Leaving out either change to windows cured that run too, and [the stall](link-is-up-but-carries-no-message.md) was traced later.

## Tried, and not built at first

f3306fae has the last form of these, beside main's line.
A tester (a model) of the fixes saw a receiver catch up later than before on a link of 300 ms that was declared as 30.

With the load ended at 17 s, `long-bursts-on-a-long-trunk` lost batches in 4 of 48 seeds before the fixes above, and in **16 of 96** after. I did not find which of them did that, if any.

| change | result |
| --- | --- |
| Up to 16 copies of full packets. Pings go on past a shrunken window. A round ends after its whole acknowledgement. A paused feed resets no window on a path with no queue. | Long bursts: 1 of 60. A long link is up to speed after a fade in 24 of 24 seeds. But `a_link_that_its_feed_overfills…` fails at 64 kbit/s. Without these it passes there, and fails at 66 and 68. |
| Leave the feed when the lag has grown by 3 s | The uneven chain, cut to 47 s: from 3 of 18 seeds to 0. It broke two tests of `order`. Confined to the seam of a merge it passed them, and was not measured again. |
| Ask the uplink that has lately been quickest | A kill while requests wait: 1 of 120 seeds, with and without. |
| That, and a rescue's queue grows only while the link has none | Stale commands behind two trunks: from 1,191 to 50. |
| Returning subscriptions always keep to a short queue | Stale commands on an undeclared link: from 147 to 30. |
| Six mixes of such changes, on `starved-relays-and-lossy-links` | 29,863 to 35,078 expired, against 29,869. Some of a starved relay's links keep windows of 8 packets, while others have thousands. |

## Built later

f18bcc71 and 7bc3f850 have all of f3306fae but its rule on trials. Without that rule, `a_link_that_its_feed_overfills…` passes.
They cost a long link that loses a tenth up to 16 copies of each packet, within a quarter of its window.

| test | before | after |
| --- | --- | --- |
| `heavier-loss-on-a-long-trunk` | fails at seed 215 | holds on 512 seeds |
| `slow-repair-on-a-long-uneven-chain` | fails at seed 3 | holds on 48 |
| `slow-to-catch-up-after-spells-of-loss` | fails at seed 5 | holds on 8, which is few |
| `a_long_link_is_soon_up_to_speed_whichever…` | an expected failure | holds on 24 |
| `long-bursts-on-a-long-trunk`, cut to 17 s | 12 of 96 lose batches | 4 of 96 |

The rise in long bursts was no regression: on seeds 1 to 96, release 0.5.0 fails 12 times too.

## Open

- Long bursts (5 of 192 seeds), starved relays, and the late catch-up below a liar. The fade to a trickle [is fixed](batches-expire-as-a-trickle-ends.md).
- A kill while requests wait (5 of 1,024 seeds). A run of requests goes to an uplink that answers nothing, and probes win them back one by one, behind newer ones. Two cures failed.
  One request at a time for an uplink that has lost a race left 10 of 1,024, and the same for any that has not lately answered left 11.
- A current reader that has just rejoined the feed is up to 1.4 s later than promised, if another wakes far behind just then. The eight seeds of `slow-to-catch-up-after-spells-of-loss` hid that it fails in 7 of 48,
  and `repair-stays-slow-after-heavy-loss` in 1 of 512. The other reader queues 3 s of answers, the feed then halves the pace of repair, and the relay asks for the lowest numbers first.
  Putting recent batches first [has cost batches before](23-cancelled-requests-fill-a-trunk.md), so it was not built. `reader-wakes-as-another-rejoins-the-feed` is the expected failure.
- `feed-for-one-starves-another-behind-full-trunks`, from a lead of a tester (a model) of the links. Once one receiver rejoins the feed, the other's repairs fall from 200 in 10 s to 23, and 233 to 290 batches expire. With the first away it loses none.
  The build from before these fixes loses 30 to 233, I think because the first receiver catches up later there. A relay would have to give up its feed for a child that lags, at a cost to those that do not. That was not tried.
- Overload that stays on repair: `overload-stays-on-repair`. Relays with 6.1% of a core carry the feed within 40 ms, but after 3 s of overload the lag only grows. At 6.4% it shrinks, and at 5.7% the feed does not fit either.
- Stale commands beside a returning subscriber, in both tests of `returning.rs`.
- Of 24 capacities from 56 to 102 kbit/s, three make an overfilled link pass for down or hide a node for 2 s, both before and after. Not traced.
- A nonce lapses at 3 s. Beyond a round trip of 3.5 s, `silent` is as promised. A second reader (a model) found that this argument leaves out 3 to 3.5 s. A first test of that passed, because its rig put every delay back to 1 ms.
  `a_receiver_that_starts_behind_a_round_trip_of_just_over_three_seconds_is_not_silent` is now an expected failure. No fix was tried.
- Each stream's queue of answers assumes the whole link. Four streams of mixed sizes behind one link of 0.7 or 1 Mbit/s lost no owed batch in 12 runs, so no bug is shown.

**Since [cursors](../flow-cursors.md).** `kill-while-requests-wait-on-a-second-uplink`, `feed-for-one-starves-another-behind-full-trunks` and `reader-wakes-as-another-rejoins-the-feed` now hold. The queues, windows and cancels that this file describes are gone.
