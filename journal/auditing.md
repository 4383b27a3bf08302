# What to audit, and when to name without a proof

## Which errors get the budget

One audit costs a few hundred microseconds, and a lasting liar can spoil 4,800 generations a second. The first plan was to
test whether known liars explain each error, and audit the rest. That test needs the trail parsed and the transfer matrices,
which is most of an audit, and a liar near the source explains nearly any error.

The decoder gives the error's rank for nothing. A second liar either has another rank, or sometimes overlaps with the first and
gives the sum. So jobs are classed by stream and rank, classes take turns, and a class loses its priority after two audits that
find nothing new. In the test for this, one job among 5,000 of a known liar's is audited in the same tick that it arrives.

The replay carries only coefficient rows through the trail. Packets are made and hashed just for the statements that the walk visits.

## Holding packets for second liars

The design had a notice that pins one flight along the path, while suspects take turns over it. With hundreds of receivers each
pinning a different flight, the pins would push each other out. Instead a relay holds everything for up to 1 s, the notice only
widens that window from 4 to 48 MB, and the auditor asks at once, about the newest flight. We did not build the pins.

At first a cleared suspect always waited a second for its next turn. That could skip a second liar's only appearance, so an
unexplained error now ignores turns.

The 10,000-seed simulation found one real bug here, at about seed 3,600. A late answer about one generation was applied to a newer
inquiry into another generation of the same statement, and indexed out of range. Inquiries now have numbers.

## Entry links

Testing single links misses a liar that spreads one error over several, so each relay's links are tested together, and split
only when one does as well as all. Vectors are projected onto 64 dimensions, which fits one SIMD block and can only add suspects.
A relay that is a cut always explains the error, so one receiver's set is the whole chain. Intersecting across receivers removes
most of it. The design also meant to use receivers that saw no error. They would have to report every clean generation, and a liar with
chosen victims would be cleared by them, so we left that out.

## No statement

This is how releases up to 0.3.0 worked. [It named an honest relay, and is gone](naming-without-odds.md).

Wrong packets with no voucher do not show that the uplink lied: an honest relay passes on a liar's errors, and its voucher can be
lost. Counting alone is not safe either, since a path that drops only the larger frames loses every voucher. So the receiver asks
for the voucher over the reliable channel, and only a run of eight failures names the uplink.

Our first version distrusted the uplink at the first failure. The receiver then held back its unvouched packets, no more audits
came, and the liar was never named: 29 of 1,000 random seeds showed it. An uplink is now distrusted only when it is named.

Eight flights then proved too many: seed 5,208 put 21 generations into fewer. Lowering the count for everyone would risk honest
relays during a lasting attack, which offers thousands of chances. But an honest uplink sends wrong packets only if a liar is
upstream, and that liar cannot know which vouchers will be lost, so it is convicted almost at once. Hence the short run, which
counts only while no such liar is known.

We had also assumed that vouchers are lost independently, and that three quarters of a generation's packets show a healthy link.
Overload breaks both. A full socket buffer drops 44 frames at a time, which can take a flight's voucher and leave its later generations
whole, and requests time out for the same reason. We never saw that name an honest relay: a suspected case turned out to be false
repairs, and the old rule passes `honest-bursts-behind-a-liar.toml`. But the odds were no longer ours to state, so a flight now counts only
if all of it came with no three packets in a row lost. Shards lie at most three packets apart, so a burst that takes a voucher fails that
test. The price is that a liar can escape by dropping runs too. It then looks exactly like an honest relay on a bad link.

## Forged ancestors

A relay cannot afford a signature check for every statement of a trail, so it checks only the parent's, and both when two claim
one slot. Dropping the later of two conflicting trails would let a forger suppress honest input by being first. Instead the
forgery and all that rests on it become void, whichever came first, and the relay gets a proof against whoever signed for it.
