# Changes of keepers on the small side of a split began a second log

Found by a tester, on real processes. It is in df1fb0e too.

**How it showed.** Two of five keepers were cut off. On their side operators went to three, which rightly halted, and then replaced the third. The new keeper filled from the two, and both sides acknowledged number 2.
Likewise a keeper that had missed a `log restart` began that era again, once its two peers had been replaced.

**Cause.** Each change of keepers is safe only from keepers that have taken the one before, and nothing checked that. A disk was `whole`, but did not say among which keepers.

**Fix.** Keepers store and gossip the latest list under which any of them has finished a merge. A merge under another list needs whole disks of a majority of that one, besides all else.
Only an order gives the log to other keepers, and only at a keeper that held the version just before it.

| option | why not |
| --- | --- |
| a disk stops being whole at a second change | A keeper that was dropped long ago still has a whole disk, and saw only one change. And listing the old keepers again would end no halt. |
| `apply` refuses a second change | A monitor on the small side may have heard every keeper a moment ago, and versions enter at other nodes too. |

The random test mixes splits, changes, orders and takeovers. It gave a number two contents on 7 seeds of 100 before, and on 3 of 2,700 with the stored list. Those showed two holes:

- Keepers that had all missed an order carried it out again, after a bare majority of others had. The list now has its era, and nobody counts in a later one until an epoch or a list of it is known.
- A replacement can end its merge unknown to two of those that it merged from, so their list is outdated. A keeper that any later version has dropped no longer counts toward its majority.

**Cost.** About 8 bytes in each synced group and each gossip. Going to three halts until an order if one of them has an empty disk. An order that no keeper sees come, as all were down or skipped a version, must be given again.

**What is left.** Keepers that are all new cannot tell that the stream is not, so only a witness stops their source. The rule is off while a keeper of an earlier release counts.

A tester also found that a fork of the topology gives a number two contents, if a keeper was dead as the stream went to five. One side undoes that step, since the third keeper never joined (bug 46).
The other goes to that keeper and the two new ones, which are a majority of the five. No fix has been tried. Either undoing the step must halt again, or a keeper must store whether it has itself merged among the holders,
and count toward their majority only then. It is the expected failure `only_one_side_goes_on_if_each_signs_its_own_way_from_five_keepers_to_three`.

**Tests.** `log/tests/sim/regrouping.rs`.
