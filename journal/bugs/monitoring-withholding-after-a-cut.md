# Sound links were reported as `withholding` after a cut further up

Found beside [a long cut below a liar](repair-long-cut-below-a-liar.md), in the simulator.

**How it showed.** Some 7 s after a region's trunk came back, its relay's links to its own receivers were reported, in four seeds of four. Nothing was lost for it.

**Cause.** Heartbeats come back about a second before the feed, so receivers charge their relay, which is excused as starved. They then fall behind, expect no feed, and take no more samples.
Their charge stood for 10 s, and the relay's excuse ends 3 s after it is fed again.

**Fix.** Once a node has left the feed, its charge stands for as long as an excuse does. No format changes.

**A second form.** A receiver that merges into a sparse feed within 10 s may find its first sample short, because of the seam. That renews the old charge, after the excuse has ended.
Both ways of ending that let a real withholder go unreported. It drops its whole feed to a receiver whose other uplink has 0.6 Mbit/s, for a stream of 0.7.

| once the node has left the feed | the long cut: seeds with a false report, of 4 | the merge, of 30 | the withholder is reported, of 12 |
| --- | --- | --- | --- |
| the charge stands for 10 s, as it did | 4 | 7 | 11 |
| it ends at once | not run | 0 | 0 |
| it ends after 3 s, and a later short sample starts afresh | not run | 0 | 8 |
| **it ends after 3 s, and a short sample within 10 s renews it** | 0 | 7 | 11 |

df1fb0e makes no false report in those 30 seeds. With a trunk of 300 ms it makes one in 5 of 30, and this build in 2.

**Tests.** `receivers_that_fall_behind_after_a_cut_further_up_do_not_report_their_own_uplink`, and the four `a_receiver_that_merges_into_a_sparse_feed…`.

## The second form, mended

It had stopped showing on 2,000 seeds, though nothing had mended it. With a trunk of 500 ms it showed on 30 of 30. A trace of the samples had two short ones, 9 s apart: 0 of 86 from the cut, and 2 of 5 at the seam.

**Cause.** A receiver expected its feed from the moment that it asked for it again. That word may have to go up to the source, so a round trip's batches were rightly left out. The options above all tuned how long a charge lasts, and left the false sample in.

**Fix.** A link owes nothing until a round trip after its feed was resumed. That replaces a rule of the relays alone, which passed over the first news.

| seeds of 30 | a false report, with a trunk of 300 ms; of 500 ms | the withholder is reported, if the other uplink has 0.4; 0.6; 0.8 Mbit/s |
| --- | --- | --- |
| before | 1; 30 | 30; 30; 20 |
| news is owed only if all of its span lies after that round trip | 0; 0 | 30; 30; 6 |
| **if three quarters of it do** | 0; 0 | 30; 30; 20 |

At 0.8 Mbit/s the receiver takes the feed back for only 2 s, and heartbeats come each second. The stricter rule threw one of them away for 76 ms of doubt.
**Wrong guess:** that the resumption was merely noticed late. Timing it exactly left the 6.

## The withholder that went unreported

In 10 of those 30 seeds the withholder was not reported within 22 s.

**Cause.** A charge takes short samples over 0.7 s. The receiver took one, fell behind, left the feed for good, and took no more.

**Fix.** A short sample after which the node leaves the feed counts as a charge, if the link brings nothing at all in the next 0.7 s. A sound link still delivers what was on its way. It changes no format.

| in `sim/tests/mesh/blame.rs` | before | now |
| --- | --- | --- |
| a withholder of 50 batches a second goes unreported, of 8 | 6 | 0 |
| one of 5 a second, of 12 | 7 | 5 |
| a brief outage is called `withholding`, of 16 | 0 | 0 |

**Left.** On a sparse stream the receiver can leave before its first sample, which takes four batches. That has an expected failure.

**Tried for it, and taken back:** ending the sample early as the node leaves the feed, if the link has owed two batches and brought none. Two of the test's three capacities still failed.
At 1 Mbit/s the withholder owed one batch in 8 s, and at 1.5 two, since the receiver declines the feed on all its uplinks while it is behind. A charge on one batch would make any lost batch `withholding`.
What is left to try is to keep the feed on over an uplink whose room no repair needs.
