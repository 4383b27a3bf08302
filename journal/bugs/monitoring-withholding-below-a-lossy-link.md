# A sound link below a very lossy one showed as `withholding`

**How it showed.** In the simulator, with 45% loss and 400 ms of jitter from relay `a` to relay `b`, the monitor also logged the sound link from `b` to its receiver as `withholding`.
That happened at 3 of 40 seeds (7, 13 and 35). The test ran only seed 1, so any change of timing could turn it red.

**Cause.** A relay judges its inputs in samples, and a sample ends at a heartbeat. The lossy link loses the heartbeats too, so `b` went 2.6 to 7.5 s without a sample. The monitor's waits assume one every few tenths of a second.

- At seeds 13 and 35, `b` pleaded at once that it was starved. But it names an input only after two short samples, and the second had not come when the plea's 1.5 s ran out.
- At seed 7, a sample after a pause of 7.5 s held the backlog, and so looked healthy. `b` dropped its plea while the receiver's charge stood, and pleaded again 0.5 s later. The monitor waits 0.4 s.

**Fix.** In each case the monitor already held `b`'s own report of a loss of over 60% on that input. It now takes such a report, of a tenth or more, as naming the input, if the relay pleads that it is starved.
That holds for 15 s after the last plea, as it does for an input that was down. A loss on the link from the accuser itself does not count.

**Result.** No link is called `withholding` at any of 144 seeds with 400 ms of jitter, or of 48 with 100 ms. At one of them (57) the lossy link is also called `narrow`, as it was before.

**Cost.** A relay that does not plead, or has no such input, is reported exactly as soon as before. A liar gains nothing: by pleading and charging an input on which it feigns loss, it could already have that input shown as `lossy` in its place.
Only monitors apply the rule, so no message and no plan changes.

**What failed.** The first guess was that the relay's excuse lapses too soon, since its 3 s count from the last bad sample and not from the first good one. Counting them from the first good one mended none of the three seeds.

A source still settles charges the old way, so it may avoid the sound link for 30 s where there is another way. That costs time, and no batch.

**Test.** `a_link_that_loses_much_is_not_called_withholding` in `sim/tests/mesh/blame.rs`, which now runs those three seeds too.

## Further down

**How it showed.** With one more relay, `c`, between `b` and the receiver, the link from `c` was called `withholding` at 6 of 200 seeds. `c` has no loss of its own to report, so the rule above did not cover it.

**Cause.** We printed every node's tallies, and every report that the monitor heard. The two forms above had simply moved down a hop.

- At seeds 57, 110, 129 and 194, `c` pleaded at once, and then took no sample for about 3 s. The receiver went on taking them, since it also learns how far the log reaches from flights and from the answers to its nonces. Both had passed through `c`, which took no notice.
- At 103 and 111, `c` dropped its plea half a second before the receiver dropped its charge, or before it pleaded again.

**Fix.** A relay now knows what its children know, and nobody waits for a sample that may not come. No byte on the wire changes. These are the six seeds with one rule at a time:

| rule | seeds that still show it, of 6 |
| --- | --- |
| none | 6 |
| A relay takes news of the log from the answers to nonces that it passes on | 2 |
| It takes news from flights' headers | 0 |
| If no second sample has come in 1 s, a relay that is charged names the inputs that brought half at most of the first | 2 (103 and 111) |
| A monitor extends its 15 s to each relay that pleads and charges a neighbour which has them | 4 (all but 103 and 111) |
| **all four** | 0 |

The second alone mends these seeds, but it needs a flight to get through, and a very lossy link may pass none. The last two each mend one form and rest on no such luck. The first is needed [below a liar that passes nothing](monitoring-withholding-from-an-addressed-only-receiver.md).

**A test that it broke.** With the first rule, `a_relay_that_is_seconds_behind_keeps_its_sessions_and_starts_new_ones` lost sessions at one of its shares. Of 40 shares from 0.75 to 0.95% of a core, the count of downs was off at 8 with the rule and at 7 without, so that test passes thinly either way.
An overloaded relay now takes no news from answers, which overtake its queue of frames. It is shown as `overloaded` in any case. All 40 shares then end as they did before.

**Result.** In the simulator no link is called `withholding` at 150 seeds with two relays below the loss, or at 100 with four, in 9 s of loss each. Those runs came before the exception for overloaded relays. The ignored test's 343 seeds have not been run to their end.

**It is not closed.** On real processes, with three relays below the loss and three receivers, a sound link was still called `withholding` in 2 of 12 runs, and in 0 of 7 without these rules. In one it was the link to a receiver with no subscriber, 2.3 s after the loss began.
That is not traced. Our guess is that the relay left the feed with a short sample still open. It then expects nothing more, so it never ends that sample and never pleads, while its receiver's one short sample counts as a charge. The thing to try is to end a sample when the node leaves the feed.

**Cost.** A liar below a relay that is starved by loss could already hide by charging that relay. It now stays hidden until 15 s after that relay's last plea, without charging it again. It takes the relay's time, and not its own, so no ring of liars can prolong that.

**Not chosen.**

- *A monitor excuses every relay that pleads, while any link above it loses much.* Monitors hold no plans, so every link is above every relay, and one lossy link would hide all liars.
- *It waits longer for such a plea.* The source plans round a liar after 1.5 s, the charge ends, and the liar is never shown.
- *A relay pleads when a neighbour does.* Pleas would spread through a slow mesh, and each floods it.
- *Every charge cites batches,* as an `addressed_only` receiver's does. That would be exact, but fails while flights take turns, and adds bytes to every charge.

**Tests.** `no_link_two_relays_below_one_that_loses_much_is_called_withholding` runs four of the seeds, and its ignored sibling 343 at two depths. Seeds move with any change of timing, so the last two rules also have tests of their own in `protocol/src/mesh/tests.rs`.
