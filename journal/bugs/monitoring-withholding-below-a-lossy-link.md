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

**Left open.** With one more relay, `c`, between `b` and the receiver, the link from `c` was called `withholding` at 1 of 72 seeds. That run was not traced. Probably `c` lacks heartbeats too, and it has no loss of its own to report.
`no_link_two_relays_below_one_that_loses_much_is_called_withholding` is its expected failure. A mend at the root would let a relay end a sample without a heartbeat.

A source still settles charges the old way, so it may avoid the sound link for 30 s where there is another way. That costs time, and no batch.

**Test.** `a_link_that_loses_much_is_not_called_withholding` in `sim/tests/mesh/blame.rs`, which now runs those three seeds too.
